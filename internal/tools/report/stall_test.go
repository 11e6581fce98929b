package report

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstStallOfTheFirstChannelsIsKept(t *testing.T) {
	var totals Totals
	for second := 100; second > 0; second-- {
		totals.addStalls(Stall{Channel: fmt.Sprint(second / 2), TimeSeconds: float64(second)})
	}
	require.Len(t, totals.Stalls, maxStallCount)
	require.Equal(t, []Stall{{Channel: "0", TimeSeconds: 1}, {Channel: "1", TimeSeconds: 2}, {Channel: "2", TimeSeconds: 4}}, totals.Stalls[:3])
}
