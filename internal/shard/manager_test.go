package shard

import (
	"context"
	"encoding/json"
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
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

var sourceQuery = Query{Channel: 1, Rendition: timeline.SourceIndex}

func (c *testCluster) save(source timeline.Source) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 4*time.Second)
	defer cancel()
	require.True(c.t, c.tryServers(ctx, func(ctx context.Context, server *testServer) bool {
		_, err := server.AppendSource(ctx, source)
		return err == nil
	}))
}

func TestDeposedOwnerNeitherCommitsNorServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		deposed := c.getServer(c.findOwner())
		deposed.client.SetWatchPaused(true) // It never hears of its successor.
		deposed.client.SetPartitioned(true)
		time.Sleep(2 * time.Second)
		c.save(c.newSource(1, 1))
		deposed.client.SetPartitioned(false)

		_, err := deposed.readPlaylist(t.Context(), sourceQuery, -1)
		require.ErrorIs(t, err, ErrNotOwner)
		for minSequence := range int64(4) { // Listed, awaited, and too far ahead.
			_, err = deposed.readPlaylist(t.Context(), sourceQuery, minSequence)
			require.ErrorIs(t, err, ErrNotOwner)
		}
		conflicting := c.newSource(1, 1)
		conflicting.Object.Checksum++
		_, err = deposed.AppendSource(t.Context(), conflicting)
		require.ErrorIs(t, err, ErrNotOwner)
	})
}

func TestPartitionedOwnerEndsBlockingReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner := c.getServer(c.findOwner())
		time.AfterFunc(time.Second, func() { owner.client.SetPartitioned(true) })
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := owner.readPlaylist(ctx, sourceQuery, 1)
		require.ErrorIs(t, err, ErrNotOwner)
	})
}

func TestBacklogAfterAnOutageLeavesTimeToReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		first := c.newSource(1, 0)
		c.save(first)
		c.store.SetStalled(true)
		time.Sleep(40 * time.Second)
		c.store.SetStalled(false)
		for index := range int64(10) {
			c.save(c.newSource(1, 1+index))
		}
		isListed := func() bool {
			text, err := c.getServer(c.findOwner()).readPlaylist(t.Context(), sourceQuery, -1)
			require.NoError(t, err)
			return strings.Contains(text, string(first.Object.AppendToken(nil)))
		}
		time.Sleep(9 * time.Second)
		require.True(t, isListed())
		time.Sleep(8 * time.Second)
		require.False(t, isListed())
	})
}

func TestTakeoverCompletesWhenDuplicatesAnswerFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		for _, server := range c.servers {
			server.client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
				return kvtest.Fault{ApplyTwice: true, ResponseDelay: 10 * time.Millisecond}
			})
		}
		c.getServer(c.findOwner()).stop()
		c.save(c.newSource(1, 0))
	})
}

func TestRunningJobSurvivesTakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jobCount atomic.Int64
		c := startTestCluster(t, 1, func(job.Job) { jobCount.Add(1) })
		c.save(c.newSource(1, 0))
		c.getServer(c.findOwner()).stop()
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 6, jobCount.Load(), "the successor derives the three admitted jobs again")

		successor := c.getServer(c.findOwner())
		require.NoError(t, successor.AcceptResult(t.Context(), job.Result{ID: job.ID{Channel: 1}, Object: c.newRef(1, 7)}))
		time.Sleep(5600 * time.Millisecond)
		require.ErrorIs(t, successor.CheckJob(job.ID{Channel: 1, Rendition: 1}), job.ErrClosed, "the deadline counts from the save")
	})
}

func TestFloorSparesListedObjectsAndRefusesExpiredUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		var floor atomic.Int64
		go c.getServer(0).PublishFloors(t.Context(), func() time.Duration { return time.Second }, func(floors []int64) { floor.Store(floors[1]) })
		pausedUpload := c.newSource(1, 30)
		var revisions []int64
		for index := range int64(30) {
			source := c.newSource(1, index)
			c.save(source)
			revisions = append(revisions, source.Object.Revision)
			time.Sleep(4 * time.Second)
			// The window holds at least 6 segments, and the grace period covers 9 more.
			require.LessOrEqual(t, floor.Load(), revisions[max(0, index-15)])
		}
		require.Greater(t, floor.Load(), revisions[5])
		_, err := c.getServer(c.findOwner()).AppendSource(t.Context(), pausedUpload)
		require.ErrorIs(t, err, timeline.ErrStaleObject)

		time.Sleep(2 * time.Minute)
		require.Greater(t, floor.Load(), revisions[29], "a silent broadcast expires")
	})
}

