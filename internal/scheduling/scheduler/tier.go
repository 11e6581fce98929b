package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A tier groups the jobs that are shed together. The highest is shed first, and a job preempts only higher ones.
type tier int

// The lowest renditions come first: those of protected channels, then the others, each with the tier of its surplus
// (reviewSurplus) behind it. The other renditions follow by ladder index, again with the protected channels first.
const (
	protectedLowestTier, lowestTier tier = 0, 2
	firstProtectedTier              tier = 4
	noTier                               = firstOptionalTier + media.MaxRenditionCount
	firstOptionalTier                    = firstProtectedTier + media.MaxRenditionCount
)

func computeTier(isProtected bool, rendition int) tier {
	switch {
	case rendition == 0 && isProtected:
		return protectedLowestTier
	case rendition == 0:
		return lowestTier
	case isProtected:
		return firstProtectedTier + tier(rendition-1)
	}
	return firstOptionalTier + tier(rendition-1)
}

func (f *feed) getTier(rendition int) tier {
	if rendition == 0 && f.isSurplus {
		return computeTier(f.IsProtected, 0) + 1
	}
	return computeTier(f.IsProtected, rendition)
}

func (g *segment) getTier(rendition int) tier {
	if rendition == 0 && g.isSurplus {
		return computeTier(g.isProtected, 0) + 1
	}
	return computeTier(g.isProtected, rendition)
}

// lowestDemand is the lowest rendition of one channel: its open feed, or a segment whose whole job lacks a slot.
type lowestDemand struct {
	rank    job.Rank
	work    float64 // Per second, for a job until its deadline.
	feed    *feed
	segment *segment
}

// reviewSurplus is the cut line of the lowest rendition. While some feeds lack its stream, or some of its whole jobs a slot,
// it marks as much work as they have among those of the lowest ranks, which then yield to the others. If every feed could
// preempt any of a lower rank, one missing stream would displace all in turn. It is called by each sweep.
func (s *Scheduler) reviewSurplus() {
	var demands []lowestDemand
	var missingWork float64
	for _, f := range s.feedList {
		if !f.hasNext && (f.pending.Contains(0) || f.isLowestAbandoned) {
			missingWork += f.sumWork(job.LowestRendition)
		}
	}
	for _, g := range s.queue {
		if len(s.streams) == 0 || !s.isLateStart(g, s.now) {
			break
		}
		// Without isLowestOverloaded, higher renditions can yield, and a preempted lowest stream would only add gaps.
		if g.isSurplus = false; s.isLowestOverloaded && g.pending.Contains(0) && !g.isProtected && s.needsPreemption(g) {
			work := s.estimateMissingWork(g, 0) / max(g.deadline-s.now, s.leaseDuration).Seconds()
			demands, missingWork = append(demands, lowestDemand{rank: g.tasks[0].Rank, work: work, segment: g}), missingWork+work
		}
	}
	if missingWork == 0 && !s.hasSurplus {
		return
	}
	for _, f := range s.feedList {
		if f.isSurplus = false; !f.hasNext {
			demands = append(demands, lowestDemand{rank: f.Rank, work: f.sumWork(job.LowestRendition), feed: f})
		}
	}
	slices.SortStableFunc(demands, func(a, b lowestDemand) int { return a.rank.Compare(b.rank) })
	s.hasSurplus = missingWork > 0
	for _, demand := range demands {
		if missingWork < demand.work/2 {
			break
		}
		missingWork -= demand.work
		if f := demand.feed; f == nil {
			demand.segment.isSurplus = true
		} else if f.isSurplus = true; f.previous != nil {
			f.previous.isSurplus = true
		}
	}
}
