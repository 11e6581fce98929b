package publisher

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxShiftCount lets a broadcast take over from one that saves segments faster than it can follow.
const maxShiftCount = 3

// FetchTimeline returns how the channel's playlists end. The broadcast counts as started from this call, so
// that its first segment cannot replace a later broadcast, however long a proxy delays it.
func (p *Publisher) FetchTimeline(ctx context.Context) (previous segmenter.Previous, exists bool) {
	timeline := p.requestTimeline(ctx)
	p.startRevision, p.timelineTime = timeline.startRevision, time.Now()
	if timeline.EndTicks == nil {
		return previous, false
	}
	previous = segmenter.Previous{EndTicks: *timeline.EndTicks, IsVideoOnly: timeline.IsVideoOnly}
	if timeline.SampleRate > 0 {
		previous.Audio = mpegts.FindAudioConfig(media.Format{AudioCodec: mpegts.DefaultAudioCodec, SampleRate: timeline.SampleRate, ChannelCount: timeline.ChannelCount})
	}
	return previous, true
}

// requestTimeline ignores a refusal. An older server lacks the route, and the first upload reports any other cause.
func (p *Publisher) requestTimeline(ctx context.Context) timelineFields {
	attempt, _ := p.sendUntilAnswered(ctx, request{method: http.MethodGet, path: "/v1/ingest/" + p.options.Channel})
	return attempt.timeline
}

// publishFirst uploads a segment with mustContinue, behind whatever the previous publisher saves meanwhile.
// It shifts the segment's timestamps in place, and returns by how much.
func (p *Publisher) publishFirst(ctx context.Context, segment Segment) (shiftTicks int64, err error) {
	for shiftCount := 0; ; shiftCount++ {
		if shiftCount > 0 || time.Since(p.timelineTime) > progressTimeout {
			if endTicks := p.requestTimeline(ctx).EndTicks; endTicks != nil {
				mpegts.ShiftTimestamps(segment.Data, *endTicks-segment.startTicks-shiftTicks)
				shiftTicks = *endTicks - segment.startTicks
			}
		}
		segment.mustContinue = shiftCount < maxShiftCount
		err = p.saveSegment(ctx, segment)
		if shiftCount > 0 && p.isSavedWithOtherBytes(err) {
			p.nextIndex++ // Another attempt of a refused upload was accepted, as by a server of an earlier release.
			return shiftTicks, nil
		}
		if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Status != http.StatusPreconditionFailed || !segment.mustContinue {
			return shiftTicks, err
		}
	}
}
