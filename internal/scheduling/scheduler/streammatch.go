package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The costs of a streamPlan are shares of extra work; journal/streams.md has their effects.
const (
	// streamDelayCost is that of one second between a part's save and its result, which viewers wait for.
	streamDelayCost = 0.5
	// cutSeconds is the media whose work stands for the end of a stream before its segment's: an IDR picture and an encoder's start.
	cutSeconds = 0.25
	// slowdownCost is that of sharing a core with other work, which was sized without the stream.
	slowdownCost = 0.1
	// overloadCost is that of each slot which the worker's streams then lack. Only the lowest rendition may exceed maxOverload.
	overloadCost, maxOverload = 2, 0.1
	// speedCost is that of a worker of typical speed. It leaves the fast ones to the streams that no other keeps up with.
	speedCost = 0.3
	// idleStrandedShare is what a stranded rest of a core counts for while many slots are idle.
	idleStrandedShare = 0.2
	// streamWorkMargin covers the variation of a part's work.
	streamWorkMargin = 1.1
	// The learned transfer times are those of slices. What exceeds maxStreamTransferTime is taken for the bytes of partsPerSlice parts.
	maxStreamTransferTime, partsPerSlice = 100 * time.Millisecond, 4
	// maxStreamOverlap is how long a stream may run beside the one that continues it in the next segment.
	maxStreamOverlap = 300 * time.Millisecond
	// minPartWait is the time to its deadline below which a part without a worker is given up for the later ones.
	minPartWait = job.PartResultTimeout / 2
	// maxChoiceTime is how long parts wait for a worker that takes all of them. In a full pool, a fast one is free for one tick.
	maxChoiceTime = 100 * time.Millisecond
	// bestFitLoad is the load from which the slowest workers that can keep up with a source are searched.
	bestFitLoad = 0.8
	// maxExhaustiveCount is the size of a pool all of whose workers are sized for a stream.
	maxExhaustiveCount = 4 * maxCandidateCount
)

// streamPlan is one way to run missing parts on one worker.
type streamPlan struct {
	job.Stream
	worker     *worker // Nil if there is no plan.
	load, cost float64
	partTime   time.Duration
	isCut      bool // It ends before the missing parts do.
}

