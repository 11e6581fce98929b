package shard

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// See journal/bugs/ended-window-outlives-its-successor.md.
func TestEndedWindowKeepsItsRenditionsAfterAShorterSuccessorHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feeds := make(chan job.Feed, 16)
		c := startTestCluster(t, 1, func(job.Job) {}, func(o *Options) {
			o.Dispatcher = feedRecorder{Dispatcher: o.Dispatcher, feeds: feeds}
		})
		first := c.newSource(1, 0)
		first.Parts = slices.Repeat([]media.Part{{Duration: time.Second / 2, Size: 125}}, 8)
		first.LatencyMode, first.Object.Size = channel.LatencyLow, 8*125
		c.save(first)
		owner, feed := c.getServer(c.findOwner()), <-feeds
		result := job.PartResult{ID: job.ID{Channel: 1, Sequence: feed.Sequence}, Epoch: feed.Epoch, Object: c.newRef(1, 7), Sizes: slices.Repeat([]int{10}, 8)}
		result.Object.Size = 8 * 10
		_, err := owner.AcceptPartResults([]job.PartResult{result})
		require.NoError(t, err)
		require.NoError(t, owner.EndBroadcast(t.Context(), 1, first.Broadcast))
		time.Sleep(5 * time.Second)
		text, err := owner.readPlaylist(t.Context(), Query{Channel: 1}, -1)
		require.NoError(t, err)
		var window timeline.WindowID
		_, partName, _ := strings.Cut(text, `URI="`)
		_, err = fmt.Sscanf(partName, "b%d-", &window)
		require.NoError(t, err)

		second := c.newSource(1, 0)
		second.Broadcast = "second"
		c.save(second)
		require.NoError(t, owner.EndBroadcast(t.Context(), 1, second.Broadcast))
		time.Sleep(20 * time.Second)
		_, err = owner.readPlaylist(t.Context(), Query{Channel: 1}, -1)
		require.ErrorIs(t, err, ErrOffline)
		piece, err := owner.FindPart(t.Context(), PartQuery{Channel: 1, Window: window})
		require.NoError(t, err)
		require.Equal(t, result.Object.Key, piece.Object.Key, "the rendition's part")
		text, err = owner.readPlaylist(t.Context(), Query{Channel: 1, Window: window}, -1)
		require.NoError(t, err)
		require.Contains(t, text, "#EXT-X-ENDLIST")

		time.Sleep(10 * time.Second)
		_, err = owner.FindPart(t.Context(), PartQuery{Channel: 1, Window: window})
		require.ErrorIs(t, err, timeline.ErrPartNotFound)
		_, err = owner.readPlaylist(t.Context(), Query{Channel: 1, Window: window}, -1)
		require.ErrorIs(t, err, ErrOffline)
	})
}
