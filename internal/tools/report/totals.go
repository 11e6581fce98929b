package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const totalsVersion = 1

// Counts holds the number of entries in each state.
type Counts struct {
	Published  int64 `json:"published"`
	Shed       int64 `json:"shed"`
	Missed     int64 `json:"missed"`
	Input      int64 `json:"input,omitempty"`
	Unobserved int64 `json:"unobserved,omitempty"`
}

func (c *Counts) addState(state history.State) {
	switch state {
	case history.Published:
		c.Published++
	case history.Shed:
		c.Shed++
	case history.Missed:
		c.Missed++
	case history.Input:
		c.Input++
	case history.Unobserved:
		c.Unobserved++
	}
}

func (c *Counts) add(other Counts) {
	c.Published += other.Published
	c.Shed += other.Shed
	c.Missed += other.Missed
	c.Input += other.Input
	c.Unobserved += other.Unobserved
}

func (c Counts) countEntries() int64 { return c.Published + c.Shed + c.Missed + c.Input + c.Unobserved }

func (c Counts) computeMissedShare() float64 {
	return divide(float64(c.Missed), float64(c.Published+c.Missed+c.Input))
}

// SecondTotals sums the outcomes of the source segments that were saved in one second.
type SecondTotals struct {
	SegmentCount     int64
	InversionCount   int64
	TransitionCount  int64
	PublishedPixels  float64
	PlaylistSeconds  float64  // Media duration of all observed rendition entries.
	Renditions       []Counts // Lowest first.
	MaxSourcePublish time.Duration
}

// Totals is everything that a report needs from one part of a run. It can be sent as JSON.
type Totals struct {
	Version        int
	RenditionNames []string
	Duration       time.Duration
	Seconds        []SecondTotals

	SourcePublish     Histogram
	RenditionPublish  []Histogram
	ResultListing     Histogram
	ViewerDelay       Histogram
	Phases            PhaseHistograms
	MaxAppendInterval time.Duration
	StallSeconds      float64
	Stalls            []Stall
	LowestGapCount    int64 // Gaps of the lowest rendition, except around a failure of the channel's owner.
	DelegateGapCount  int64 // Those that LowestGapCount omits, because a low-latency channel's workers lost their server.

	UploadAttemptCount int64
	FailedUploadCounts map[int]int64 // By status.
	Faults             []history.ServerFault
	WorkerFaults       []history.WorkerFault
}

func newTotals(renditionNames []string, duration time.Duration) *Totals {
	t := &Totals{
		Version:            totalsVersion,
		RenditionNames:     slices.Clone(renditionNames),
		Duration:           duration,
		Seconds:            make([]SecondTotals, (duration+time.Second-1)/time.Second),
		SourcePublish:      Histogram{},
		ResultListing:      Histogram{},
		ViewerDelay:        Histogram{},
		Phases:             PhaseHistograms{},
		FailedUploadCounts: map[int]int64{},
	}
	for index := range t.Seconds {
		t.Seconds[index].Renditions = make([]Counts, len(renditionNames))
	}
	for range renditionNames {
		t.RenditionPublish = append(t.RenditionPublish, Histogram{})
	}
	return t
}

// Merge adds the totals of another part of the same run. The parts have no channel in common.
func (t *Totals) Merge(part *Totals) error {
	if part.Version != t.Version || part.Duration != t.Duration || !slices.Equal(part.RenditionNames, t.RenditionNames) {
		return fmt.Errorf("part has version %d, duration %v and renditions %v; expected %d, %v and %v",
			part.Version, part.Duration, part.RenditionNames, t.Version, t.Duration, t.RenditionNames)
	}
	for index, second := range part.Seconds {
		t.Seconds[index].add(second)
	}
	for index, histogram := range part.RenditionPublish {
		addCounts(t.RenditionPublish[index], histogram)
	}
	addCounts(t.SourcePublish, part.SourcePublish)
	addCounts(t.ResultListing, part.ResultListing)
	addCounts(t.ViewerDelay, part.ViewerDelay)
	t.Phases.merge(part.Phases)
	addCounts(t.FailedUploadCounts, part.FailedUploadCounts)
	t.MaxAppendInterval = max(t.MaxAppendInterval, part.MaxAppendInterval)
	t.StallSeconds += part.StallSeconds
	t.addStalls(part.Stalls...)
	t.LowestGapCount += part.LowestGapCount
	t.DelegateGapCount += part.DelegateGapCount
	t.UploadAttemptCount += part.UploadAttemptCount
	t.WorkerFaults = append(t.WorkerFaults, part.WorkerFaults...)
	// Every part records every fault.
	if len(t.Faults) == 0 {
		t.Faults = slices.Clone(part.Faults)
	}
	return nil
}

// Truncate removes the seconds from duration on, for a run that was stopped.
func (t *Totals) Truncate(duration time.Duration) {
	t.Duration = min(t.Duration, duration)
	t.Seconds = t.Seconds[:(t.Duration+time.Second-1)/time.Second]
}

func (s *SecondTotals) add(other SecondTotals) {
	s.SegmentCount += other.SegmentCount
	s.MaxSourcePublish = max(s.MaxSourcePublish, other.MaxSourcePublish)
	s.InversionCount += other.InversionCount
	s.TransitionCount += other.TransitionCount
	s.PublishedPixels += other.PublishedPixels
	s.PlaylistSeconds += other.PlaylistSeconds
	for index, counts := range other.Renditions {
		s.Renditions[index].add(counts)
	}
}

func (s *SecondTotals) sumRenditions() (sum Counts) {
	for _, counts := range s.Renditions {
		sum.add(counts)
	}
	return sum
}

// divide returns 0 for an empty denominator, because JSON has no NaN.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
