package shard

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// configureSplits makes three servers split from initialCount shards on, after rebalanceDelay.
func configureSplits(initialCount, minShardsPerServer int) func(*Options) {
	return func(options *Options) {
		options.ShardCount, options.MinShardsPerServer = initialCount, minShardsPerServer
	}
}

func TestASplitMovesOnlyChannelsOfItsShard(t *testing.T) {
	for _, initialCount := range []int{1, 7, 64} {
		for count := initialCount; count < 5*initialCount; count++ {
			before, after := partition{initialCount, count}, partition{initialCount, count + 1}
			movedCount := 0
			for id := range channel.ID(after.getPeriod()) {
				if before.findShard(id) != after.findShard(id) {
					require.Equal(t, []int{count - before.getRoundStart(), count}, []int{before.findShard(id), after.findShard(id)})
					movedCount++
				}
			}
			require.Equal(t, 1, movedCount)
		}
	}
}

// isSplitStep selects the claims and loads, and the writes of a split.
func isSplitStep(call kvtest.Call) bool {
	if call.Method != kvtest.MethodCommit {
		return strings.HasPrefix(call.Key, logPrefix)
	}
	transaction := call.Transactions[0]
	return slices.ContainsFunc(transaction.Puts, func(entry kv.Entry) bool { return entry.Key == ownerVersionKey }) ||
		len(transaction.Conditions) == 2 && strings.HasPrefix(transaction.Conditions[1].Key, ownerPrefix)
}

func TestFaultAtEveryStepOfASplit(t *testing.T) {
	const channelCount = 2
	for name, fault := range callFaults {
		for _, cutsOff := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/cutsOff=%t", name, cutsOff), func(t *testing.T) {
				t.Parallel()
				step := int64(0)
				for isReached := true; isReached && !t.Failed() && step < 8; step++ {
					synctest.Test(t, func(t *testing.T) {
						w := startWorkload(t, channelCount, configureSplits(1, 1))
						hasReachedStep := w.injectFaultAtStep(step, fault, cutsOff, isSplitStep)
						w.run(channelCount, 4)
						assert.Less(t, w.maxSaveTime, 8*time.Second)
						time.Sleep(rebalanceDelay) // A failed split is repeated later.
						assert.Equal(t, 4, w.getServer(0).getPartition().count)
						isReached = hasReachedStep()
					})
				}
				require.EqualValues(t, 8, step, "the run stopped at this step")
			})
		}
	}
}

func TestRandomFaultsDuringSplits(t *testing.T) {
	runRandomFaults(t, 4, 45, configureSplits(2, 10))
}

func TestSplitOfALargeShardKeepsEveryPlaylistAndObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 5 * maxSnapshotPart
		c := startTestCluster(t, channelCount, nil, configureSplits(1, 2))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var floors atomic.Pointer[[]int64]
		go c.servers[0].PublishFloors(ctx, func() time.Duration { return time.Second }, func(published []int64) { floors.Store(&published) })
		sources := make([]timeline.Source, channelCount)
		var saves sync.WaitGroup
		for index := range sources {
			sources[index] = c.newSource(channel.ID(index+1), 0)
			saves.Go(func() { c.save(sources[index]) })
		}
		saves.Wait()
		require.Equal(t, 1, c.servers[0].CountShards())
		time.Sleep(rebalanceDelay + 10*time.Second)
		require.Equal(t, 8, c.servers[0].CountShards())
		require.Equal(t, channelCount, len(c.servers[0].ListLiveChannels())+len(c.servers[1].ListLiveChannels())+len(c.servers[2].ListLiveChannels()))
		for _, source := range sources {
			c.tryServers(ctx, func(ctx context.Context, server *testServer) bool {
				text, err := server.readPlaylist(ctx, Query{Channel: source.Object.Channel, Rendition: timeline.SourceIndex}, -1)
				if err != nil {
					require.ErrorIs(t, err, ErrNotOwner)
					return false
				}
				require.Contains(t, text, string(source.Object.AppendToken(nil)))
				return true
			})
		}

		// One channel stays live, and its shard's floor keeps only its objects.
		const id = channel.ID(7)
		var latest timeline.Source
		for index := range int64(40) {
			latest = c.newSource(id, index+1)
			c.save(latest)
			time.Sleep(media.TargetDuration)
		}
		published := *floors.Load()
		require.Len(t, published, 8)
		require.Greater(t, slices.Min(published), sources[channelCount-1].Object.Revision)
		require.Less(t, published[id.GetShard(8)], latest.Object.Revision)
	})
}

func TestNoShardSplitsBesideRelease03(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil, configureSplits(1, 2), func(options *Options) { options.Settings.Format = new(wire.Format) })
		time.Sleep(time.Minute)
		require.Equal(t, 1, c.servers[0].CountShards())
	})
}
