package checker

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// The order across channels is tested at each boundary between two adjacent steps of the shed order.
// A segment is below the boundary if it shows that the later step was taken, and above it if it shows
// that the earlier one was not. Segments on both sides conflict, which a change excuses for 2 s before and 2 s after it.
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

// step is the shedding of one rendition on one class of channels.
type step struct {
	playlistIndex int
	isProtected   bool
}

// lowestIndex is the playlist index of the lowest rendition, whose step is the last one for both classes.
const lowestIndex = 1

// getPosition is higher for an earlier step.
func (s step) getPosition() int {
	if s.isProtected || s.playlistIndex <= lowestIndex {
		return s.playlistIndex
	}
	return 1<<16 + s.playlistIndex
}

func (s step) describe(playlistNames []string) string {
	if s.isProtected {
		return playlistNames[s.playlistIndex] + " (protected)"
	}
	return playlistNames[s.playlistIndex]
}

// listBoundarySteps returns the later step of each boundary, which is every step but the first.
func listBoundarySteps(renditionCount int) (steps []step) {
	for index := lowestIndex; index <= renditionCount; index++ {
		if index < renditionCount {
			steps = append(steps, step{playlistIndex: index})
		}
		if index > lowestIndex {
			steps = append(steps, step{playlistIndex: index, isProtected: true})
		}
	}
	return steps
}

// Boundary lies between two adjacent steps.
type Boundary [sideCount]Side

func newBoundaries(count int) []Boundary {
	boundaries := make([]Boundary, count)
	for index := range boundaries {
		for side := range sideCount {
			boundaries[index][side] = Side{Segments: map[int64]Witness{}, Runs: map[int64]Witness{}}
		}
	}
	return boundaries
}

type shedLog struct {
	mutex      sync.Mutex
	steps      []step     // Constant.
	boundaries []Boundary // Element i lies before steps[i].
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
	keptPosition, shedPosition := step{highestKept, s.upload.isProtected}.getPosition(), step{lowestShed, s.upload.isProtected}.getPosition()
	for index, later := range log.steps {
		side := sideBelow
		if keptPosition > later.getPosition() {
			side = sideAbove
		} else if lowestShed == len(s.entries) || shedPosition > later.getPosition() {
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

// check reports each period in which the later step was taken while an earlier one was not.
func (b Boundary) check(violations *violationLog, playlistNames []string, later step) {
	lowerName := playlistNames[later.playlistIndex]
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
				"from %v to %v every segment of the channel had %s shed, and every segment of %s had a job that must be shed before that",
				end, until, later.describe(playlistNames), above.Channel)
			reportedUntil = until
		}
		below, hasBelow := b[sideBelow].Segments[bucket]
		above, hasAbove := b[sideAbove].Segments[bucket]
		if !hasBelow || !hasAbove {
			// The first segments of the next bucket may be saved as late as its end.
			mixedFrom = end + bucketLength
		} else if start-mixedFrom >= maxMixedDuration && start >= reportedUntil {
			violations.add(shedChannels, location{below.Channel, lowerName, below.Sequence}, start,
				"from %v to %v, in every %v, one segment had %s shed and another a job that must be shed before that, last %s #%d",
				mixedFrom, start, bucketLength, later.describe(playlistNames), above.Channel, above.Sequence)
			reportedUntil = start + maxRunOverlap
		}
	}
}
