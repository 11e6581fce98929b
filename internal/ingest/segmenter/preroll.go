package segmenter

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// MaxPrerollDuration is the most earlier media that a channel's owner gives to a job.
	MaxPrerollDuration = 19 * time.Second
	// maxReferencesSize is MaxKeyframeInterval at media.MaxBitrate, with a reserve of 25% for a variable bitrate.
	// A GOP that has more cannot outlast MaxPrerollDuration.
	maxReferencesSize = int(MaxKeyframeInterval/time.Second) * media.MaxBitrate / 8 * 5 / 4
)

// prerollTracker follows what must be decoded before the next segment, which media.SegmentInfo cannot describe.
// An encoder counts its GOP or intra refresh in frames, so one that holds a video gap may last for any time.
type prerollTracker struct {
	// duration is that of the latest segments which hold all needed frames, as their own or in checkpoints. All segments last endTime.
	duration, endTime time.Duration
	// refresh holds the pictures of an incomplete refresh, whose segments last refreshDuration.
	refresh         []h264.Picture
	refreshDuration time.Duration

	// references holds the needed frames, unless hasOverflowed is set. The refresh starts at refreshIndex.
	references frameQueue
	// outputTimes holds, for each of them, the start of the latest segment that has it.
	outputTimes   []time.Duration
	refreshIndex  int
	hasOverflowed bool
}

// measurePreroll returns the PrerollDuration of the next segment, which starts with first.
func (p *prerollTracker) measurePreroll(first h264.Picture) time.Duration {
	if first.IsIDR {
		return 0
	}
	return p.duration
}

// addSegment sets the PrerollDuration of the segment that holds video, and adds a checkpoint if the next one needs it.
func (p *prerollTracker) addSegment(segment *Segment, video []media.Sample, pictures []h264.Picture) {
	duration := segment.Info.Duration
	segment.PrerollDuration = p.measurePreroll(pictures[0])
	isRecovered := h264.IsRecovered(pictures)
	startTime := p.endTime
	if p.duration, p.endTime = p.duration+duration, p.endTime+duration; segment.Info.EndsInGOP && !isRecovered && p.needsCheckpoint() {
		p.addCheckpoint(segment, startTime)
	}
	if isRecovered || len(p.refresh) > mpegts.MaxFrameCount {
		p.refresh, p.refreshDuration = nil, 0
	}
	if len(p.refresh) == 0 {
		p.refreshIndex = len(p.references.frames)
	}
	if len(p.refresh) > 0 || pictures[0].IsRandomAccess() {
		p.refresh, p.refreshDuration = append(p.refresh, slices.DeleteFunc(slices.Clone(pictures), h264.Picture.IsDisposable)...), p.refreshDuration+duration
		if len(p.refresh) > 0 && h264.IsRecovered(p.refresh) {
			p.references.discard(p.refreshIndex)
			p.outputTimes = slices.Delete(p.outputTimes, 0, p.refreshIndex)
			p.duration, p.refresh, p.refreshDuration = min(p.duration, p.refreshDuration), nil, 0
			p.hasOverflowed = p.hasOverflowed && !isRecovered
		}
	}
	if segment.Info.EndsInGOP {
		p.keepReferences(video, pictures, startTime)
	}
}

func (p *prerollTracker) needsCheckpoint() bool {
	limit := MaxPrerollDuration
	// Several checkpoints start earlier, because one segment can displace more frames from the preroll than it can hold.
	if len(p.references.data) > media.MaxSegmentSize/2 || len(p.references.frames) > mpegts.MaxFrameCount {
		limit = MaxKeyframeInterval
	}
	return p.duration > limit && len(p.references.frames) > 0
}

// addCheckpoint fills the segment that starts at startTime with the references that were output longest ago.
func (p *prerollTracker) addCheckpoint(segment *Segment, startTime time.Duration) {
	references, _ := splitFrames(p.references.frames)
	indexes := make([]int, len(references))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(p.outputTimes[a], p.outputTimes[b]) })
	count, size := 0, len(segment.Data)
	for ; count < min(len(indexes), mpegts.MaxFrameCount); count++ {
		if size += mpegts.EstimateCheckpointSize(len(references[indexes[count]].Data)); size > media.MaxSegmentSize {
			break
		}
		p.outputTimes[indexes[count]] = startTime
	}
	if count > 0 {
		slices.Sort(indexes[:count])
		segment.Data, p.duration = mpegts.AppendCheckpoint(segment.Data, references, indexes[:count]), p.endTime-slices.Min(p.outputTimes)
	}
}

// keepReferences takes the frames of the segment that starts at startTime.
func (p *prerollTracker) keepReferences(video []media.Sample, pictures []h264.Picture, startTime time.Duration) {
	for index, frame := range video {
		if p.hasOverflowed || len(p.references.data)+len(frame.Data) > maxReferencesSize || len(p.references.frames) == mpegts.MaxCheckpointDistance {
			p.references, p.outputTimes, p.refreshIndex, p.hasOverflowed = frameQueue{}, nil, 0, true
			return
		}
		if !pictures[index].IsDisposable() {
			p.references.push(queuedFrame{Sample: frame}, nil, frame.Data)
			p.outputTimes = append(p.outputTimes, startTime)
		}
	}
}
