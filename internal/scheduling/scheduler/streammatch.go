package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// minPartWait is the time to its deadline below which a part without a worker is given up for the later ones.
	minPartWait = job.PartResultTimeout / 2
	// maxChoiceTime is how long parts wait for a worker that takes all of them without a preemption. In a full pool, a fast one is free for one tick.
	maxChoiceTime = 100 * time.Millisecond
	// feedRetryDelay is the time, per waiting feed, until one that found no worker is matched again. Its inverse bounds those matches per second.
	feedRetryDelay = 500 * time.Microsecond
	// bestFitLoad is the load from which the slowest workers that can keep up with a source are searched.
	bestFitLoad = 0.8
	// streamCandidateCount is the number of workers that each search contributes to a match.
	streamCandidateCount = 3
	// maxExhaustiveCount is the size of a pool all of whose workers are sized for a stream.
	maxExhaustiveCount = 4 * streamCandidateCount
	// streamPlanSteps is the cost of one streamPlan in CountSteps.
	streamPlanSteps = 32
)

// matchFeeds gives the missing parts to workers, in the reverse of the shed order. It precedes matchJobs, since a part has less time.
func (s *Scheduler) matchFeeds() {
	due := s.feedBuffer[:0]
	for _, f := range s.feedQueue {
		if f.pending != 0 && s.now >= f.retryAt {
			due = append(due, f)
		}
	}
	slices.SortStableFunc(due, func(a, b *feed) int {
		return cmp.Or(cmp.Compare(a.getTier(a.pending.GetFirst()), b.getTier(b.pending.GetFirst())), b.Rank.Compare(a.Rank))
	})
	for _, renditions := range [...]job.RenditionSet{job.LowestRendition, ^job.LowestRendition} {
		for _, f := range due {
			for f.pending&renditions != 0 && s.now >= f.retryAt {
				if !s.matchFeed(f) {
					f.retryAt = s.now + time.Duration(len(s.feedQueue))*feedRetryDelay
				}
			}
		}
	}
	clear(due)
	s.feedBuffer = due
	s.feedQueue = slices.DeleteFunc(s.feedQueue, func(f *feed) bool {
		if f.isQueued = f.pending != 0; !f.isQueued && f.previous != nil {
			s.endReservations(f.previous)
		}
		return !f.isQueued
	})
}

func (s *Scheduler) endReservations(f *feed) {
	for _, st := range slices.Backward(f.streams) {
		if st.isSucceeded = true; st.needed == 0 {
			s.removeStream(st)
		}
	}
}

// matchFeed starts a stream with the lowest pending job, or gives up the first missing part. It returns false if it must wait.
func (s *Scheduler) matchFeed(f *feed) bool {
	lowest := f.pending.GetFirst()
	request := streamRequest{Stream: job.Stream{FirstIndex: f.missing[lowest].GetFirst()}, feed: f}
	for rendition := range f.pending.All() {
		if f.missing[rendition].GetFirst() == request.FirstIndex {
			request.Renditions |= job.NewRenditionSet(rendition)
		}
	}
	missing := request.Renditions
	if len(s.queue) > 0 && s.isLowestOverloaded { // The others would keep slots from the bundles of the lowest rendition.
		request.Renditions &= job.LowestRendition
	}
	candidates := s.listStreamCandidates(f, request.Renditions)
	best := s.selectStreamPlan(streamPlan{}, request, candidates)
	if len(s.workers) > maxExhaustiveCount && s.now-f.pendingAt < maxChoiceTime && (best.worker == nil || best.isCut && lowest > 0) {
		return false
	}
	// Inside a segment, the preemptions for other renditions would cost more parts than they save.
	if request.isEssential() || request.FirstIndex == 0 {
		if best.worker == nil && !s.hasIdleSlots {
			s.contendedUntil = s.now + f.getPartDuration()
		}
		if request.mayPreempt = s.tuning.Preemption; best.worker == nil {
			best = s.selectStreamPlan(best, request, s.appendWorkersInTurn(candidates, f, maxExhaustiveCount))
		} else if best.lacksMargin || best.isCut && request.isEssential() || best.Renditions != request.Renditions && (request.FirstIndex == 0 || f.IsProtected) && !s.hasIdleSlots {
			best = s.selectStreamPlan(best, request, candidates)
		}
	}
	if best.worker == nil && request.FirstIndex < len(f.Parts) {
		waitTime := f.getCutoff(request.FirstIndex, job.NewRenditionSet(lowest)) - s.now
		if waitTime < minPartWait && (lowest > 0 || len(candidates) > 0 || waitTime < s.tuning.DeadlineMargin) {
			f.isLowestAbandoned = f.isLowestAbandoned || lowest == 0
			for rendition := range missing.All() { // They then resume together, with one decode.
				s.abandonPart(f, rendition, request.FirstIndex)
			}
			s.updateFeed(f)
			return true
		}
		best = s.planExploration(request, candidates)
	}
	if best.worker != nil {
		s.startStream(f, &best)
	}
	return best.worker != nil
}

