package segmenter

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A source's part has its frames by decode order, and a rendition's by presentation order. They are the same frames only
// if the part holds whole runs of B-frames. The durations that HLS allows a part may include no end of a run, so the
// part then takes the whole run, and lower DTS keep it within its limit. No PTS changes. See journal/bugs/rendition-repeats-a-pts.md.

// maxRunExcessTicks is by how much a part's frames may outlast it. That suffices for three B-frames from 20 fps on.
var maxRunExcessTicks = media.ConvertToTicks(75 * time.Millisecond)

// minSpreadCount is the number of steps from which a part can share a change of maxRunExcessTicks among them.
const minSpreadCount = 4

// fitRunIntoPart lowers the DTS of the open part, if its limit would otherwise end it inside a run.
func (s *Segmenter) fitRunIntoPart(open []queuedFrame) {
	lastIndex, limit := len(open)-1, open[0].DTS+partTargetTicks
	newest, endDTS, runEnd := &open[lastIndex], limit, open[lastIndex].DTS
	if newest.isReordered { // The next frame may end the run.
		endDTS, runEnd = limit-s.clock.frameTicks/2, runEnd+s.clock.frameTicks
	}
	splitsRun := newest.DTS >= limit && (newest.isReordered || open[lastIndex-1].isReordered)
	if splitsRun && runEnd-limit <= maxRunExcessTicks && runEnd < s.parts.endDTS && lastIndex >= minSpreadCount && s.canLowerDTS(open) {
		newest.lowerDTS(endDTS)
		spreadDTS(open)
	}
}

// spreadLoweredDTS takes the frames of a part and the first of the next. A short part passes its first frame's change on.
func (s *Segmenter) spreadLoweredDTS(frames []queuedFrame) {
	if frames[0].loweredTicks == 0 || !s.canLowerDTS(frames) {
		return
	}
	if next := &frames[len(frames)-1]; len(frames) <= minSpreadCount {
		next.lowerDTS(max(frames[0].DTS+int64(len(frames)), next.DTS+next.loweredTicks-frames[0].loweredTicks))
	}
	spreadDTS(frames)
}

// spreadDTS makes the steps equal, because hls.js moves the next part's PTS unless the step to it equals the last one.
func spreadDTS(frames []queuedFrame) {
	startDTS, endDTS := frames[0].DTS, frames[len(frames)-1].DTS
	for index := range frames {
		frames[index].lowerDTS(startDTS + (endDTS-startDTS)*int64(index)/int64(len(frames)-1))
	}
}

func (f *queuedFrame) lowerDTS(dts int64) {
	ticks := max(0, f.DTS-dts)
	f.DTS, f.loweredTicks = f.DTS-ticks, f.loweredTicks+ticks
}

// canLowerDTS reports whether frames have no gap, and the last starts no GOP that an earlier start could make too long for a segment.
func (s *Segmenter) canLowerDTS(frames []queuedFrame) bool {
	if frames[len(frames)-1].picture.IsRandomAccess() && s.parts.gops.longestTicks+maxRunExcessTicks > maxSegmentTicks {
		return false
	}
	return !slices.ContainsFunc(frames, func(frame queuedFrame) bool { return frame.isNearGap || frame.isRepeated })
}
