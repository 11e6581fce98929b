package shedding

import (
	"time"
)

const (
	// overloadFactor is the ratio of admitted work to capacity that indicates a loss of workers.
	overloadFactor = 1.05
	// swingFactor is the ratio by which capacity must rise and then fall to count as unstable.
	swingFactor = 1.12
	// swingWorkerCount is added to that amplitude, because one moving worker is a large part of a small pool.
	swingWorkerCount = 4
	// farFactor is the ratio beyond which capacity has left the range of the recent loss.
	farFactor = 1.6
	// maxOvercommit bounds the capacity that is assumed beyond the recent minimum.
	maxOvercommit = 1.15
	// maxReboundFactor is the gain that is followed right after a loss, whose retries make the measured capacity too low.
	maxReboundFactor = 1.08
	// maxMovingShare is the part of the capacity that may be between servers without disturbing the samples.
	maxMovingShare = 0.03
	// spikeDuration is how long a moving worker may be counted on two servers.
	spikeDuration = 3 * ReportInterval
	// A dip or a peak that lasts for maxSwingDuration is no swing. Following it changes a channel at most every other segment.
	maxSwingDuration = settlingTime + spikeDuration
)

// stabilityFilter estimates the capacity that will last. It follows a loss at once, and a gain after a
// hold: a short one normally, and maxSwingDuration if the gain ends a brief dip or the capacity swings.
type stabilityFilter struct {
	tuning Tuning
	// capacities is sampled only during a shortfall. At other times idle and unmeasured workers
	// make the capacity an underestimate.
	capacities history
	// recent and earlier hold all capacities, of spikeDuration and of a segment duration.
	recent, earlier, demands history
	// Gains wait until cautiousUntil, after a loss, and until unstableUntil, after a swing.
	cautiousSince, cautiousUntil, unstableUntil time.Duration
	// Until movingUntil, workers that change their server may count twice or not at all, which is no loss or swing.
	movingUntil time.Duration
	// swingPeak is the top of the latest swing.
	swingPeak float64
}

func newStabilityFilter(tuning Tuning) stabilityFilter {
	return stabilityFilter{
		tuning: tuning, capacities: history{retention: tuning.RestoreHold},
		recent: history{retention: max(spikeDuration, tuning.FastRestoreHold)}, demands: history{retention: settlingTime}, earlier: history{retention: settlingTime / 2},
	}
}

func (f *stabilityFilter) isUnstable(now time.Duration) bool { return now < f.unstableUntil }

func (f *stabilityFilter) followsGains(now time.Duration) bool {
	return !f.isUnstable(now) && now >= f.cautiousUntil
}

// inheritLimit makes a new controller wait with gains, while the workers of its predecessor's server reconnect.
func (f *stabilityFilter) inheritLimit(now time.Duration, admitted float64) {
	f.capacities.addSample(now, admitted)
	f.cautiousUntil = now + failoverHold
}

func (f *stabilityFilter) addSample(now time.Duration, total totals, isLineActive bool) {
	f.recent.addSample(now, total.capacity)
	f.earlier.addSample(now, total.capacity)
	f.demands.addSample(now, total.demand)
	// While a cluster starts, the figures change because costs and speeds are being learned.
	isStarting := f.demands.findMinimum(now-settlingTime) < total.demand/4
	// A new low is a loss, and what preceded it says nothing about the swings that may follow.
	if isNewLow := total.capacity*swingFactor*swingFactor < f.capacities.findMinimum(0); isStarting || isNewLow || total.isShrinking() {
		f.capacities.removeBefore(now)
		f.unstableUntil = 0
	}
	if total.movingCapacity > maxMovingShare*total.capacity || total.hasOverdueReport {
		f.movingUntil = now + spikeDuration
	}
	if isStarting || now < f.movingUntil && !f.isUnstable(now) { // A swing's budget needs all of its dips and peaks.
		return
	}
	hold := min(settlingTime, f.tuning.RestoreHold)
	hasFallen := f.earlier.findFirst(0) > total.capacity*overloadFactor
	if total.hasBacklog() && total.admitted > (total.capacity+total.unprovenCapacity)*overloadFactor && hasFallen && now >= f.cautiousUntil {
		f.cautiousSince, f.cautiousUntil = now, now+hold
	}
	// A sudden gain that ends a brief dip may be the peak of a swing.
	if now < min(f.cautiousUntil, f.cautiousSince+hold) && total.capacity > swingFactor*f.recent.findMinimum(now-spikeDuration) {
		f.cautiousUntil = now + hold
	}
	if !isLineActive && !total.hasBacklog() {
		return
	}
	f.capacities.addSample(now, f.recent.findMinimum(now-spikeDuration))
	hasSwing := f.capacities.hasSwing(now-maxSwingDuration-spikeDuration, total.capacity, swingFactor+swingWorkerCount/max(1, total.workerCount))
	if hasSwing && total.capacity+total.unprovenCapacity < total.demand {
		f.markUnstable(now)
	}
}

func (f *stabilityFilter) markUnstable(now time.Duration) {
	if !f.isUnstable(now) {
		// A much lower sample is from an earlier shortfall, and would become the minimum of these swings.
		f.capacities.removeBelow(f.recent.findMinimum(0) / swingFactor)
	}
	f.unstableUntil, f.swingPeak = now+f.tuning.RestoreHold, max(f.capacities.findMaximum(0), f.recent.findMaximum(0))
}

func (f *stabilityFilter) estimateLastingCapacity(now time.Duration, total totals, isLineActive, isNoisy bool) float64 {
	f.addSample(now, total, isLineActive)
	window := maxSwingDuration
	if isNoisy { // Its dips have no period.
		window = f.tuning.RestoreHold
	}
	lowest := min(total.capacity, f.capacities.findMinimum(now-window))
	sinceLoss := min(total.capacity, f.capacities.findMinimum(f.cautiousSince))
	switch {
	case f.isUnstable(now) && total.capacity < f.swingPeak*swingFactor*swingFactor:
		// The queue absorbs the excess over the minimum during a dip, and drains during the next peak.
		highest := f.capacities.findMaximum(now - window)
		return max(lowest, min(f.capacities.findSustainedRate(now-f.tuning.RestoreHold, f.tuning.SwingBacklog), lowest*maxOvercommit, highest))
	case now < f.cautiousUntil && min(total.capacity, total.demand) < sinceLoss*farFactor:
		return min(f.recent.findMinimum(now-f.tuning.FastRestoreHold), sinceLoss*maxReboundFactor)
	default:
		// After a large gain, a small dip must not bring the earlier minimum back.
		f.cautiousUntil, f.unstableUntil = 0, 0
		if lasting := f.recent.findMinimum(now - f.tuning.FastRestoreHold); total.capacity < lasting*farFactor {
			return lasting
		}
		return total.capacity // Workers that count twice while they move cannot explain such a gain.
	}
}
