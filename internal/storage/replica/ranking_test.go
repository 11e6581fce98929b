package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// newTargetSet returns one live server per zone label. The first is the local one.
func newTargetSet(zones ...string) *targetSet {
	set, r := &targetSet{}, &Replica{options: Options{Health: health.New(health.Options{})}}
	var servers []cluster.Server
	for index, zone := range zones {
		name := fmt.Sprint("server-", index)
		servers = append(servers, cluster.Server{ID: cluster.ComputeServerID(name), Name: name, Zone: zone, State: cluster.StateServing})
	}
	for index, location := range redundancy.Locate(servers) {
		t := &target{Server: servers[index], replica: r, location: location, state: new(targetState), weight: 1}
		if index > 0 {
			t.client = &peerClient{}
		}
		set.ordered = append(set.ordered, t)
	}
	return set
}

func TestSelectTargetOrder(t *testing.T) {
	set := newTargetSet("east", "east", "west", "west")
	local := set.ordered[:1]
	selectSecond := func(preferredIndex int) *target {
		return set.selectTarget(selection{spread: measureSpread(local...), goal: redundancy.Full, preferred: set.ordered[preferredIndex].ID})
	}
	first := set.selectTarget(selection{goal: redundancy.Full, preferred: set.ordered[2].ID})
	require.Same(t, set.ordered[0], first)
	require.Same(t, set.ordered[2], selectSecond(2))
	require.Same(t, set.ordered[3], selectSecond(3))
	require.Equal(t, "west", selectSecond(1).Zone)
	set.ordered[2].reportLate()
	require.Same(t, set.ordered[3], selectSecond(2))
	set.ordered[3].State = cluster.StateDraining
	require.Same(t, set.ordered[2], selectSecond(1), "a suspect server in another zone comes before one in the same zone")
	set.ordered[2].State = cluster.StateDown
	require.Same(t, set.ordered[1], selectSecond(2))
	set.ordered[1].State = cluster.StateDown
	require.Nil(t, selectSecond(1))
}

func TestSelectTargetSpreadsCopiesEvenly(t *testing.T) {
	set, random, counts := newTargetSet(make([]string, 11)...), rand.New(rand.NewPCG(1, 0)), map[*target]int{}
	for range 20_000 {
		selected := set.selectTarget(selection{ref: object.Ref{Key: object.Key{Nonce: random.Uint64()}}, excluded: set.ordered[:1]})
		counts[selected]++
	}
	for _, peer := range set.ordered[1:] {
		require.InDelta(t, 2000, counts[peer], 200)
	}
}

func TestEveryServerIsInAboutAsManyCopysets(t *testing.T) {
	for _, zoneSizes := range [][]int{{60}, {20, 20, 20}, {7, 7}, {4, 5, 4}} {
		var zones []string
		for index, size := range zoneSizes {
			zones = append(zones, slices.Repeat([]string{fmt.Sprint(index)}, size)...)
		}
		set, counts := newTargetSet(zones...), map[*target]int{}
		for _, self := range set.ordered {
			for _, peer := range selectCopyset(set.ordered, self)[1:] {
				require.Equal(t, redundancy.Full, measureSpread(self, peer).GetLevel())
				counts[peer]++
			}
		}
		for _, server := range set.ordered {
			require.InDelta(t, copysetPeerCount, counts[server], 1, "zones of %v servers", zoneSizes)
		}
	}
}
