package segmenter

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// MaxPrerollDuration is the most earlier media that a channel's owner gives to a job.
	MaxPrerollDuration = 19 * time.Second
	// maxCheckpointSize fills a segment of repeated pictures, with 9% for two layers of packet headers and the rest for
	// its audio. A GOP that needs more cannot outlast MaxPrerollDuration.
	maxCheckpointSize = media.MaxSegmentSize * 7 / 8
)

// prerollTracker follows what must be decoded before the next segment, which media.SegmentInfo cannot describe.
// An encoder counts its GOP or intra refresh in frames, so one that holds a video gap may last for any time.
type prerollTracker struct {
	// duration is the time since the latest segment that has a checkpoint, starts with an IDR picture, or starts a complete refresh.
	duration time.Duration
	// refresh holds the pictures of an incomplete refresh, whose segments last refreshDuration.
	refresh         []h264.Picture
	refreshDuration time.Duration

	// references holds the frames of the next checkpoint, unless hasOverflowed is set. The refresh starts at refreshIndex.
	references    frameQueue
	refreshIndex  int
	hasOverflowed bool
}

// addSegment sets the PrerollDuration of the segment that holds video, and adds a checkpoint if the next one needs it.
func (p *prerollTracker) addSegment(segment *Segment, video []media.Sample, pictures []h264.Picture) {
	duration := segment.Info.Duration
	if !pictures[0].IsIDR {
		segment.PrerollDuration = p.duration
	}
	isRecovered := h264.IsRecovered(pictures)
	if p.duration += duration; p.duration > MaxPrerollDuration && segment.Info.EndsInGOP && !isRecovered && !p.hasOverflowed {
		references, _ := splitFrames(p.references.frames)
		segment.Data, p.duration = mpegts.AppendCheckpoint(segment.Data, references), duration
	}
	if isRecovered || len(p.refresh) > mpegts.MaxFrameCount {
		p.refresh, p.refreshDuration = nil, 0
	}
	if len(p.refresh) == 0 {
		p.refreshIndex = len(p.references.frames)
	}
	if len(p.refresh) > 0 || pictures[0].IsRandomAccess() {
		p.refresh, p.refreshDuration = append(p.refresh, slices.DeleteFunc(slices.Clone(pictures), isDisposable)...), p.refreshDuration+duration
		if len(p.refresh) > 0 && h264.IsRecovered(p.refresh) {
			p.references.discard(p.refreshIndex)
			p.duration, p.refresh, p.refreshDuration = min(p.duration, p.refreshDuration), nil, 0
			p.hasOverflowed = p.hasOverflowed && !isRecovered
		}
	}
	if segment.Info.EndsInGOP {
		p.keepReferences(video, pictures)
	}
}

// isDisposable reports whether no later picture depends on picture.
func isDisposable(picture h264.Picture) bool {
	return !picture.IsReference() && !picture.IsRandomAccess()
}

func (p *prerollTracker) keepReferences(video []media.Sample, pictures []h264.Picture) {
	for index, frame := range video {
		if p.hasOverflowed || len(p.references.data)+len(frame.Data) > maxCheckpointSize || len(p.references.frames) == mpegts.MaxFrameCount {
			p.references, p.refreshIndex, p.hasOverflowed = frameQueue{}, 0, true
			return
		}
		if !isDisposable(pictures[index]) {
			p.references.push(queuedFrame{Sample: frame}, nil, frame.Data)
		}
	}
}
