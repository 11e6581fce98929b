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

// reviewSurplus is the cut line of the lowest rendition. While some feeds lack its stream, it marks as much work as they
// have among the feeds of the lowest ranks, which then yield to the others. If every feed could preempt any of a lower
// rank, one missing stream would displace all in turn. It is called by each sweep.
func (s *Scheduler) reviewSurplus() {
	var missingWork float64
	for _, f := range s.feedList {
		if !f.hasNext && (f.pending.Contains(0) || f.isLowestAbandoned) {
			missingWork += f.sumWork(job.LowestRendition)
		}
	}
	if missingWork == 0 && !s.hasSurplus {
		return
	}
	open := s.feedBuffer[:0]
	for _, f := range s.feedList {
		if f.isSurplus = false; !f.hasNext {
			open = append(open, f)
		}
	}
	slices.SortStableFunc(open, func(a, b *feed) int { return a.Rank.Compare(b.Rank) })
	s.hasSurplus = missingWork > 0
	for _, f := range open {
		work := f.sumWork(job.LowestRendition)
		if missingWork < work/2 {
			break
		}
		if f.isSurplus, missingWork = true, missingWork-work; f.previous != nil {
			f.previous.isSurplus = true
		}
	}
	clear(open)
	s.feedBuffer = open
}
