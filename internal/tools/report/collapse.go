package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// The rules of this file compare outcomes with the scenario's capacity, which the checker does not know.
const (
	segmentSeconds = 4
	// Every rendition must be back recoverySeconds after capacity has reached ampleCapacityRatio times the demand.
	// The segments of the next recoveryWindowSeconds are judged.
	recoverySeconds, recoveryWindowSeconds = 15, 2 * segmentSeconds
	ampleCapacityRatio                     = 1.15
	maxRecoveredGapShare                   = 0.01
	// A second in which capacity falls below lossRatio times that of the previous one restarts recoverySeconds.
	lossRatio = 0.97
	// saturationRestoreSeconds is how long the cut line takes to return after the servers were saturated.
	saturationRestoreSeconds = 30
	// A rendition may not miss over maxMissedShare in each of missingSegmentCount consecutive segment durations.
	maxMissedShare      = 0.05
	missingSegmentCount = 5
)

// addCollapseViolations records the rules no_recovery and lasting_misses.
func (r *Report) addCollapseViolations(totals *Totals, run Run) {
	isDisturbed := make([]bool, len(r.Timeline))
	markDisturbed := func(at time.Duration, seconds int) {
		for second := max(0, int(at/time.Second)); second <= int(at/time.Second)+seconds && second < len(isDisturbed); second++ {
			isDisturbed[second] = true
		}
	}
	for _, fault := range totals.Faults {
		markDisturbed(fault.Time, 0)
	}
	for _, at := range run.SaturatedTimes {
		markDisturbed(at, saturationRestoreSeconds-recoverySeconds)
	}
	for _, violation := range slices.Concat(r.checkRecovery(totals, isDisturbed), r.checkLastingMisses(totals)) {
		if r.ViolationCounts == nil {
			r.ViolationCounts = map[string]int64{}
		}
		r.Violations = append(r.Violations, violation)
		r.ViolationCounts[violation.Kind]++
	}
}

// checkRecovery judges one window after each shortfall. The window's jobs must end before the next disturbance.
func (r *Report) checkRecovery(totals *Totals, isDisturbed []bool) (violations []history.Violation) {
	ampleSince, hasShortfall := 0, false
	for second, row := range r.Timeline {
		hasShortfall = hasShortfall || row.Capacity < row.Demand
		if row.Capacity < ampleCapacityRatio*row.Demand || isDisturbed[second] || second > 0 && row.Capacity < lossRatio*r.Timeline[second-1].Capacity {
			ampleSince = second + 1
		}
		from := ampleSince + recoverySeconds
		if !hasShortfall || second < from+recoveryWindowSeconds+segmentSeconds {
			continue
		}
		hasShortfall = false
		for index, counts := range totals.sumSeconds(from, from+recoveryWindowSeconds).Renditions {
			gapCount := counts.Shed + counts.Missed
			// The margin of three standard deviations and two entries keeps a small run from failing by chance.
			if allowed := maxRecoveredGapShare * float64(gapCount+counts.Published); float64(gapCount) > allowed+3*math.Sqrt(allowed)+2 {
				violations = append(violations, history.Violation{
					Promise: "shed-order", Kind: "no_recovery", Rendition: r.RenditionNames[index], TimeSeconds: float64(from),
					Evidence: fmt.Sprintf("%d published, %d shed and %d missed in %d s, although capacity has been at least %g times the demand since second %d",
						counts.Published, counts.Shed, counts.Missed, recoveryWindowSeconds, ampleCapacityRatio, ampleSince),
				})
			}
		}
	}
	return violations
}

// checkLastingMisses reports a rendition that keeps missing deadlines, while higher ones are published at least as often as it is missed.
func (r *Report) checkLastingMisses(totals *Totals) (violations []history.Violation) {
	streaks := make([]int, len(r.RenditionNames))
	for from := r.MeasuredFromSecond; from+segmentSeconds <= r.MeasuredToSecond; from += segmentSeconds {
		var higherCount int64
		for index, counts := range slices.Backward(totals.sumSeconds(from, from+segmentSeconds).Renditions) {
			if counts.Missed < 2 || counts.computeMissedShare() <= maxMissedShare || higherCount < counts.Missed {
				streaks[index] = 0
			} else if streaks[index]++; streaks[index] == missingSegmentCount {
				violations = append(violations, history.Violation{
					Promise: "shed-order", Kind: "lasting_misses", Rendition: r.RenditionNames[index], TimeSeconds: float64(from + segmentSeconds),
					Evidence: fmt.Sprintf("over %g%% missed for %d s; in the last %d s, %d of %d, beside %d published entries of higher renditions",
						100*maxMissedShare, missingSegmentCount*segmentSeconds, segmentSeconds, counts.Missed, counts.Missed+counts.Published, higherCount),
				})
			}
			higherCount += counts.Published
		}
	}
	return violations
}
