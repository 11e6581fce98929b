package segmenter

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

// An encoder with B-frames derives each DTS from an earlier PTS. So a forward jump in its input shows in
// the PTS of a few queued frames before the clock meets it in the DTS.

// recordJump moves those frames along with the clock, whose time is that after the jump. The first
// among them that canMarkJump accepts gets the discontinuity, or else the next one does.
func (s *Segmenter) recordJump(step videoStep) {
	s.hasJumped, s.hasShortenedPause = true, s.hasShortenedPause || step.isPause
	if step.shift >= 0 {
		s.mayLackReferences = true
		return
	}
	frames, keyframeIndex, isInEncoderInput := s.video.frames, -1, false
	for index := range frames {
		if frame := &frames[index]; frame.PTS+step.shift >= s.clock.getTime()-maxJitter && frame.PTS-frame.DTS > maxSilentGap/2 {
			isInEncoderInput = true
			if frame.PTS += step.shift; keyframeIndex < 0 && canMarkJump(frame.picture) && index >= s.openIndex {
				keyframeIndex = index
			}
		}
	}
	s.mayLackReferences = s.mayLackReferences || !isInEncoderInput
	if keyframeIndex >= 0 {
		s.markJump(&frames[keyframeIndex])
	}
	if keyframeIndex > s.openIndex {
		s.cutBefore(keyframeIndex - s.openIndex)
	}
}

// markJump assigns the pending jumps to frame, which may have an earlier one.
func (s *Segmenter) markJump(frame *queuedFrame) {
	frame.keepsReferences = !frame.IsKeyframe && !s.mayLackReferences && (frame.keepsReferences || !frame.followsJump)
	frame.followsJump, s.hasJumped, s.mayLackReferences = true, false, false
}

// canMarkJump reports whether picture may get the discontinuity of a jump. A job gets no preroll across a
// discontinuity, so one at an intra refresh would freeze the renditions until that refresh is complete.
func canMarkJump(picture h264.Picture) bool {
	return picture.IsRandomAccess() && !picture.StartsRefresh()
}

// mayPrecedeJump reports whether a PTS of the oldest cut segment, or that at its end, awaits the DTS that confirm it.
func (s *Segmenter) mayPrecedeJump() bool {
	frames, count := s.video.frames, s.cuts[0].frameCount
	return len(frames)-count <= 2*h264.UsualReorderDepth && findHighestPTS(frames[:count+1])-s.clock.getTime() > maxSilentGap
}

// clearWildPTS replaces each PTS that the DTS have not approached, and raises each that would precede its DTS in
// the output. The order of presentation is restored later.
func (s *Segmenter) clearWildPTS(frames []queuedFrame) {
	for index := range frames {
		frame := &frames[index]
		if frame.PTS-s.clock.getTime() > maxFinalDelay {
			frame.PTS = frame.DTS + s.clock.keyframeDelay
		}
		frame.PTS = max(frame.PTS, frame.DTS-maxDTSExcess-minDTSLead)
	}
}

func findHighestPTS(frames []queuedFrame) int64 { return slices.MaxFunc(frames, comparePTS).PTS }

func comparePTS(a, b queuedFrame) int { return cmp.Compare(a.PTS, b.PTS) }
