package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The costs of a streamPlan are shares of extra work; journal/stream-admission.md has their effects.
const (
	// idleDelayCost is that of one second between a part's save and its result, which viewers wait for. fullDelayCost applies while few slots are idle.
	idleDelayCost, fullDelayCost = 0.5, 0.2
	// cutSeconds is the media whose work stands for the end of a stream before its segment's: an IDR picture and an encoder's start.
	cutSeconds = 0.25
	// streamOmissionCost is that of leaving a rendition to another stream, besides the second decode.
	streamOmissionCost = 0.3
	// slowdownCost is that of sharing a core with a bundle, which was sized without the stream.
	slowdownCost = 0.3
	// speedCost is that of a worker of typical speed. It leaves the fast ones to the streams that no other keeps up with.
	speedCost = 0.15
	// missingMarginCost is that of a protected channel's stream without any slot; it falls to 0 as the slots reach protectedMargin.
	missingMarginCost = 10
	// moveCost is that of a worker that has not had the channel's previous stream.
	moveCost = 0.05
	// idleStrandedShare is what a stranded rest of a core counts for while many slots are idle.
	idleStrandedShare = 0.2
	// maxStrandedSlots is what streams are expected to leave unused of a worker that has room for many more.
	maxStrandedSlots = 0.5
)

const (
	// streamWorkMargin covers the variation of a part's work.
	streamWorkMargin = 1.1
	// protectedMargin multiplies the work of a protected channel. Once its large stream has lost its worker, a full pool may have no room for it.
	protectedMargin = 1.2
	// maxCrowdingLoss is the share of a core that a thread loses on a worker full of streams, whose parts arrive at the same instants.
	maxCrowdingLoss = 0.12
	// Streams are added to a worker up to fillShare of its slots, and stay up to maxStayShare. The difference is the noise of the estimates.
	fillShare, maxStayShare = 0.96, 1.02
	// A stream that starts behind its source needs the slots to catch up within catchUpTime, except for catchUpTolerance of the worker's.
	catchUpTime, catchUpTolerance = job.PartResultTimeout, 0.1
	// minUsefulShare applies while parts find no worker. Streams that mostly repeat a decode would prolong that.
	minUsefulShare = 0.55
	// The learned transfer times are those of slices. What exceeds maxStreamTransferTime is taken for the bytes of partsPerSlice parts.
	maxStreamTransferTime, partsPerSlice = 100 * time.Millisecond, 4
)

// streamRequest asks for a stream of some renditions from FirstIndex on.
type streamRequest struct {
	job.Stream
	feed *feed
	// tolerance is the time by which a part may be predicted to miss its deadline.
	tolerance time.Duration
	// mayPreempt allows the plan to take slots from the jobs that are shed before all of the renditions.
	mayPreempt bool
}

// streamPlan is one way to run missing parts on one worker.
type streamPlan struct {
	streamRequest
	worker      *worker // Nil if there is no plan.
	load, cost  float64
	partTime    time.Duration
	lacksMargin bool // Of protectedMargin.
	isCut       bool // It ends before the missing parts do.
}

// isEssential reports whether the request has a lowest rendition, or is for a protected channel.
func (r *streamRequest) isEssential() bool { return r.Renditions.Contains(0) || r.feed.IsProtected }

// estimateUsefulShare returns the share of the work of a plan without the lowest rendition that is no repeated decode.
func (p *streamPlan) estimateUsefulShare() float64 {
	f := p.feed
	seconds := float64(min(p.EndIndex, f.estimatePartCount())-p.FirstIndex) * f.getPartDuration().Seconds()
	work := f.sumWork(p.Renditions)
	return (work - f.decodeWork) * seconds / (work*seconds + f.decodeWork*f.estimatePreroll(p.FirstIndex))
}

// isContended reports whether parts have lately found no worker in a full pool.
func (s *Scheduler) isContended() bool { return s.now < s.contendedUntil }

func selectPlan(a, b streamPlan) streamPlan {
	if a.worker == nil || b.worker != nil && b.cost < a.cost {
		return b
	}
	return a
}

