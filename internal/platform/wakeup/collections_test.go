package wakeup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallHeapWithRoomIsCollectedLessOften(t *testing.T) {
	require.Equal(t, 400, computeGCPercent(32<<20, minHeapGrowth, math.MaxInt64))
	require.Equal(t, 3200, computeGCPercent(0, minHeapGrowth, math.MaxInt64))
	require.Equal(t, 100, computeGCPercent(1<<30, minHeapGrowth, math.MaxInt64))
	require.Equal(t, 300, computeGCPercent(1<<30, starvedGrowthFactor<<30, math.MaxInt64))
	require.Equal(t, 100, computeGCPercent(1<<30, starvedGrowthFactor<<30, 4<<30))
	require.Equal(t, 100, computeGCPercent(32<<20, minHeapGrowth, 128<<20))
}
