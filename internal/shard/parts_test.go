package shard

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

type feedRecorder struct {
	Dispatcher
	feeds chan job.Feed
}

func (r feedRecorder) FeedSegment(feed job.Feed) { r.feeds <- feed }

func TestSuccessorResumesTheFeedOfAnOpenSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feeds := make(chan job.Feed, 16)
		c := startTestCluster(t, 1, func(added job.Job) { t.Errorf("job %v is for a whole segment", added.ID) }, func(o *Options) {
			o.Dispatcher = feedRecorder{Dispatcher: o.Dispatcher, feeds: feeds}
		})
		saveParts := func(index int64, partCount int) {
			source := c.newSource(1, index)
			source.Parts, source.IsOpen = slices.Repeat([]media.Part{{Duration: time.Second / 2, Size: 125}}, partCount), partCount < 8
			source.LatencyMode, source.Info.Duration, source.Object.Size = channel.LatencyLow, time.Duration(partCount)*time.Second/2, 125*partCount
			c.save(source)
		}
		deliverParts := func(feed job.Feed) {
			for rendition := range feed.Outputs {
				result := job.PartResult{ID: job.ID{Channel: 1, Sequence: feed.Sequence, Rendition: rendition}, Epoch: feed.Epoch, Object: c.newRef(1, 7), Sizes: slices.Repeat([]int{10}, len(feed.Parts))}
				result.Object.Size = 10 * len(feed.Parts)
				require.True(t, c.tryServers(t.Context(), func(_ context.Context, s *testServer) bool {
					receipt, err := s.AcceptPartResults([]job.PartResult{result})
					return err == nil && receipt.Closed == 0
				}))
			}
		}
		saveParts(0, 8)
		deliverParts(<-feeds)
		time.Sleep(time.Second)
		saveParts(1, 2)
		require.Len(t, (<-feeds).Parts, 2)
		failedIndex := c.findOwner()
		c.getServer(failedIndex).stop()

		resumed := <-feeds
		require.Equal(t, []any{int64(1), 2, false}, []any{resumed.Sequence, len(resumed.Parts), resumed.IsComplete})
		deliverParts(resumed)
		require.True(t, c.tryServers(t.Context(), func(ctx context.Context, s *testServer) bool {
			text, err := s.readPlaylist(ctx, Query{Channel: 1, View: timeline.ViewFilled, MinPartCount: 2}, 1)
			if err != nil {
				return false
			}
			require.Regexp(t, `-1\.1\.ts"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI="b\d+-1\.2\.ts"`, text)
			piece, err := s.FindPart(ctx, PartQuery{Channel: 1, PartPosition: timeline.PartPosition{Sequence: 1, Index: 1}})
			require.NoError(t, err)
			require.Equal(t, []int{7, 10, 10}, []int{int(piece.Object.Checksum), piece.Offset, piece.Size})
			return true
		}))
	})
}

func TestOwnerAcceptsEarlierEpochsPartsOnlyAfterAHandover(t *testing.T) {
	for isHandedOver, expected := range map[bool][]int64{false: {5}, true: {3, 4, 5}} {
		s := &shard{epoch: 5, recoveryRevision: 2, isHandedOver: isHandedOver}
		require.Equal(t, expected, slices.DeleteFunc([]int64{0, 1, 2, 3, 4, 5, 6}, func(epoch int64) bool { return !s.acceptsPartsOfEpoch(epoch) }))
	}
}
