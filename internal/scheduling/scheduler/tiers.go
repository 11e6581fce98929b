package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	tierUpdateInterval = 250 * time.Millisecond
	// tierDemandDecay averages the demand over about one segment duration.
	tierDemandDecay = 0.94
)

// speedTiers divides the workers, ordered by speed, among the renditions in proportion to their
// demand. Slow workers can only do small jobs in time, so every small job on a fast worker wastes
// capacity that a large job cannot find elsewhere.
type speedTiers struct {
	demand [media.MaxRenditionCount]float64
	// firstBuckets holds the slowest speed bucket of each rendition's tier.
	firstBuckets [media.MaxRenditionCount]int
	topSpeed     float64 // Of any usable worker; 0 if none is measured.
	nextUpdateAt time.Duration
}

func (t *speedTiers) recordDemand(rendition int, work float64) { t.demand[rendition] += work }

func (t *speedTiers) updateThresholds(now time.Duration, workers []*worker) {
	if now < t.nextUpdateAt {
		return
	}
	t.nextUpdateAt, t.topSpeed = now+tierUpdateInterval, 0
	var capacities [bucketCount]float64
	var totalCapacity, totalDemand float64
	for _, w := range workers {
		if w.isUsable(now) {
			capacity := w.getCapacity()
			capacities[w.bucket] += capacity
			totalCapacity += capacity
			t.topSpeed = max(t.topSpeed, w.speed)
		}
	}
	for rendition := range t.demand {
		t.demand[rendition] *= tierDemandDecay
		totalDemand += t.demand[rendition]
	}
	var bucket int
	var lowerCapacity, lowerDemand float64
	for rendition, demand := range t.demand {
		for bucket < bucketCount-1 && (lowerCapacity+capacities[bucket])*totalDemand < lowerDemand*totalCapacity {
			lowerCapacity += capacities[bucket]
			bucket++
		}
		t.firstBuckets[rendition] = bucket
		lowerDemand += demand
	}
}
