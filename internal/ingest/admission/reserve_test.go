package admission

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

func TestLimitLeavesRoomForTheLargestZone(t *testing.T) {
	for name, test := range map[string]struct {
		serverZones, memberZones string // One letter each.
		failedCount              int
		expectedShare            float64
	}{
		"one zone":                     {"aaaaaa", "aaa", 0, 5.0 / 6},
		"three zones":                  {"abcabc", "abc", 0, 4.0 / 6},
		"unequal zones":                {"aaabbc", "abc", 0, 3.0 / 6},
		"two sites and a witness":      {"aaabbb", "abw", 0, 3.0 / 6},
		"the largest holds the quorum": {"aaaabb", "aab", 0, 4.0 / 6},
		"one server has failed":        {"abcabc", "abc", 1, 4.0 / 5},
		"a zone has failed":            {"aabbcc", "abc", 2, 1},
		"more has failed":              {"aabbcc", "abc", 3, 1},
	} {
		var view cluster.View
		for index, zone := range strings.Split(test.serverZones, "") {
			view.Servers = append(view.Servers, cluster.Server{Zone: zone})
			if index >= test.failedCount {
				view.Servers[index].State = cluster.StateServing
			}
		}
		require.InDelta(t, test.expectedShare, DescribeLayout(&view, strings.Split(test.memberZones, "")).computeUsableShare(), 1e-9, name)
	}
}
