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
		var reports []neighborReport
		for _, capacityBytes := range test.capacities {
			reports = append(reports, neighborReport{Disk: diskLoad{CapacityBytes: capacityBytes}})
		}
		require.Equal(t, test.expected, selectAdmissionDisk(reports[0].Disk, reports[1:]).CapacityBytes, name)
	}
}
