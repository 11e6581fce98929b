package segmenter

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// With Options.OnPart, a segment is cut into parts as its frames arrive. Each part is built like a segment, so it has
// the tables, the parameter sets and the audio of one, and the segment is their concatenation.
//
// An emitted part cannot move to the next segment. So a segment ends at a keyframe if the next one is not expected
// in time, whereas one without parts waits for it.
//
// Players stall when a playlist loses its parts, so a stream keeps them, also in the Dependent segments of a long GOP.
// Only its first segment, which is never saved in parts, can still lose them.

// partRole says what a frame starts, once the open frames are cut before it.
type partRole uint8

const (
	startsSegment   partRole = iota // A segment without parts.
	startsFirstPart                 // A segment with parts.
	startsLaterPart                 // The next part of the same segment.
)

// maxOpenTime is the real time after its first part from which a segment ends at a keyframe. The owner seals one that is open
// for about twice as long, and its saved frames are then sent again. See journal/bugs/sealed-segment-is-repeated.md.
const maxOpenTime = 15 * time.Second

// Durations in ticks.
var (
	partTargetTicks = media.ConvertToTicks(media.PartTargetDuration)
	minPartTicks    = partTargetTicks * 85 / 100
	// minShortSegmentTicks is about the time that a standby's takeover takes, which its newest segment must make up for.
	minShortSegmentTicks = media.ConvertToTicks(1900 * time.Millisecond)
	// longGOPMemoryTicks is for how long a GOP that exceeded a segment, or an open one, keeps parts from starting.
	longGOPMemoryTicks = media.ConvertToTicks(time.Minute)
)

// gopStatistics describes the GOPs of the planned frames. Its ticks omit pauses of the video.
type gopStatistics struct {
	lastDTS int64
	// ticks and frameCount are those of the unfinished GOP.
	ticks, frameCount int64
	completeCount     int
	longestTicks      int64 // Among the GOPs that fit into a segment.
	// distrustTicks must pass before parts can start.
	distrustTicks int64
	isSparse      bool // The latest GOP had less than media.MinPartFrameRate.
}

func (g *gopStatistics) addFrame(frame *queuedFrame) {
	if frame.isRepeated {
		return
	}
	if g.frameCount > 0 {
		step := min(max(0, frame.DTS-g.lastDTS), repeatTicks)
		g.ticks, g.distrustTicks = g.ticks+step, max(0, g.distrustTicks-step)
	}
	if g.ticks > maxSegmentTicks || frame.picture.IsRecoveryPoint && !frame.IsKeyframe {
		g.distrustTicks = longGOPMemoryTicks
	}
	if g.frameCount > 0 && frame.picture.IsRandomAccess() {
		if g.ticks <= maxSegmentTicks {
			g.longestTicks = max(g.longestTicks, g.ticks)
		}
		g.isSparse = g.frameCount*second < g.ticks*media.MinPartFrameRate*99/100
		g.ticks, g.frameCount, g.completeCount = 0, 0, g.completeCount+1
	}
	g.lastDTS, g.frameCount = frame.DTS, g.frameCount+1
}

// estimateInterval returns the ticks within which the next keyframe should follow one. A first GOP that is no multiple
// of half a second may have ended at a scene change, and says nothing about the encoder's setting.
func (g *gopStatistics) estimateInterval() int64 {
	const minSampleCount, roundTicks, tolerance = 4, second / 2, second / 25
	if g.completeCount < minSampleCount && (g.longestTicks+tolerance)%roundTicks > 2*tolerance {
		return maxSegmentTicks
	}
	return g.longestTicks
}

// partState is the Segmenter's state for parts.
type partState struct {
	gops gopStatistics
	// isPermanent is set once all further segments have parts.
	isPermanent bool
	// endDTS is the latest end of the segment to which the open frames belong, if that has parts, and firstPicture its start.
	endDTS       int64
	firstPicture h264.Picture

	// segment holds the emitted parts of an incomplete segment, and video their frames.
	segment           Segment
	video             frameQueue
	previousFrameRate float64       // Of the previous segment with parts.
	openedAt          time.Duration // When the first part of segment was emitted.
}

// cutOpenFrames follows the planning of each frame.
func (s *Segmenter) cutOpenFrames() {
	if s.options.OnPart != nil {
		s.parts.gops.addFrame(&s.video.frames[s.plannedCount-1])
	}
	s.fitNewestFrame()
	if s.getOpenFrames()[0].role == startsSegment {
		s.cutAtKeyframe()
	}
	open := s.getOpenFrames()
	newest := &open[len(open)-1]
	if open[0].role != startsSegment || !s.canStartParts(newest) {
		return
	}
	if len(open) > 1 { // A segment without parts would end here only in retrospect, too late for the next one to have them.
		if newest.DTS-open[0].DTS+s.parts.gops.estimateInterval() <= maxSegmentTicks {
			return
		}
		s.cutBefore(len(open) - 1)
	}
	s.startParts(newest)
}

