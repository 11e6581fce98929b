package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The cut line applies to new segments, and never to a lowest rendition. Until it has moved, and below it, the shed order is kept by preemption:
//
//	A stream that finds no room takes it from the streams and bundles that are shed before it (preemptForStream).
//	A whole job that is about to miss its deadline takes it from such streams (preemptStreamsForJobs).
//	A worker that has slowed down loses such streams, until the others are in time (relieveWorker).
//
// An encoder cannot drop one output, so a preempted stream ends early. Its other renditions resume in a new one.

const (
	// A worker is relieved once a stream is behind and the load exceeds maxOverload of the slots. relievedLoad lets the others catch up.
	maxOverload, relievedLoad = 1.12, 0.95
	// preemptedPrerollCost is the cost of one second that a preempted stream's successor takes to decode its preroll, which endangers its first part.
	preemptedPrerollCost = 2
	// essentialVictimCost is that of a stream that loses a lowest rendition, or any of a protected channel. Any other victim is better.
	essentialVictimCost = 100
)

// getTier returns the tier with which the request may preempt: that of its highest rendition.
func (r *streamRequest) getTier() tier { return r.feed.getTier(r.Renditions.GetLast()) }

// selectKeptRenditions returns the reserved renditions that are not shed before a tier.
func (st *stream) selectKeptRenditions(claim tier) (kept job.RenditionSet) {
	for rendition := range st.reserved.All() {
		if st.feed.getTier(rendition) <= claim {
			kept |= job.NewRenditionSet(rendition)
		}
	}
	return kept
}

// computePreemptibleLoad returns the slots that a claim can take from a stream.
func (s *Scheduler) computePreemptibleLoad(claim tier, st *stream) float64 {
	if kept := st.selectKeptRenditions(claim); kept != st.reserved {
		return max(0, st.load-s.computeStreamLoad(st.worker, st.feed, kept, st.Threads, st.feed.getLoadMargin()))
	}
	return 0
}

func (s *Scheduler) sumPreemptibleLoads(request streamRequest, w *worker) (load float64) {
	for _, st := range w.streams {
		if !st.precedes(request.feed, request.FirstIndex) {
			load += s.computePreemptibleLoad(request.getTier(), st)
		}
	}
	return load
}

// isPreemptible reports whether a bundle yields to a claim. Its own lowest rendition, if any, must have time for a retry.
func (s *Scheduler) isPreemptible(claim tier, a *attempt) bool {
	g := a.segment
	return g != nil && a.phase != uploading && a.endsAt > s.now+s.tuning.DeadlineMargin && computeTier(g.isProtected, a.Renditions.GetLast()) > claim &&
		claim < firstOptionalTier && (!a.Renditions.Contains(0) || g.deadline-s.now > s.tuning.UrgentTime)
}

func (s *Scheduler) countPreemptibleThreads(request streamRequest, w *worker) (count int) {
	for _, a := range w.attempts {
		if s.isPreemptible(request.getTier(), a) {
			count += a.threads
		}
	}
	return count
}

// compareShedOrder returns a negative number if the highest rendition of a is shed before that of b.
func compareShedOrder(a, b *stream) int {
	order := cmp.Compare(b.feed.getTier(b.reserved.GetLast()), a.feed.getTier(a.reserved.GetLast()))
	if order == 0 && a.reserved != job.LowestRendition {
		order = cmp.Compare(a.estimateResumeWork(), b.estimateResumeWork())
	}
	return cmp.Or(order, a.feed.Rank.Compare(b.feed.Rank))
}

// estimateResumeWork returns the work that the lowest rendition would repeat if the stream ended with the saved parts.
func (st *stream) estimateResumeWork() float64 {
	if f := st.feed; st.needed.Contains(0) && !f.IsComplete {
		return f.estimatePreroll(len(f.Parts)) * f.decodeWork
	}
	return 0
}

