package segmenter

// skewWindow is the number of audio frames over which the skew is averaged.
const skewWindow = 64

type skewMean struct {
	mean        int64
	sampleCount int
}

// skewEstimator averages the skew of the audio frames that arrive between closely spaced video frames.
// A gap in the video inflates the skew, and shows up to two frames later: MPEG-TS reveals the end of a
// frame only with the next one. So a sample counts once two more video frames have followed it.
type skewEstimator struct {
	confirmed, previous, current skewMean
}

func (e *skewEstimator) getMean() int64   { return e.confirmed.mean }
func (e *skewEstimator) isReliable() bool { return e.confirmed.sampleCount >= skewWindow }

func (e *skewEstimator) start(skew int64) {
	e.confirmed.mean, e.previous.mean, e.current.mean = skew, skew, skew
}

func (e *skewEstimator) addSample(skew int64) {
	e.current.sampleCount++
	e.current.mean += (skew - e.current.mean) / int64(min(e.current.sampleCount, skewWindow))
}

func (e *skewEstimator) endVideoFrame(hasGap bool) {
	if hasGap {
		e.previous, e.current = e.confirmed, e.confirmed
	} else {
		e.confirmed, e.previous = e.previous, e.current
	}
}
