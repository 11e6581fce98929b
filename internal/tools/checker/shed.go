package checker

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// The order across channels is tested at each boundary between two adjacent renditions. A segment
// is below the boundary if its lower rendition was shed, and above it if its higher rendition got
// a job. Segments on both sides conflict, which a change excuses for 2 s before and 2 s after it.
const (
	bucketLength = 500 * time.Millisecond
	// maxMixedDuration is how long both sides may occur in every bucket.
	maxMixedDuration = 4 * time.Second
	// maxRunOverlap is how long one channel may stay below a boundary while another stays above it.
	// A channel shows its side only once per segment, so it can miss a shed and the following restore.
	maxRunOverlap = 8 * time.Second
	// maxRunStep is the longest time between two saves that continues a run.
	maxRunStep = 6 * time.Second
)

const (
	sideBelow = iota
	sideAbove
	sideCount
)

// Witness is a segment on one side of a boundary.
type Witness struct {
	Channel    string
	Sequence   int64
	SavedAfter time.Duration
}

// Side holds the evidence for one side of a boundary, by bucket.
type Side struct {
	// Segments has a segment that was certainly saved within the bucket.
	Segments map[int64]Witness
	// Runs has the last segment of the longest run that began in the bucket. A run is a series of
	// consecutive segments of one channel on this side.
	Runs map[int64]Witness
}

// Boundary lies between two adjacent renditions.
type Boundary [sideCount]Side

func newBoundaries(renditionCount int) []Boundary {
	boundaries := make([]Boundary, renditionCount-1)
	for index := range boundaries {
		for side := range sideCount {
			boundaries[index][side] = Side{Segments: map[int64]Witness{}, Runs: map[int64]Witness{}}
		}
	}
	return boundaries
}

type shedLog struct {
	mutex      sync.Mutex
	boundaries []Boundary // Element i lies above rendition i.
}

// shedRun is a channel's current run at one boundary.
type shedRun struct {
	side         int
	firstBucket  int64
	nextSequence int64 // 0 if there is no run.
	savedAfter   time.Duration
}

// findShedExtent returns the playlist indexes of the lowest shed rendition (beyond the ladder if
// there is none) and of the highest one with a job (0 if there is none).
func (s *segment) findShedExtent() (lowestShed, highestKept int) {
	lowestShed = len(s.entries)
	for index := 1; index < len(s.entries); index++ {
		switch s.entries[index].state {
		case history.Shed:
			lowestShed = min(lowestShed, index)
		case history.Published, history.Missed:
			highestKept = index
		}
	}
	return lowestShed, highestKept
}

func (ch *channel) checkShedOrder(s *segment) {
	if lowestShed, highestKept := s.findShedExtent(); lowestShed < highestKept {
		ch.reportViolation(shedSegment, lowestShed, s.sequence, s.entries[lowestShed].listedAt,
			"the entry is shed, but %s is %v", ch.checker.playlistNames[highestKept], s.entries[highestKept].state)
	}
}

func (ch *channel) addShedObservation(s *segment) {
	lowestShed, highestKept := s.findShedExtent()
	if lowestShed < highestKept {
		return
	}
	witness := Witness{Channel: ch.name, Sequence: s.sequence, SavedAfter: s.upload.firstStart}
	bucket := int64(s.getSavedBy() / bucketLength)
	log := &ch.checker.shedding
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for index := range log.boundaries {
		side, lowerIndex := sideBelow, index+1
		if highestKept > lowerIndex {
			side = sideAbove
		} else if lowestShed > lowerIndex {
			continue
		}
		evidence, run := log.boundaries[index][side], &ch.shedRuns[index]
		if int64(witness.SavedAfter/bucketLength) == bucket {
			evidence.Segments[bucket] = witness
		}
		if run.nextSequence == 0 || run.nextSequence != s.sequence || run.side != side || s.getSavedBy()-run.savedAfter > maxRunStep {
			run.side, run.firstBucket = side, bucket
		}
		run.nextSequence, run.savedAfter = s.sequence+1, witness.SavedAfter
		evidence.addRun(run.firstBucket, witness)
	}
}

func (s Side) addRun(firstBucket int64, last Witness) {
	if last.SavedAfter > s.Runs[firstBucket].SavedAfter {
		s.Runs[firstBucket] = last
	}
}

func (b Boundary) merge(other Boundary) {
	for side := range sideCount {
		maps.Copy(b[side].Segments, other[side].Segments)
		for bucket, last := range other[side].Runs {
			b[side].addRun(bucket, last)
		}
	}
}

// check reports each period in which the lower rendition was shed while the higher one was not.
func (b Boundary) check(violations *violationLog, lowerName, higherName string) {
	var lastBucket int64
	for _, side := range b {
		lastBucket = slices.Max(slices.AppendSeq(slices.AppendSeq([]int64{lastBucket}, maps.Keys(side.Segments)), maps.Keys(side.Runs)))
	}
	var longestRuns [sideCount]Witness
	mixedFrom, reportedUntil := bucketLength, time.Duration(0)
	for bucket := range lastBucket + 1 {
		start := time.Duration(bucket) * bucketLength
		end := start + bucketLength
		for side := range sideCount {
			if last := b[side].Runs[bucket]; last.SavedAfter > longestRuns[side].SavedAfter {
				longestRuns[side] = last
			}
		}
		below, above := longestRuns[sideBelow], longestRuns[sideAbove]
		if until := min(below.SavedAfter, above.SavedAfter); until-end > maxRunOverlap && start >= reportedUntil {
			violations.add(shedChannels, location{below.Channel, lowerName, below.Sequence}, end,
				"from %v to %v every segment of the channel had %s shed, and every segment of %s had a job for %s or higher",
				end, until, lowerName, above.Channel, higherName)
			reportedUntil = until
		}
		below, hasBelow := b[sideBelow].Segments[bucket]
		above, hasAbove := b[sideAbove].Segments[bucket]
		if !hasBelow || !hasAbove {
			// The first segments of the next bucket may be saved as late as its end.
			mixedFrom = end + bucketLength
		} else if start-mixedFrom >= maxMixedDuration && start >= reportedUntil {
			violations.add(shedChannels, location{below.Channel, lowerName, below.Sequence}, start,
				"from %v to %v, in every %v, one segment had %s shed and another a job for %s or higher, last %s #%d",
				mixedFrom, start, bucketLength, lowerName, higherName, above.Channel, above.Sequence)
			reportedUntil = start + maxRunOverlap
		}
	}
}
