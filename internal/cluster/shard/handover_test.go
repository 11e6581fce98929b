package shard

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// deliverLowest has the lowest rendition of a segment of channel 1 listed.
func (c *testCluster) deliverLowest(sequence int64) error {
	return c.getServer(c.findOwner()).AcceptResult(c.t.Context(), job.Result{ID: job.ID{Channel: 1, Sequence: sequence}, Object: c.newRef(1, 7)})
}

// waitForLowest returns when the lowest rendition of channel 1 lists sequence.
func (c *testCluster) waitForLowest(sequence int64) {
	_, err := c.getServer(c.findOwner()).readPlaylist(c.t.Context(), Query{Channel: 1}, sequence)
	require.NoError(c.t, err)
}

// forceSnapshot makes the next batch of channel 1's shard a snapshot.
func (c *testCluster) forceSnapshot() {
	s, err := c.getServer(c.findOwner()).lockShard(1)
	require.NoError(c.t, err)
	defer s.mutex.Unlock()
	s.beginSnapshot()
}

func TestHandoverKeepsTheAppendInterval(t *testing.T) {
	for _, handoverDelay := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 7 * time.Second} {
		for _, hasSnapshot := range []bool{false, true} {
			t.Run(fmt.Sprintf("after %v, snapshot %t", handoverDelay, hasSnapshot), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startTestCluster(t, 5, nil)
					c.save(c.newSource(1, 0))
					require.NoError(t, c.deliverLowest(0))
					listedAt, firstOwner := time.Now(), c.findOwner()
					if hasSnapshot {
						c.forceSnapshot()
						c.save(c.newSource(5, 0))
					}
					time.AfterFunc(handoverDelay, func() { c.getServer(firstOwner).SetDraining(true) })
					time.Sleep(4 * time.Second)
					c.save(c.newSource(1, 1)) // No worker delivers a result for it.

					time.Sleep(time.Until(listedAt.Add(7200 * time.Millisecond)))
					require.NotEqual(t, firstOwner, c.findOwner())
					require.NoError(t, c.getServer(c.findOwner()).CheckJob(job.ID{Channel: 1, Sequence: 1}), "deadline is too early")
					c.waitForLowest(1)
					require.LessOrEqual(t, time.Since(listedAt), 7600*time.Millisecond)
				})
			})
		}
	}
}

func TestSnapshotReplacesTheEarlierLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		c.forceSnapshot()
		c.save(c.newSource(1, 1))
		time.Sleep(playlist.ResultTimeout)
		c.save(c.newSource(1, 2))
		entries, _, err := c.store.NewClient().List(t.Context(), formatLogPrefix(1))
		require.NoError(t, err)
		require.NotEqual(t, formatLogKey(1, 0), entries[0].Key)
	})
}

// The playlist's previous append was at 0 s and the save at 4 s, so the limits are 7.5 s and 11.5 s.
func TestFailoverLeavesTimeForRunningJobs(t *testing.T) {
	for failureDelay, expectedDeadline := range map[time.Duration]time.Duration{
		4200 * time.Millisecond: 7500 * time.Millisecond,  // The grace ends before that.
		7000 * time.Millisecond: 10000 * time.Millisecond, // The takeover takes 1 s, and the grace follows.
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, 1, nil)
			c.save(c.newSource(1, 0))
			require.NoError(t, c.deliverLowest(0))
			listedAt := time.Now()
			time.Sleep(4 * time.Second)
			c.save(c.newSource(1, 1))
			time.Sleep(time.Until(listedAt.Add(failureDelay)))
			c.getServer(c.findOwner()).stop()
			time.Sleep(2 * time.Second)
			c.waitForLowest(1)
			require.WithinDuration(t, listedAt.Add(expectedDeadline), time.Now(), 300*time.Millisecond)
		})
	}
}

// The playlist's previous append was at 0 s, and the owner begins to drain shortly before 7.5 s.
func TestOnlyASlowOwnersDrainExtendsTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(owner *testServer)
		isExtended  bool
	}{
		"requested after one slow heartbeat": {injectFault: func(owner *testServer) {
			time.Sleep(2500 * time.Millisecond)
			var isDelayed atomic.Bool
			owner.client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
				if isDelayed.Swap(true) {
					return kvtest.Fault{}
				}
				time.AfterFunc(290*time.Millisecond, func() { owner.SetDraining(true) })
				return kvtest.Fault{ResponseDelay: 300 * time.Millisecond}
			})
		}},
		"slow links": {isExtended: true, injectFault: func(owner *testServer) {
			time.Sleep(time.Second)
			owner.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ResponseDelay: 500 * time.Millisecond} })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 5, nil)
				c.save(c.newSource(1, 0))
				require.NoError(t, c.deliverLowest(0))
				listedAt, firstOwner := time.Now(), c.findOwner()
				time.Sleep(4 * time.Second)
				c.save(c.newSource(1, 1)) // No worker delivers a result for it.
				test.injectFault(c.getServer(firstOwner))

				time.Sleep(time.Until(listedAt.Add(7400 * time.Millisecond)))
				require.NotEqual(t, firstOwner, c.findOwner())
				c.waitForLowest(1)
				require.Equal(t, test.isExtended, time.Since(listedAt) > 7600*time.Millisecond, time.Since(listedAt))
			})
		})
	}
}

// The first segment has been saved for over its duration, and the results arrive in reverse order.
func TestReorderedResultsAreListedOnlyAfterAnotherServersFailure(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(c *testCluster, index int)
		expectedError error
	}{
		"no fault": {func(*testCluster, int) {}, job.ErrClosed},
		"crash":    {func(c *testCluster, index int) { c.getServer(index).stop() }, nil},
		"quick restart": {func(c *testCluster, index int) {
			c.getServer(index).stop()
			c.startServer(index)
		}, nil},
		"graceful stop": {func(c *testCluster, index int) {
			c.getServer(index).SetDraining(true)
			time.AfterFunc(300*time.Millisecond, c.getServer(index).stop)
		}, job.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				c.save(c.newSource(1, 0))
				c.save(c.newSource(1, 1))
				time.Sleep(3 * time.Second)
				test.injectFault(c, (c.findOwner()+1)%len(c.servers))
				time.Sleep(1600 * time.Millisecond)

				laterOutcome := make(chan error)
				go func() { laterOutcome <- c.deliverLowest(1) }()
				time.Sleep(200 * time.Millisecond)
				require.ErrorIs(t, c.deliverLowest(0), test.expectedError)
				require.NoError(t, <-laterOutcome)
			})
		})
	}
}
