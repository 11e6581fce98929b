package scheduler

import (
	"slices"
	"time"
)

const (
	// maxCandidateCount bounds the workers examined for one job in one direction.
	maxCandidateCount = 8
	// maxSkipCount bounds the unmatched jobs examined in one pass over a queue.
	maxSkipCount = 16
	// probeSlowdown is how much slower than typical an unmeasured worker is allowed to turn out.
	probeSlowdown = 2
	// With fewer than fullWaitWorkerCount workers, PriorityWait shrinks in proportion: the next free
	// slot after it may be seconds away.
	fullWaitWorkerCount = 32
)

// matchJobs assigns waiting jobs to available workers. Within a rendition the earliest deadline goes
// first, and a retry has no other priority. Across renditions there are three passes:
//
//  1. The lowest rendition, and jobs that have waited PriorityWait, take any worker, lowest first.
//     In a shortfall this pass does all the work, so the highest rendition is what misses.
//  2. Each rendition takes workers of its own speed tier or above, highest first.
//  3. The remaining jobs take any worker, lowest first.
func (s *Scheduler) matchJobs() {
	priorityWait := s.tuning.PriorityWait * time.Duration(min(len(s.workers), fullWaitWorkerCount)) / fullWaitWorkerCount
	s.matchQueue(&s.queues[0], probeBucket, 0)
	for rendition := 1; rendition < len(s.queues); rendition++ {
		// Affinity also takes busy workers, which would then never become available to a lower rendition.
		if !s.hasWaitingLowerJob(rendition, priorityWait) {
			s.matchAffinity(&s.queues[rendition])
		}
		if s.hasHigherJobs(rendition) {
			s.matchQueue(&s.queues[rendition], probeBucket, priorityWait)
		}
	}
	for rendition := len(s.queues) - 1; rendition > 0 && s.tuning.SpeedTiers; rendition-- {
		s.matchQueue(&s.queues[rendition], s.tiers.firstBuckets[rendition], 0)
	}
	for rendition := 1; rendition < len(s.queues); rendition++ {
		s.matchQueue(&s.queues[rendition], probeBucket, 0)
	}
	s.matchQueue(&s.burstQueue, probeBucket, 0)
	s.needsMatch = false
}

func (s *Scheduler) hasHigherJobs(rendition int) bool {
	return slices.ContainsFunc(s.queues[rendition+1:], func(q taskQueue) bool { return len(q.tasks) > 0 })
}

func (s *Scheduler) hasWaitingLowerJob(rendition int, minWait time.Duration) bool {
	return slices.ContainsFunc(s.queues[:rendition], func(q taskQueue) bool { return len(q.tasks) > 0 && s.now-q.tasks[0].queuedAt >= minWait })
}

// matchQueue assigns the jobs that have waited minWait to workers in firstBucket or above.
func (s *Scheduler) matchQueue(queue *taskQueue, firstBucket int, minWait time.Duration) {
	for index, skipCount := 0, 0; index < len(queue.tasks) && skipCount < maxSkipCount; {
		fastest := s.findFastestAvailable()
		if fastest == nil || fastest.indexBucket < firstBucket {
			return
		}
		// Jobs that the fastest available worker cannot finish stay queued for a faster one.
		rendition := queue.tasks[index].ID.Rendition
		shortest := s.estimateShortestEncode(queue.minPixels*s.model.costs[rendition], s.getSpeed(fastest))
		if shortest > 0 {
			shortest += s.estimateStart(fastest) - s.now + fastest.estimateUpload(rendition) + s.tuning.DeadlineMargin
		}
		if index = max(index, queue.findIndex(s.now+shortest)); index == len(queue.tasks) {
			return
		}
		t := queue.tasks[index]
		if s.now-t.queuedAt >= minWait || t.attemptCount > 0 || s.now < queue.urgentUntil {
			if w := s.selectWorker(t, firstBucket); w != nil {
				s.assignTask(t, w)
				continue
			}
		}
		index, skipCount = index+1, skipCount+1
	}
}

func (s *Scheduler) findFastestAvailable() *worker {
	for w := range s.available.iterateDownward() {
		return w
	}
	return nil
}

