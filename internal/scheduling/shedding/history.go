package shedding

import (
	"math"
	"slices"
	"time"
)

// history holds the recent samples of one signal, oldest first.
type history struct {
	retention time.Duration
	samples   []sample
}

type sample struct {
	at    time.Duration
	value float64
}

func (h *history) addSample(now time.Duration, value float64) {
	h.removeBefore(now - h.retention)
	h.samples = append(h.samples, sample{now, value})
}

func (h *history) removeBefore(limit time.Duration) {
	for len(h.samples) > 0 && h.samples[0].at < limit {
		h.samples = h.samples[1:]
	}
}

func (h *history) removeBelow(limit float64) {
	h.samples = slices.DeleteFunc(h.samples, func(s sample) bool { return s.value < limit })
}

// findMinimum returns the smallest sample since the given instant, or +Inf if there is none.
func (h *history) findMinimum(since time.Duration) float64 {
	minimum := math.Inf(1)
	for _, sample := range h.samples {
		if sample.at >= since {
			minimum = min(minimum, sample.value)
		}
	}
	return minimum
}

// findFirst returns the oldest sample since the given instant, or 0 if there is none.
func (h *history) findFirst(since time.Duration) float64 {
	if index := slices.IndexFunc(h.samples, func(s sample) bool { return s.at >= since }); index >= 0 {
		return h.samples[index].value
	}
	return 0
}

// findMaximum returns the largest sample since the given instant, or 0 if there is none.
func (h *history) findMaximum(since time.Duration) (maximum float64) {
	for _, sample := range h.samples {
		if sample.at >= since {
			maximum = max(maximum, sample.value)
		}
	}
	return maximum
}

func (h *history) computeSum(since time.Duration) (sum float64) {
	for _, sample := range h.samples {
		if sample.at >= since {
			sum += sample.value
		}
	}
	return sum
}

// computeMean returns the mean of the samples since the given instant, or 0 if there is none.
func (h *history) computeMean(since time.Duration) float64 {
	var sum, count float64
	for _, sample := range h.samples {
		if sample.at >= since {
			sum, count = sum+sample.value, count+1
		}
	}
	return sum / max(1, count)
}

// hasSwing reports whether, since the given instant, the signal has risen by factor and fallen by factor to current.
func (h *history) hasSwing(since time.Duration, current, factor float64) bool {
	lowest := math.Inf(1)
	for _, sample := range h.samples {
		if sample.at < since {
			continue
		}
		if lowest = min(lowest, sample.value); sample.value > factor*max(lowest, current) {
			return true
		}
	}
	return false
}

// findSustainedRate returns the highest rate of work, up to the mean of the capacities since the
// given instant, at which their dips queue at most maxBacklog of it.
func (h *history) findSustainedRate(since time.Duration, maxBacklog time.Duration) float64 {
	const bisectionCount = 10
	high := h.computeMean(since)
	low := min(high, h.findMinimum(since))
	for range bisectionCount {
		rate, previousAt := (low+high)/2, since
		var queued, maxQueued float64
		for _, sample := range h.samples {
			if sample.at >= since {
				queued = max(0, queued+(rate-sample.value)*min(sample.at-previousAt, ReportInterval).Seconds())
				maxQueued, previousAt = max(maxQueued, queued), sample.at
			}
		}
		if maxQueued > maxBacklog.Seconds()*rate {
			high = rate
		} else {
			low = rate
		}
	}
	return low
}