// matchFeeds gives the missing parts to workers, the lowest renditions first. It precedes matchJobs, since a part has less time.
func (s *Scheduler) matchFeeds() {
	b := &s.budgets.streams
	if len(s.feedQueue) == 0 || !b.refill(s.now) {
		return
	}
	for _, renditions := range [...]job.RenditionSet{job.LowestRendition, ^job.LowestRendition} {
		for _, f := range s.feedQueue {
			b.spendSteps(visitSteps)
			for f.pending&renditions != 0 && s.now >= f.retryAt && !b.isExhausted() {
				if !s.matchFeed(f, b) {
					f.retryAt = s.now + time.Duration(len(s.feedQueue))*rematchDelay
				}
			}
		}
	}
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

// matchFeed starts a stream with the lowest pending job, or gives up that job's first missing part. It returns false if it must wait.
func (s *Scheduler) matchFeed(f *feed, b *budget) bool {
	lowest := f.pending.GetFirst()
	run := job.Stream{FirstIndex: f.missing[lowest].GetFirst()}
	for rendition := range f.pending.All() {
		// Under an overload of the lowest rendition, the others would keep slots from its bundles.
		if f.missing[rendition].GetFirst() == run.FirstIndex && (rendition == 0 || len(s.queue) == 0 || !s.isLowestOverloaded) {
			run.Renditions |= job.NewRenditionSet(rendition)
		}
	}
	var best streamPlan
	var candidates []*worker
	if run.Renditions != 0 {
		candidates = s.listStreamCandidates(f, run.Renditions)
	}
	for _, w := range candidates {
		best = selectPlan(best, s.planStream(f, run, w))
	}
	b.spendSteps(sizingSteps * max(1, len(candidates)))
	switch {
	case best.worker != nil && best.isCut && lowest > 0 && len(s.workers) > maxExhaustiveCount && s.now-f.pendingAt < maxChoiceTime:
		return false
	case best.worker != nil:
		s.startStream(f, &best)
		return true
	case run.FirstIndex == len(f.Parts):
		return false
	}
	waitTime := f.getCutoff(run.FirstIndex, job.NewRenditionSet(lowest)) - s.now
	if waitTime < minPartWait && (lowest > 0 || len(candidates) > 0 || waitTime < s.tuning.DeadlineMargin) {
		s.abandonPart(f, lowest, run.FirstIndex)
		s.updateFeed(f)
		return true
	}
	// The estimates may be wrong, and only an attempt corrects them.
	run.Renditions = job.NewRenditionSet(lowest)
	for _, w := range candidates {
		if lowest == 0 || !w.isMeasured() && len(w.attempts)+len(w.streams) == 0 {
			best = selectPlan(best, s.planRenditions(f, run, w, maxJobLifetime))
		}
	}
	if best.worker != nil {
		s.startStream(f, &best)
	}
	return best.worker != nil
}

func selectPlan(a, b streamPlan) streamPlan {
	if a.worker == nil || b.worker != nil && b.cost < a.cost {
		return b
	}
	return a
}

// listStreamCandidates returns the workers of the previous segment, some that fit the work closely, the fastest available
// ones, and some in turn, which may be busy. The slice is valid until the next call.
func (s *Scheduler) listStreamCandidates(f *feed, renditions job.RenditionSet) []*worker {
	candidates := s.candidateBuffer[:0]
	addCandidate := func(w *worker) {
		isStreaming := slices.ContainsFunc(f.streams, func(st *stream) bool { return st.worker == w && st.isLate })
		hasFailed := slices.Contains(f.failedWorkers, w.id) && len(f.failedWorkers) < len(s.workers)
		if w.canStream && w.isUsable(s.now) && !w.isOnTrial && w.liveness == responsive && !isStreaming && !hasFailed && !slices.Contains(candidates, w) {
			candidates = append(candidates, w)
		}
	}
	if f.previous != nil {
		for _, st := range f.previous.streams {
			addCandidate(st.worker)
		}
	}
	turnCount := len(s.workers)
	if turnCount > maxExhaustiveCount {
		turnCount = maxCandidateCount
		for _, bucket := range [...]int{computeBucket(s.estimateStreamWork(f, renditions) / bestFitLoad), probeBucket - 1} {
			count := 0
			for w := range s.available.iterateDownward(bucket) {
				if count++; count > maxCandidateCount {
					break
				}
				addCandidate(w)
			}
		}
	}
	for range turnCount {
		s.streamCursor = (s.streamCursor + 1) % len(s.workers)
		addCandidate(s.workers[s.streamCursor])
	}
	s.candidateBuffer = candidates
	return candidates
}

// estimateStreamWork returns the work of one second of media.
func (s *Scheduler) estimateStreamWork(f *feed, renditions job.RenditionSet) float64 {
	u := f.measureUsage(renditions)
	return s.model.costs.computeWork(&u) * f.content.factor
}

// planStream returns the best plan on w for as many of the run's renditions, from the lowest, as are worth it.
func (s *Scheduler) planStream(f *feed, run job.Stream, w *worker) (best streamPlan) {
	omittedCost := omissionCost + s.estimateStreamWork(f, 0)/s.estimateStreamWork(f, run.Renditions)
	for all := run.Renditions; run.Renditions != 0; run.Renditions &^= job.NewRenditionSet(run.Renditions.GetLast()) {
		planned := s.planRenditions(f, run, w, 0)
		// The highest rendition takes long anyway, so leaving out a second one shortens no viewer's wait.
		omittedCount := float64((all &^ run.Renditions).Count())
		planned.cost += omittedCost * omittedCount * omittedCount
		best = selectPlan(best, planned)
	}
	if best.worker != nil {
		otherLoad := s.sumOtherLoads(w, f)
		stranded := s.countBlockedSlots(w, otherLoad+best.load) - s.countBlockedSlots(w, otherLoad) - best.load
		if s.hasIdleSlots {
			stranded *= idleStrandedShare
		}
		best.cost += max(0, stranded)/best.load + speedCost*s.getSpeed(w)/s.model.typicalSpeed
	}
	return best
}

// isEnding reports whether a stream of the segment before f has left its share to f's, or is about to.
func (s *Scheduler) isEnding(st *stream, f *feed) bool {
	return st.feed == f.previous && st.estimateEnd() <= s.now+maxStreamOverlap
}

// estimateEnd returns when the stream will have delivered its saved parts.
func (st *stream) estimateEnd() time.Duration {
	if st.needed == 0 {
		return 0
	}
	return st.deliveredAt + st.partTime*time.Duration(min(st.EndIndex, len(st.feed.Parts))-st.nextIndex)
}

// sumOtherLoads returns the load with which a new stream of f would share the worker.
func (s *Scheduler) sumOtherLoads(w *worker, f *feed) (load float64) {
	for _, st := range w.streams {
		if !s.isEnding(st, f) {
			load += st.load
		}
	}
	return load
}

// planRenditions chooses the threads and the end of a stream of the run's renditions. Each part must meet its deadline within tolerance.
func (s *Scheduler) planRenditions(f *feed, run job.Stream, w *worker, tolerance time.Duration) (best streamPlan) {
	run.EndIndex = media.MaxPartCount
	for rendition := range run.Renditions.All() {
		run.EndIndex = min(run.EndIndex, (^f.missing[rendition] &^ job.NewPartMask(0, run.FirstIndex)).GetFirst())
	}
	if run.Renditions == job.LowestRendition || run.Renditions.Contains(0) && f.lostCount > 0 {
		tolerance += job.LowestPartGrace
	}
	work, speed := s.estimateStreamWork(f, run.Renditions), s.getSpeed(w)
	timing := streamTiming{feed: f, tolerance: tolerance - s.tuning.DeadlineMargin, decodeShare: s.estimateStreamWork(f, 0) / work, hasSpareWorkers: s.available.workerCount > 1}
	sliceTransferTime := max(w.fetchTime, w.uploadTime)
	timing.transferTime, timing.startsAt = max(min(sliceTransferTime, maxStreamTransferTime), sliceTransferTime/partsPerSlice), s.now
	for _, st := range w.streams {
		if s.isEnding(st, f) {
			timing.startsAt = max(timing.startsAt, st.estimateEnd())
		}
	}
	freeSlots, bundleThreads := float64(w.getUsableSlots())-s.sumOtherLoads(w, f), w.countEncodingThreads(s.now+s.tuning.DeadlineMargin)
	for run.Threads = 1; run.Threads <= min(w.getUsableSlots(), s.tuning.MaxThreads); run.Threads++ {
		threads := float64(run.Threads)
		// Beside other streams that fill its slots, a stream still gets an equal share.
		share := min(1, max(freeSlots, threads/(1+w.streamLoad)/2)/(threads+float64(bundleThreads)))
		timing.partTime = toDuration(streamWorkMargin * work * f.getPartDuration().Seconds() / (speed * speedups[run.Threads] * share))
		timing.partTime = max(timing.partTime, timing.transferTime)
		planned := streamPlan{Stream: run, worker: w, partTime: timing.partTime, load: min(threads, work/speed*threads/speedups[run.Threads])}
		if planned.load > freeSlots+maxOverload && run.Renditions != job.LowestRendition {
			break
		}
		if planned.EndIndex, planned.cost = timing.selectEnd(run); planned.EndIndex == run.FirstIndex {
			continue
		}
		planned.isCut = planned.EndIndex < run.EndIndex
		if planned.cost += threads/speedups[run.Threads] - 1; share < 1 {
			planned.cost += slowdownCost + overloadCost*max(0, planned.load-freeSlots)
		}
		best = selectPlan(best, planned)
	}
	return best
}