// selectStreamVictims returns the first streams of a worker in the shed order that leave a claim the missing slots.
// The slice is valid until the next call.
func (s *Scheduler) selectStreamVictims(claim tier, w *worker, missingSlots float64, isExempt func(*stream) bool) []*stream {
	victims := s.victimBuffer[:0]
	for _, st := range w.streams {
		if !isExempt(st) && s.computePreemptibleLoad(claim, st) > 0 {
			victims = append(victims, st)
		}
	}
	slices.SortStableFunc(victims, compareShedOrder)
	count := 0
	for ; count < len(victims) && missingSlots > 0; count++ {
		missingSlots -= s.computePreemptibleLoad(claim, victims[count])
	}
	s.victimBuffer = victims
	return victims[:count]
}

func (s *Scheduler) selectPlanVictims(planned *streamPlan, missingSlots float64) []*stream {
	return s.selectStreamVictims(planned.getTier(), planned.worker, missingSlots, func(st *stream) bool { return st.precedes(planned.feed, planned.FirstIndex) })
}

// estimateVictimCost prefers few victims, of a high tier, whose successors start at a keyframe.
func (s *Scheduler) estimateVictimCost(claim tier, victims []*stream) (cost float64) {
	for _, st := range victims {
		if cost += cutSeconds + 1/float64(1+st.feed.getTier(st.reserved.GetLast())-claim); st.feed.getTier(st.reserved.GetLast()) < firstOptionalTier {
			cost += essentialVictimCost
		}
		cost += preemptedPrerollCost * st.estimateResumeWork() / s.getSpeed(st.worker)
	}
	return cost
}

func (s *Scheduler) estimatePreemptionCost(planned *streamPlan, victims []*stream) float64 {
	cost := s.estimateVictimCost(planned.getTier(), victims)
	for _, a := range planned.worker.attempts {
		if s.isPreemptible(planned.getTier(), a) {
			cost += (cutSeconds + a.fraction) / float64(planned.worker.slots)
		}
	}
	return cost
}

// estimateDrainTime returns for how long the victims that keep a rendition need their worker for the saved parts.
func (s *Scheduler) estimateDrainTime(claim tier, victims []*stream) (drainTime time.Duration) {
	for _, st := range victims {
		if f, w := st.feed, st.worker; st.selectKeptRenditions(claim) != 0 {
			seconds := max(0, float64(st.countBacklog())-job.LookaheadShare) * f.getPartDuration().Seconds()
			drainTime += toDuration(seconds * f.sumWork(st.Renditions) / s.getSpeed(w) / float64(max(1, w.getUsableSlots())))
		}
	}
	return drainTime
}

// preemptForStream makes room for a plan that may preempt.
func (s *Scheduler) preemptForStream(planned *streamPlan) {
	w, claim := planned.worker, planned.getTier()
	getFreeSlots := func() float64 {
		return float64(w.getUsableSlots()) - w.sumOtherLoads(planned.feed, planned.FirstIndex) - planned.load
	}
	for _, st := range s.selectPlanVictims(planned, -getFreeSlots()) {
		if kept := st.selectKeptRenditions(claim); kept != 0 {
			s.preemptStream(st, kept, len(st.feed.Parts))
		} else {
			s.preemptStream(st, 0, st.nextIndex)
		}
	}
	for _, a := range slices.Backward(w.attempts) {
		if s.isPreemptible(claim, a) && float64(w.countEncodingThreads(s.now+s.tuning.DeadlineMargin)) > getFreeSlots() {
			s.counters.Preemptions++
			s.cancelAttempt(a)
		}
	}
}

// preemptStream ends a stream at endIndex, and reserves its worker only for the kept renditions.
func (s *Scheduler) preemptStream(st *stream, kept job.RenditionSet, endIndex int) {
	s.counters.Preemptions++
	st.reserved, st.isPreempted = kept, true
	switch {
	case kept == 0 && (st.needed == 0 || st.feed.isSurplus), st.needed != 0 && endIndex <= st.nextIndex:
		s.cancelStream(st)
		return
	case st.needed != 0 && endIndex < st.EndIndex:
		s.shortenStream(st, endIndex)
	}
	s.updateWorkerLoad(st.worker)
}