// planStream returns the best plan on w for as many of the request's renditions, from the lowest, as are worth it.
func (s *Scheduler) planStream(request streamRequest, w *worker) (best streamPlan) {
	f, all := request.feed, request.Renditions
	work, speed, otherLoad := f.sumWork(all), s.getSpeed(w), w.sumOtherLoads(f, request.FirstIndex)
	strandedCost := speed / work
	if s.hasIdleSlots {
		strandedCost *= idleStrandedShare
	}
	for ; request.Renditions != 0; request.Renditions &^= job.NewRenditionSet(request.Renditions.GetLast()) {
		if planned := s.planRenditions(request, w); planned.worker != nil {
			// The highest rendition takes long anyway, so leaving out a second one shortens no viewer's wait.
			omittedCount := float64((all &^ request.Renditions).Count())
			planned.cost += (streamOmissionCost+f.decodeWork/work)*omittedCount*omittedCount + speedCost*speed/s.model.typicalSpeed +
				strandedCost*(w.estimateStrandedSlots(otherLoad+planned.load)-w.estimateStrandedSlots(otherLoad))
			if best = selectPlan(best, planned); !planned.isCut && planned.Threads == 1 {
				break
			}
		}
	}
	if best.worker != nil && !slices.ContainsFunc(w.streams, func(st *stream) bool { return st.precedes(f, request.FirstIndex) }) {
		best.cost += moveCost
	}
	return best
}

// estimateStrandedSlots is concave in the slots that streamLoad leaves, so its sum is least if streams fill some workers and leave the others to bundles.
func (w *worker) estimateStrandedSlots(streamLoad float64) float64 {
	if streamLoad == 0 {
		return 0
	}
	rest := fillShare*float64(w.getUsableSlots()) - streamLoad
	if rest < 0 {
		return -rest
	}
	return maxStrandedSlots * (1 - math.Exp(-rest/maxStrandedSlots))
}

// estimateCrowdedShare returns the most of a core that one thread gets beside streams that compute at the same instants.
func (w *worker) estimateCrowdedShare(streamLoad float64) float64 {
	if slotCount := float64(w.getUsableSlots()); slotCount > 1 && len(w.streams) > 1 {
		return 1 - maxCrowdingLoss*min(1, max(0, 4*streamLoad/slotCount-3))
	}
	return 1
}

// getLoadMargin returns the factor by which a channel's streams get more than their work needs.
func (f *feed) getLoadMargin() float64 {
	if f.IsProtected {
		return protectedMargin
	}
	return 1
}

// precedes reports whether a stream of f from firstIndex on would continue st, and so take over its share of the worker.
// A stream that is slower than its source needs all of that share until it ends.
func (st *stream) precedes(f *feed, firstIndex int) bool {
	if st.feed != f.previous && (st.feed != f || st.EndIndex > firstIndex) {
		return false
	}
	backlog := st.countBacklog()
	return backlog == 0 || backlog == 1 && st.isWhole() || backlog <= maxSteadyBacklog && !st.isSaturated
}

func (w *worker) hasOtherStreams(f *feed, firstIndex int) bool {
	return slices.ContainsFunc(w.streams, func(st *stream) bool { return !st.precedes(f, firstIndex) })
}

// sumOtherLoads returns the load with which a stream of f from firstIndex on would share the worker.
func (w *worker) sumOtherLoads(f *feed, firstIndex int) (load float64) {
	for _, st := range w.streams {
		if !st.precedes(f, firstIndex) {
			load += st.load
		}
	}
	return load
}

// estimateEnd returns when the stream will have delivered its saved parts.
func (st *stream) estimateEnd() time.Duration {
	if st.needed == 0 {
		return 0
	}
	return st.deliveredAt + st.partTime*time.Duration(st.countBacklog())
}

