package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// lateDecodeCount is how often slices of one part decode each frame, with two keyframes per segment.
	lateDecodeCount = 2.5
	// lowestWorkFactor leaves room for the slices and retries of the lowest rendition.
	lowestWorkFactor = 1.5
	// While the lowest rendition needs less than minReservedShare of the supply, its backlog drains in time without a reserve.
	minReservedShare = 0.25
	// Neither is there one while its waiting jobs take less than minWaitingShare. It would split bundles, and so cause a backlog.
	minWaitingShare = 0.3
	supplyStep      = timing.Report
	supplyStepCount = int(maxJobLifetime / supplyStep)
)

// supply holds, for each step from now, the work that free slots can do until its start.
type supply [supplyStepCount + 1]float64

// planQueue decides what gives way if the waiting jobs do not all fit before their deadlines, as after
// a mass loss, until the cut line has moved. In the shed order's reverse, and by deadline within a
// rendition, it takes each job that leaves room for those taken before, and defers the others. Workers
// can then serve the queue by deadline alone, and still decode each segment once.
func (s *Scheduler) planQueue() {
	if len(s.queue) == 0 {
		return
	}
	s.stepCount += planSteps*len(s.queue) + visitSteps*len(s.expiries)
	// slacks[index] is the supply before that segment's deadline, less the work taken up to it.
	available, slacks, planShare := s.measureSupply(), s.slacks[:0], s.computePlanShare()
	var renditions job.RenditionSet
	for _, g := range s.queue {
		s.limitSlowEffort(g)
		slacks = append(slacks, available.interpolate(planShare*(g.deadline-s.now).Seconds()))
		g.deferred, renditions = g.getUnplannedJobs(), renditions|g.pending
	}
	s.slacks = slacks
	totalSupply := slacks[len(slacks)-1]
	s.planRendition(0, func(*segment) bool { return true })
	s.isLowestOverloaded = totalSupply-slacks[len(slacks)-1] > lowestWorkFactor*totalSupply/2
	if totalSupply == 0 {
		return // All other jobs would be deferred, and a slot that appears before the next plan would decode twice.
	}
	s.reserveLowestDemand(totalSupply)
	for _, isProtected := range []bool{true, false} {
		for rendition := range (renditions &^ job.LowestRendition).All() {
			for _, isLate := range []bool{false, true} {
				s.planRendition(rendition, func(g *segment) bool { return g.isProtected == isProtected && s.isLateStart(g, s.now) == isLate })
			}
		}
	}
}

// getUnplannedJobs returns the jobs that are deferred whatever the supply.
func (g *segment) getUnplannedJobs() job.RenditionSet {
	if g.isHandedOver {
		return ^job.RenditionSet(0)
	}
	return 0
}

// reserveLowestDemand takes the lowest rendition of the segments that have yet to arrive from the slacks.
func (s *Scheduler) reserveLowestDemand(totalSupply float64) {
	if totalSupply-s.slacks[len(s.slacks)-1] < minWaitingShare*totalSupply {
		return
	}
	demand := s.estimateLowestDemand()
	computeReserve := func(g *segment) float64 { return demand * s.tuning.PlanShare * (g.deadline - s.now).Seconds() }
	if computeReserve(s.queue[len(s.queue)-1]) < minReservedShare*totalSupply {
		return
	}
	for index, g := range s.queue {
		s.slacks[index] -= computeReserve(g)
	}
}

// estimateLowestDemand returns the work per second of the lowest rendition, from the last media.TargetDuration.
func (s *Scheduler) estimateLowestDemand() (demand float64) {
	for _, g := range s.expiries {
		if s.now-g.addedAt < media.TargetDuration && g.lowestOutput.Width > 0 && !g.isDelegated && !g.isSuspended() {
			demand += s.model.costs.estimateJobWork(g.info, 0, g.lowestOutput) / media.TargetDuration.Seconds()
		}
	}
	return demand
}

