package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const evictionTestRetention = 2 * time.Minute

// countingRegistry counts the lookups of channels.
type countingRegistry struct {
	Registry
	lookupCount *atomic.Int64
}

func (r countingRegistry) GetChannel(id channel.ID) (channel.Channel, bool) {
	r.lookupCount.Add(1)
	return r.Registry.GetChannel(id)
}

// pollArchiveWork does for duration what each server's archive does, which also shortens the histories.
func (c *testCluster) pollArchiveWork(duration time.Duration) {
	for range duration / time.Second {
		for index := range c.servers {
			c.getServer(index).ListArchiveWork(c.t.Context(), evictionTestRetention, func(object.Key) bool { return false }, func(recording.ID) (bool, bool) { return false, false })
		}
		time.Sleep(time.Second)
	}
}

func (c *testCluster) countResidentChannels() (count int) {
	for index := range c.servers {
		for _, s := range c.getServer(index).listShards() {
			s.mutex.Lock()
			count += len(s.channels)
			s.mutex.Unlock()
		}
	}
	return count
}

// callOwner returns the result of call on the first server that does not answer ErrNotOwner.
func callOwner[T any](c *testCluster, call func(context.Context, *testServer) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	require.True(c.t, c.tryServers(ctx, func(ctx context.Context, server *testServer) bool {
		result, err = call(ctx, server)
		return !errors.Is(err, ErrNotOwner)
	}))
	return result, err
}

func (c *testCluster) appendSource(source timeline.Source) (timeline.Receipt, error) {
	return callOwner(c, func(ctx context.Context, server *testServer) (timeline.Receipt, error) {
		return server.AppendSource(ctx, source)
	})
}

// listAnswers returns what the channel's owner says about the broadcasts "broadcast" and "other", without a change.
func (c *testCluster) listAnswers(id channel.ID) []any {
	answers, _ := callOwner(c, func(ctx context.Context, server *testServer) ([]any, error) {
		confirmation, err := server.Confirm(ctx)
		if err != nil {
			return nil, err
		}
		description, err := confirmation.DescribeChannel(ctx, id)
		description.Silence = 0
		answers := []any{description}
		for _, name := range []string{"broadcast", "other"} {
			saved, err := confirmation.FindSource(ctx, id, name, 0)
			report := timeline.Report{Channel: id, Broadcast: name}
			answers = append(answers, saved, err, server.ReportSessions(ctx, []timeline.Report{report, report}))
		}
		return answers, err
	})
	return answers
}

func TestIdleServersVisitNoChannelWhoseBroadcastHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 200
		var lookupCount atomic.Int64
		c := startTestCluster(t, channelCount, nil, func(o *Options) { o.Registry = countingRegistry{o.Registry, &lookupCount} })
		for id := range channel.ID(channelCount) {
			c.save(c.newSource(id+1, 0))
		}
		c.pollArchiveWork(evictionTestRetention - 30*time.Second)
		require.Equal(t, channelCount, c.countResidentChannels(), "a ban or a clip can still need their histories")
		for _, server := range c.servers {
			for _, s := range server.listShards() {
				s.mutex.Lock()
				activeCount := len(s.activeChannels)
				s.mutex.Unlock()
				require.Zero(t, activeCount, "no commit visits them")
			}
		}
		c.pollArchiveWork(2 * time.Minute)
		lookupCount.Store(0)
		c.pollArchiveWork(30 * time.Second)
		require.Zero(t, lookupCount.Load())

		c.servers[0].stop()
		c.pollArchiveWork(10 * time.Second)
		require.Zero(t, c.countResidentChannels(), "a successor loads none of them")
	})
}

func TestEvictedChannelAnswersAsBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 8
		var minShardsPerServer int
		c := startTestCluster(t, channelCount, nil, func(o *Options) { o.MinShardsPerServer = minShardsPerServer })
		for round := range int64(3) {
			for id := channel.ID(1); id <= channelCount; id++ {
				receipt, err := c.appendSource(c.newSource(id, round)) // The broadcast has timed out, and resumes.
				require.NoError(t, err)
				require.Equal(t, round, receipt.Sequence)
				if round == 2 {
					_, err = callOwner(c, func(ctx context.Context, server *testServer) (any, error) {
						return nil, server.EndBroadcast(ctx, id, "broadcast")
					})
					require.NoError(t, err)
				}
			}
			time.Sleep(time.Minute)
			expected := map[channel.ID][]any{}
			for id := channel.ID(1); id <= channelCount; id++ {
				expected[id] = c.listAnswers(id)
			}
			require.Equal(t, channelCount, c.countResidentChannels())
			c.pollArchiveWork(2 * evictionTestRetention)
			require.Zero(t, c.countResidentChannels())
			if round > 0 { // Every shard gets a new owner, and splits.
				minShardsPerServer = 2 * int(round)
				for index := range c.servers {
					c.servers[index].stop()
					c.startServer(index)
				}
				time.Sleep(2 * time.Minute)
				require.Equal(t, testShardCount<<round, c.servers[0].CountShards())
			}
			for id, answers := range expected {
				require.Equal(t, answers, c.listAnswers(id))
			}
		}
		_, err := c.appendSource(c.newSource(1, 3))
		require.ErrorIs(t, err, timeline.ErrBroadcastClosed)
		require.Zero(t, c.countResidentChannels())
		next := c.newSource(1, 0)
		next.Broadcast = "other"
		receipt, err := c.appendSource(next)
		require.NoError(t, err)
		require.EqualValues(t, 3, receipt.Sequence)
	})
}

func isEviction(call kvtest.Call) bool {
	return slices.ContainsFunc(call.Transactions, func(transaction kv.Transaction) bool {
		return slices.ContainsFunc(transaction.Puts, func(put kv.Entry) bool { return put.Key == channel.FormatOfflineKey(1) })
	})
}

func TestSourceDuringTheCommitOfAnEvictionContinuesItsChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner, sequence := c.getServer(c.findOwner()), make(chan int64, 1)
		var once sync.Once
		owner.client.SetFaultHook(func(call kvtest.Call) (fault kvtest.Fault) {
			if isEviction(call) {
				fault.ResponseDelay = 200 * time.Millisecond
				go once.Do(func() {
					receipt, _ := owner.AppendSource(t.Context(), c.newSource(1, 1))
					sequence <- receipt.Sequence
				})
			}
			return fault
		})
		c.pollArchiveWork(2 * evictionTestRetention)
		require.Len(t, sequence, 1, "the channel was evicted")
		require.EqualValues(t, 1, <-sequence)
	})
}

func TestReadThatPrecedesAnEvictionIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		c.pollArchiveWork(2 * evictionTestRetention)
		owner, description := c.getServer(c.findOwner()), make(chan timeline.Description, 1)
		var isDelayed atomic.Bool
		owner.client.SetFaultHook(func(call kvtest.Call) (fault kvtest.Fault) {
			if call.Key == channel.FormatOfflineKey(1) && !isDelayed.Swap(true) {
				fault.ResponseDelay = 3 * evictionTestRetention
			}
			return fault
		})
		go func() {
			s, state, _ := owner.lockChannel(t.Context(), 1, owner.lockShard)
			defer s.mutex.Unlock()
			description <- state.log.Describe()
		}()
		synctest.Wait()
		c.save(c.newSource(1, 1))
		c.pollArchiveWork(2 * evictionTestRetention)
		require.Zero(t, c.countResidentChannels())
		require.EqualValues(t, 2, (<-description).NextSequence)
	})
}

func TestNoChannelIsEvictedBesideRelease04(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil, func(options *Options) {
			options.Settings.Format = new(wire.Format)
			options.Settings.Format.Raise(evictionVersion - 1)
		})
		c.save(c.newSource(1, 0))
		c.pollArchiveWork(2 * evictionTestRetention)
		require.Equal(t, 1, c.countResidentChannels())

		c.getServer(c.findOwner()).options.Settings.Format.Raise(evictionVersion)
		time.Sleep(2 * sweepInterval)
		require.Zero(t, c.countResidentChannels())
		c.getServer(c.findOwner()).stop() // The successor learns the version from the log.
		time.Sleep(10 * time.Second)
		receipt, err := c.appendSource(c.newSource(1, 1))
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Sequence)
	})
}
