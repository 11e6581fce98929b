package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// DelegateJobs dequeues the waiting segments, whose jobs the caller adds to another server's scheduler.
// They stay open here, so that RecallJobs can queue them again.
func (s *Scheduler) DelegateJobs(now time.Duration) (jobs []job.Job) {
	s.advanceClock(now)
	for _, g := range slices.Clone(s.queue) {
		// Running jobs go too, because the receiver gets all of the segment's slices from now on.
		for rendition := range g.open.All() {
			jobs = append(jobs, g.tasks[rendition].Job)
			jobs[len(jobs)-1].Deadline = g.deadline
		}
		g.isDelegated = true
		s.updateSegment(g)
	}
	s.counters.DelegatedJobs += uint64(len(jobs))
	return jobs
}

// AddDelegatedJob is AddJob for another server's job. A sender repeats a call that timed out, which must
// neither reopen a finished job nor move the deadline of a running one.
func (s *Scheduler) AddDelegatedJob(now time.Duration, j job.Job) {
	if g := s.segments[j.ID.GetSegment()]; g != nil && j.ID.Rendition >= 0 {
		if g.finished.Contains(j.ID.Rendition) {
			return
		}
		j.Deadline = min(j.Deadline, g.deadline)
	}
	s.AddJob(now, j)
}

// RecallJobs queues the delegated jobs again, because their receiver has changed or may not have
// them. A job may then run twice; the owner accepts the first result.
func (s *Scheduler) RecallJobs(now time.Duration) {
	s.advanceClock(now)
	for _, g := range s.expiries {
		if g.isDelegated {
			g.isDelegated = false
			s.updateSegment(g)
		}
	}
}
