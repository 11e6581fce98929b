package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

// saveSegment saves a segment of broadcast "a" that continues the previous one's timestamps.
func (o *owner) saveSegment(duration time.Duration, size, selectedCount int) {
	source := o.newSource("a", o.GetNextSequence())
	source.Object.Size, source.Info.Duration, source.Info.StartTicks = size, duration, getEndTicks(&o.broadcast.lastInfo)
	o.save(source, selectedCount)
}

// RFC 8216, 4.1.
func TestBandwidthIsMeasuredOverRunsOfSegments(t *testing.T) {
	o := newOwner(t)
	o.saveSegment(20*time.Millisecond, 200_000, 0) // One keyframe.
	o.saveSegment(4*time.Second, 3_000_000, 0)
	require.Contains(t, string(o.RenderMultivariant(ViewGaps)), "BANDWIDTH=6000000,RESOLUTION=1920x1080")
	for range 4 {
		o.saveSegment(time.Second/2, 500_000, 0)
	}
	require.Contains(t, string(o.RenderMultivariant(ViewGaps)), "BANDWIDTH=8000000,RESOLUTION=1920x1080")
}

// RFC 8216, 4.3.2.1.
func TestDurationsDoNotAccumulateRoundingErrors(t *testing.T) {
	o := newOwner(t)
	o.saveSegment(250*time.Second/60, 1000, 0)
	require.Contains(t, string(o.RenderMedia(SourceIndex, ViewGaps)), "#EXTINF:4.166667,")
}

// RFC 8216, 6.2.2.
func TestRemovalGraceCoversTheLongestPlaylist(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 3 * time.Second, 4 * time.Second, media.MaxSegmentDuration} {
		o := newOwner(t)
		for range 40 {
			o.saveSegment(duration, 1000, 4) // No result arrives, so entries are listed as late as possible.
			require.LessOrEqual(t, time.Duration(1+len(o.segments))*duration, RemovalGrace, duration)
			o.advance(duration)
		}
	}
}

func TestChainOfDependentSegmentsIsBounded(t *testing.T) {
	o := newOwner(t)
	for index := range int64(5) {
		source := o.newSource("a", index)
		source.Info.Dependent = index > 0
		o.save(source, 1)
	}
	source := o.newSource("a", 5)
	source.Info.Dependent = true
	_, err := o.upload(source, 1)
	require.ErrorIs(t, err, ErrKeyframeOverdue)
	o.save(o.newSource("a", 5), 1)
}

func TestReplacedBroadcastStaysClosedThroughAReconnectLoop(t *testing.T) {
	o := newOwner(t)
	for index := range 200 {
		o.save(o.newSource(fmt.Sprint("b", index), 0), 0)
		o.advance(4 * time.Second)
	}
	_, err := o.upload(o.newSource("b0", 0), 0)
	require.ErrorIs(t, err, ErrBroadcastClosed)

	o.advance(testSettings.GetReconnectWindow() + endedListingDuration + time.Second)
	require.True(t, o.IsOffline())
	require.Len(t, o.follower.closedBroadcasts, maxClosedBroadcastsOffline)
}
