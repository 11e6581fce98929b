package push

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxShiftCount lets a broadcast take over from one that saves segments faster than it can follow.
const maxShiftCount = 3

// prefetchTimeout ends before the first segment of a live input is complete.
const prefetchTimeout = media.TargetDuration / 2

// firstKeyframeTimeout is how long a live input is not cut, so that its first segment can have parts.
// Without them, a low-latency broadcast appears one segment later.
const firstKeyframeTimeout = 300 * time.Millisecond

// FetchTimeline returns how the channel's playlists end. The broadcast counts as started from this call, so
// that its first segment cannot replace a later broadcast, however long a proxy delays it.
func (p *Publisher) FetchTimeline(ctx context.Context) (previous segmenter.Previous, exists bool) {
	fields := p.requestTimeline(ctx)
	p.startRevision, p.endTicks, p.timelineTime = fields.startRevision, fields.EndTicks, time.Now()
	if p.acceptsParts.Store(fields.AcceptsParts); fields.EndTicks == nil {
		return previous, false
	}
	previous = segmenter.Previous{EndTicks: *fields.EndTicks, PTSDelay: fields.PTSDelay, IsVideoOnly: fields.IsVideoOnly, HasParts: fields.HasParts}
	if fields.SampleRate > 0 {
		previous.Audio = aac.FindAudioConfig(media.Format{AudioCodec: aac.DefaultAudioCodec, SampleRate: fields.SampleRate, ChannelCount: fields.ChannelCount})
	}
	return previous, true
}

// timelinePrefetch runs FetchTimeline while the first segment is being read.
type timelinePrefetch struct {
	startOnce func()
	startTime time.Time
	done      chan struct{} // The fields below, and the Publisher, may be used once it is closed.
	previous  segmenter.Previous
	exists    bool
}

func (p *Publisher) newTimelinePrefetch(ctx context.Context, tasks *sync.WaitGroup) *timelinePrefetch {
	prefetch := &timelinePrefetch{done: make(chan struct{})}
	prefetch.startOnce = sync.OnceFunc(func() {
		prefetch.startTime = time.Now()
		tasks.Go(func() {
			defer close(prefetch.done)
			prefetch.previous, prefetch.exists = p.FetchTimeline(ctx)
		})
	})
	return prefetch
}

// getPrevious returns nothing before the answer. publishFirst then continues the timestamps, but not the audio format of a silent input.
func (f *timelinePrefetch) getPrevious() (segmenter.Previous, bool) {
	select {
	case <-f.done:
		return f.previous, f.exists
	default:
		return segmenter.Previous{}, false
	}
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
			p.endTicks = p.requestTimeline(ctx).EndTicks
		}
		if p.endTicks != nil {
			mpegts.ShiftTimestamps(segment.Data, *p.endTicks-segment.startTicks-shiftTicks)
			shiftTicks = *p.endTicks - segment.startTicks
		}
		segment.mustContinue = shiftCount < maxShiftCount
		err = p.saveSegment(ctx, segment)
		if (shiftCount > 0 || !p.standbyTime.IsZero()) && p.isSavedWithOtherBytes(err) {
			p.nextIndex++ // Another attempt of a refused upload was accepted, as by a server of an earlier release.
			return shiftTicks, nil
		}
		if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Status != http.StatusPreconditionFailed || !segment.mustContinue {
			return shiftTicks, err
		}
	}
}

// publishFirstOrNewer is publishFirst for a standby, whose live input advances while it waits. It sets first to the segment that was saved.
func (p *Publisher) publishFirstOrNewer(ctx context.Context, first *Segment) (shiftTicks int64, err error) {
	for {
		if shiftTicks, err = p.publishFirst(ctx, *first); !errors.Is(err, timeline.ErrChannelBusy) || ctx.Err() != nil {
			return shiftTicks, err
		}
		mpegts.ShiftTimestamps(first.Data, -shiftTicks)
		monotonic.Sleep(ctx, standbyRetryDelay)
		if *first, err = p.replaceFirst(*first); err != nil {
			return 0, err
		}
		first.mustContinue = true
	}
}
