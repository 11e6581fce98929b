package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
)

// maxAlternativeCount bounds alignment.alternatives in a stream whose frames are never evenly spaced.
const maxAlternativeCount = 4

// minJumpTicks is the smallest forward step that is realigned.
const minJumpTicks = second / 4

// alignment relates the audio's timestamps to the video's.
//
// A step in one track's timestamps means that frames were lost, or that its clock jumped. Only the
// order of arrival tells these apart: lost frames take time, so the skew stays as it was. Each step
// therefore proposes the correction that would undo it, and the skew of the next window decides.
// Frames that cannot wait for that window get a provisional correction from their own arrival times.
type alignment struct {
	// correction is added to an audio timestamp, besides the video's offset. confirmed is its value before the open steps.
	correction, confirmed int64
	openSteps
	// videoStepStart is the PTS on the timeline from which the video's open steps affect the audio.
	videoStepStart int64
	// followsKeyframe is set if the latest video frame is a random access point.
	followsKeyframe bool

	meter skewMeter
	peak  skewPeak // Of the latest window, if no step has followed it.
	usual skewRange
	// uncorrected is usual as of the latest window without a correction.
	uncorrected skewRange
	// certainCorrection is the latest correction that has exactly undone a backward step, which no latency explains.
	certainCorrection int64
}

// openSteps describes the steps that no window has decided yet.
type openSteps struct {
	// alternatives holds the corrections that undo them, those of the audio first.
	alternatives []int64
	// netStep is the sum of the audio's steps minus that of the video's.
	netStep int64
	// netEarlyStep is that sum over the steps that may have arrived sooner than after lost frames.
	netEarlyStep int64
	// netInstantStep is that sum over the steps during which the other track has advanced no further than usual.
	// instantSteps holds the first of them.
	netInstantStep int64
	instantSteps   []int64
	// hasEarlyStep is set if one has arrived so much sooner that no group of audio frames explains it.
	hasEarlyStep bool
	// hasStillPeriod is set by consecutive gaps in the video, which blur the times of arrival. Those around
	// a keyframe do not count, because a congested sender drops all other frames.
	hasStillPeriod  bool
	hasBackwardStep bool
	// videoRuns holds the latest runs. hasVideoJump is set if the timeline has omitted a step.
	videoRuns    []videoRun
	hasVideoJump bool
}

func (a *alignment) insertAlternatives(index int, corrections ...int64) {
	a.alternatives = slices.Insert(a.alternatives, index, corrections...)
	a.alternatives = a.alternatives[:min(len(a.alternatives), maxAlternativeCount)]
}

// recordStep takes a step of one track during which the other advanced by elapsedTicks. sign is 1 for the audio,
// whose jump raises the skew, and -1 for the video.
func (a *alignment) recordStep(sign, step, elapsedTicks int64, clock *videoClock) {
	a.netStep, a.hasBackwardStep = a.netStep+sign*step, a.hasBackwardStep || step < 0
	usualTicks := a.usual.groupTicks + 2*clock.frameTicks + maxJitter/2
	if elapsedTicks <= usualTicks-maxJitter/4 {
		if a.netInstantStep += sign * step; len(a.instantSteps) < maxAlternativeCount {
			a.instantSteps = append(a.instantSteps, sign*step)
		}
	}
	isEarly := elapsedTicks <= max(step*2/3-usualTicks, step-maxAudioWait)
	if step >= minJumpTicks && (isEarly || elapsedTicks <= usualTicks) {
		a.netEarlyStep, a.hasEarlyStep = a.netEarlyStep+sign*step, a.hasEarlyStep || isEarly
	}
}

func (a *alignment) restartWindow(now int64) {
	a.meter.restart(now)
	a.peak = skewPeak{}
}

