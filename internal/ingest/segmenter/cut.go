package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

var (
	targetTicks     = media.ConvertToTicks(media.TargetDuration)
	maxSegmentTicks = media.ConvertToTicks(media.MaxSegmentDuration)
	// minKeyframeCutTicks is the duration from which a keyframe ends a segment at once.
	minKeyframeCutTicks = targetTicks - second/10
)

// maxRunLength is the most frames in a run: 16 B-frames and the frame that is presented after them, with a reserve.
const maxRunLength = 20

// maxFinalDelay is how far, in ticks, a PTS may follow the last DTS without audio: an encoder's two reordered frames.
const maxFinalDelay = 2 * maxFrameGap

// maxAudioCutDelay is how far, in ticks, the audio of a segment may outlast its DTS.
const maxAudioCutDelay = second

// cut is a segment whose video is complete. Its timestamps are on the timeline.
type cut struct {
	frameCount int
	endDTS     int64
	endPTS     int64 // Audio from this PTS on belongs to the next segment.
	endsInGOP  bool
}

// newCut returns the cut before frames[index].
func newCut(frames []queuedFrame, index int) cut {
	next := frames[index]
	c := cut{frameCount: index, endDTS: next.DTS, endPTS: next.PTS, endsInGOP: !next.IsKeyframe}
	for _, frame := range frames[index:] {
		c.endPTS = min(c.endPTS, frame.PTS)
	}
	c.endPTS = min(max(c.endPTS, c.endDTS-maxDTSExcess), c.endDTS+maxAudioCutDelay)
	return c
}

// planFrames adds the mapped frames to the open segment, until one has a PTS that later DTS have yet to confirm.
// It leaves the last heldCount frames.
func (s *Segmenter) planFrames(isFinal bool, heldCount int) {
	for s.plannedCount < s.mappedCount-heldCount {
		frame, now := &s.video.frames[s.plannedCount], s.clock.getTime()
		if frame.isUndecodable {
			if open := s.getOpenFrames(); len(open) == 1 {
				open[0].DTS = max(open[0].DTS, frame.DTS) // The recovery point's dropped leading pictures take no time.
			}
			s.video.frames, s.mappedCount = slices.Delete(s.video.frames, s.plannedCount, s.plannedCount+1), s.mappedCount-1
			continue
		}
		isUnconfirmed := frame.PTS-now > maxCommonGap && !isFinal && s.mappedCount-s.plannedCount <= maxRunLength
		if !isUnconfirmed && frame.PTS-now > maxFinalDelay && (!isFinal || frame.PTS > s.audio.end+maxFrameGap) {
			frame.PTS = frame.DTS + s.clock.keyframeDelay // The order of presentation is restored later.
		}
		// A still screen that the DTS have confirmed does not wait for the rest of its run.
		if stillPTS, exists := s.findStillPTS(heldCount); exists && (!isUnconfirmed || now-stillPTS > maxCommonGap) {
			if count, _ := s.findStillRun(stillPTS); count > 0 {
				s.planStillRun(count, stillPTS)
				continue
			}
		}
		if !isUnconfirmed {
			s.still.delayFrame(frame)
		}
		if open := s.getOpenFrames(); len(open) > 0 {
			last := open[len(open)-1]
			step := frame.DTS - last.DTS
			// Neither a bridge nor padding can show a still picture of an earlier cut.
			followsPendingFrame := step > maxCommonGap && len(s.listPendingFrames(s.openIndex, slices.MaxFunc(open, comparePTS))) > 0
			if (last.isRepeated || step >= s.getMaxStep() || followsPendingFrame) && !continuesRun(open, *frame) {
				s.repeatPictureUntil(frame.DTS)
			}
			if !s.divideLongStep(!isFinal && s.mappedCount-s.plannedCount <= maxRunLength) {
				return
			}
		}
		if isUnconfirmed { // Its DTS is confirmed, so the picture was repeated up to it.
			return
		}
		s.plannedCount++
		open := s.getOpenFrames()
		h264.SortLastDTS(len(open), func(index int) *int64 { return &open[index].DTS })
		s.restoreClampedDTS(open)
		s.cutOpenFrames()
	}
}

// restoreClampedDTS lowers the DTS of a stream's first frames if a muxer has replaced negative ones by 0, as GStreamer's does.
// Their PTS delay would otherwise be shorter than that of later frames, and each reconnect would add the difference.
func (s *Segmenter) restoreClampedDTS(open []queuedFrame) {
	lastIndex := len(open) - 2 // Of the frames with the first DTS, which are now one tick apart.
	if s.output.index > 0 || s.openIndex > 0 || lastIndex < 1 || lastIndex > h264.UsualReorderDepth {
		return
	}
	first, last := open[0], open[lastIndex]
	step := open[lastIndex+1].DTS - first.DTS
	isClamped := last.DTS-first.DTS == int64(lastIndex) && first.PTS-first.DTS < step && last.PTS-first.PTS >= step/2
	if !isClamped || step < second/media.MaxFrameRate || step > second/10 {
		return
	}
	for index := range open[:lastIndex+1] {
		open[index].DTS = first.DTS - int64(lastIndex-index)*step
	}
	s.parts.endDTS -= first.DTS - open[0].DTS
}

// continuesRun reports whether frame is presented before one of the earlier frames.
func continuesRun(earlier []queuedFrame, frame queuedFrame) bool {
	return !frame.IsKeyframe && frame.PTS < findHighestPTS(earlier)
}

