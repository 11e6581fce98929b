package shard

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// deliverLowest has the lowest rendition of a segment of channel 1 listed.
func (c *testCluster) deliverLowest(sequence int64) error {
	return c.getServer(c.findOwner()).AcceptResult(c.t.Context(), job.Result{ID: job.ID{Channel: 1, Sequence: sequence}, Object: c.newRef(1, 7)})
}

// waitForLowest returns when the lowest rendition of channel 1 lists sequence.
func (c *testCluster) waitForLowest(sequence int64) { c.waitForEntry(0, sequence) }

func (c *testCluster) waitForEntry(rendition int, sequence int64) {
	_, err := c.getServer(c.findOwner()).readPlaylist(c.t.Context(), Query{Channel: 1, Rendition: rendition}, sequence)
	require.NoError(c.t, err)
}

// forceSnapshot makes the next batch of channel 1's shard a snapshot.
func (c *testCluster) forceSnapshot() {
	s, err := c.getServer(c.findOwner()).lockShard(1)
	require.NoError(c.t, err)
	defer s.mutex.Unlock()
	s.beginSnapshot()
}

// The owner changes while a result waits for its listing, or while the next segment waits for its deadline.
func TestSuccessorKeepsTheListingTimes(t *testing.T) {
	const clockResolution = 300 * time.Millisecond
	timing := timeline.NewDefaultTiming()
	for name, injectFault := range map[string]func(*testServer){"drain": func(s *testServer) { s.SetDraining(true) }, "crash": func(s *testServer) { s.stop() }} {
		for _, faultDelay := range []time.Duration{time.Second, 5 * time.Second, 7 * time.Second} {
			for _, hasSnapshot := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s after %v, snapshot %t", name, faultDelay, hasSnapshot), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c := startTestCluster(t, 5, nil)
						c.save(c.newSource(1, 0))
						savedAt, firstOwner := time.Now(), c.findOwner()
						require.NoError(t, c.deliverLowest(0))
						require.Less(t, time.Since(savedAt), clockResolution, "the worker has waited for the listing")
						if hasSnapshot {
							c.forceSnapshot()
							c.save(c.newSource(5, 0))
						}
						time.AfterFunc(faultDelay, func() { injectFault(c.getServer(firstOwner)) })
						time.Sleep(3 * time.Second)
						c.waitForLowest(0)
						require.WithinDuration(t, savedAt.Add(timing.ListingOffset), time.Now(), clockResolution)

						c.save(c.newSource(1, 1)) // No worker delivers a higher rendition of it.
						savedAt = time.Now()
						if name == "crash" { // A failover postpones the deadline otherwise.
							require.NoError(t, c.deliverLowest(1))
						}
						time.Sleep(timing.ResultTimeout - clockResolution - time.Since(savedAt))
						require.NotEqual(t, firstOwner, c.findOwner())
						require.NoError(t, c.getServer(c.findOwner()).CheckJob(job.ID{Channel: 1, Sequence: 1, Rendition: 1}), "deadline is too early")
						c.waitForLowest(1)
						c.waitForEntry(1, 1)
						require.LessOrEqual(t, time.Since(savedAt), timing.ResultTimeout+100*time.Millisecond)
					})
				})
			}
		}
	}
}

func TestOnlyAFailoverPostponesTheDeadlineOfAMissingLowestRendition(t *testing.T) {
	const clockResolution = 300 * time.Millisecond
	resultTimeout := timeline.NewDefaultTiming().ResultTimeout
	crash := func(s *testServer) { s.stop() }
	for name, testCase := range map[string]struct {
		injectFault                        func(*testServer)
		faultDelay, minTimeout, maxTimeout time.Duration
	}{
		"drain":       {func(s *testServer) { s.SetDraining(true) }, 4600 * time.Millisecond, resultTimeout, resultTimeout},
		"early crash": {crash, 500 * time.Millisecond, resultTimeout, resultTimeout},
		"crash":       {crash, 3300 * time.Millisecond, 6200 * time.Millisecond, 6700 * time.Millisecond}, // The takeover takes about 1 s.
		"late crash":  {crash, 5 * time.Second, timeline.MaxResultTimeout, timeline.MaxResultTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 5, nil)
				c.save(c.newSource(1, 0)) // No worker delivers a result for it.
				savedAt, firstOwner := time.Now(), c.findOwner()
				time.Sleep(testCase.faultDelay)
				testCase.injectFault(c.getServer(firstOwner))
				time.Sleep(testCase.minTimeout - clockResolution - time.Since(savedAt))
				require.NotEqual(t, firstOwner, c.findOwner())
				require.NoError(t, c.getServer(c.findOwner()).CheckJob(job.ID{Channel: 1}), "deadline is too early")
				c.waitForLowest(0)
				require.LessOrEqual(t, time.Since(savedAt), testCase.maxTimeout+100*time.Millisecond)
			})
		})
	}
}

func TestSnapshotReplacesTheEarlierLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		c.forceSnapshot()
		c.save(c.newSource(1, 1))
		c.save(c.newSource(1, 2))
		entries, _, err := c.store.NewClient().List(t.Context(), formatLogPrefix(1))
		require.NoError(t, err)
		require.NotEqual(t, formatLogKey(1, 0), entries[0].Key)
	})
}

func TestReorderedResultsAreBothListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		time.Sleep(4 * time.Second)
		c.save(c.newSource(1, 1))
		laterOutcome := make(chan error)
		go func() { laterOutcome <- c.deliverLowest(1) }()
		time.Sleep(time.Second)
		require.NoError(t, c.deliverLowest(0))
		require.NoError(t, <-laterOutcome)
	})
}

func TestViewersRequestWaitsForTheStartBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		savedAt, owner := time.Now(), c.getServer(c.findOwner())
		query := Query{Channel: 1, Rendition: timeline.MultivariantIndex, View: timeline.ViewFilled}
		text, err := owner.readPlaylist(t.Context(), query, -1)
		require.NoError(t, err)
		require.Empty(t, text)
		text, err = owner.readPlaylist(t.Context(), query, 0)
		require.NoError(t, err)
		require.Regexp(t, `source/b\d+-filled\.m3u8`, text)
		require.WithinDuration(t, savedAt.Add(8250*time.Millisecond), time.Now(), 100*time.Millisecond)
	})
}
