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

// fetchCost is the work that sizing charges per source pixel that is fetched twice. Workers pay nothing
// for it, but the servers do, so slices end at keyframes even if decoding is free.
const fetchCost = 0.03

// assignment is a bundle with the number of slots that it occupies.
type assignment struct {
	job.Bundle
	threads int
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
	if !s.tuning.Bundling || first.inputFailureCount > 0 {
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

// sizeSlice chooses where the worker's slice of a run ends, and its threads. Both shorten the attempt
// and both cost work, so it minimizes that work plus a charge for the time beyond the attempt's target.
func (s *Scheduler) sizeSlice(g *segment, run job.Bundle, w *worker) (best assignment, found bool) {
	speed, start := s.getSpeed(w), max(w.freeAt, s.now+w.fetchTime)
	limit, target := s.computeLimit(g, run.Renditions, w), s.now+time.Duration(s.tuning.AttemptShare*float64(g.deadline-s.now))
	if !w.isMeasured() && len(w.attempts) == 0 { // Its speed is a guess, and it counts as capacity only after a result.
		target = s.now
	}
	runWork, maxThreads := s.estimateWork(g, run), min(max(w.freeSlotCount, 1), s.tuning.MaxThreads)
	leastCost := math.Inf(1)
	for bundle := run; bundle.Slice.End > run.Slice.Start; bundle.Slice.End-- {
		if bundle != run && (!s.tuning.Slicing || !g.info.IsBoundaryUsable(bundle.Slice.End)) {
			continue
		}
		work, divisionWork := s.estimateWork(g, bundle), s.estimateDivisionWork(g, run.Slice, bundle.Slice.End-run.Slice.Start)
		if divisionWork > runWork && s.available.workerCount < len(s.queue) {
			break // Saving this job would cost the time of another that waits.
		}
		for threads := 1; threads <= maxThreads; threads++ {
			deliveredAt := start + toDuration(work/(speed*speedups[threads])) + w.estimateUpload()
			cost := divisionWork + runWork*(float64(threads)/speedups[threads]-1+s.tuning.DelayCost*max(0, deliveredAt-target).Seconds())
			if deliveredAt <= limit && cost < leastCost {
				best, found, leastCost = assignment{Bundle: bundle, threads: threads}, true, cost
			}
		}
	}
	return best, found
}

// computeLimit returns the latest instant for which an attempt is started.
func (s *Scheduler) computeLimit(g *segment, renditions job.RenditionSet, w *worker) time.Duration {
	limit := g.deadline - s.tuning.DeadlineMargin
	if w.isLeaving {
		limit = min(limit, w.stopAt-s.tuning.DeadlineMargin)
	}
	// Other jobs must not delay the lowest rendition so far that it cannot survive the loss of its worker.
	if renditions.Contains(0) && renditions != job.LowestRendition {
		limit = min(limit, g.deadline-s.leaseDuration)
	}
	return limit
}

func (s *Scheduler) estimateWork(g *segment, bundle job.Bundle) float64 {
	u := g.measureUsage(bundle.Renditions, bundle.Slice)
	return s.model.costs.computeWork(&u) * g.content.factor
}

// estimateDivisionWork returns the extra work of dividing a run into slices of partCount parts. Each
// pays for its start, and for fetching and decoding the frames since the previous keyframe.
func (s *Scheduler) estimateDivisionWork(g *segment, run media.Slice, partCount int) (work float64) {
	costs, framePixels := &s.model.costs, float64(g.info.Width)*float64(g.info.Height)
	for start := run.Start + partCount; start < run.End; start += partCount {
		rest := media.Slice{Start: start, End: run.End}
		repeatedFrameCount := g.info.FindDecodedFrames(rest).Count() - g.info.FindFrames(rest).Count()
		work += max(costs[sliceIndex], 1)*slicePixels + (costs[decodeIndex]+fetchCost)*framePixels*float64(repeatedFrameCount)
	}
	return work * g.content.factor
}