// fitNewestFrame ends segments until the open one spans less than maxSegmentTicks. A job cannot see the frames after its
// segment, so a run of B-frames stays in one segment, however long it lasts.
func (s *Segmenter) fitNewestFrame() {
	s.cutParts()
	for open := s.getOpenFrames(); open[len(open)-1].DTS-open[0].DTS >= maxSegmentTicks; open = s.getOpenFrames() {
		lastIndex := len(open) - 1
		newest, earlier := open[lastIndex], open[:lastIndex]
		index := findLastRandomAccess(earlier)
		if index == 0 {
			index = chooseForcedCut(open)
		}
		switch {
		case index > 0:
			s.cutBefore(index)
		case continuesRun(earlier, newest):
			for index := range open {
				open[index].DTS = min(open[index].DTS, open[0].DTS+int64(index)*targetTicks/int64(len(open)))
			}
		default:
			// The earlier frames are one run. The next segment starts as soon as it must.
			open[lastIndex].DTS = earlier[0].DTS + maxSegmentTicks
			s.cutBefore(lastIndex)
		}
	}
}

// cutAtKeyframe ends the open segment before its newest frame, if that is a keyframe or recovery point that calls for it.
func (s *Segmenter) cutAtKeyframe() {
	open := s.getOpenFrames()
	newest := open[len(open)-1]
	if len(open) == 1 || !newest.picture.IsRandomAccess() {
		return
	}
	first, isLong := open[0], newest.DTS-open[0].DTS >= minKeyframeCutTicks
	// Players can switch only at an IDR picture, so a stream that has them is not cut at recovery points.
	isDue := newest.IsKeyframe && (isLong || !first.IsKeyframe) || !first.picture.IsRandomAccess() || isLong && !first.IsKeyframe
	// Jumps in quick succession share a discontinuity, because a segment holds at least one whole audio frame.
	isNewJump := newest.followsJump && (!first.followsJump || newest.DTS-first.DTS >= minGapTicks)
	if isDue || isNewJump || !isSameFormat(first.parameters.format, newest.parameters.format) {
		s.cutBefore(len(open) - 1)
	}
}

// findLastRandomAccess returns the index of the last IDR picture after the first frame, or else that of the last recovery point, or 0.
func findLastRandomAccess(frames []queuedFrame) (recoveryIndex int) {
	for index := len(frames) - 1; index > 0; index-- {
		if frames[index].IsKeyframe {
			return index
		} else if frames[index].picture.IsRecoveryPoint {
			recoveryIndex = max(recoveryIndex, index)
		}
	}
	return recoveryIndex
}

// chooseForcedCut returns the index of the frame that starts the next segment, given that the last frame no longer
// fits. That is the frame nearest to the target duration before which decode and presentation order agree.
// It returns 0 if the other frames are one run.
func chooseForcedCut(frames []queuedFrame) int {
	ranks, depth := h264.RankFrames(splitFrames(frames))
	bestIndex, bestCost, maxEarlierRank := 0, int64(math.MaxInt64), ranks[0]
	for index := 1; index < len(frames)-1; index++ {
		cost, isInRun := getDistance(frames[index].DTS-frames[0].DTS, targetTicks), maxEarlierRank >= index
		// A frame that is yet to come may be presented before the last depth frames.
		if isInRun || len(frames)-index < depth {
			cost += targetTicks
		}
		if cost < bestCost && (!isInRun || len(frames) > maxRunLength) {
			bestIndex, bestCost = index, cost
		}
		maxEarlierRank = max(maxEarlierRank, ranks[index])
	}
	return bestIndex
}

// cutBefore ends the open segment before its frame at index.
func (s *Segmenter) cutBefore(index int) {
	open := s.getOpenFrames()
	s.cuts = append(s.cuts, newCut(open, index))
	s.openIndex += index
	if next := &open[index]; open[0].role != startsSegment && next.role == startsSegment && s.canStartParts(next) {
		s.startParts(next)
	}
}

// cutAtEnd ends the open segment after the last frame of either track.
func (s *Segmenter) cutAtEnd() {
	if !s.isDecoding || s.openIndex == len(s.video.frames) {
		return
	}
	s.mapAudio(s.clock.getTime(), true)
	audioEnd := s.mapAudioWithoutVideo(math.MaxInt64 / 2)
	s.appendLookaheadCopies(audioEnd)
	s.planFrames(true, 0)
	open := s.getOpenFrames()
	lastDTS, lastTicks := open[len(open)-1].DTS, s.clock.frameTicks
	if s.clock.shorterStep > maxJitter { // frameTicks does not follow such a low frame rate.
		lastTicks = s.clock.shorterStep
	}
	if excess := audioEnd - findHighestPTS(open); excess > s.getEndLimit()-lastDTS+maxAudioCutDelay {
		s.repeatPictureUntil(lastDTS + excess)
		open = s.getOpenFrames()
		lastDTS, lastTicks = open[len(open)-1].DTS, s.clock.frameTicks
	}
	endDelay, startDelay := max(0, findHighestPTS(open)-lastDTS), slices.MinFunc(open, comparePTS).PTS-open[0].DTS
	// The time of B-frames that never arrived counts, or the next broadcast's first PTS would precede the last one here.
	endDTS := min(lastDTS+lastTicks+max(0, endDelay-max(0, startDelay)), s.getEndLimit())
	endPTS := min(lastDTS+lastTicks, endDTS+maxAudioCutDelay) + endDelay
	if count := s.audio.mappedCount; count > 0 && s.audio.frames[count-1].PTS >= endPTS {
		endDTS, endPTS = min(endDTS+s.audio.end-endPTS, s.getEndLimit()), s.audio.end
	}
	s.cuts = append(s.cuts, cut{frameCount: len(open), endDTS: endDTS, endPTS: endPTS})
	s.openIndex += len(open)
}
