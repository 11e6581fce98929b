package media

import (
	"cmp"
	"math"
	"slices"
)

const (
	// MaxFrameRate is the highest accepted frame rate.
	MaxFrameRate = 240
	// DefaultFrameRate applies where neither timestamps nor the SPS give one.
	DefaultFrameRate = 30
	// PaddingTicks is the duration of a padding frame, which repeats the last picture of a part or segment.
	PaddingTicks = TicksPerSecond / 10_000
)

var standardFrameRates = []float64{10, 12, 15, 20, 23.976, 24, 25, 29.97, 30, 48, 50, 59.94, 60, 90, 100, 119.88, 120, 144, 240}

// EstimateFrameRate is EstimateDecodeRate, unless only the PTS are evenly spaced, as in parts whose DTS were lowered.
func EstimateFrameRate(frames []Sample) float64 {
	if isEvenlySpaced(frames) {
		return EstimateDecodeRate(frames)
	}
	presented := make([]Sample, len(frames))
	for index, frame := range frames {
		presented[index] = Sample{PTS: frame.PTS, DTS: frame.PTS}
	}
	if slices.SortFunc(presented, ComparePTS); isEvenlySpaced(presented) && presented[1].DTS-presented[0].DTS >= TicksPerSecond/MaxFrameRate {
		frames = presented
	}
	return EstimateDecodeRate(frames)
}

// isEvenlySpaced reports whether the DTS steps differ by no more than their rounding to milliseconds.
func isEvenlySpaced(frames []Sample) bool {
	shortestStep, longestStep := int64(math.MaxInt32), int64(0)
	for index := 1; index < len(frames); index++ {
		step := frames[index].DTS - frames[index-1].DTS
		shortestStep, longestStep = min(shortestStep, step), max(longestStep, step)
	}
	return longestStep-shortestStep <= TicksPerSecond/1000
}

// EstimateDecodeRate returns the nominal frame rate by the DTS, at most MaxFrameRate, or 0 if the frames span too little time.
// That is the rate of the usual step, if it is a standard one of which few frames were dropped. Otherwise
// the timestamps are uneven, and it is the mean rate between pauses.
func EstimateDecodeRate(frames []Sample) float64 {
	const minPauseTicks, minKeptShare, maxKeptShare = TicksPerSecond / 4, 0.7, 1.02
	const maxRunLength = 17 // 16 B-frames and the frame that is presented after them.
	steps := make([]int64, 0, len(frames))
	for index := 1; index < len(frames); index++ {
		if step := frames[index].DTS - frames[index-1].DTS; step > PaddingTicks {
			steps = append(steps, step)
		}
	}
	// No later step compensates for the last ones if they are that short, as those of a segment's lookahead frames are.
	for minCount := max(0, len(steps)-maxRunLength); len(steps) > minCount && steps[len(steps)-1] < TicksPerSecond/MaxFrameRate/2; {
		steps = steps[:len(steps)-1]
	}
	if len(steps) == 0 {
		return 0
	}
	slices.Sort(steps)
	median := steps[(len(steps)-1)/2]
	usualRate, isStandard := measureRate(steps, median-median/3, median+median/3)
	meanRate, _ := measureRate(steps, 0, max(minPauseTicks, 3*median))
	if isStandard && meanRate >= minKeptShare*usualRate && meanRate <= maxKeptShare*usualRate {
		return usualRate
	}
	return meanRate
}

// measureRate averages the steps from minStep to maxStep, and undoes the rounding of millisecond timestamps.
func measureRate(steps []int64, minStep, maxStep int64) (rate float64, isStandard bool) {
	var sum, count float64
	for _, step := range steps {
		if step >= minStep && step <= maxStep {
			sum, count = sum+float64(step), count+1
		}
	}
	rate = min(MaxFrameRate, TicksPerSecond*count/sum)
	nearest := slices.MinFunc(standardFrameRates, func(a, b float64) int { return cmp.Compare(math.Abs(a-rate), math.Abs(b-rate)) })
	if math.Abs(nearest-rate) < rate/100 {
		return nearest, true
	}
	return max(0.001, math.Round(rate*1000)/1000), false
}