func (c *testCluster) listEvents() []channel.Event {
	entries, _, err := c.store.NewClient().List(c.t.Context(), channel.EventKeyPrefix)
	require.NoError(c.t, err)
	events := make([]channel.Event, len(entries))
	for index, entry := range entries {
		require.NoError(c.t, json.Unmarshal(entry.Value, &events[index]))
	}
	return events
}

func TestEventsFollowTheBroadcast(t *testing.T) {
	for name, end := range map[string]func(*testCluster){
		"clean end": func(c *testCluster) {
			require.NoError(c.t, c.getServer(c.findOwner()).EndBroadcast(c.t.Context(), 1, "broadcast"))
		},
		"silence": func(*testCluster) { time.Sleep(30 * time.Second) },
		"ban": func(c *testCluster) {
			c.mutex.Lock()
			c.settings[1] = channel.Channel{ID: 1, Disabled: true}
			c.mutex.Unlock()
		},
		"deletion": func(c *testCluster) { c.mutex.Lock(); delete(c.settings, 1); c.mutex.Unlock() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				requireEvents := func(liveCount int, expectedTypes ...string) {
					var types []string
					for _, event := range c.listEvents() {
						require.Equal(t, "channel-1", event.Channel)
						types = append(types, event.Type)
					}
					require.Equal(t, expectedTypes, types)
					entries, _, err := c.store.NewClient().List(t.Context(), channel.LiveKeyPrefix)
					require.NoError(t, err)
					require.Len(t, entries, liveCount)
				}
				c.save(c.newSource(1, 0))
				requireEvents(0)
				time.Sleep(8 * time.Second)
				c.getServer(c.findOwner()).stop()
				time.Sleep(2 * time.Second)
				requireEvents(1, channel.EventStarted)
				end(c)
				time.Sleep(2 * time.Second)
				requireEvents(0, channel.EventStarted, channel.EventEnded)
			})
		})
	}
}

func TestBlockingReadReturnsWithTheEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner := c.getServer(c.findOwner())
		_, err := owner.readPlaylist(t.Context(), sourceQuery, 3)
		require.ErrorIs(t, err, ErrSequenceTooLarge)

		next := c.newSource(1, 1)
		time.AfterFunc(time.Second, func() { c.save(next) })
		text, err := owner.readPlaylist(t.Context(), sourceQuery, 1)
		require.NoError(t, err)
		require.Contains(t, text, string(next.Object.AppendToken(nil)))
	})
}

func TestPlanSpreadsOrphansAndRebalances(t *testing.T) {
	view := &cluster.View{Servers: []cluster.Server{{ID: 1, State: cluster.StateServing}, {ID: 2, State: cluster.StateServing}, {ID: 3, State: cluster.StateServing, StartRevision: 9}, {ID: 4}}}
	plan := func(self cluster.ServerID, mayRebalance bool, owners ...cluster.ServerID) []int {
		view.Self = self
		records := make([]ownerRecord, len(owners))
		for index, owner := range owners {
			records[index].server = owner
		}
		return planClaims(view, records, make([]int64, len(records)), mayRebalance)
	}
	// Server 4 is silent, and server 3 has restarted since it claimed shard 2.
	require.Equal(t, []int{2}, plan(1, false, 1, 2, 3, 4, 4, 4))
	require.Equal(t, []int{4}, plan(2, false, 1, 2, 3, 4, 4, 4))
	require.Equal(t, []int{3, 5}, plan(3, false, 1, 2, 3, 4, 4, 4))
	require.Empty(t, plan(4, true, 1, 2, 3, 4, 4, 4))

	require.Empty(t, plan(3, false, 1, 1, 2))
	require.Equal(t, []int{0}, plan(3, true, 1, 1, 2))
	require.Empty(t, plan(3, true, 1, 2))
}

