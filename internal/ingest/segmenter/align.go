package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// maxAlternativeCount bounds alignment.alternatives in a stream whose frames are never evenly spaced.
const maxAlternativeCount = 4

// alignment relates the audio's timestamps to the video's.
//
// A step in one track's timestamps means that frames were lost, or that its clock jumped. Only the
// order of arrival tells these apart: lost frames take time, so the skew stays as it was. Each step
// therefore proposes the correction that would undo it, and the skew of the next window decides.
// Frames that cannot wait for that window get a provisional correction from their own arrival times.
type alignment struct {
	// correction is added to an audio timestamp, besides the video's offset. confirmed is its value before the open steps.
	correction, confirmed int64
	// alternatives holds the corrections that undo the open steps, those of the audio first.
	alternatives []int64
	// videoStepStart is the PTS on the timeline from which the video's open steps affect the audio.
	videoStepStart int64

	meter skewMeter
	peak  skewPeak // Of the latest window, if no step has followed it.
	usual skewRange
}

func (a *alignment) insertAlternatives(index int, corrections ...int64) {
	a.alternatives = slices.Insert(a.alternatives, index, corrections...)
	a.alternatives = a.alternatives[:min(len(a.alternatives), maxAlternativeCount)]
}

func (a *alignment) restartWindow(now int64) {
	a.meter.restart(now)
	a.peak = skewPeak{}
}

// observeVideo is called after each video frame has advanced clock.
func (a *audioTrack) observeVideo(clock *videoClock, step videoStep) {
	if a.laterFrameCount < 2 {
		a.latestArrivalTime, a.laterFrameCount = clock.getTime(), a.laterFrameCount+1
	}
	if step.isPause {
		a.restartWindow(clock.getTime())
	} else if step.isIrregular {
		a.restartWindow(clock.getTime())
		if len(a.alternatives) == 0 {
			a.videoStepStart = step.startPTS
		}
		a.insertAlternatives(len(a.alternatives), a.correction+step.excess)
	} else if peak := a.meter.addVideoFrame(clock.getTime(), a.inputEnd); peak.exists && clock.getTime()-a.arrivalTime < skewWindow/2 { // Audio may stop inside a group.
		a.peak = peak
		if a.isMapped && len(a.alternatives) == 0 && !slices.ContainsFunc(a.frames[a.mappedCount:], queuedFrame.hasStep) {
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
	if isOpen && !frame.hasStep() && frame.PTS+a.offset < a.videoStepStart {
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
	}
	if isMeasured {
		a.confirmCorrection(clock)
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
	nominal := mpegts.GetAudioTicks(a.frames[a.mappedCount].Data) - clock.frameTicks/2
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
	a.correction = a.chooseCorrection(peak, peak-tolerance, peak+tolerance, maxError-tolerance)
	a.confirmed, a.offset, a.alternatives = a.correction, clock.offset+a.correction, nil
	a.usual.addPeak(peak + a.correction)
}

// chooseCorrection takes the uncorrected skew, which was measured as peak and is between low and high.
// It returns the first correction that makes the skew usual: one that the timestamps imply, or else one
// that undoes a step. Without any, an error up to maxError counts as a new latency of the publisher.
func (a *alignment) chooseCorrection(peak, low, high, maxError int64) int64 {
	for _, correction := range append([]int64{a.confirmed, 0, a.correction}, a.alternatives...) {
		if a.usual.getError(low+correction, high+correction) == 0 {
			return correction
		}
	}
	// Without a step, audio that leads further only shows a longer delay of the video.
	if a.usual.getError(low+a.confirmed, high+a.confirmed) <= maxError || len(a.alternatives) == 0 && high+a.confirmed > a.usual.high {
		return a.confirmed
	}
	return a.usual.latest - peak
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
		skew := frame.PTS + mpegts.GetAudioTicks(frame.Data) + clock.offset - frame.arrivalTime - 2*clock.frameTicks
		low, high = min(low, skew), max(high, skew)
	}
	return low, high
}
