package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// newTargetSet returns one live server per zone label. The first is the local one.
func newTargetSet(zones ...string) *targetSet {
	set := &targetSet{}
	for index, zone := range zones {
		t := &target{Server: cluster.Server{ID: cluster.ComputeServerID(string(rune('a' + index))), Zone: zone, Live: true}, health: &health{}}
		if index > 0 {
			t.client = &peerClient{}
		}
		set.targets = append(set.targets, t)
	}
	return set
}

func TestSelectTargetOrder(t *testing.T) {
	set := newTargetSet("east", "east", "west", "west")
	local := set.targets[:1]
	selectSecond := func(preferredIndex int) *target {
		selected, _ := set.selectTarget(object.Ref{}, set.targets[preferredIndex].ID, local, local)
		return selected
	}
	first, _ := set.selectTarget(object.Ref{}, set.targets[2].ID, nil, nil)
	require.Same(t, set.targets[0], first)
	require.Same(t, set.targets[2], selectSecond(2))
	require.Same(t, set.targets[3], selectSecond(3))
	require.Equal(t, "west", selectSecond(1).Zone)
	set.targets[2].markSuspect()
	require.Same(t, set.targets[3], selectSecond(2))
	set.targets[3].Draining = true
	require.Same(t, set.targets[1], selectSecond(2))
	set.targets[1].Live = false
	require.Same(t, set.targets[2], selectSecond(1))
}

func TestSelectTargetSpreadsCopiesEvenly(t *testing.T) {
	set, random, counts := newTargetSet(make([]string, 11)...), rand.New(rand.NewPCG(1, 0)), map[*target]int{}
	for range 20_000 {
		selected, _ := set.selectTarget(object.Ref{Key: object.Key{Nonce: random.Uint64()}}, 0, set.targets[:1], nil)
		counts[selected]++
	}
	for _, peer := range set.targets[1:] {
		require.InDelta(t, 2000, counts[peer], 200)
	}
}