// canStartParts reports whether a segment that starts with first gets parts.
func (s *Segmenter) canStartParts(first *queuedFrame) bool {
	gops := &s.parts.gops
	return s.parts.isPermanent ||
		s.options.OnPart != nil && first.IsKeyframe && gops.distrustTicks == 0 && !gops.isSparse && (s.options.NeedsParts == nil || s.options.NeedsParts())
}

// NeedsEveryKeyframe implements mpegts.KeyframePlanner. A segment with parts cannot end at a keyframe that it has passed.
func (s *Segmenter) NeedsEveryKeyframe() bool {
	open := s.getOpenFrames()
	return len(open) > 0 && open[0].role != startsSegment
}

// startParts takes the first open frame.
func (s *Segmenter) startParts(first *queuedFrame) {
	first.role, s.parts.endDTS, s.parts.firstPicture = startsFirstPart, first.DTS+maxSegmentTicks, first.picture
	s.parts.isPermanent = s.output.index > 0 || s.openIndex > 0
}

// getEndLimit returns the latest DTS at which the open frames may end.
func (s *Segmenter) getEndLimit() int64 {
	first := &s.video.frames[s.openIndex]
	if first.role == startsSegment {
		return first.DTS + maxSegmentTicks
	}
	return min(first.DTS+partTargetTicks, s.parts.endDTS)
}

// getMaxStep returns the DTS step from which the picture is repeated, since no part or segment could hold the frame.
func (s *Segmenter) getMaxStep() int64 {
	if s.video.frames[s.openIndex].role == startsSegment {
		return maxSegmentTicks
	}
	return partTargetTicks
}

// cutParts ends the parts that the newest frame completes. Afterward that frame starts before getEndLimit, or the open frames are no part.
func (s *Segmenter) cutParts() {
	for open := s.getOpenFrames(); len(open) > 1 && open[0].role != startsSegment; open = s.getOpenFrames() {
		s.fitRunIntoPart(open)
		index, role := s.choosePartCut(open)
		if index == 0 {
			return
		}
		// One frame outlasts the segment only inside a run of B-frames. The next segment starts as soon as it must.
		if open[index].DTS >= s.parts.endDTS {
			open[index].DTS, role = s.parts.endDTS, startsSegment
		}
		s.spreadLoweredDTS(open[:index+1])
		open[index].role = role
		s.cutBefore(index)
	}
}

// choosePartCut returns the index of the frame before which the open part ends, or 0, and what that frame starts.
// A part ends before a frame that is presented after all earlier ones, if its limits allow that.
func (s *Segmenter) choosePartCut(open []queuedFrame) (index int, role partRole) {
	lastIndex, limit := len(open)-1, s.getEndLimit()
	newest := &open[lastIndex]
	switch {
	case newest.DTS > s.parts.endDTS:
		if index = findLastRandomAccess(open[:lastIndex]); index == 0 {
			for index = lastIndex - 1; index > 0 && open[index].isReordered; {
				index--
			}
		}
		if index == 0 {
			index = max(1, lastIndex-1)
		}
		return index, startsSegment
	case newest.DTS > limit && lastIndex > 1:
		return lastIndex - 1, startsLaterPart
	case s.endsSegmentWithParts(&open[0], newest):
		return lastIndex, startsSegment
	case newest.DTS >= limit, newest.DTS-open[0].DTS >= minPartTicks && !newest.isReordered:
		return lastIndex, startsLaterPart
	}
	return 0, role
}

// endsSegmentWithParts is the counterpart of cutAtKeyframe. first is the first frame of the open part.
func (s *Segmenter) endsSegmentWithParts(first, newest *queuedFrame) bool {
	if !newest.picture.IsRandomAccess() {
		return false
	}
	elapsedTicks := newest.DTS - (s.parts.endDTS - maxSegmentTicks)
	// Jumps in quick succession share a discontinuity.
	isNewJump := newest.followsJump && (first.role != startsFirstPart || !first.followsJump || elapsedTicks >= minGapTicks)
	isDue := elapsedTicks >= minKeyframeCutTicks || elapsedTicks >= second && elapsedTicks+s.parts.gops.estimateInterval() > maxSegmentTicks
	// A Dependent segment holds no IDR picture, and one that starts inside a GOP no recovery point.
	isDue = isDue || !s.parts.firstPicture.IsRandomAccess() || newest.IsKeyframe && !s.parts.firstPicture.IsIDR
	isDue = isDue || elapsedTicks >= minShortSegmentTicks && s.options.NeedsShortSegments != nil && s.options.NeedsShortSegments()
	isDue = isDue || elapsedTicks >= second && s.parts.segment.IsOpen && s.arrivals.latestTime-s.parts.openedAt >= maxOpenTime
	return isDue || isNewJump || !isSameFormat(first.parameters.format, newest.parameters.format)
}

