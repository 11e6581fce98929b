package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// checkAppendsWithSlowCommits publishes two segments on time. Commits take 400 ms from the first one's
// listing, and the second one gets only its lowest resultCount renditions.
func checkAppendsWithSlowCommits(t *testing.T, resultCount int) {
	const channelCount = 60 // The others keep the owner committing.
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, channelCount, nil)
		owner := c.getServer(c.findOwner())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		publishSegment := func(sequence int64, resultCount int) (listedAt time.Time) {
			_, err := owner.AppendSource(t.Context(), c.newSource(1, sequence))
			require.NoError(t, err)
			for rendition := range resultCount {
				id := job.ID{Channel: 1, Sequence: sequence, Rendition: rendition}
				require.NoError(t, owner.AcceptResult(t.Context(), job.Result{ID: id, Object: c.newRef(1, 0)}))
			}
			_, err = owner.readPlaylist(t.Context(), Query{Channel: 1, Rendition: resultCount % 2}, sequence)
			require.NoError(t, err)
			return time.Now()
		}
		secondSourceDue := time.After(media.TargetDuration)
		firstListedAt := publishSegment(0, 2)
		owner.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: 400 * time.Millisecond} })
		for id := channel.ID(2); id <= channelCount; id++ {
			tasks.Go(func() {
				time.Sleep(time.Duration(id) * 100 * time.Millisecond)
				if _, err := owner.AppendSource(t.Context(), c.newSource(id, 0)); err != nil {
					assert.ErrorIs(t, err, ErrNotOwner)
				}
			})
		}
		<-secondSourceDue
		require.LessOrEqual(t, publishSegment(1, resultCount).Sub(firstListedAt), 6*time.Second, "appends are too far apart")
	})
}

func TestSlowCommitsDoNotDelayAGap(t *testing.T) { checkAppendsWithSlowCommits(t, 1) }

func TestSlowCommitsDoNotDelayAGapOfTheLowestRendition(t *testing.T) {
	checkAppendsWithSlowCommits(t, 0)
}

func TestFastCommitsRestoreTheLowestRenditionsDeadline(t *testing.T) {
	var recent recentCommits
	recent.addCommit(time.Second)
	for range commitsPerGap {
		require.Equal(t, 200*time.Millisecond, recent.computeAppendLeadTime(300*time.Millisecond))
		recent.addCommit(time.Millisecond)
	}
	require.Zero(t, recent.computeAppendLeadTime(300*time.Millisecond))
}

func TestOnlyLastingSlownessShortensDeadlines(t *testing.T) {
	var slow slowCommits
	slow.addCommit(0, 2*time.Second)
	slow.addCommit(2*time.Second, 3*time.Second)
	slow.addCommit(3*time.Second, 3*time.Second+fastCommitTime)
	require.Zero(t, slow.computeLeadTime(4*time.Second))
	slow.addCommit(4*time.Second, 4100*time.Millisecond+fastCommitTime)
	require.Equal(t, 300*time.Millisecond, slow.computeLeadTime(5*time.Second))
	require.Zero(t, slow.computeLeadTime(10*time.Second))
}