// selectStreamPlan returns the best of a plan and those on the candidates.
func (s *Scheduler) selectStreamPlan(best streamPlan, request streamRequest, candidates []*worker) streamPlan {
	for _, w := range candidates {
		best = selectPlan(best, s.planStream(request, w))
	}
	return best
}

// planExploration ignores the deadlines of the request's lowest job. The estimates may be wrong, only an attempt corrects them, and on an idle worker it delays nothing.
func (s *Scheduler) planExploration(request streamRequest, candidates []*worker) (best streamPlan) {
	if request.Renditions == 0 {
		return best
	}
	request.Renditions, request.tolerance, request.mayPreempt = job.NewRenditionSet(request.Renditions.GetFirst()), maxJobLifetime, false
	for _, w := range candidates {
		isIdle := len(w.attempts) == 0 && !w.hasOtherStreams(request.feed, request.FirstIndex)
		if isIdle && (request.Renditions == job.LowestRendition || !w.isMeasured() || w.isSpeedStale(s.now)) {
			best = selectPlan(best, s.planRenditions(request, w))
		}
	}
	return best
}

// listStreamCandidates returns the workers of the channel's streams, some whose spare capacity or speed fits the work
// closely, the fastest available ones, and some in turn, which may be busy. The slice is valid until the next call.
func (s *Scheduler) listStreamCandidates(f *feed, renditions job.RenditionSet) []*worker {
	candidates := s.candidateBuffer[:0]
	if renditions == 0 {
		return candidates
	}
	for _, other := range [...]*feed{f.previous, f} {
		for index := 0; other != nil && index < len(other.streams); index++ {
			candidates = s.appendCandidate(candidates, f, other.streams[index].worker)
		}
	}
	if len(s.workers) <= maxExhaustiveCount {
		return s.appendWorkersInTurn(candidates, f, maxExhaustiveCount)
	}
	for prefix := renditions; prefix != 0; prefix &^= job.NewRenditionSet(prefix.GetLast()) {
		endCount, work := len(candidates)+streamCandidateCount, f.sumWork(prefix)
		for w := range s.spareCapacities.iterateWorkers(work) {
			if s.hasSpareCapacity(w, work) {
				if candidates = s.appendCandidate(candidates, f, w); len(candidates) == endCount {
					break
				}
			}
		}
		if len(candidates) == endCount && prefix != renditions {
			break
		}
	}
	for _, bucket := range [...]int{computeBucket(f.sumWork(renditions) / bestFitLoad), probeBucket - 1} {
		count := 0
		for w := range s.available.iterateDownward(bucket) {
			if count++; count > streamCandidateCount {
				break
			}
			candidates = s.appendCandidate(candidates, f, w)
		}
	}
	return s.appendWorkersInTurn(candidates, f, streamCandidateCount)
}

func (s *Scheduler) appendWorkersInTurn(candidates []*worker, f *feed, count int) []*worker {
	for range min(count, len(s.workers)) {
		s.streamCursor = (s.streamCursor + 1) % len(s.workers)
		candidates = s.appendCandidate(candidates, f, s.workers[s.streamCursor])
	}
	s.candidateBuffer = candidates
	return candidates
}

func (s *Scheduler) appendCandidate(candidates []*worker, f *feed, w *worker) []*worker {
	isLate := slices.ContainsFunc(f.streams, func(st *stream) bool { return st.worker == w && st.isLate })
	hasFailed := slices.Contains(f.failedWorkers, w.id) && len(f.failedWorkers) < len(s.workers)
	if s.acceptsStreams(w) && !isLate && !hasFailed && !slices.Contains(candidates, w) {
		candidates = append(candidates, w)
	}
	return candidates
}

func (s *Scheduler) acceptsStreams(w *worker) bool {
	return w.canStream && w.isUsable(s.now) && !w.isOnTrial && w.liveness == responsive
}