// mustKeepPTS reports whether frames are a part whose slice headers say nothing about its PTS. Lost frames make the headers'
// order wrap, and a part is too short to tell that from wrong timestamps. See journal/bugs/lost-frames-repeat-a-pts.md.
func (s *Segmenter) mustKeepPTS(frames []queuedFrame) bool {
	return frames[0].role != startsSegment && s.clock.keyframeDelay > 0 && slices.ContainsFunc(frames, func(frame queuedFrame) bool { return frame.isNearGap })
}

// separatePTS delays each frame of the oldest cut, if that is a part, by a tick while an earlier one of its segment has its PTS.
func (s *Segmenter) separatePTS(video []media.Sample) {
	var earlier []queuedFrame
	switch s.video.frames[0].role {
	case startsSegment:
		return
	case startsLaterPart:
		earlier = s.parts.video.frames
	}
	usedPTS := make(map[int64]bool, len(video))
	for index, minPTS := 0, slices.MinFunc(video, media.ComparePTS).PTS; index < len(earlier); index++ {
		if earlier[index].PTS >= minPTS {
			usedPTS[earlier[index].PTS] = true
		}
	}
	for index := range video {
		for usedPTS[video[index].PTS] {
			video[index].PTS++
		}
		usedPTS[video[index].PTS] = true
	}
}

// getOutputBuffer returns the memory to which the oldest cut is appended.
func (s *Segmenter) getOutputBuffer() []byte {
	if s.video.frames[0].role == startsLaterPart {
		return s.parts.segment.Data
	}
	return s.options.GetBuffer()
}

// joinPart takes the Segment that was built from the oldest cut. If that is a part, it returns its segment so far.
func (s *Segmenter) joinPart(built Segment, c cut, video []media.Sample, pictures []h264.Picture) Segment {
	p, role := &s.parts, s.video.frames[0].role
	if role == startsSegment {
		s.output.preroll.addSegment(&built, video, pictures)
		return built
	}
	part := media.Part{Duration: built.Info.Duration, Size: len(built.Data) - len(p.segment.Data)}
	joined, first := built, p.segment
	if role == startsFirstPart {
		first, p.openedAt = built, s.options.GetTime()
		p.video.truncate(0)
	} else {
		joined.Info.VideoSize, joined.Silence = first.Info.VideoSize+built.Info.VideoSize, first.Silence+built.Silence
	}
	for index, frame := range video {
		p.video.push(queuedFrame{Sample: frame, picture: pictures[index]}, nil, frame.Data)
	}
	video, pictures = splitFrames(p.video.frames)
	joined.Parts = append(slices.Clip(p.segment.Parts), part)
	joined.PTSDelay = first.PTSDelay
	joined.Discontinuity, joined.PrerollDuration = first.Discontinuity, s.output.preroll.measurePreroll(pictures[0])
	joined.IsOpen = c.frameCount < len(s.video.frames) && s.video.frames[c.frameCount].role == startsLaterPart

	info := &joined.Info
	described := mpegts.DescribePictures(first.Info.Format, pictures)
	info.Format, info.StartTicks, info.Duration = first.Info.Format, first.Info.StartTicks, media.SumParts(joined.Parts).Duration
	info.FrameCount, info.Keyframes, info.Dependent, info.Recovers = described.FrameCount, described.Keyframes, described.Dependent, described.Recovers
	if info.EndsInGOP = info.EndsInGOP && !joined.IsOpen; joined.IsOpen {
		p.segment = joined
		return joined
	}
	durationTicks := built.Info.StartTicks - first.Info.StartTicks
	durationTicks = durationTicks&media.TimestampMask + c.endDTS - s.video.frames[0].DTS
	info.Duration = media.ConvertToDuration(durationTicks)
	s.output.preroll.addSegment(&joined, video, pictures)
	// The last part takes a checkpoint, and the rounding error, so that the segment has the duration of one without parts.
	earlier := media.SumParts(p.segment.Parts)
	joined.Parts[len(joined.Parts)-1] = media.Part{Duration: info.Duration - earlier.Duration, Size: len(joined.Data) - earlier.Size}
	if !p.isPermanent && c.frameCount < len(s.video.frames) {
		joined.Parts = nil
	}
	if p.previousFrameRate == 0 {
		p.previousFrameRate = info.FrameRate
	}
	info.FrameRate = chooseFrameRate(media.EstimateFrameRate(video), p.previousFrameRate, durationTicks)
	p.segment, p.previousFrameRate = Segment{}, info.FrameRate
	return joined
}
