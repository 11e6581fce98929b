package shard

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// findSharedOwner returns a server and one channel from each of two shards that it owns.
func (c *testCluster) findSharedOwner() (owner *testServer, ids []channel.ID) {
	for index := 0; len(ids) < 2; index++ {
		owner, ids = c.getServer(index), nil
		for _, s := range owner.listShards() {
			ids = append(ids, channel.ID((s.index+testShardCount-1)%testShardCount+1))
		}
	}
	return owner, ids
}

func TestRefusedCommitStopsOnlyItsOwnShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, testShardCount, nil)
		owner, ids := c.findSharedOwner()
		refusedIndex := ids[0].GetShard(testShardCount)
		var isRefusing atomic.Bool
		isRefusing.Store(true)
		owner.client.SetFaultHook(func(call kvtest.Call) (fault kvtest.Fault) {
			for _, transaction := range call.Transactions {
				if isRefusing.Load() && slices.ContainsFunc(transaction.Puts, func(e kv.Entry) bool { return strings.HasPrefix(e.Key, formatLogPrefix(refusedIndex)) }) {
					fault.Refusal = errors.New("request is too large")
				}
			}
			return fault
		})
		ctx, cancel := context.WithTimeout(t.Context(), failureDelay/2)
		defer cancel()
		refusal := make(chan error, 1)
		go func() { // In the same transaction as the other shard's segment.
			_, err := owner.AppendSource(ctx, c.newSource(ids[0], 0))
			refusal <- err
		}()
		_, err := owner.AppendSource(ctx, c.newSource(ids[1], 0))
		require.NoError(t, err)
		require.ErrorIs(t, <-refusal, ErrNotOwner)
		require.Equal(t, map[int]string{refusedIndex: "commit: request is too large"}, owner.ListFailures())

		isRefusing.Store(false)
		c.save(c.newSource(ids[0], 0))
		require.Empty(t, owner.ListFailures())
	})
}

func TestShardThatCannotBeLoadedIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, testShardCount, nil)
		owner, ids := c.findSharedOwner()
		c.save(c.newSource(ids[0], 0))
		owner.stop()
		index := ids[0].GetShard(testShardCount)
		_, _, err := c.store.NewClient().Commit(t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: formatLogKey(index, 0), Value: []byte{1, 0xff}}}})
		require.NoError(t, err)
		c.save(c.newSource(ids[1], 0))
		time.Sleep(3 * failureDelay)
		var reasons []string
		for _, server := range c.servers {
			if reason, hasFailed := server.ListFailures()[index]; hasFailed {
				reasons = append(reasons, reason)
			}
		}
		require.Len(t, reasons, 1)
		require.Contains(t, reasons[0], "malformed message")
	})
}
