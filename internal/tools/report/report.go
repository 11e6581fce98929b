// Package report computes the figures of a bench or sim run from the outcomes that clients saw,
// and renders them as JSON, text and HTML. docs/checker.md defines each field.
package report

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const reportVersion = 1

// Settings states what was run, and what was scaled, sampled or simulated.
type Settings struct {
	Tool         string  `json:"tool"` // bench or sim.
	Scenario     string  `json:"scenario"`
	Seed         int64   `json:"seed"`
	Policy       string  `json:"policy,omitempty"`
	Scale        float64 `json:"scale"`
	PayloadScale float64 `json:"payload_scale,omitempty"`
	ViewerSample float64 `json:"viewer_sample,omitempty"`
	Encoder      string  `json:"encoder"`
}

// Report holds the figures of one run.
type Report struct {
	Version int `json:"version"`
	Settings
	DurationSeconds float64 `json:"duration_seconds"`
	// Shares and rates cover the source segments saved in [MeasuredFromSecond, MeasuredToSecond).
	MeasuredFromSecond int `json:"measured_from_second"`
	MeasuredToSecond   int `json:"measured_to_second"`

	Violations      []history.Violation `json:"violations"`
	ViolationCounts map[string]int64    `json:"violation_counts,omitempty"`

	CapacityShare        float64              `json:"capacity_share"`
	MissedShare          float64              `json:"missed_share"`
	InversionShare       float64              `json:"inversion_share"`
	TransitionsPerMinute float64              `json:"transitions_per_minute"`
	RenditionNames       []string             `json:"rendition_names"` // Lowest first.
	Renditions           map[string]Rendition `json:"renditions"`
	SourceSegmentCount   int64                `json:"source_segments"`
	AppendIntervalMsMax  int64                `json:"append_interval_ms_max"`
	JobsPerSecond        float64              `json:"jobs_per_second"`
	// AttemptsPerSegment and FetchesPerSegment cover the whole run of a simulation. A slice fetches a share of its source.
	AttemptsPerSegment float64  `json:"attempts_per_segment,omitempty"`
	FetchesPerSegment  float64  `json:"fetches_per_segment,omitempty"`
	Efforts            *Efforts `json:"efforts,omitempty"` // Set for a simulation with economy or slow settings.

	*ClusterFigures // Nil for a simulation.

	Events   []Event `json:"events,omitempty"`
	Timeline []Row   `json:"timeline"`
}

// ClusterFigures holds the figures that need real servers.
type ClusterFigures struct {
	SourcePublishMsP99     int64   `json:"source_publish_ms_p99"`
	SourcePublishMsMax     int64   `json:"source_publish_ms_max"`
	ResultListingMsP99     int64   `json:"result_listing_ms_p99"`
	ResultListingMsMax     int64   `json:"result_listing_ms_max"`
	StallSeconds           float64 `json:"stall_seconds"`
	Stalls                 []Stall `json:"stalls,omitempty"`
	ViewerDelayMsP50       int64   `json:"viewer_delay_ms_p50"`
	ViewerDelayMsP99       int64   `json:"viewer_delay_ms_p99"`
	LowestGapCount         int64   `json:"lowest_gaps_without_owner_failure"`
	DelegateGapCount       int64   `json:"lowest_gaps_at_delegate_failure"`
	SaturatedSeconds       int     `json:"saturated_seconds"`
	StorageWritesPerSecond float64 `json:"storage_writes_per_second"`
	ServerCPUMsPerSegment  float64 `json:"server_cpu_ms_per_segment"`
	ServerSentMBPerSegment float64 `json:"server_sent_mb_per_segment"`
	ServerRSSMBMax         float64 `json:"server_rss_mb_max"`

	Phases map[Phase]PhaseFigures `json:"phases_ms"`

	UploadAttemptCount    int64            `json:"upload_attempts"`
	FailedUploadCount     int64            `json:"failed_upload_attempts"`
	FailedUploadsByStatus map[int]int64    `json:"failed_upload_attempts_by_status"`
	Faults                []Fault          `json:"faults,omitempty"`
	Verification          *Verification    `json:"verification,omitempty"` // Nil if no worker was wrong or removed.
	Coverage              history.Coverage `json:"coverage"`
}

// Event is an event of the scenario.
type Event struct {
	StartSeconds []float64 `json:"start_seconds"` // One for each repetition.
	Description  string    `json:"description"`
}

// listEvents returns the scenario's events, and then the faults that they caused on named servers.
func (r *Report) listEvents() []Event {
	events := slices.Clone(r.Events)
	if r.ClusterFigures != nil {
		for _, fault := range r.Faults {
			if !fault.IsRecovery {
				events = append(events, Event{[]float64{fault.TimeSeconds}, fault.Action + " " + fault.Server})
			}
		}
	}
	return events
}

// Fault is a server fault or its recovery.
type Fault struct {
	TimeSeconds float64 `json:"time_seconds"`
	Server      string  `json:"server"`
	Action      string  `json:"action"`
	IsRecovery  bool    `json:"recovery,omitempty"`
}

// Rendition holds the figures of one rendition.
type Rendition struct {
	Counts
	PublishMsP99 int64 `json:"publish_ms_p99"`
}

// Row describes one second of the run, and the source segments that were saved in it.
type Row struct {
	Second             int     `json:"second"`
	Capacity           float64 `json:"capacity"` // Pixels per second, as are Demand and PublishedPixels.
	Demand             float64 `json:"demand"`
	PublishedPixels    float64 `json:"published_pixels"`
	SourceSegmentCount int64   `json:"source_segments"`
	SourcePublishMsMax int64   `json:"source_publish_ms_max,omitempty"`
	MissedShare        float64 `json:"missed_share"`
	// MissedShareOnward covers this second and all later ones before MeasuredToSecond.
	MissedShareOnward float64           `json:"missed_share_onward"`
	Renditions        map[string]Counts `json:"renditions"`
}

// ListGapSeconds returns the seconds in which a segment was saved that has a gap in the named rendition.
func (r *Report) ListGapSeconds(rendition string) (seconds []int) {
	for _, row := range r.Timeline {
		if counts := row.Renditions[rendition]; counts.Missed+counts.Shed > 0 {
			seconds = append(seconds, row.Second)
		}
	}
	return seconds
}

// WriteJSON writes the report as indented JSON.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