// relieveWorker follows the delay of one of the worker's streams. Without it, all of them would miss their deadlines.
func (s *Scheduler) relieveWorker(w *worker) {
	load, slotCount := 0.0, float64(w.getUsableSlots())
	for _, st := range w.streams {
		load += st.steadyLoad
	}
	if load <= maxOverload*slotCount {
		return
	}
	w.relievedAt = s.now
	victims := slices.DeleteFunc(slices.Clone(w.streams), func(st *stream) bool { return st.reserved == 0 })
	slices.SortStableFunc(victims, compareShedOrder)
	for _, st := range victims[:len(victims)-1] {
		if load > relievedLoad*slotCount {
			load -= st.steadyLoad
			s.preemptStream(st, 0, st.nextIndex+1)
		}
	}
}

// preemptStreamsForJobs frees slots for each waiting segment whose lowest rendition, or any of a protected channel, is about to miss its deadline.
func (s *Scheduler) preemptStreamsForJobs() {
	s.starvedTier = noTier
	if len(s.streams) == 0 || !s.tuning.Preemption {
		return
	}
	for _, g := range s.queue {
		if !s.needsPreemption(g) {
			continue
		}
		claim, encodeTime, timeout := g.getTier(g.pending.GetFirst()), s.estimateFirstJobTime(g), g.deadline-s.now
		if !s.hasIdleSlots {
			s.starvedTier = min(s.starvedTier, claim)
		}
		if s.now-g.preemptedAt > s.leaseDuration || g.preemptedAt == 0 {
			g.preemptedAt = s.now
			for range min(1+encodeTime/max(timeout-s.leaseDuration, s.leaseDuration), MaxThreadCount) {
				s.freeBundleSlot(claim)
			}
		}
	}
}

// needsPreemption reports whether the first pending job of a waiting segment may take its slot from streams now.
func (s *Scheduler) needsPreemption(g *segment) bool {
	if g.getTier(g.pending.GetFirst()) >= firstOptionalTier || g.isHandedOver || !g.isProtected && !s.isLateStart(g, s.now) {
		return false
	}
	return s.isLateStart(g, s.now+s.estimateFirstJobTime(g)) && s.now-g.queuedAt >= maxChoiceTime
}

func (s *Scheduler) estimateFirstJobTime(g *segment) time.Duration {
	return toDuration(s.estimateMissingWork(g, g.pending.GetFirst()) / s.model.typicalSpeed)
}

// countPrecedingThreads returns the threads of the worker's bundles that no stream of the request may slow down.
func (s *Scheduler) countPrecedingThreads(request streamRequest, w *worker) (count int) {
	for _, a := range w.attempts {
		if a.segment != nil && a.phase != uploading && computeTier(a.segment.isProtected, a.Renditions.GetLast()) < min(request.getTier(), firstOptionalTier) {
			count += a.threads
		}
	}
	return count
}

func (s *Scheduler) freeBundleSlot(claim tier) {
	var best []*stream
	var leastCost float64
	for range min(maxExhaustiveCount, len(s.workers)) {
		s.streamCursor = (s.streamCursor + 1) % len(s.workers)
		w := s.workers[s.streamCursor]
		// divideSlots rounds to the nearest slot.
		missingSlots := w.streamLoad - float64(w.getUsableSlots()-w.getBundleSlots()) + minBundleShare
		victims := s.selectStreamVictims(claim, w, missingSlots, func(*stream) bool { return false })
		for _, st := range victims {
			missingSlots -= s.computePreemptibleLoad(claim, st)
		}
		if cost := s.estimateVictimCost(claim, victims); len(victims) > 0 && missingSlots <= 0 && s.acceptsStreams(w) && (best == nil || cost < leastCost) {
			best, leastCost = slices.Clone(victims), cost
		}
	}
	for _, st := range best {
		f, kept := st.feed, st.selectKeptRenditions(claim)
		dropped := st.needed &^ kept
		s.preemptStream(st, kept, len(f.Parts))
		for rendition := range dropped.All() { // They would otherwise take the slot again before the job.
			f.settled[rendition] |= job.NewPartMask(len(f.Parts), media.MaxPartCount)
		}
		s.updateFeed(f)
	}
}
