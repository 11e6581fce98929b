package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

func TestUnreportedStreamKeepsItsTurnOnlyWhileItsServerRuns(t *testing.T) {
	for name, test := range map[string]struct {
		stops, restarts bool
		expected        timeline.Verdict
	}{
		"running": {expected: timeline.VerdictWait}, "stopped": {true, false, timeline.VerdictPublish}, "restarted": {true, true, timeline.VerdictPublish},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				owner, receiverIndex := c.getServer(c.findOwner()), (c.findOwner()+1)%3
				view, _ := c.getServer(receiverIndex).GetView()
				epoch, err := owner.OpenSession(t.Context(), SessionRequest{Channel: 1, Broadcast: "broadcast", Server: view.Self})
				require.NoError(t, err)
				source := c.newSource(1, 0)
				source.Epoch, source.HasSession = epoch, true
				c.save(source)
				if test.stops {
					c.getServer(receiverIndex).stop()
				}
				if test.restarts {
					c.startServer(receiverIndex)
				}
				time.Sleep(4 * time.Second)
				epoch, err = owner.OpenSession(t.Context(), SessionRequest{Channel: 1, Broadcast: "standby"})
				require.NoError(t, err)
				ruling, err := owner.ReportSession(t.Context(), timeline.Report{Channel: 1, Broadcast: "standby", Epoch: epoch, HasSession: true, IsClaiming: true})
				require.NoError(t, err)
				require.Equal(t, test.expected, ruling.Verdict)
			})
		})
	}
}

func TestPauseOfTheOwnerIsNoSilenceOfItsPublishers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		time.Sleep(6*time.Second + 25*time.Millisecond) // Between two commits.
		owner := c.getServer(c.findOwner())
		owner.skipped.Add(int64(10 * time.Second))
		for range 2 {
			require.Equal(t, channel.PaceUncertain, owner.ListPublishers()[0].Pace)
			time.Sleep(time.Second)
		}
		time.Sleep(7 * time.Second)
		publisher := owner.ListPublishers()[0]
		require.Equal(t, channel.PaceStarving, publisher.Pace)
		entry, _, err := owner.client.Get(t.Context(), publisher.OwnerKey)
		require.NoError(t, err)
		require.Equal(t, []any{true, entry.Revision}, []any{publisher.Epoch > 0, publisher.Epoch})
	})
}

func TestResumedBroadcastGetsTheChannelsCurrentLadder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil, func(options *Options) {
			options.GetLadder = func(name string) *media.NamedLadder {
				return &media.NamedLadder{Name: name, Video: media.NewDefaultLadder()[:1]}
			}
		})
		for index, name := range []string{"old", "new"} {
			c.mutex.Lock()
			c.settings[1] = channel.Channel{ID: 1, Features: channel.Features{Ladder: name}}
			c.mutex.Unlock()
			c.save(c.newSource(1, int64(index)))
			require.Equal(t, name, c.describeFirstChannel().Ladder.Name)
			time.Sleep(35 * time.Second)
		}
	})
}

func TestPanicOfAReadLeavesTheShardUnlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		m := c.getServer(c.findOwner()).Manager
		for name, read := range map[string]func(lockShard func(channel.ID) (*shard, error)){
			"playlist": func(lockShard func(channel.ID) (*shard, error)) {
				_, _, _ = m.waitForPlaylist(t.Context(), Query{Channel: 1}, -1, lockShard)
			},
			"part": func(lockShard func(channel.ID) (*shard, error)) {
				_, _ = m.waitForPart(t.Context(), PartQuery{Channel: 1}, lockShard)
			},
		} {
			damaged := &shard{channels: map[channel.ID]*channelState{1: {}}}
			require.Panics(t, func() {
				read(func(channel.ID) (*shard, error) { damaged.mutex.Lock(); return damaged, nil })
			})
			require.True(t, damaged.mutex.TryLock(), name)
		}
	})
}

func TestOnlyCommitsThatAreBlockedOutsideTheStoreEndTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocked atomic.Bool
		var abortCount atomic.Int32
		ctx, unblock := context.WithCancel(t.Context())
		defer unblock()
		c := startTestCluster(t, 1, nil, func(options *Options) {
			options.Abort = func(error) { abortCount.Add(1) }
			options.GetCommitInterval = func() time.Duration {
				if isBlocked.Load() {
					<-ctx.Done()
				}
				return 50 * time.Millisecond
			}
		})
		c.save(c.newSource(1, 0))
		for _, isPartitioned := range []bool{true, false} {
			for _, server := range c.servers {
				server.client.SetPartitioned(isPartitioned)
			}
			time.Sleep(3 * deadlockTimeout)
		}
		isBlocked.Store(true)
		time.Sleep(deadlockTimeout - time.Second)
		require.Zero(t, abortCount.Load())
		time.Sleep(3 * time.Second)
		require.Positive(t, abortCount.Load())
	})
}

func TestNewestRenditionListsALastEntryUntilItsViewersHaveReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		owner := c.getServer(c.findOwner())
		c.save(c.newSource(1, 0))
		require.NoError(t, owner.EndBroadcast(t.Context(), 1, "broadcast"))
		_, err := owner.readPlaylist(t.Context(), Query{Channel: 1}, 0)
		require.NoError(t, err)
		next := c.newSource(1, 0)
		next.Broadcast = "next"
		c.save(next)
		text, err := owner.readPlaylist(t.Context(), Query{Channel: 1}, -1)
		require.NoError(t, err)
		require.NotContains(t, text, "#EXT-X-ENDLIST", "the channel is live")
		require.Contains(t, text, "#EXT-X-MEDIA-SEQUENCE:0\n", "the last entry is gone")
	})
}