// observeVideo is called after each video frame has advanced clock.
func (a *audioTrack) observeVideo(clock *videoClock, step videoStep, isKeyframe bool) {
	isStill := step.followsGap && !a.followsKeyframe
	continuesLoss := step.followsGap && a.followsKeyframe && step.excess > maxJitter
	a.followsKeyframe = isKeyframe
	if a.laterFrameCount < 2 {
		a.latestArrivalTime, a.laterFrameCount = clock.getTime(), a.laterFrameCount+1
	} else if step.isIrregular && !step.isJump && !step.followsGap { // A dropped backlog takes no time.
		a.latestArrivalTime += max(0, step.excess)
	}
	arrivedTicks := a.ticksSinceVideo + a.ticksBeforeVideo // MPEG-TS reveals the frame before a gap only after the gap's audio.
	a.ticksBeforeVideo, a.ticksSinceVideo = a.ticksSinceVideo, 0
	if step.isPause {
		a.restartWindow(clock.getTime())
	} else if step.isIrregular || continuesLoss {
		a.restartWindow(clock.getTime())
		if len(a.alternatives) == 0 {
			a.videoStepStart = step.startPTS
		}
		a.insertAlternatives(len(a.alternatives), a.correction+step.excess)
		a.startVideoRun(clock, step)
		a.recordStep(-1, step.excess, arrivedTicks, clock)
		a.hasStillPeriod = a.hasStillPeriod || isStill
	} else if peak := a.meter.addVideoFrame(clock.getTime(), a.inputEnd); peak.exists && clock.getTime()-a.arrivalTime < skewWindow/2 { // Audio may stop inside a group.
		a.peak = peak
		if a.isMapped && len(a.alternatives) == 0 && !a.hasPendingStep() {
			a.confirmCorrection(clock)
		}
	}
}

// alignFrame sets the offset for the first unmapped frame. It returns false if the frame must wait for
// more evidence, and is then called again.
func (a *audioTrack) alignFrame(clock *videoClock, isFinal bool) bool {
	frame, now := a.frames[a.mappedCount], clock.getTime()
	offset := clock.offset + a.correction
	skew := a.inputEnd + offset - a.arrivalTime - 2*clock.frameTicks
	if !a.isMapped {
		// The audio of a still first picture looks like a lead until the second picture arrives.
		if !isFinal && getDistance(skew, 0) > maxAudioWait && (now-frame.arrivalTime < maxAudioWait || clock.gapTicks == 0) {
			return false
		}
		a.startAlignment(clock)
		return true
	}
	isOpen := len(a.alternatives) > 0
	// A jump of the video that was taken for a pause leaves all audio before videoStepStart, by more than any latency.
	// The skew alone is as low in a frame that was captured before a stall, and has arrived after it.
	isFarBehind := max(skew-offset, frame.PTS-a.videoStepStart)+a.offset < a.usual.low-maxAudioSkew/2
	if isOpen && !isFarBehind && !frame.hasStep() && frame.PTS+a.offset < a.videoStepStart {
		if frame.arrivalTime > a.meter.startTime { // The audio lags, so its own step may be yet to come.
			a.restartWindow(frame.arrivalTime)
		}
		return true
	}
	isSuspect := frame.hasStep() || offset != a.offset || skew < a.usual.low-maxAudioSkew/2 || isOpen && skew < a.usual.low-maxJitter
	if !isSuspect && (!isOpen || !a.peak.exists) {
		return true
	}
	run := a.getRun()
	isMeasured := a.peak.exists && a.mappedCount+len(run) == len(a.frames)
	// The wait lets the video pass the frame, because it may step there too.
	waited := now - max(frame.arrivalTime, min(a.mappedEnd, frame.arrivalTime+a.usual.high))
	if !isFinal && isSuspect && (waited < skewWindow/2 || waited < 2*skewWindow && !a.peak.exists) {
		return false
	}
	if frame.hasStep() {
		a.insertAlternatives(0, a.offset-clock.offset-frame.step, a.correction-frame.step)
		a.recordStep(1, frame.step, frame.arrivalStep, clock)
	}
	if isMeasured {
		a.confirmCorrection(clock)
		return true
	}
	if a.endsAtVideoStep(run) || a.alignToVideoRun(frame) {
		return true
	}
	// A frame may have arrived at any time during a gap in the video, and the run may end inside a group.
	low, high := findSkewRange(run, clock)
	a.correction = a.chooseCorrection(high, low-2*clock.gapTicks-maxEvenStep, high+2*maxEvenStep, maxAudioSkew/2)
	a.offset = clock.offset + a.correction
	return true
}