func TestPlanTakesShardsGraduallyOnlyFromARunningOwner(t *testing.T) {
	view := &cluster.View{Self: 1, Servers: []cluster.Server{{ID: 1, State: cluster.StateServing}, {ID: 2, State: cluster.StateDraining}}}
	owners := slices.Repeat([]ownerRecord{{server: 2}}, 64)
	require.Equal(t, []int{0, 1}, planClaims(view, owners, make([]int64, len(owners)), false))
	view.Servers[1].State = cluster.StateSlow
	require.Len(t, planClaims(view, owners, make([]int64, len(owners)), false), 64)
	view.Servers[1].State = cluster.StateDown
	require.Len(t, planClaims(view, owners, make([]int64, len(owners)), false), 64)
}

func TestBlockingReadOfAnEmptyPlaylistWaitsInALaterBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner := c.getServer(c.findOwner())
		require.NoError(t, owner.EndBroadcast(t.Context(), 1, "broadcast"))
		time.Sleep(time.Minute)
		_, err := owner.readPlaylist(t.Context(), sourceQuery, -1)
		require.ErrorIs(t, err, ErrOffline)

		source := c.newSource(1, 0)
		source.Broadcast = "later"
		c.save(source)
		text, err := owner.readPlaylist(t.Context(), Query{Channel: 1, Rendition: 0, View: timeline.ViewFilled}, 0)
		require.NoError(t, err)
		require.Contains(t, text, "#EXT-X-MEDIA-SEQUENCE:1\n")
		require.Contains(t, text, "#EXTINF")
	})
}

func TestSuccessorReadsASnapshotInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 3 * maxSnapshotPart * testShardCount
		c := startTestCluster(t, channelCount, nil)
		owner := c.getServer(c.findOwner())
		var ids []channel.ID
		for id := channel.ID(1); id <= channelCount; id += testShardCount {
			ids = append(ids, id)
		}
		// The uploads are spread out, so that every batch of the snapshot also has records.
		var group sync.WaitGroup
		for position, id := range ids {
			group.Go(func() {
				time.Sleep(time.Duration(position) * 10 * time.Millisecond)
				for index := range int64(7) {
					_, err := owner.AppendSource(t.Context(), c.newSource(id, index))
					assert.NoError(t, err)
					time.Sleep(4 * time.Second)
				}
			})
		}
		group.Wait()
		time.Sleep(8 * time.Second)
		entries, _, err := c.store.NewClient().List(t.Context(), formatLogPrefix(1))
		require.NoError(t, err)
		first := logBatch{settings: &owner.options.Settings}
		require.NoError(t, wire.Decode(entries[0].Value, wire.LatestVersion, &first))
		require.Len(t, first.channels, maxSnapshotPart)

		readAll := func() (texts []string) {
			confirmation, err := c.getServer(c.findOwner()).Confirm(t.Context())
			require.NoError(t, err)
			for _, id := range ids {
				text, err := confirmation.ReadPlaylist(t.Context(), Query{Channel: id}, -1)
				require.NoError(t, err)
				texts = append(texts, string(text))
			}
			return texts
		}
		expected := readAll()
		owner.stop()
		time.Sleep(2 * time.Second)
		// The successor may slide the window, so only the newest entries are compared.
		for index, text := range readAll() {
			require.Equal(t, expected[index][len(expected[index])-600:], text[len(text)-600:])
		}
	})
}

func TestSlowCommitIsAnOutageOfIdleShardsToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, testShardCount, nil)
		owner, ids := c.findSharedOwner()
		c.save(c.newSource(ids[0], 0))
		time.Sleep(28 * time.Second)
		var isDelayed atomic.Bool
		owner.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			if len(call.Transactions) > 0 && isProtocolStep(call) && !isDelayed.Swap(true) {
				return kvtest.Fault{ResponseDelay: 3 * time.Second}
			}
			return kvtest.Fault{}
		})
		_, err := owner.AppendSource(t.Context(), c.newSource(ids[1], 0))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Contains(t, owner.ListLiveChannels(), admission.LiveChannel{ID: ids[0], SegmentSize: 1000}, "its publisher could not have saved a segment")
	})
}
