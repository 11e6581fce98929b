package shard

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// claimAsAfterFailure makes a server that does not own channel 1 claim its shard, as if the owner had failed.
// The owner keeps committing until the claim is applied.
func (c *testCluster) claimAsAfterFailure(successor *testServer) {
	view, _ := successor.GetView()
	_, _, epochs := successor.reconcile(view, false)
	index := channel.ID(1).GetShard(testShardCount)
	require.NoError(c.t, successor.claimShards(context.Background(), view, []int{index}, make([]ownerRecord, testShardCount), epochs))
}

func TestFailoverTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		successor := c.getServer(c.findOwner() + 1)
		successor.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: roundTrip} })
		startTime := time.Now()
		c.claimAsAfterFailure(successor)
		require.Equal(t, roundTrip, time.Since(startTime))
		require.NotNil(t, successor.shards[channel.ID(1).GetShard(testShardCount)].Load())
	})
}

func TestSuccessorFindsACommitBetweenItsReadAndItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner, successor := c.getServer(c.findOwner()), c.getServer(c.findOwner()+1)
		successor.client.SetFaultHook(func(call kvtest.Call) (fault kvtest.Fault) {
			if len(call.Transactions) > 0 && len(call.Transactions[0].Puts) > 0 && call.Transactions[0].Puts[0].Key == ownerVersionKey {
				fault.RequestDelay = 500 * time.Millisecond
			}
			return fault
		})
		saveErrors := make(chan error, 1)
		time.AfterFunc(100*time.Millisecond, func() {
			_, err := owner.AppendSource(t.Context(), c.newSource(1, 1))
			saveErrors <- err
		})
		c.claimAsAfterFailure(successor)
		require.NoError(t, <-saveErrors)
		text, err := successor.readPlaylist(t.Context(), sourceQuery, 0)
		require.NoError(t, err)
		require.Equal(t, 2, strings.Count(text, "#EXTINF"))
	})
}
