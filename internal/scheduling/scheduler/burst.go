package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// The segments of one period are spread evenly if its busiest second has at most minBurstShare of them. From
// maxBurstShare on they are one burst.
const minBurstShare, maxBurstShare = 0.35, 0.7

// computePlanShare raises Tuning.PlanShare to 1 as far as the segments arrive together. A burst holds the work of a whole
// segment duration and needs all of the time until its deadline. Its deferred jobs would be lost while slots are idle.
func (s *Scheduler) computePlanShare() float64 {
	const step = time.Second / 4
	var counts [media.TargetDuration / step]int // By age.
	totalCount, burstCount := 0, 0
	for _, g := range s.expiries {
		if index := int((s.now - g.addedAt) / step); index < len(counts) {
			counts[index]++
			totalCount++
		}
	}
	for start := range counts {
		count := 0
		for offset := range int(time.Second / step) {
			count += counts[(start+offset)%len(counts)]
		}
		burstCount = max(burstCount, count)
	}
	weight := min(1, max(0, float64(burstCount)/float64(max(1, totalCount))-minBurstShare)/(maxBurstShare-minBurstShare))
	return s.tuning.PlanShare + weight*max(0, 1-s.tuning.PlanShare)
}
