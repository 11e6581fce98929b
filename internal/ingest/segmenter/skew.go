package segmenter

// skewWindow is how long the skew is measured. It covers a group of audio frames.
const skewWindow = maxAudioWait

// skewMeter measures how the tracks are interleaved. The skew is the end of the audio that has arrived
// minus the video's time. Grouping and delays only lower it, so its peak in a window is exact to one
// frame of each track, whereas its mean is not.
//
// Audio that arrives during a gap in the video would raise it. MPEG-TS reveals a frame only with the
// next one, so the video's time is that of the second frame after the audio.
type skewMeter struct {
	startTime    int64
	frameCount   int
	audioEnds    [2]int64 // At the two latest video frames, on the input's clock.
	peak, trough int64
}

// skewPeak is the result of a window.
type skewPeak struct {
	value  int64
	spread int64 // The peak minus the lowest skew.
	exists bool
}

func (m *skewMeter) restart(now int64) { *m = skewMeter{startTime: now} }

// addVideoFrame returns the peak of the window, if that ends at now.
func (m *skewMeter) addVideoFrame(now, audioEnd int64) (peak skewPeak) {
	skew := m.audioEnds[0] - now
	if m.frameCount <= len(m.audioEnds) {
		m.peak, m.trough = skew, skew
	}
	m.peak, m.trough = max(m.peak, skew), min(m.trough, skew)
	m.audioEnds = [2]int64{m.audioEnds[1], audioEnd}
	if m.frameCount++; m.frameCount > len(m.audioEnds) && now-m.startTime >= skewWindow {
		peak = skewPeak{value: m.peak, spread: m.peak - m.trough, exists: true}
		m.restart(now)
	}
	return peak
}

// skewRange holds the peaks, on the timeline, that a publisher has shown while its tracks were aligned.
// It forgets none: timestamps that drift and then step back are right again, and so is a sender that
// drops its backlog.
type skewRange struct {
	low, high, first, latest int64
	// groupTicks is the lowest spread of a window: how much audio the publisher sends at once.
	groupTicks int64
	// changeTicks is the distance between the two latest peaks, or 0 if they agree.
	changeTicks int64
	isMeasured  bool // Otherwise the values are estimated from the first frames.
}

// addPeak adds skew. sortedSkew is the peak of tracks that are sent in the order of their timestamps.
func (r *skewRange) addPeak(skew, spread, sortedSkew, tolerance int64) {
	if r.changeTicks = getDistance(skew, r.latest); !r.isMeasured || r.changeTicks <= tolerance {
		r.changeTicks = 0
	}
	if !r.isMeasured {
		r.low, r.high, r.first, r.groupTicks, r.isMeasured = skew, skew, skew, spread, true
	}
	r.low, r.high, r.latest, r.groupTicks = min(r.low, skew), max(r.high, skew), skew, min(r.groupTicks, spread)
	// A backlog that grows may have begun before the first peak.
	if skew > r.first+tolerance {
		r.low = min(r.low, sortedSkew)
	} else if skew < r.first-tolerance {
		r.high = max(r.high, sortedSkew)
	}
}

// getError returns the distance between the range and a skew that is between low and high.
func (r *skewRange) getError(low, high int64) int64 { return max(0, r.low-high, low-r.high) }

// isOrigin reports whether a drift may have started at skew: at the first peak, or at an end of the range.
func (r *skewRange) isOrigin(skew, tolerance int64) bool {
	return min(getDistance(skew, r.first), skew-r.low, r.high-skew) <= tolerance
}