// startAlignment keeps the relation that the timestamps have, unless no muxer would interleave them so.
func (a *audioTrack) startAlignment(clock *videoClock) {
	low, high := findSkewRange(a.getRun(), clock)
	// This is the peak of tracks that are sent in the order of their timestamps.
	nominal := aac.GetAudioTicks(a.frames[a.mappedCount].Data) - clock.frameTicks/2
	a.alignment = alignment{meter: a.meter, usual: skewRange{low: min(low, 0), high: max(high, 0), latest: nominal}}
	switch startsWithVideo := a.frames[a.mappedCount].PTS+clock.offset <= clock.firstPTS+maxAudioWait; {
	case startsWithVideo && low-clock.gapTicks > maxAudioWait:
		// The video encoder has a long delay. The audio's lead ends when that encoder is flushed.
		a.usual.latest, a.usual.high, a.usual.isMeasured = low, high+maxAudioWait/2, true
	case low-clock.gapTicks > maxAudioSkew || high < -maxAudioSkew:
		a.correction, a.usual.low, a.usual.high = nominal-high, nominal, nominal
	}
	a.confirmed, a.offset = a.correction, clock.offset+a.correction
}

// confirmCorrection decides the open steps by the latest window.
func (a *audioTrack) confirmCorrection(clock *videoClock) {
	peak, tolerance, maxError := a.peak.value+clock.offset, clock.frameTicks+maxJitter/2, int64(maxAudioSkew/2)
	if !a.usual.isMeasured {
		tolerance, maxError = maxAudioWait, maxAudioSkew
	} else if len(a.alternatives) > 0 { // A jump may coincide with a loss of frames.
		maxError = 2 * maxJitter
	}
	if a.isExactJump(peak+a.confirmed, tolerance) {
		if a.correction = a.confirmed - a.netStep; getDistance(a.correction, 0) <= tolerance {
			a.correction = 0
		} else if a.hasBackwardStep && getDistance(a.netStep, 0) > a.usual.groupTicks { // A burst may step back by a group.
			a.certainCorrection = a.correction
		}
	} else {
		a.correction = a.chooseCorrection(peak, peak-tolerance, peak+tolerance, maxError-tolerance)
	}
	// A latency that was taken for a jump may end too slowly for any one window to be unusual.
	if a.mayEndCorrection(peak, a.correction) && a.uncorrected.isMeasured && a.uncorrected.getError(peak, peak) <= maxJitter/4 {
		a.correction, a.usual = 0, a.uncorrected
	}
	a.confirmed, a.offset, a.openSteps = a.correction, clock.offset+a.correction, openSteps{}
	if a.usual.addPeak(peak+a.correction, a.peak.spread, -3*clock.frameTicks/2, tolerance); a.correction == 0 {
		a.uncorrected = a.usual
	}
}

// mayEndCorrection reports whether correction may have been a latency that has ended: the uncorrected peak is
// nearer to the first one without it.
func (a *alignment) mayEndCorrection(peak, correction int64) bool {
	return correction != a.certainCorrection && getDistance(peak, a.usual.first) < getDistance(peak+correction, a.usual.first)
}

// isExactJump reports whether the open steps took no time, and explain the change from the latest peak to skew
// better than no jump does. They are then undone exactly, and the rest of that change is latency.
func (a *alignment) isExactJump(skew, tolerance int64) bool {
	if !a.usual.isMeasured || a.netInstantStep != a.netStep || a.hasStillPeriod || !a.hasEarlyStep && !a.hasBackwardStep || getDistance(a.netStep, 0) < minJumpTicks {
		return false
	}
	// A dropped backlog restores any earlier skew, and a clock that steps back restores the one before its drift.
	margin := tolerance + a.usual.changeTicks
	if a.usual.getError(skew-margin, skew+margin) == 0 && (!a.hasBackwardStep || a.usual.isOrigin(skew, tolerance)) {
		return false
	}
	// A short loss also takes no time if the other track is held back for longer, so only a close match counts then.
	if margin += a.usual.changeTicks; a.hasBackwardStep || getDistance(a.netStep, 0) > maxAudioWait {
		margin = maxAudioWait
	}
	return getDistance(skew-a.netStep, a.usual.latest) < min(margin, getDistance(skew, a.usual.latest))
}

