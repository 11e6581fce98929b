package scheduler

import (
	"math/bits"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// partSet has one bit per part of a segment.
type partSet uint8

const allParts partSet = 1<<media.SliceUnitCount - 1

func (p partSet) count() int { return bits.OnesCount8(uint8(p)) }

func (p partSet) getShare() float64 { return float64(p.count()) / media.SliceUnitCount }

// findRun returns the parts from the first one up to the next that is not in the set.
func (p partSet) findRun() media.Slice {
	start := bits.TrailingZeros8(uint8(p))
	return media.Slice{Start: start, End: p.findRunEnd(start)}
}

// findRunEnd returns the first part from start on that is not in the set.
func (p partSet) findRunEnd(start int) int { return start + bits.TrailingZeros8(^uint8(p>>start)) }

// tiling covers a range of parts with slices that do not overlap, as far as that is possible.
// Slices of one job can overlap, because a hedge or a new owner divides it in its own way.
type tiling struct {
	missing partSet
	// starts[end] is the start of the slice that ends there, or end itself if the previous part is missing.
	starts [media.SliceUnitCount + 1]int
}

// findTiling returns the tiling of target that leaves the fewest parts missing.
func findTiling(target media.Slice, available []media.Slice) (t tiling) {
	var missing [media.SliceUnitCount + 1]partSet // Of the best tiling up to each boundary.
	for end := target.Start + 1; end <= target.End; end++ {
		missing[end], t.starts[end] = missing[end-1]|1<<(end-1), end
		for _, slice := range available {
			if slice.End == end && slice.Start >= target.Start && missing[slice.Start].count() < missing[end].count() {
				missing[end], t.starts[end] = missing[slice.Start], slice.Start
			}
		}
	}
	t.missing = missing[target.End]
	return t
}

// listSlices returns, in order, the slices of a tiling of the whole segment with no part missing.
func (t *tiling) listSlices() (used []media.Slice) {
	for end := media.SliceUnitCount; end > 0; end = t.starts[end] {
		used = append(used, media.Slice{Start: t.starts[end], End: end})
	}
	slices.Reverse(used)
	return used
}

var wholeSegment = media.Slice{End: media.SliceUnitCount}
