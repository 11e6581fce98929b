package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations by their length in milliseconds, rounded up.
type Histogram map[int64]int64

func (h Histogram) add(duration time.Duration) {
	h[int64((max(duration, 0)+time.Millisecond-1)/time.Millisecond)]++
}

func (h Histogram) sumCounts() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// findQuantile returns the nearest-rank quantile in milliseconds, or 0 if h is empty.
func (h Histogram) findQuantile(quantile float64) int64 {
	rank := int64(math.Ceil(quantile * float64(h.sumCounts())))
	for _, milliseconds := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[milliseconds]; rank <= 0 {
			return milliseconds
		}
	}
	return 0
}

func addCounts[K comparable](total, part map[K]int64) {
	for key, count := range part {
		total[key] += count
	}
}
