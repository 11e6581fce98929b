package shedding

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	speedWindow = 2 * media.TargetDuration
	// A speed that differs from the mean by changeFactor has changed. Up to there the queue absorbs the difference.
	changeFactor = 1.35
	// A pool is noisy for noiseMemory after its speed has risen and fallen by noiseFactor.
	noiseFactor = 1.15
	noiseMemory = 15 * media.TargetDuration
)

// noiseFilter averages the slots' speed, which varies with each segment's content and with the other load
// on a host. It does not average their number, so a lost or returned slot counts at once. It waits until
// the workers have been the same for a while; a pool with steady churn is large enough to need no filter.
type noiseFilter struct {
	speeds           history
	noisyUntil       time.Duration
	workerCount      float64
	workerCountSince time.Duration
}

func (f *noiseFilter) isNoisy(now time.Duration) bool { return now < f.noisyUntil }

// smoothCapacity returns total.capacity at the mean speed.
func (f *noiseFilter) smoothCapacity(now time.Duration, total totals) float64 {
	if total.workerCount != f.workerCount || total.unprovenCapacity > 0 {
		f.workerCount, f.workerCountSince = total.workerCount, now
	}
	if total.slotSpeed == 0 {
		return total.capacity
	}
	ratio := f.speeds.computeMean(0) / total.slotSpeed
	limit := changeFactor
	if f.isNoisy(now) {
		limit *= changeFactor
	}
	switch {
	case max(ratio, 1/ratio) > limit || now-f.workerCountSince < speedWindow:
		f.noisyUntil = 0
		f.speeds.removeBefore(now)
	case f.speeds.hasSwing(0, total.slotSpeed, noiseFactor):
		f.noisyUntil = now + noiseMemory
	}
	f.speeds.addSample(now, total.slotSpeed)
	return total.capacity * f.speeds.computeMean(0) / total.slotSpeed
}
