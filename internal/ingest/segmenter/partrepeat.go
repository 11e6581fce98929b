package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// divideLongStep plans repeated pictures until a part can hold the DTS step to the next frame. It is for a step inside a run
// of B-frames, which repeatPictureUntil leaves. With mayWait, it returns false while later frames must show how long the
// repeated picture lasts. See journal/bugs/part-exceeds-its-target.md.
func (s *Segmenter) divideLongStep(mayWait bool) (isDivided bool) {
	for open := s.getOpenFrames(); len(open) > 0 && open[0].role != startsSegment; open = s.getOpenFrames() {
		lastDTS, now := open[len(open)-1].DTS, s.clock.getTime()
		step := s.video.frames[s.plannedCount].DTS - lastDTS
		if step <= partTargetTicks {
			break
		}
		count := (step + partTargetTicks - 1) / partTargetTicks
		dts := lastDTS + step/count
		shown, startPTS, endPTS := s.findRepeatablePicture(dts)
		if endPTS > now { // Frames that have not arrived are presented after now.
			if mayWait && now < startPTS+step {
				return false
			}
			endPTS = min(endPTS, max(now, startPTS+second/media.MaxFrameRate))
		}
		pts := max(dts, startPTS+(endPTS-startPTS)/count)
		if pts <= startPTS || pts >= endPTS || slices.MinFunc(s.video.frames[s.plannedCount:s.mappedCount], comparePTS).PTS < pts {
			break
		}
		s.insertRepetition(s.plannedCount, shown.picture, pts, dts)
		s.video.frames[s.plannedCount].isReordered = true
		s.plannedCount++
		s.fitNewestFrame()
	}
	return true
}

// findRepeatablePicture returns the first picture, from the one on the screen at time, that a frame after the planned ones can
// repeat: a reference picture, or the last in decode order. startPTS is that of its latest repetition, and endPTS the next known one.
func (s *Segmenter) findRepeatablePicture(time int64) (shown queuedFrame, startPTS, endPTS int64) {
	decoded := slices.Concat(s.emitted, s.video.frames[max(0, s.plannedCount-maxRunLength):s.plannedCount])
	last := decoded[len(decoded)-1]
	if !last.picture.IsReference() { // After another frame, it could not be repeated when it is on the screen.
		time = max(time, last.PTS)
	}
	for index, frame := range slices.Backward(decoded) {
		if frame.picture.IsIDR { // It has removed the earlier references.
			decoded = decoded[index:]
			break
		}
	}
	slices.SortFunc(decoded, comparePTS)
	shown, endPTS = decoded[0], math.MaxInt64
	for _, frame := range decoded {
		if !frame.isRepeated && frame.PTS > max(time, shown.PTS) && (shown.picture.IsReference() || shown.PTS == last.PTS) {
			break
		}
		if startPTS = frame.PTS; !frame.isRepeated || frame.PTS == last.PTS {
			shown = frame
			continue
		}
		for _, original := range decoded { // The PTS of a lookahead frame precedes that of its copy by more than one picture.
			if !original.isRepeated && shown.picture.Precedes(original.picture) && original.picture.Precedes(frame.picture) {
				shown = original
			}
		}
	}
	for _, frame := range slices.Concat(decoded, s.video.frames[s.plannedCount:s.mappedCount]) {
		if frame.PTS > startPTS {
			endPTS = min(endPTS, frame.PTS)
		}
	}
	return shown, startPTS, endPTS
}
