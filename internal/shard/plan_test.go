package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

func TestAddedServerGetsItsShareWithinAMinuteWithAnyShardCount(t *testing.T) {
	for _, shardCount := range []int{4, 64, 127, MaxCount} {
		view := &cluster.View{Self: 4}
		for id := range view.Self {
			view.Servers = append(view.Servers, cluster.Server{ID: id + 1, State: cluster.StateServing})
		}
		owners := make([]ownerRecord, shardCount)
		for index := range owners {
			owners[index].server = cluster.ServerID(1 + index%3)
		}
		claimedCount := 0
		for range (time.Minute - rebalanceDelay) / rebalanceInterval {
			for _, index := range planClaims(view, owners, make([]int64, len(owners)), true) {
				owners[index].server = view.Self
				claimedCount++
			}
		}
		require.InDelta(t, shardCount/4, claimedCount, 1, "%d shards", shardCount)
	}
}

func TestServerWithoutSpareCPUKeepsNoOtherFromItsShare(t *testing.T) {
	view := &cluster.View{Self: 3, Servers: []cluster.Server{{ID: 1, State: cluster.StateServing}, {ID: 2, State: cluster.StateServing}, {ID: 3, State: cluster.StateServing}}}
	owners, claimedCount := slices.Repeat([]ownerRecord{{server: 1}}, 63), 0
	for range owners { // Server 2 claims nothing.
		for _, index := range planClaims(view, owners, make([]int64, len(owners)), true) {
			owners[index].server = view.Self
			claimedCount++
		}
	}
	require.Equal(t, len(owners)/3, claimedCount)
}
