package history

import (
	"fmt"
	"time"
)

// Rendition describes one step of the ladder.
type Rendition struct {
	Name string
	// Width and Height are compared with the Claim of a fetched object, unless they are 0.
	Width, Height int
}

// State is what became of one rendition of a source segment.
type State uint8

// The states of an entry.
const (
	Unobserved State = iota // No response contained the entry.
	Published
	Shed
	Missed // A gap with reason deadline.
	Input  // A gap with reason input.
)

// String returns the name of the state.
func (s State) String() string {
	return [...]string{"unobserved", "published", "shed", "missed", "input"}[s]
}

// SegmentOutcome is what became of one saved source segment.
type SegmentOutcome struct {
	Channel    string
	Sequence   int64
	Duration   time.Duration  // Media duration.
	UploadedAt time.Duration  // End of the first upload attempt.
	SavedAt    time.Duration  // First evidence of the save: the acknowledgement or the listing.
	ListedAt   time.Duration  // First sight in the source playlist; 0 if there was none.
	Entries    []EntryOutcome // One for each rendition that applies to the source, lowest first.
}

// EntryOutcome is what became of one rendition of a source segment.
type EntryOutcome struct {
	State    State
	Pixels   int64         // Output pixels of the rendition, whatever its State.
	ListedAt time.Duration // First sight in the playlist; 0 if Unobserved.
	// ResultAt is the start of the accepted result upload; 0 if it is not known.
	ResultAt time.Duration
	// AssignedAt is when a worker first received the job; 0 if it is not known.
	AssignedAt time.Duration
	// PublishedShare is, for a Missed entry with parts, the share of its duration that has the rendition's own pictures.
	PublishedShare float64
}

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise     string  `json:"promise"` // saved, append-only, gaps or shed-order.
	Kind        string  `json:"kind"`
	Channel     string  `json:"channel,omitempty"`
	Rendition   string  `json:"rendition,omitempty"`
	Sequence    int64   `json:"sequence"`
	TimeSeconds float64 `json:"time_seconds"`
	Evidence    string  `json:"evidence"`
}

// String returns the violation as one line.
func (v Violation) String() string {
	return fmt.Sprintf("%.3fs %s/%s %s/%s #%d: %s", v.TimeSeconds, v.Promise, v.Kind, v.Channel, v.Rendition, v.Sequence, v.Evidence)
}

// Verdict is the conclusion of a checker about a whole run.
type Verdict struct {
	Violations []Violation      // The first few of each kind, by time.
	KindCounts map[string]int64 // All violations, by kind.
	Coverage   Coverage
}

// Coverage counts what a checker has seen, and what it could not decide.
type Coverage struct {
	UploadCount   int64 `json:"uploads"`
	PlaylistCount int64 `json:"playlist_responses"`
	FetchCount    int64 `json:"object_fetches"`
	ResultCount   int64 `json:"result_uploads"`
	SegmentCount  int64 `json:"segments_checked"`
	ObjectCount   int64 `json:"objects_checked"`
	PartCount     int64 `json:"parts_checked"`
	// RenditionPartCount counts the parts of renditions whose bytes were checked, and GapPartCount those that had missed their deadline.
	RenditionPartCount int64 `json:"rendition_parts_checked"`
	GapPartCount       int64 `json:"rendition_parts_missed"`
	// DroppedPartCount counts the missed parts that a worker had sent in time, while no fault was recorded.
	DroppedPartCount int64 `json:"rendition_parts_dropped"`
	// RecordedCount counts the saved segments that were looked for in recordings.
	RecordedCount  int64 `json:"recorded_segments_checked,omitempty"`
	ViolationCount int64 `json:"violations"`
	// InconclusiveCount counts entries that were first seen after their time limit, or never, while
	// no request showed that they were absent at the limit.
	InconclusiveCount int64 `json:"inconclusive_entries"`
}

// Add adds the counts of other.
func (c *Coverage) Add(other Coverage) {
	c.UploadCount += other.UploadCount
	c.RecordedCount += other.RecordedCount
	c.PlaylistCount += other.PlaylistCount
	c.FetchCount += other.FetchCount
	c.ResultCount += other.ResultCount
	c.SegmentCount += other.SegmentCount
	c.ObjectCount += other.ObjectCount
	c.PartCount += other.PartCount
	c.RenditionPartCount += other.RenditionPartCount
	c.GapPartCount += other.GapPartCount
	c.DroppedPartCount += other.DroppedPartCount
	c.ViolationCount += other.ViolationCount
	c.InconclusiveCount += other.InconclusiveCount
}
