package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

// A still picture that is a B-frame refers to frames that are presented after the still screen. Those lookahead frames
// must be in the segment at which the still screen starts, and H.264 cannot hide a frame. So each gets lookaheadTicks
// at the end of that segment, which is too short to be displayed, and a generated copy shows it at its own PTS.

const lookaheadTicks = second / 1000

func isLookahead(frame queuedFrame) bool { return frame.isLookahead }

// countPacedFrames returns the number of leading frames whose DTS steps are those of the input.
func countPacedFrames(frames []queuedFrame) int {
	if index := slices.IndexFunc(frames, isLookahead); index >= 0 {
		return index + 1
	}
	return len(frames)
}

// needsLookahead reports whether the picture at stillPTS is a still screen that ends its segment. nextPTS is that of the
// next picture, and endPTS the highest of their run of B-frames, which several shorter still screens can also prolong.
func needsLookahead(stillPTS, nextPTS, endPTS int64) bool {
	return nextPTS-stillPTS > maxCommonGap && endPTS-stillPTS > maxFrameGap
}

// findStillPTS returns the PTS at which a still screen starts between the next unplanned frame and the later ones that
// are presented before it. It ignores the last heldCount frames.
func (s *Segmenter) findStillPTS(heldCount int) (stillPTS int64, exists bool) {
	frames := s.video.frames[s.plannedCount : s.mappedCount-heldCount]
	if frames[0].PTS-frames[0].DTS <= maxFrameGap {
		return 0, false
	}
	presented := slices.SortedFunc(slices.Values(frames), comparePTS)
	for index, frame := range presented[1:] {
		if needsLookahead(presented[index].PTS, frame.PTS, frames[0].PTS) {
			return presented[index].PTS, true
		}
	}
	return 0, false
}

// planStillRun plans the next count frames, of which those after dueTime are lookahead frames. It ends the segment
// after them, and starts the next with a repetition of the still picture.
func (s *Segmenter) planStillRun(count int, dueTime int64) {
	run := s.video.frames[s.plannedCount:][:count]
	presented := slices.SortedFunc(slices.Values(run), comparePTS)
	dueCount := slices.IndexFunc(presented, func(frame queuedFrame) bool { return frame.PTS > dueTime })
	still := presented[dueCount-1]
	for rank, frame := range presented[dueCount:] {
		index := slices.IndexFunc(run, func(other queuedFrame) bool { return other.PTS == frame.PTS })
		run[index].PTS, run[index].isLookahead = still.PTS+s.clock.frameTicks+int64(rank)*lookaheadTicks, true
		// A job that started at this frame could not decode the repetitions of its leading picture.
		h264.RemoveRecoveryPoint(run[index].Data, &run[index].picture)
		if frame.Data = nil; frame.picture.IsReference() {
			s.lookahead = append(s.lookahead, frame)
		}
	}
	slices.SortStableFunc(s.lookahead, comparePTS)
	// Media Source Extensions discard the GOP after a DTS step of over twice a frame's duration.
	for index := countPacedFrames(run); index < count; index++ {
		run[index].DTS = run[index-1].DTS + lookaheadTicks
	}
	s.planFrames(true, s.mappedCount-s.plannedCount-count)
	open := s.getOpenFrames()
	s.insertRepetition(s.plannedCount, still.picture, findHighestPTS(open)+lookaheadTicks, open[len(open)-1].DTS+lookaheadTicks)
	s.plannedCount++
	s.fitNewestFrame()
	if count := len(s.getOpenFrames()); count > 1 {
		s.cutBefore(count - 1)
	}
	s.insertLookaheadCopies(s.plannedCount)
}

// insertLookaheadCopies puts the copy of each lookahead frame before the first mapped frame from index on that follows it.
func (s *Segmenter) insertLookaheadCopies(index int) {
	for ; len(s.lookahead) > 0 && index < s.mappedCount; index++ {
		original, next := s.lookahead[0], s.video.frames[index]
		if next.PTS > original.PTS || next.IsKeyframe || original.picture.Precedes(next.picture) {
			pts := min(original.PTS, next.PTS-1)
			s.insertRepetition(index, original.picture, pts, min(pts, next.DTS-s.clock.frameTicks/2))
			s.lookahead = s.lookahead[1:]
		}
	}
}

// appendLookaheadCopies ends a stream, all of whose frames are mapped, with the copies that endTime has reached.
func (s *Segmenter) appendLookaheadCopies(endTime int64) {
	for _, original := range s.lookahead {
		if original.PTS <= endTime+maxFrameGap {
			s.insertRepetition(s.mappedCount, original.picture, original.PTS, original.PTS-s.clock.keyframeDelay)
		}
	}
	s.lookahead = nil
}

// insertRepetition inserts a mapped frame at index that shows the picture shown again.
func (s *Segmenter) insertRepetition(index int, shown h264.Picture, pts, dts int64) {
	last := s.video.frames[index-1]
	frame := queuedFrame{parameters: last.parameters, isRepeated: true}
	frame.Data, frame.picture = h264.RepeatPicture(last.parameters.annexB, last.Data, last.picture, shown)
	frame.PTS, frame.DTS, frame.Data = pts, dts, slices.Concat(accessUnitDelimiter, frame.Data)
	s.video.insert(index, frame)
	s.mappedCount++
}