// chooseCorrection takes the uncorrected skew, which was measured as peak and is between low and high.
// It returns the first correction that makes the skew usual: one that the timestamps imply, or else one
// that undoes a step. Without any, an error up to maxError counts as a new latency of the publisher.
func (a *alignment) chooseCorrection(peak, low, high, maxError int64) int64 {
	candidates, isLatency := []int64{a.confirmed, 0}, a.isLatencyChange(low+a.confirmed, high+a.confirmed)
	if len(a.alternatives) == 0 && a.usual.isMeasured && a.usual.getError(low+a.confirmed, high+a.confirmed) <= maxError && !a.mayEndCorrection(peak, a.confirmed) {
		return a.confirmed
	}
	if !isLatency {
		candidates = append(append(append(candidates, a.correction), a.alternatives...), a.confirmed-a.netStep)
	}
	for _, correction := range candidates {
		if a.usual.getError(low+correction, high+correction) == 0 {
			return correction
		}
	}
	if !a.hasEarlyStep && a.hasOnlyEvenGaps() { // No jump can have coincided with lost frames.
		maxError = max(maxError, maxAudioWait)
	}
	// Without a step, audio that leads further only shows a longer delay of the video.
	if isLatency || a.usual.getError(low+a.confirmed, high+a.confirmed) <= maxError || len(a.alternatives) == 0 && high+a.confirmed > a.usual.high {
		return a.confirmed
	}
	return a.usual.latest - peak
}

// hasOnlyEvenGaps reports whether steps are open, and all go forward between evenly spaced frames.
func (a *alignment) hasOnlyEvenGaps() bool {
	return len(a.alternatives) > 0 && !a.hasBackwardStep && !a.hasStillPeriod
}

// isLatencyChange reports whether the open steps count as lost frames, even if the skew, which is between low and high,
// is unusual. Where both a jump and a change of the latency explain that, the timestamps count.
func (a *alignment) isLatencyChange(low, high int64) bool {
	if len(a.alternatives) == 0 || !a.usual.isMeasured || a.hasBackwardStep || a.usual.low-high > maxAudioSkew/2 {
		return false
	}
	// A jump changes the skew by its step, or by the part of it that took no time.
	low, high = low-a.usual.high, high-a.usual.low
	explainsChange := func(least, most int64) bool {
		return getDistance(most, 0) >= minJumpTicks && low <= max(least, most) && high >= min(least, most)
	}
	mayBeJump := getDistance(a.netStep, 0) > 3*maxJitter/2 && (explainsChange(a.netEarlyStep/3, a.netEarlyStep) || a.hasEarlyStep && explainsChange(a.netStep, a.netStep))
	if mayBeJump && max(low, -high) > maxAudioWait { // No latency changes so fast.
		return false
	}
	// Steps that took over a third of their time count as a loss during which the latency has changed.
	equalsChange := func(step int64) bool { return explainsChange(step, step) }
	mayBeJump = mayBeJump && (equalsChange(a.netInstantStep) || slices.ContainsFunc(a.instantSteps, equalsChange) ||
		a.netEarlyStep == a.netStep && explainsChange(a.netStep*2/3, a.netStep) ||
		-a.netEarlyStep > maxSilentGap && equalsChange(a.netEarlyStep)) // The timeline may have omitted such a video step.
	return a.usual.changeTicks > 0 || !mayBeJump && !a.hasStillPeriod
}

// getRun returns the unmapped frames up to the next step.
func (a *audioTrack) getRun() []queuedFrame {
	run := a.frames[a.mappedCount:]
	if index := slices.IndexFunc(run[1:], queuedFrame.hasStep); index >= 0 {
		return run[:1+index]
	}
	return run
}

// findSkewRange returns the lowest and highest uncorrected skew of frames.
func findSkewRange(frames []queuedFrame, clock *videoClock) (low, high int64) {
	low, high = math.MaxInt64, math.MinInt64
	for _, frame := range frames {
		skew := frame.PTS + aac.GetAudioTicks(frame.Data) + clock.offset - frame.arrivalTime - 2*clock.frameTicks
		low, high = min(low, skew), max(high, skew)
	}
	return low, high
}