// isLateStart reports whether a segment needs short slices, which decode much twice. Such segments get
// only the room that the others leave. Otherwise each would delay the next until that is late too.
func (s *Scheduler) isLateStart(g *segment, start time.Duration) bool {
	return g.deadline-start < s.tuning.UrgentTime+s.leaseDuration
}

// isHopeless reports whether a waiting job is late, and has found neither room in the plan nor a worker. It gets at most
// a slot that would be idle, so it is no backlog: shedding new jobs for it would leave slots idle too.
func (s *Scheduler) isHopeless(g *segment, rendition int) bool {
	return rendition > 0 && (g.deferred | g.mismatch.jobs).Contains(rendition) && s.isLateStart(g, s.now)
}

// estimatePlannedWork adds to a job's missing work the decoding that it cannot share.
func (s *Scheduler) estimatePlannedWork(g *segment, rendition int) float64 {
	work := s.estimateMissingWork(g, rendition)
	if higher := g.pending &^ job.LowestRendition; rendition == higher.GetFirst() && s.isLateStart(g, s.now) {
		work += lateDecodeCount * s.model.costs[decodeIndex] * countSourcePixels(g.info) * g.tasks[rendition].missing.getShare()
	}
	return work * g.content.factor
}

func (s *Scheduler) planRendition(rendition int, isSelected func(*segment) bool) {
	// Work before one deadline also precedes all later ones, so it must fit into the least of their slacks.
	for index, least := len(s.slacks)-1, math.Inf(1); index >= 0; index-- {
		least = min(least, s.slacks[index])
		s.slacks[index] = least
	}
	var taken float64
	for index, g := range s.queue {
		if g.pending.Contains(rendition) && !g.isHandedOver && isSelected(g) {
			work := s.estimatePlannedWork(g, rendition)
			switch {
			case rendition == 0:
				taken += lowestWorkFactor * work
			case g.deferred == 0 && taken+work <= s.slacks[index]:
				taken += work
			default:
				g.deferred |= job.NewRenditionSet(rendition)
			}
		}
		s.slacks[index] -= taken
	}
}

func (s *Scheduler) measureSupply() (cumulative supply) {
	var rateChanges [supplyStepCount + 2]float64
	addRate := func(from time.Duration, rate float64) {
		step, fraction := math.Modf(min(float64(max(0, from-s.now))/float64(supplyStep), float64(supplyStepCount)))
		rateChanges[int(step)] += rate * (1 - fraction)
		rateChanges[int(step)+1] += rate * fraction
	}
	for _, w := range s.workers {
		if !w.isUsable(s.now) || w.isOnTrial || w.liveness != responsive {
			continue
		}
		speed := s.getSpeed(w) * w.getBundleShare()
		rateChanges[0] += speed * float64(w.getBundleSlots())
		for _, a := range w.attempts {
			if a.phase != uploading {
				addRate(a.startsAt, -speed*float64(a.threads))
				addRate(a.endsAt, speed*float64(a.threads))
			}
		}
	}
	var rate float64
	for step := range supplyStepCount {
		rate += rateChanges[step]
		cumulative[step+1] = cumulative[step] + max(0, rate)*supplyStep.Seconds()
	}
	return cumulative
}

func (c *supply) interpolate(seconds float64) float64 {
	position := min(max(seconds/supplyStep.Seconds(), 0), float64(supplyStepCount))
	step := min(int(position), supplyStepCount-1)
	return c[step] + (position-float64(step))*(c[step+1]-c[step])
}

// abandonOverdueJobs dequeues the jobs that have no time left for an attempt.
func (s *Scheduler) abandonOverdueJobs() {
	for _, g := range slices.Backward(s.queue[:s.queue.findIndex(s.now+s.tuning.DeadlineMargin)]) {
		for rendition := range g.pending.All() {
			g.tasks[rendition].isAbandoned = true
			s.counters.AbandonedJobs++
			if !g.hasLostPart && !g.isHandedOver {
				s.abandonedWork += s.estimateMissingWork(g, rendition)
			}
		}
		s.updateSegment(g)
	}
}

// maxJobLifetime is promise 3's limit of a deadline.
const maxJobLifetime = 2 * media.TargetDuration
