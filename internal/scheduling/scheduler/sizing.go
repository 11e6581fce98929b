package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// MaxThreadCount is the largest number of slots that one attempt occupies.
const MaxThreadCount = 4

// speedups are FFmpeg's gains from each thread count (journal/bundles-and-slices.md). costModel starts from them.
var speedups = [MaxThreadCount + 1]float64{1, 1, 1.75, 2.4, 3}

const (
	// fetchCost is the work that sizing charges per source pixel that is fetched twice. Workers pay nothing
	// for it, but the servers do, so slices end at keyframes even if decoding is free.
	fetchCost = 0.03
	// lowestDelayFactor multiplies Tuning.DelayCost for a late or repeated lowest rendition, which is small and has no fallback but the source.
	lowestDelayFactor = 5
	// backlogDelayFactor multiplies it for a first attempt while others wait. Only idle slots make a margin free.
	backlogDelayFactor = 0.25
	// maxImposedShare is the extra work that a slow worker may cause others, relative to its useful work. It admits a quarter of a whole ladder.
	maxImposedShare = 0.4
	// maxBacklogWaste is the share of extra work with which a segment may make up for its wait, while others wait too.
	maxBacklogWaste = 0.04
)

// assignment is a bundle with the number of slots that it occupies.
type assignment struct {
	job.Bundle
	threads int
	// idleWork is what its slots could have done while they wait for the last of them.
	idleWork float64
	// wasteShare is the extra work of running the whole run in this way, relative to its work.
	wasteShare float64
}

// sizeAssignment returns what a worker should get of the given pending jobs: the earliest missing
// parts of as many jobs as it can deliver in time, from the lowest.
func (s *Scheduler) sizeAssignment(g *segment, renditions job.RenditionSet, w *worker) (assignment, bool) {
	run := s.findMissingRun(g, renditions)
	if !s.canFitOnePart(g, run, w) {
		return assignment{}, false
	}
	for ; run.Renditions != 0; run.Renditions &^= job.NewRenditionSet(run.Renditions.GetLast()) {
		if sized, found := s.sizeSlice(g, run, w); found {
			return sized, true
		}
	}
	return assignment{}, false
}