// selectWorker returns the slowest worker that leaves time for a retry, which keeps the fastest
// ones free for retries. Failing that, it returns the fastest worker that meets the deadline.
func (s *Scheduler) selectWorker(t *task, firstBucket int) *worker {
	if target := s.computeTargetTime(t); target > s.now && t.attemptCount == 0 {
		if probes := s.available.buckets[probeBucket].Front(); probes != nil && s.isProbe(t, target) {
			if w := probes.Value.(*worker); s.estimateAcceptance(t, w) <= target {
				return w
			}
			s.available.buckets[probeBucket].MoveToBack(probes)
		}
		bucket := max(firstBucket, computeBucket(s.getWork(t)/(target-s.now).Seconds()))
		candidateCount := 0
		for w := range s.available.iterateUpward(bucket) {
			if s.estimateAcceptance(t, w) <= target {
				return w
			}
			if candidateCount++; candidateCount == maxCandidateCount {
				break
			}
		}
	}
	candidateCount := 0
	for w := range s.available.iterateDownward() {
		if candidateCount++; w.indexBucket < firstBucket || candidateCount > maxCandidateCount {
			break
		}
		if s.canAttempt(t, w) && s.isFeasible(t, s.estimateAcceptance(t, w)) {
			return w
		}
	}
	return nil
}

// isProbe reports whether a job is small enough to measure a worker with.
func (s *Scheduler) isProbe(t *task, target time.Duration) bool {
	return t.ID.Rendition == 0 || s.now+toDuration(probeSlowdown*s.getWork(t)/s.model.typicalSpeed) <= target
}

// matchAffinity gives new jobs to a worker that already fetches their source.
func (s *Scheduler) matchAffinity(queue *taskQueue) {
	if s.tuning.AffinityWait == 0 || len(queue.tasks) > maxSkipCount {
		return
	}
	for _, t := range slices.Backward(queue.tasks) {
		for _, w := range t.segment.holders {
			if t.attemptCount == 0 && s.acceptsRelatedJob(w, t) {
				s.assignTask(t, w)
			}
		}
	}
}

func (s *Scheduler) acceptsRelatedJob(w *worker, t *task) bool {
	acceptsJobs := w.indexElement != nil || w.heapIndex >= 0
	rendition := t.ID.Rendition
	isNeededHigher := s.hasHigherJobs(rendition) && w.bucket >= s.tiers.firstBuckets[rendition+1]
	return acceptsJobs && !isNeededHigher && w.isMeasured() && w.freeAt-s.now <= s.tuning.AffinityWait &&
		s.estimateAcceptance(t, w) <= s.computeTargetTime(t)
}

// computeTargetTime returns the instant by which a first attempt should be accepted. A small job
// reserves less than RetryReserve, because its retry is short.
func (s *Scheduler) computeTargetTime(t *task) time.Duration {
	return t.Deadline - min(s.tuning.RetryReserve, s.leaseDuration+toDuration(s.getWork(t)/s.model.typicalSpeed))
}

// canAttempt excludes a worker that runs the job, or that has failed it while others could try.
func (s *Scheduler) canAttempt(t *task, w *worker) bool {
	return w.findAttempt(t.ID) == nil && (len(t.failedWorkers) >= len(s.workers) || !slices.Contains(t.failedWorkers, w.id))
}

func (s *Scheduler) isFeasible(t *task, acceptedAt time.Duration) bool {
	return !s.tuning.Feasibility || acceptedAt+s.tuning.DeadlineMargin <= t.Deadline
}

func (s *Scheduler) estimateStart(w *worker) time.Duration { return max(w.freeAt, s.now+w.fetchTime) }

func (s *Scheduler) estimateAcceptance(t *task, w *worker) time.Duration {
	return s.estimateStart(w) + s.estimateDelivery(t, w)
}

// estimateDelivery returns the time from the start of an encode to the acceptance of its result.
func (s *Scheduler) estimateDelivery(t *task, w *worker) time.Duration {
	return toDuration(s.getWork(t)/s.getSpeed(w)) + w.estimateUpload(t.ID.Rendition)
}
