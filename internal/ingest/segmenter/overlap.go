package segmenter

import (
	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Durations in ticks.
const (
	// maxAudioDelay is how far an audio frame may be delayed by those that it overlaps. Beyond that it is dropped.
	maxAudioDelay = 2 * second
	// maxBurstPause is the longest run of contiguous timestamps inside a burst: two PES packets of FFmpeg's muxer.
	maxBurstPause = 8 * second / 10
)

// overlapResolver handles audio whose timestamps overlap, which correct ones never do. Samples cannot, so such a frame
// is delayed until the previous one has ended. The next forward step then uses that delay up, as in audio that is
// dated when it is read, in bursts. If none follows, the track has stepped back.
type overlapResolver struct {
	// contiguousTicks is the audio since the latest step in the input.
	contiguousTicks int64
	// excessTicks is the delay that the latest forward step has left, which is worked off slowly. It omits
	// packetTicks, the largest overlap, because a burst that ends inside a PES packet leaves that much.
	excessTicks, packetTicks int64
	// gapTicks is the time that the timestamps have covered beyond the samples. A step back by that much corrects them.
	gapTicks int64
}

// canAbsorb reports whether placeFrame handles a backward step of stepTicks after the given absence.
func (r *overlapResolver) canAbsorb(stepTicks, absenceTicks int64) bool {
	return absenceTicks == 0 && (stepTicks <= maxAudioDelay || stepTicks <= min(r.gapTicks+maxJitter, maxTrackSkew))
}

// placeFrame returns the PTS of a frame that is stamped pts, lasts ticks, follows a step of inputStep, and follows
// frames that end at end. shift is the change of the track's offset.
func (r *overlapResolver) placeFrame(pts, inputStep, ticks, end int64) (placedPTS, shift int64) {
	if r.contiguousTicks += ticks; getDistance(inputStep, 0) > ticks/2 {
		r.contiguousTicks = 0
	}
	switch delay := end - pts; {
	case delay > maxAudioDelay:
		return pts, 0
	case delay <= ticks/2:
		placedPTS, r.excessTicks, r.packetTicks = pts, 0, 0
	case r.contiguousTicks <= maxBurstPause:
		if r.packetTicks = max(r.packetTicks, -inputStep); inputStep > ticks/2 {
			r.excessTicks = max(0, delay-r.packetTicks)
		}
		decrease := min(r.excessTicks, ticks/32)
		placedPTS, r.excessTicks = end-decrease, r.excessTicks-decrease
	case r.contiguousTicks-ticks <= maxBurstPause && delay >= max(minGapTicks, r.gapTicks+maxJitter):
		placedPTS, shift = end, delay
	default: // The step is small or has undone earlier gaps, so the present timestamps are the correct ones.
		placedPTS = max(pts, end-ticks*3/4)
	}
	r.gapTicks = max(0, r.gapTicks+placedPTS-end)
	return placedPTS, shift
}

// repairOutlier makes the frame before the latest contiguous, if its timestamp alone is wrong.
func (a *audioTrack) repairOutlier() {
	index := len(a.frames) - 2
	if index < 0 {
		return
	}
	outlier, latest := &a.frames[index], &a.frames[index+1]
	ticks, netStep := aac.GetAudioTicks(outlier.Data), outlier.inputStep+latest.inputStep
	if min(outlier.inputStep, latest.inputStep) >= -ticks/2 || max(outlier.inputStep, latest.inputStep) <= ticks/2 || getDistance(netStep, 0) > ticks*3/2 {
		return
	}
	if index < a.mappedCount {
		if index == 0 || outlier.inputStep < 0 {
			return
		}
		previous := a.frames[index-1]
		outlier.PTS = previous.PTS + aac.GetAudioTicks(previous.Data)
		outlier.DTS, a.end = outlier.PTS, outlier.PTS+ticks
	} else {
		outlier.PTS = (outlier.PTS - outlier.inputStep) & media.TimestampMask
	}
	outlier.inputStep, latest.inputStep = 0, netStep
}
