package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// An input error is only a worker's claim: its own settings may fail on a source that others encode.

// maxInputFailureCount is the number of credible workers whose input errors reject a job.
const maxInputFailureCount = 3

// inputErrors are those of one job.
type inputErrors struct {
	hasInputError bool
	// reporters have failed the job alone, and credibleCount of them were credible.
	reporters     []WorkerID
	credibleCount int
}

// isCredible reports whether a worker has delivered a result, and no input error of its own was refuted lately.
func (s *Scheduler) isCredible(w *worker) bool {
	return w.meter.provenSlotCount > 0 && s.now >= w.refutedUntil
}

// recordInputFailure counts a worker as a job's reporter only if the job has failed alone.
func (s *Scheduler) recordInputFailure(a *attempt) {
	g := a.segment
	if !slices.Contains(s.reportedSegments, g) {
		s.reportedSegments = append(s.reportedSegments, g)
	}
	g.inputFailures = append(g.inputFailures, a)
	for rendition := range (a.Renditions & g.open).All() {
		t := g.tasks[rendition]
		if t.hasInputError = true; a.Renditions.Count() > 1 || slices.Contains(t.reporters, a.worker.id) {
			continue
		}
		if t.reporters = append(t.reporters, a.worker.id); s.isCredible(a.worker) {
			t.credibleCount++
		}
		s.reviewInputErrors(g, t)
	}
}

// reviewInputErrors rejects a job that has failed on every worker with slots, or on enough credible
// ones and on the one that has delivered the channel's latest result.
func (s *Scheduler) reviewInputErrors(g *segment, t *task) {
	canRefute := func(w *worker) bool {
		isEncoding := slices.ContainsFunc(w.attempts, func(a *attempt) bool { return a.segment == g })
		// A credible worker without slots still outweighs reporters that are not credible.
		return !slices.Contains(t.reporters, w.id) && (w.slots > 0 && !w.isOnTrial || isEncoding || t.credibleCount == 0 && s.isCredible(w))
	}
	if !slices.ContainsFunc(s.workers, canRefute) || t.credibleCount >= maxInputFailureCount && s.findWitness(g, t) == nil {
		s.counters.RejectedInputs++
		s.closeTask(g, t)
		s.actions = append(s.actions, Action{Kind: ActionRejectInput, Jobs: []*job.Job{&t.Job}})
	}
}

// reviewQueuedInputErrors is called when a worker loses its slots, because a rejection may have waited only for it.
func (s *Scheduler) reviewQueuedInputErrors() {
	for _, g := range s.reportedSegments {
		for rendition := range g.pending.All() {
			if t := g.tasks[rendition]; len(t.reporters) > 0 {
				s.reviewInputErrors(g, t)
			}
		}
	}
}

// findWitness returns the worker of the channel's latest result if it can still try a job, or nil.
func (s *Scheduler) findWitness(g *segment, t *task) *worker {
	if w := s.workersByID[g.content.latestWorker]; w != nil && w.isUsable(s.now) && !slices.Contains(t.reporters, w.id) {
		return w
	}
	return nil
}

// isExcludedByInputErrors reports whether a segment's next job waits for other workers: for those that have not
// failed it alone, or only for the witness.
func (s *Scheduler) isExcludedByInputErrors(g *segment, w *worker) bool {
	if g.pending == 0 {
		return false
	}
	t := g.tasks[g.pending.GetFirst()]
	if len(t.reporters) < maxInputFailureCount {
		return slices.Contains(t.reporters, w.id)
	}
	witness := s.findWitness(g, t)
	return slices.Contains(t.reporters, w.id) || witness != nil && witness != w
}

// refuteInputErrors counts an input error against its worker once all jobs of that bundle are complete.
func (s *Scheduler) refuteInputErrors(g *segment) {
	complete := g.finished
	for rendition := range g.open.All() {
		if g.tasks[rendition].isComplete {
			complete |= job.NewRenditionSet(rendition)
		}
	}
	g.inputFailures = slices.DeleteFunc(g.inputFailures, func(a *attempt) bool {
		isRefuted := a.Renditions&^complete == 0
		if isRefuted {
			a.worker.refutedUntil = s.now + trustMemory
			s.recordFailure(a)
			s.updateWorker(a.worker)
		}
		return isRefuted
	})
}
