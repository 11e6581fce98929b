package report

// Efforts says how the encoder's efforts were divided in the measured part of a run.
type Efforts struct {
	Economy EffortShare `json:"economy"`
	Slow    EffortShare `json:"slow"`
	// ChangesPerMinute counts, per channel, the segments whose effort differs from the previous one's.
	ChangesPerMinute float64 `json:"changes_per_minute"`
	// SlowKeptShare is the part of the slow segments that workers were given with that effort, and SlowSliceCount the mean slices of one.
	SlowKeptShare  float64 `json:"slow_kept_share"`
	SlowSliceCount float64 `json:"slow_slice_count"`
}

// EffortShare is the share of the segments for which one effort was selected, and that share weighted by their viewers.
type EffortShare struct {
	Segments float64 `json:"segments"`
	Viewers  float64 `json:"viewers"`
}
