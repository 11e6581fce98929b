package segmenter

// When a sender stalls, both tracks step at the same timestamp. If the video steps again before a window has
// decided the first step, arrival times cannot place the audio between the steps, so its timestamps count.

// videoRun is the video from one open step to the next. Its PTS are on the timeline, and offset is that of videoClock.
type videoRun struct{ startPTS, endPTS, offset int64 }

// startVideoRun is called after step has advanced clock.
func (o *openSteps) startVideoRun(clock *videoClock, step videoStep) {
	count := len(o.videoRuns)
	if count > 0 {
		// Below 10 fps, the ordinary step after a jump counts as irregular.
		if !step.isJump && clock.getTime()-o.videoRuns[count-1].startPTS <= maxEvenStep {
			return
		}
		o.videoRuns[count-1].endPTS = step.startPTS
	}
	o.hasVideoJump = o.hasVideoJump || step.isJump
	o.videoRuns = append(o.videoRuns[max(0, count-maxAlternativeCount):], videoRun{startPTS: clock.getTime(), offset: clock.offset})
}

// endsAtVideoStep reports whether run, the result of getRun, is the audio of the picture at videoStepStart.
func (a *audioTrack) endsAtVideoStep(run []queuedFrame) bool {
	return len(a.videoRuns) > 0 && a.correction == a.confirmed && !run[0].hasStep() &&
		run[0].PTS+a.offset >= a.videoStepStart && run[len(run)-1].PTS+a.offset < a.videoStepStart+maxEvenStep &&
		(!a.hasStillPeriod || a.hasPendingStep()) // In a still period, more audio may follow without a step.
}

// alignToVideoRun sets the offset and returns true if frame steps forward to the start of a videoRun that has ended.
func (a *audioTrack) alignToVideoRun(frame queuedFrame) bool {
	if !a.hasVideoJump || frame.step <= maxJitter || a.correction != a.confirmed {
		return false
	}
	for _, run := range a.videoRuns[:len(a.videoRuns)-1] {
		offset := run.offset + a.confirmed
		if pts := frame.PTS + offset; getDistance(pts, run.startPTS) <= maxEvenStep && pts > a.mappedPTS-maxEvenStep {
			a.offset, a.videoStepStart = offset, run.endPTS
			return true
		}
	}
	return false
}
