package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// DelegateJobs dequeues all waiting jobs, which the caller adds to another server's scheduler. They
// stay open here, so that RecallJobs can queue them again. They are ordered by sequence number,
// as the receiver's burst detection expects.
func (s *Scheduler) DelegateJobs(now time.Duration) []job.Job {
	var queues []*taskQueue
	for rendition := range s.queues {
		queues = append(queues, &s.queues[rendition])
	}
	return s.delegateQueues(now, append(queues, &s.burstQueue)...)
}

// DelegateLowestJobs is DelegateJobs for the lowest rendition alone.
func (s *Scheduler) DelegateLowestJobs(now time.Duration) []job.Job {
	return s.delegateQueues(now, &s.queues[0])
}

func (s *Scheduler) delegateQueues(now time.Duration, queues ...*taskQueue) (jobs []job.Job) {
	s.advanceClock(now)
	for _, queue := range queues {
		for _, t := range queue.tasks {
			t.isDelegated, t.queue = true, nil
			jobs = append(jobs, t.Job)
		}
		queue.tasks = nil
	}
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
