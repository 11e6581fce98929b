package wakeup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallHeapWithRoomIsCollectedLessOften(t *testing.T) {
	require.Equal(t, 400, computeGCPercent(32<<20, math.MaxInt64))
	require.Equal(t, 3200, computeGCPercent(0, math.MaxInt64))
	require.Equal(t, 100, computeGCPercent(1<<30, math.MaxInt64))
	require.Equal(t, 100, computeGCPercent(32<<20, 128<<20))
}
