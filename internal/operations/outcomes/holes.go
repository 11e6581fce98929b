package outcomes

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// Hole is Count consecutive entries of one playlist that were committed, but are in no run.
type Hole struct {
	Rendition       int // As in Entry.
	Sequence, Count int64
	// MaxAge and MinAge are those of the adjacent runs. They are Retention before the first run, and 0 after the last.
	MaxAge, MinAge time.Duration
}

// FindHoles compares sorted runs with the owner's description, which must not be newer. It returns the
// source's holes, and those of renditions that touch none of the source's, in the order of Sort.
func FindHoles(runs []Run, description timeline.Description) []Hole {
	// nextSequences follow each playlist's newest committed entry. Owners of release 0.3 send no NextSequence.
	nextSequences := map[int]int64{timeline.SourceIndex: description.NextSequence}
	for _, segment := range description.Segments {
		nextSequences[timeline.SourceIndex] = segment.Sequence + 1
		for rendition, entry := range segment.Renditions {
			if entry.State == "published" || entry.State == "gap" {
				nextSequences[rendition] = segment.Sequence + 1
			}
		}
	}
	for _, run := range runs {
		nextSequences[run.Rendition] = max(nextSequences[run.Rendition], run.Sequence)
	}
	sourceHoles := findPlaylistHoles(runs, timeline.SourceIndex, nextSequences[timeline.SourceIndex])
	holes := slices.Clone(sourceHoles)
	for rendition, nextSequence := range nextSequences {
		for _, hole := range findPlaylistHoles(runs, rendition, nextSequence) {
			if !slices.ContainsFunc(sourceHoles, hole.touches) && !slices.ContainsFunc(runs, hole.isOutsideLadder) {
				holes = append(holes, hole)
			}
		}
	}
	slices.SortFunc(holes, func(a, b Hole) int { return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.Rendition-b.Rendition) })
	return holes
}

// isOutsideLadder reports whether run covers some of the hole's segments with a ladder that lacks its rendition.
func (h Hole) isOutsideLadder(run Run) bool {
	return run.Ladder != "" && h.Rendition >= len(run.ListNames()) && run.Sequence < h.Sequence+h.Count && h.Sequence < run.Sequence+int64(run.Count)
}

func (h Hole) touches(other Hole) bool {
	return h.Sequence <= other.Sequence+other.Count && other.Sequence <= h.Sequence+h.Count
}

func findPlaylistHoles(runs []Run, rendition int, nextSequence int64) (holes []Hole) {
	hole := Hole{Rendition: rendition, MaxAge: Retention}
	closeHole := func(sequence int64, age time.Duration) {
		// Before a run that began at the limit of Retention, entries have only expired.
		if hole.Count, hole.MinAge = sequence-hole.Sequence, age; hole.Count > 0 && age < Retention-maxEntryInterval {
			holes = append(holes, hole)
		}
	}
	for _, run := range runs {
		if run.Rendition == rendition {
			closeHole(run.Sequence, run.FirstAge)
			hole.Sequence, hole.MaxAge = run.Sequence+int64(run.Count), run.LastAge
		}
	}
	closeHole(nextSequence, 0)
	return holes
}
