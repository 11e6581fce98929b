package segmenter

// maxPacketTicks is how much audio muxers put into one PES packet.
const maxPacketTicks = 4 * second / 10

// burstState repairs audio that was dated when it was read, in bursts. Its packets overlap until a forward
// step ends the burst, although their samples fill the time exactly.
type burstState struct {
	// burstTicksLeft is how much more audio without a step may follow before the latest overlap counts as no burst.
	burstTicksLeft int64
	// burstShift is added to input timestamps until forward steps cancel it or the bursts end. It remains after a
	// burst that ends inside a PES packet, because the next packet is already dated too early.
	burstShift int64
}

// spreadBurst takes the unmapped frames, and the duration of the last one, which is new. It undoes the backward
// steps that this frame's forward step cancels.
func (b *burstState) spreadBurst(frames []queuedFrame, frameTicks int64) {
	last := &frames[len(frames)-1]
	if last.step <= frameTicks/2 {
		if b.burstTicksLeft -= frameTicks; last.overlapsPrevious() {
			b.burstTicksLeft = maxPacketTicks
		} else if b.burstTicksLeft < -maxPacketTicks { // No further burst has followed, so the input timestamps are correct.
			decrease := min(b.burstShift, frameTicks/4) // A step back by all of burstShift would drop frames.
			last.PTS, last.step, b.burstShift = last.PTS-decrease, last.step-decrease, b.burstShift-decrease
		}
		return
	}
	tolerance := min(maxJitter, last.step/2)
	if b.burstTicksLeft > 0 { // The bound of last.step keeps jitter from adding a fast clock's drift to burstShift.
		var maxOverlap int64 // What a burst leaves is the overlap of one packet, and packets vary in size.
		for _, frame := range frames {
			maxOverlap = max(maxOverlap, -frame.step)
		}
		tolerance = max(tolerance, min(maxPacketTicks-b.burstTicksLeft, last.step, 2*maxOverlap))
	}
	start := len(frames) - 1
	for index, sum := start-1, last.step-b.burstShift; index >= 0 && sum >= -tolerance && sum < maxAudioSkew; index-- {
		if sum += frames[index].step; frames[index].overlapsPrevious() && getDistance(sum, 0) <= tolerance {
			start = index
		}
	}
	var overlap int64
	for index := start; index < len(frames)-1; index++ {
		overlap -= frames[index].step
		frames[index].PTS, frames[index].step = frames[index].PTS+overlap, 0
	}
	change := max(-b.burstShift, overlap-last.step)
	last.PTS, last.step = last.PTS+change, last.step+change-overlap
	b.burstShift, b.burstTicksLeft = b.burstShift+change, 0
}

// isInBurst reports whether first, the first unmapped frame, waits for the forward step that ends its burst.
func (b *burstState) isInBurst(first *queuedFrame, now int64) bool {
	return b.burstTicksLeft > 0 && first.overlapsPrevious() && now-first.arrivalTime < 2*skewWindow
}
