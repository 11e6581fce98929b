package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionFollowsTheGrowthOfALargeDatabase(t *testing.T) {
	const intervalCount = 4 * maxCompactionIntervals
	for name, test := range map[string]struct {
		liveSize, growthPerInterval int64
		expectedCount               int
	}{
		"small and idle":  {liveSize: smallDatabaseSize, expectedCount: intervalCount},
		"large and idle":  {liveSize: 30 << 20, growthPerInterval: 1 << 10, expectedCount: 4},
		"large and quiet": {liveSize: 30 << 20, growthPerInterval: 1 << 20, expectedCount: intervalCount / 2},
		"large and busy":  {liveSize: 30 << 20, growthPerInterval: 4 << 20, expectedCount: intervalCount},
	} {
		var pacer compactionPacer
		usedSize, compactionCount := test.liveSize, 0
		for range intervalCount {
			usedSize += test.growthPerInterval
			if pacer.recordUsedSize(usedSize); pacer.endInterval() {
				usedSize, compactionCount = test.liveSize, compactionCount+1
				pacer.recordUsedSize(usedSize)
			}
		}
		require.Equal(t, test.expectedCount, compactionCount, name)
	}
}