// planRenditions chooses the threads and the end of a stream of the request's renditions. It must fit into the slots that other streams leave.
func (s *Scheduler) planRenditions(request streamRequest, w *worker) (best streamPlan) {
	f, slotCount := request.feed, float64(w.getUsableSlots())
	freeSlots, bundleThreads := slotCount-w.sumOtherLoads(f, request.FirstIndex), w.countEncodingThreads(s.now+s.tuning.DeadlineMargin)
	work, speed, preemptedSlots := f.sumWork(request.Renditions), s.getSpeed(w), 0.0
	timing, maxLoad := s.newStreamTiming(request, w), freeSlots-(1-fillShare)*(slotCount-freeSlots)
	startsAt, ownLoad := s.now, 0.0
	for _, st := range w.streams {
		if st.precedes(f, request.FirstIndex) {
			startsAt, maxLoad = max(startsAt, st.estimateEnd()), freeSlots+(maxStayShare-1)*slotCount
			ownLoad += st.steadyLoad * maxStayShare
		}
	}
	if request.getTier() > s.starvedTier { // Free slots are for the waiting jobs.
		maxLoad = min(maxLoad, ownLoad)
	} else if count := s.countPrecedingThreads(request, w); count > 0 {
		maxLoad = min(maxLoad, max(ownLoad, maxLoad-float64(count)))
	}
	if request.mayPreempt {
		preemptedSlots, bundleThreads = s.sumPreemptibleLoads(request, w), bundleThreads-s.countPreemptibleThreads(request, w)
	}
	if maxLoad+preemptedSlots < min(1, work/speed) {
		return best
	}
	s.streamSteps += streamPlanSteps
	lateSeconds := f.estimateLateSeconds(request.Renditions, len(f.Parts)-1-request.FirstIndex, f.estimatePreroll(request.FirstIndex))
	request.EndIndex = media.MaxPartCount
	for rendition := range request.Renditions.All() {
		request.EndIndex = min(request.EndIndex, (^f.missing[rendition] &^ job.NewPartMask(0, request.FirstIndex)).GetFirst())
	}
	for request.Threads = 1; request.Threads <= min(w.getUsableSlots(), s.tuning.MaxThreads); request.Threads++ {
		threads := float64(request.Threads)
		planned := streamPlan{streamRequest: request, worker: w, load: s.computeStreamLoad(w, f, request.Renditions, request.Threads, 1)}
		if planned.load > maxLoad+preemptedSlots {
			break
		}
		// A stream that is behind takes its threads whatever is free, and the others have little time to spare.
		slots := max(freeSlots, planned.load)
		catchUpLoad := addCatchUpLoad(planned.load, lateSeconds, catchUpTime, request.Threads)
		if lateSeconds > 0 && catchUpLoad > maxLoad+preemptedSlots+catchUpTolerance*slotCount {
			break
		}
		marginLoad := f.getLoadMargin() * work * threads / (speed * speedups[request.Threads])
		if request.mayPreempt {
			desiredLoad := addCatchUpLoad(max(planned.load, marginLoad), lateSeconds, f.getPartDuration(), request.Threads)
			planned.load = max(planned.load, min(freeSlots+preemptedSlots, desiredLoad))
			slots = max(slots, planned.load)
		}
		share := min(w.estimateCrowdedShare(slotCount-slots+planned.load), slots/(threads+float64(bundleThreads)))
		planned.partTime = toDuration(streamWorkMargin * work * f.getPartDuration().Seconds() / (speed * speedups[request.Threads] * share))
		planned.partTime = max(planned.partTime, timing.transferTime)
		var preemptionCost float64
		if timing.partTime, timing.startsAt = planned.partTime, startsAt; request.mayPreempt {
			victims := s.selectPlanVictims(&planned, planned.load-maxLoad)
			preemptionCost = s.estimatePreemptionCost(&planned, victims)
			timing.startsAt = max(startsAt, s.now+s.estimateDrainTime(planned.getTier(), victims))
		}
		if planned.EndIndex, planned.cost = timing.selectEnd(request.Stream); planned.EndIndex == request.FirstIndex {
			continue
		}
		planned.isCut = planned.EndIndex < request.EndIndex
		if s.isContended() && !request.isEssential() && planned.estimateUsefulShare() < minUsefulShare {
			continue
		}
		if planned.cost += threads/speedups[request.Threads] - 1; slots < threads+float64(bundleThreads) && bundleThreads > 0 {
			planned.cost += slowdownCost
		}
		if missingSlots := marginLoad - min(slots, threads*share); f.IsProtected && missingSlots > 0 {
			planned.cost, planned.lacksMargin = planned.cost+missingMarginCost*missingSlots/marginLoad, true
		}
		planned.cost += preemptionCost
		if best = selectPlan(best, planned); !planned.isCut && slots < threads && bundleThreads == 0 {
			break // Further threads would get no core.
		}
	}
	return best
}
