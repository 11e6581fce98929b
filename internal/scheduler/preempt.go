package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// preemptionSlack is the remaining time below which a waiting job of the lowest rendition preempts.
const preemptionSlack = 1500 * time.Millisecond

// preemptForUrgentJobs frees slots for the lowest rendition. After a mass loss the surviving slots
// may all hold large jobs for seconds, while the lost small jobs have the earliest deadlines.
func (s *Scheduler) preemptForUrgentJobs() {
	queue := &s.queues[0]
	if !s.tuning.Preemption || len(queue.tasks) == 0 {
		return
	}
	urgentAt := s.now + preemptionSlack + toDuration(s.getWork(queue.tasks[0])/s.model.typicalSpeed)
	urgentCount := queue.findIndex(urgentAt)
	if urgentCount == 0 {
		return
	}
	var victims []*attempt
	for _, w := range s.workers {
		if !w.isUsable(s.now) || w.liveness != responsive || w.freeAt-s.now < preemptionSlack/3 {
			continue
		}
		for _, a := range w.attempts {
			if a.task != nil && a.phase == encoding && a.id.Rendition > 0 {
				victims = append(victims, a)
			}
		}
	}
	slices.SortStableFunc(victims, func(a, b *attempt) int {
		return cmp.Or(b.id.Rendition-a.id.Rendition, cmp.Compare(a.fraction, b.fraction))
	})
	for _, victim := range victims {
		if len(queue.tasks) == 0 || queue.tasks[0].Deadline >= urgentAt {
			return
		}
		w := victim.worker
		start := s.now + w.fetchTime
		index := slices.IndexFunc(queue.tasks[:min(len(queue.tasks), maxSkipCount)], func(t *task) bool {
			return s.canAttempt(t, w) && s.isFeasible(t, start+s.estimateDelivery(t, w))
		})
		if index >= 0 {
			s.counters.Preemptions++
			s.cancelAttempts(w, func(a *attempt) bool { return a == victim || a.phase == waiting && a.id.Rendition > 0 })
			s.assignTask(queue.tasks[index], w)
		}
	}
}
