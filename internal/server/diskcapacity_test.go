package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyADiskFarBelowTheMajorityIsReplacedForAdmission(t *testing.T) {
	for name, test := range map[string]struct {
		capacities []int64 // The own disk first.
		expected   int64
	}{
		"no neighbor":           {[]int64{10}, 10},
		"one of two is full":    {[]int64{10, 100}, 10},
		"one of three is full":  {[]int64{0, 200, 100}, 100},
		"partly freed":          {[]int64{60, 100, 100}, 60},
		"two of three are full": {[]int64{10, 11, 100}, 10},
		"all are small":         {[]int64{10, 10, 10}, 10},
		"the largest":           {[]int64{100, 10, 10}, 100},
		"two of five are full":  {[]int64{10, 10, 100, 100, 100}, 100},
	} {
		var disks []diskLoad
		for _, capacityBytes := range test.capacities {
			disks = append(disks, diskLoad{CapacityBytes: capacityBytes, WasFull: true})
		}
		require.Equal(t, test.expected, selectAdmissionDisk(disks[0], disks, len(disks)).CapacityBytes, name)
	}
}

func TestSmallDiskLimitsAdmissionOnlyAmongThreeServers(t *testing.T) {
	small, large := diskLoad{CapacityBytes: 10, WriteRate: 1}, diskLoad{CapacityBytes: 100, WriteRate: 10}
	for _, own := range []diskLoad{small, large} {
		require.InDelta(t, 7, selectAdmissionDisk(own, []diskLoad{large, small, large}, 3).WriteRate, 1e-9)
		require.Equal(t, small.CapacityBytes, selectAdmissionDisk(own, []diskLoad{large, small, large}, 3).CapacityBytes)
		require.Equal(t, large, selectAdmissionDisk(own, []diskLoad{large, small, large, large}, 4))
	}
}
