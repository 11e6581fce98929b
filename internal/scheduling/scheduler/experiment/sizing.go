//go:build ignore

package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// MaxThreadCount is the largest number of slots that one attempt occupies.
const MaxThreadCount = 4

// speedups are FFmpeg's gains from each thread count (journal/bundles-and-slices.md).
var speedups = [MaxThreadCount + 1]float64{1, 1, 1.75, 2.4, 3}

const (
	// fetchCost is the work that sizing charges per source pixel that is fetched twice. Workers pay nothing
	// for it, but the servers do, so slices end at keyframes even if decoding is free.
	fetchCost = 0.03
	// lowestDelayFactor multiplies Tuning.DelayCost for a late or repeated lowest rendition, which is small and has no fallback but the source.
	lowestDelayFactor = 10
	// maxImposedShare is the extra work that a slow worker may cause others, relative to its useful work. It admits a quarter of a whole ladder.
	maxImposedShare = 0.4
	// maxBacklogWaste is the share of extra work with which a segment may make up for its wait, while others wait too.
	maxBacklogWaste = 0.04
)

// assignment is a bundle with the number of slots that it occupies.
type assignment struct {
	job.Bundle
	threads int
	// wasteShare is the extra work of running the whole run in this way, relative to its work.
	wasteShare float64
	price float64
}

// sizeAssignment returns what a worker should get of the given pending jobs: the earliest missing
// parts of as many jobs as it can deliver in time, from the lowest.
func (s *Scheduler) sizeAssignment(g *segment, renditions job.RenditionSet, w *worker) (assignment, bool) {
	for run := s.findMissingRun(g, renditions); run.Renditions != 0; run.Renditions &^= job.NewRenditionSet(run.Renditions.GetLast()) {
		if sized, found := s.sizeSlice(g, run, w); found {
			return sized, true
		}
	}
	return assignment{}, false
}

// findMissingRun returns the first missing parts of the lowest job, and the jobs that miss them too.
func (s *Scheduler) findMissingRun(g *segment, renditions job.RenditionSet) job.Bundle {
	first := g.tasks[renditions.GetFirst()]
	run := job.Bundle{SegmentID: g.SegmentID, Renditions: job.NewRenditionSet(first.ID.Rendition), Slice: first.missing.findRun()}
	// After an input error each job runs alone, because only one of them may be the cause.
	if !s.tuning.Bundling || first.hasInputError {
		return run
	}
	for rendition := range renditions.All() {
		if end := g.tasks[rendition].missing.findRunEnd(run.Slice.Start); end > run.Slice.Start {
			run.Renditions |= job.NewRenditionSet(rendition)
			run.Slice.End = min(run.Slice.End, end)
		}
	}
	return run
}

// sizeSlice chooses the worker's slice of a run, which is its start or its end, and its threads. Both shorten the attempt
// and both cost work, so it minimizes that work, the price of what it leaves to others, and a charge for the time beyond the attempt's target.
func (s *Scheduler) sizeSlice(g *segment, run job.Bundle, w *worker) (best assignment, found bool) {
	s.sizingCount++
	hasBacklog := s.hasBacklog()
	start, limit := max(w.freeAt, s.now+w.fetchTime)+w.estimateUpload(), s.computeLimit(g, run.Renditions, w, hasBacklog)
	target := s.now + time.Duration(s.tuning.AttemptShare*float64(g.deadline-s.now))
	if !w.isMeasured() && len(w.attempts) == 0 && !w.pool.isMeasured() { // Its speed is a guess.
		target = s.now
	}
	own := pace{
		speed: s.getSpeed(w) * w.getBundleShare(), targetSeconds: (target - start).Seconds(), maxSeconds: (limit - start).Seconds(),
		safeSeconds: (g.deadline-start).Seconds()-kG,
		maxThreads: min(max(w.freeSlotCount, 1), s.tuning.MaxThreads),
	}
	if own.maxSeconds <= 0 {
		return best, false
	}
	if run.Renditions == job.LowestRendition {
		own.speed /= s.estimateSlowdown(w)
	}
	d := &s.division
	s.prepareDivision(d, g, run)
	if d.delayCost = s.tuning.DelayCost; s.isCongested() {
		d.delayCost = 0
	} else if run.Renditions == job.LowestRendition && (g.hasLostPart || s.isLateStart(g, s.now)) {
		d.delayCost *= lowestDelayFactor
	} else if (hasBacklog || !s.hasIdleSlots) && !g.hasLostPart {
		d.delayCost *= kDelay
	}
	if d.exposureCost = 0; run.Renditions.Contains(0) && d.delayCost < s.tuning.DelayCost && !s.isCongested() {
		d.exposureCost = kF
	}
	others, maxWaste := own, math.Inf(1)
	if (hasBacklog || kC > 0 && !s.hasIdleSlots) && kRef > 0 && s.slowSpeed > 0 {
		others.speed, others.maxThreads = kRef*s.slowSpeed/slowSpeedShare, 1
	}
	var rest remainders
	if hasBacklog {
		maxWaste = s.computeMaxWaste(g, run, d, own, others, start-w.fetchTime-w.estimateUpload()-g.addedAt)
	}
	d.priceRemainders(&rest, &others)
	leastCost := math.Inf(1)
	d.iterateOptions(&rest, &own, func(slice media.Slice, threads int, total price, work float64) {
		bundle := job.Bundle{SegmentID: run.SegmentID, Renditions: run.Renditions, Slice: slice}
		if total.waste <= maxWaste && total.total < leastCost && s.isWorthwhile(g, bundle, w) {
			best, found, leastCost = assignment{Bundle: bundle, threads: threads, wasteShare: total.waste / d.runWork, price: total.total/d.runWork}, true, total.total
			if kRegret > 0 {
				best.wasteShare = (total.waste + kJ*(total.total-total.waste) - kRegret*d.usualWaste) / d.runWork
			}
		}
	})
	return best, found
}

