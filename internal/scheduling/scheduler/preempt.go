package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// preemptionSlack is the spare time below which a waiting job preempts a higher rendition.
const preemptionSlack = 1500 * time.Millisecond

// preemptForUrgentJobs frees slots for lower renditions. After a mass loss the surviving slots
// may all hold large jobs for seconds, while the lost small jobs have the earliest deadlines.
func (s *Scheduler) preemptForUrgentJobs() {
	for rendition := range s.queues {
		if s.tuning.Preemption && len(s.queues[rendition].tasks) > 0 {
			s.preemptForRendition(rendition)
		}
	}
}

// preemptForRendition cancels the highest renditions first, and among them those with the least progress.
func (s *Scheduler) preemptForRendition(rendition int) {
	queue := &s.queues[rendition]
	urgentAt := s.now + preemptionSlack + toDuration(s.getWork(queue.tasks[0])/s.model.typicalSpeed)
	if queue.tasks[0].Deadline >= urgentAt {
		return
	}
	var victims []*attempt
	for _, w := range s.workers {
		if !w.isUsable(s.now) || w.liveness != responsive || w.freeAt-s.now < preemptionSlack/3 {
			continue
		}
		for _, a := range w.attempts {
			if a.task != nil && a.phase == encoding && a.id.Rendition > rendition {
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
			s.cancelAttempts(w, func(a *attempt) bool { return a == victim || a.phase == waiting && a.id.Rendition > rendition })
			s.assignTask(queue.tasks[index], w)
		}
	}
}