// canFitOnePart is a cheap condition for any bundle of the run: the first part of its lowest job must be in time.
func (s *Scheduler) canFitOnePart(g *segment, run job.Bundle, w *worker) bool {
	s.stepCount += boundSteps
	start := run.Slice.Start
	share := g.layout.countFrames(media.Slice{Start: start, End: start + 1}) / float64(max(1, g.info.FrameCount))
	work := (s.model.costs[decodeIndex]*g.layout.repeatedPixels[start] + share*s.model.estimateUsefulWork(g, job.NewRenditionSet(run.Renditions.GetFirst()), wholeSegment)) * g.content.factor
	availableTime := g.deadline - s.tuning.DeadlineMargin - max(w.freeAt, s.now+w.fetchTime) - w.estimateUpload()
	return work <= availableTime.Seconds()*s.getSpeed(w)*s.model.speedups[w.threadLimit]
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

// option is one way to run the start of a run on a worker.
type option struct {
	assignment
	duration time.Duration // From the start of the encode to the delivery.
	// waste is the extra work of running the whole run in this way, and fetchWork what it costs the servers and the viewers.
	waste, fetchWork float64
}

// sizeSlice chooses where the worker's slice of a run ends, and its threads. Both shorten the attempt
// and both cost work, so it minimizes that work plus a charge for the time beyond the attempt's target.
func (s *Scheduler) sizeSlice(g *segment, run job.Bundle, w *worker) (best assignment, found bool) {
	s.sizingCount++
	start, runWork := max(w.freeAt, s.now+w.fetchTime), s.estimateWork(g, run)
	target := s.now + time.Duration(s.tuning.AttemptShare*float64(g.deadline-s.now))
	if !w.isMeasured() && len(w.attempts) == 0 && !w.pool.isMeasured() { // Its speed is a guess.
		target = s.now
	}
	hasBacklog := s.hasBacklog()
	options, limit := s.listOptions(g, run, runWork, w), s.computeLimit(g, run.Renditions, w, hasBacklog)
	maxWaste := math.Inf(1)
	if hasBacklog {
		maxWaste = s.computeMaxWaste(g, run, runWork, options, limit-g.addedAt-w.fetchTime)
	}
	leastCost, delayCost := math.Inf(1), s.tuning.DelayCost
	switch {
	case s.isCongested():
		delayCost = 0
	case run.Renditions == job.LowestRendition && (g.hasLostPart || s.isLateStart(g, s.now)):
		delayCost *= lowestDelayFactor
	case hasBacklog && !g.hasLostPart:
		delayCost *= backlogDelayFactor
	}
	for _, o := range options {
		cost := o.waste + o.fetchWork + runWork*delayCost*max(0, start+o.duration-target).Seconds()
		if start+o.duration <= limit && o.waste <= maxWaste && cost < leastCost && s.isWorthwhile(g, o.Bundle, w) {
			best, found, leastCost = o.assignment, true, cost
			best.wasteShare = o.waste / runWork
		}
	}
	return best, found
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
	if s.findMissingRun(g, g.pending).Renditions&^bundle.Renditions != 0 {
		repeatedShare += g.info.ComputeDecodeShare(bundle.Slice)
	}
	return cutWork+repeatedShare*s.model.costs[decodeIndex]*countSourcePixels(g.info) <= maxImposedShare*s.model.estimateUsefulWork(g, bundle.Renditions, bundle.Slice)
}

// listOptions returns a slice that is valid until the next call.
func (s *Scheduler) listOptions(g *segment, run job.Bundle, runWork float64, w *worker) []option {
	options, speed, uploadTime := s.optionBuffer[:0], s.getSpeed(w)*w.getBundleShare(), w.estimateUpload()
	if run.Renditions == job.LowestRendition {
		speed /= s.estimateSlowdown(w)
	}
	decodeCost, slicePixels := s.model.costs[decodeIndex]*g.content.factor, countSlicePixels(g.info)*g.content.factor
	// A shorter slice keeps startWork, and its frames' share of the rest.
	startWork := decodeCost*g.layout.repeatedPixels[run.Slice.Start] + s.model.costs[sliceIndex]*slicePixels
	frameWork := runWork
	if !run.Slice.IsWhole() {
		frameWork -= s.model.costs[sliceIndex] * slicePixels
	}
	frameWork = (frameWork - decodeCost*g.layout.repeatedPixels[run.Slice.Start]) / max(1, g.layout.countFrames(run.Slice))
	isSlow, maxThreads := g.isSlow(), w.threadLimit
	// An attempt starts once all of its slots are free, and leaves the earlier ones idle until then.
	var waitTimes [MaxThreadCount + 1]time.Duration
	var idleWorks [MaxThreadCount + 1]float64
	for threads := 2; threads <= maxThreads; threads++ {
		waitTimes[threads] = max(0, w.slotsFreeAt[threads-1]-max(w.freeAt, s.now+w.fetchTime))
		idleWorks[threads] = idleWorks[threads-1] + float64(threads-1)*(waitTimes[threads]-waitTimes[threads-1]).Seconds()*speed
	}
	for bundle, work := run, runWork; bundle.Slice.End > run.Slice.Start; bundle.Slice.End-- {
		if bundle.Slice.End < run.Slice.End {
			if !s.tuning.Slicing || g.layout.usableStarts&(1<<bundle.Slice.End) == 0 {
				continue
			}
			work = startWork + frameWork*g.layout.countFrames(bundle.Slice)
		}
		cutCount, repeatedPixels := g.layout.measureDivision(run.Slice, bundle.Slice.End-run.Slice.Start)
		waste, fetchWork := max(s.model.costs[sliceIndex], 1)*slicePixels*cutCount+decodeCost*repeatedPixels, fetchCost*repeatedPixels
		if repeatedPixels > 0 && isSlow {
			fetchWork += slowCutCost * runWork * max(1, cutCount-1)
		}
		for threads := 1; threads <= maxThreads; threads++ {
			options = append(options, option{
				assignment: assignment{Bundle: bundle, threads: threads, idleWork: idleWorks[threads]}, duration: waitTimes[threads] + toDuration(work/speed/s.model.speedups[threads]) + uploadTime,
				waste: waste + runWork*(float64(threads)/s.model.speedups[threads]-1+idleWorks[threads]/work), fetchWork: fetchWork,
			})
		}
	}
	s.optionBuffer = options
	return options
}

// computeMaxWaste keeps a backlog from sustaining itself. If late segments made up for their wait with
// extra work, the next ones would be later still, and the pool would stay at a fraction of its capacity.
// So a run may waste little more than it would have without a wait, unless that saves work which is
// done already. Otherwise it loses its highest rendition, and the backlog shrinks.
func (s *Scheduler) computeMaxWaste(g *segment, run job.Bundle, runWork float64, options []option, unwaitedDuration time.Duration) float64 {
	highest := g.tasks[run.Renditions.GetLast()]
	if highest.missing != allParts && !run.Renditions.Contains(0) { // The repetition decodes again, and must not cost more than the jobs that it saves.
		return s.model.estimateUsefulWork(g, run.Renditions, wholeSegment)*g.content.factor - runWork
	}
	if highest.ID.Rendition == 0 && !s.isLowestOverloaded || highest.missing != allParts {
		return runWork
	}
	maxWaste := runWork
	for _, o := range options {
		if o.duration <= unwaitedDuration {
			maxWaste = min(maxWaste, o.waste+maxBacklogWaste*runWork)
		}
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
