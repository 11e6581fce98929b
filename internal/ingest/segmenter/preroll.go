package segmenter

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// prerollTracker follows an intra refresh across segments, which media.SegmentInfo cannot describe.
// An encoder counts its refresh in frames, so one that holds a video gap may outlast its segment.
type prerollTracker struct {
	// duration is the time since the latest segment whose first picture is an IDR picture or starts a complete refresh.
	duration time.Duration
	// refresh holds the pictures of an incomplete refresh, whose segments last refreshDuration.
	refresh         []h264.Picture
	refreshDuration time.Duration
}

// addSegment returns Segment.PrerollDuration.
func (p *prerollTracker) addSegment(pictures []h264.Picture, duration time.Duration) (prerollDuration time.Duration) {
	if !pictures[0].IsIDR {
		prerollDuration = p.duration
	}
	p.duration += duration
	if h264.IsRecovered(pictures) || len(p.refresh) > mpegts.MaxFrameCount {
		p.refresh, p.refreshDuration = nil, 0
	}
	if len(p.refresh) > 0 || pictures[0].IsRandomAccess() {
		p.refresh, p.refreshDuration = append(p.refresh, pictures...), p.refreshDuration+duration
		if h264.IsRecovered(p.refresh) {
			*p = prerollTracker{duration: p.refreshDuration}
		}
	}
	return prerollDuration
}