func (d *division) iterateOptions(rest *remainders, own *pace, visit func(slice media.Slice, threads int, total price, work float64)) {
	try := func(slice media.Slice) {
		work := d.estimateWork(slice)
		for threads := 1; threads <= own.maxThreads; threads++ {
			if result, seconds := d.priceAttempt(slice, work, threads, own); seconds <= own.maxSeconds {
				visit(slice, threads, result.add(rest.before[slice.Start]).add(rest.after[slice.End]).add(price{total: float64(slice.Start-d.run.Start)}), work)
			}
		}
	}
	for end := d.run.End; end > d.run.Start; end-- {
		if d.isCuttable(end) {
			try(media.Slice{Start: d.run.Start, End: end})
		}
	}
	for start := d.run.Start + 1; start < d.run.End && kTail > 0; start++ {
		if d.isCuttable(start) {
			try(media.Slice{Start: start, End: d.run.End})
		}
	}
}

// isWorthwhile reports whether a slow worker's bundle saves the others much more than it costs them: they decode again
// the frames before its end, and all of its frames for the jobs that it leaves out. An urgent lowest rendition is always worthwhile.
func (s *Scheduler) isWorthwhile(g *segment, bundle job.Bundle, w *worker) bool {
	if !w.isSlow || bundle.Renditions&^s.selectUrgentJobs(g) == 0 {
		return true
	}
	var repeatedShare, cutWork float64
	if end := bundle.Slice.End; g.tasks[bundle.Renditions.GetFirst()].missing.findRunEnd(end) > end {
		cutWork = s.model.costs[sliceIndex]*countSlicePixels(g.info) + s.model.costs[decodeIndex]*g.layout.repeatedPixels[end]
	}
	if start := bundle.Slice.Start; start > g.tasks[bundle.Renditions.GetFirst()].missing.findRun().Start {
		cutWork = s.model.costs[sliceIndex]*countSlicePixels(g.info) + s.model.costs[decodeIndex]*g.layout.repeatedPixels[start]
	}
	if s.findMissingRun(g, g.pending).Renditions&^bundle.Renditions != 0 {
		repeatedShare += g.info.ComputeDecodeShare(bundle.Slice)
	}
	return cutWork+repeatedShare*s.model.costs[decodeIndex]*countSourcePixels(g.info) <= maxImposedShare*s.model.estimateUsefulWork(g, bundle.Renditions, bundle.Slice)
}

// computeMaxWaste keeps a backlog from sustaining itself. If late segments made up for their wait with
// extra work, the next ones would be later still, and the pool would stay at a fraction of its capacity.
// So a run may waste little more than it would have without a wait, unless that saves work which is
// done already. Otherwise it loses its highest rendition, and the backlog shrinks.
func (s *Scheduler) computeMaxWaste(g *segment, run job.Bundle, d *division, own, others pace, waitTime time.Duration) float64 {
	highest, runWork := g.tasks[run.Renditions.GetLast()], d.runWork
	maxWaste := runWork
	var rest remainders
	own, others = own.extend(waitTime), others.extend(waitTime)
	delayCost, exposureCost := d.delayCost, d.exposureCost
	d.delayCost, d.exposureCost = 0, 0
	d.priceRemainders(&rest, &others)
	d.iterateOptions(&rest, &own, func(_ media.Slice, _ int, total price, _ float64) {
		maxWaste = min(maxWaste, total.waste+kWaste*runWork)
	})
	d.delayCost, d.exposureCost = delayCost, exposureCost
	d.usualWaste = min(runWork, rest.after[run.Slice.Start].waste)
	if highest.ID.Rendition == 0 && !s.isLowestOverloaded || highest.missing != allParts {
		return runWork
	}
	if s.tuning.Bundling && !run.Renditions.Contains(0) && !g.isDecodingCheap {
		maxWaste -= s.model.costs[decodeIndex] * countSourcePixels(g.info) * g.content.factor
	}
	return maxWaste
}

// computeLimit returns the latest instant for which an attempt is started.
func (s *Scheduler) computeLimit(g *segment, renditions job.RenditionSet, w *worker, hasBacklog bool) time.Duration {
	limit := g.deadline - s.tuning.DeadlineMargin
	if w.isLeaving {
		limit = min(limit, w.stopAt-s.tuning.DeadlineMargin)
	}
	// Other jobs should not delay the lowest rendition so far that it cannot survive the loss of its worker.
	if reserve := s.leaseDuration; renditions.Contains(0) && renditions != job.LowestRendition {
		if hasBacklog {
			reserve /= 2
		}
		limit = min(limit, g.deadline-reserve)
	}
	return limit
}

func (s *Scheduler) estimateWork(g *segment, bundle job.Bundle) float64 {
	u := g.measureUsage(bundle.Renditions, bundle.Slice)
	return s.model.costs.computeWork(&u) * g.content.factor
}
