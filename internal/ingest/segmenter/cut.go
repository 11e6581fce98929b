package segmenter

import (
	"math"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

var (
	targetTicks     = mpegts.ConvertToTicks(media.TargetDuration)
	maxSegmentTicks = mpegts.ConvertToTicks(media.MaxSegmentDuration)
	// minKeyframeCutTicks is the duration from which a keyframe ends a segment at once.
	minKeyframeCutTicks = targetTicks - second/10
)

// cut is a segment whose video is complete. Its timestamps are on the input's timeline.
type cut struct {
	frameCount   int
	endDTS       int64
	endPTS       int64 // Audio from this PTS on belongs to the next segment.
	endClock     int64
	endsTimeline bool // The input jumps or ends after this segment.
}

// planCuts ends the open segment if the newest frame, its last, calls for that.
func (s *Segmenter) planCuts() {
	open := s.getOpenFrames()
	newest := open[len(open)-1]
	// This terminates: consecutive frames are less than maxSegmentTicks apart.
	for ; newest.DTS-open[0].DTS >= maxSegmentTicks; open = s.getOpenFrames() {
		s.cutBefore(chooseForcedCut(open))
	}
	if first := open[0]; newest.IsKeyframe && len(open) > 1 &&
		(newest.DTS-first.DTS >= minKeyframeCutTicks || !first.IsKeyframe || !isSameFormat(first.parameters.format, newest.parameters.format)) {
		s.cutBefore(len(open) - 1)
	}
}

// chooseForcedCut returns the index of the frame that starts the next segment, given that the last
// frame no longer fits. In order of preference that is the latest keyframe; the frame nearest to the
// target duration before which decode and presentation order agree; the nearest frame.
func chooseForcedCut(frames []queuedFrame) int {
	lastIndex := len(frames) - 1
	for index := lastIndex - 1; index > 0; index-- {
		if frames[index].IsKeyframe {
			return index
		}
	}
	// minLaterPTS[i] bounds the PTS of frames[i:] and of those to come, whose PTS exceeds the last DTS.
	minLaterPTS := make([]int64, len(frames)+1)
	minLaterPTS[len(frames)] = frames[lastIndex].DTS + 1
	for index := lastIndex; index >= 0; index-- {
		minLaterPTS[index] = min(minLaterPTS[index+1], frames[index].PTS)
	}
	bestIndex, bestCost, maxEarlierPTS := 1, int64(math.MaxInt64), frames[0].PTS
	for index := 1; index < lastIndex; index++ {
		cost := getDistance(frames[index].DTS-frames[0].DTS, targetTicks)
		if maxEarlierPTS >= minLaterPTS[index] {
			cost += targetTicks
		}
		if cost < bestCost {
			bestIndex, bestCost = index, cost
		}
		maxEarlierPTS = max(maxEarlierPTS, frames[index].PTS)
	}
	return bestIndex
}

// cutBefore ends the open segment before its frame at index.
func (s *Segmenter) cutBefore(index int) {
	later := s.getOpenFrames()[index:]
	endPTS := later[0].PTS
	for _, frame := range later {
		endPTS = min(endPTS, frame.PTS)
	}
	s.cuts = append(s.cuts, cut{frameCount: index, endDTS: later[0].DTS, endPTS: endPTS, endClock: later[0].clock})
	s.openIndex += index
}

// endTimeline ends the open segment after its last frame.
func (s *Segmenter) endTimeline() {
	open := s.getOpenFrames()
	if len(open) == 0 {
		return
	}
	endDTS := min(open[len(open)-1].DTS+s.frameTicks, open[0].DTS+maxSegmentTicks)
	s.cuts = append(s.cuts, cut{frameCount: len(open), endDTS: endDTS, endPTS: endDTS + s.keyframeDelay, endClock: s.clock, endsTimeline: true})
	s.openIndex += len(open)
}
