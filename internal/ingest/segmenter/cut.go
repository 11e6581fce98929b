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

// planCuts ends the open segment if the newest frame, its last, calls for that.
func (s *Segmenter) planCuts() {
	open := s.getOpenFrames()
	newest := open[len(open)-1]
	// This terminates: consecutive frames are less than maxSegmentTicks apart.
	for ; newest.DTS-open[0].DTS >= maxSegmentTicks; open = s.getOpenFrames() {
		s.cutBefore(chooseForcedCut(open))
	}
	if len(open) == 1 || !newest.picture.IsRandomAccess() {
		return
	}
	first, isLong := open[0], newest.DTS-open[0].DTS >= minKeyframeCutTicks
	// Players can switch only at an IDR picture, so a stream that has them is not cut at recovery points.
	isDue := newest.IsKeyframe && (isLong || !first.IsKeyframe) || !first.picture.IsRandomAccess() || isLong && !first.IsKeyframe
	// Jumps in quick succession share a discontinuity, because a segment holds at least one whole audio frame.
	isNewJump := newest.followsJump && (!first.followsJump || newest.DTS-first.DTS >= maxEvenStep)
	if isDue || isNewJump || !isSameFormat(first.parameters.format, newest.parameters.format) {
		s.cutBefore(len(open) - 1)
	}
}

// chooseForcedCut returns the index of the frame that starts the next segment, given that the last
// frame no longer fits. In order of preference that is the latest IDR picture; the latest recovery
// point; the frame nearest to the target duration before which decode and presentation order agree;
// the nearest frame.
func chooseForcedCut(frames []queuedFrame) int {
	lastIndex, recoveryIndex := len(frames)-1, 0
	for index := lastIndex - 1; index > 0; index-- {
		if frames[index].IsKeyframe {
			return index
		} else if frames[index].picture.IsRecoveryPoint {
			recoveryIndex = max(recoveryIndex, index)
		}
	}
	if recoveryIndex > 0 {
		return recoveryIndex
	}
	ranks, depth := h264.RankFrames(splitFrames(frames))
	bestIndex, bestCost, maxEarlierRank := 1, int64(math.MaxInt64), ranks[0]
	for index := 1; index < lastIndex; index++ {
		cost := getDistance(frames[index].DTS-frames[0].DTS, targetTicks)
		// A frame that is yet to come may be presented before the last depth frames.
		if maxEarlierRank >= index || len(frames)-index < depth {
			cost += targetTicks
		}
		if cost < bestCost {
			bestIndex, bestCost = index, cost
		}
		maxEarlierRank = max(maxEarlierRank, ranks[index])
	}
	return bestIndex
}

// cutBefore ends the open segment before its frame at index.
func (s *Segmenter) cutBefore(index int) {
	s.cuts = append(s.cuts, newCut(s.getOpenFrames(), index))
	s.openIndex += index
}

// cutAtEnd ends the open segment after its last frame.
func (s *Segmenter) cutAtEnd() {
	open := s.getOpenFrames()
	if len(open) == 0 {
		return
	}
	lastDTS, lastTicks := open[len(open)-1].DTS, s.clock.frameTicks
	if s.clock.shorterStep > maxJitter { // frameTicks does not follow such a low frame rate.
		lastTicks = s.clock.shorterStep
	}
	s.clearWildPTS(open)
	endDelay, startDelay := max(0, findHighestPTS(open)-lastDTS), slices.MinFunc(open, comparePTS).PTS-open[0].DTS
	// The time of B-frames that never arrived counts, or the next broadcast's first PTS would precede the last one here.
	endDTS := min(lastDTS+lastTicks+max(0, endDelay-max(0, startDelay)), open[0].DTS+maxSegmentTicks)
	endPTS := min(lastDTS+lastTicks, endDTS+maxAudioCutDelay) + endDelay
	s.cuts = append(s.cuts, cut{frameCount: len(open), endDTS: endDTS, endPTS: endPTS})
	s.openIndex += len(open)
}

// cutAtAudioChange divides the oldest cut segment at its first keyframe or recovery point with another
// audio configuration. A discontinuity is possible only there.
func (s *Segmenter) cutAtAudioChange() {
	frames, endPTS := s.video.frames[:s.cuts[0].frameCount], s.cuts[0].endPTS
	config := s.audio.findConfig(frames[0].PTS, endPTS)
	for index, frame := range frames {
		if index > 0 && frame.picture.IsRandomAccess() && s.audio.findConfig(frame.PTS, endPTS) != config {
			s.cuts[0].frameCount -= index
			s.cuts = slices.Insert(s.cuts, 0, newCut(frames, index))
			return
		}
	}
}
