package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/job"
)

// DelegateJobs dequeues all waiting jobs, which the caller adds to another server's scheduler. They
// stay open here, so that RecallJobs can queue them again. They are ordered by sequence number,
// as the receiver's burst detection expects.
func (s *Scheduler) DelegateJobs(now time.Duration) (jobs []job.Job) {
	s.advanceClock(now)
	delegate := func(queue *taskQueue) {
		for _, t := range queue.tasks {
			t.isDelegated, t.queue = true, nil
			jobs = append(jobs, t.Job)
		}
		queue.tasks = nil
	}
	for rendition := range s.queues {
		delegate(&s.queues[rendition])
	}
	delegate(&s.burstQueue)
	slices.SortStableFunc(jobs, func(a, b job.Job) int { return cmp.Compare(a.ID.Sequence, b.ID.Sequence) })
	s.counters.DelegatedJobs += uint64(len(jobs))
	return jobs
}

// RecallJobs queues the delegated jobs again, because their receiver has changed or may not have
// them. A job may then run twice; the owner accepts the first result.
func (s *Scheduler) RecallJobs(now time.Duration) {
	s.advanceClock(now)
	for _, t := range s.expiries {
		s.recallTask(t)
	}
}

func (s *Scheduler) recallTask(t *task) {
	if t.isDelegated {
		t.isDelegated = false
		s.updateTask(t)
	}
}
