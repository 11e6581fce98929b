package channel

// Health describes how a live channel's source has arrived in about the last 20 s.
type Health struct {
	// ArrivalRate is the seconds of media that arrive in a second. It is 0 before the second segment.
	ArrivalRate float64 `json:"arrival_rate"`
	Bitrate     int     `json:"bitrate"`
	// FrameRate counts the frames that have arrived, per second of media.
	FrameRate        float64 `json:"frame_rate"`
	NominalFrameRate float64 `json:"nominal_frame_rate"`
	// DroppedFrameCount is the number of frames that the nominal rate implies, and that have not arrived.
	DroppedFrameCount  int     `json:"dropped_frames"`
	DiscontinuityCount int     `json:"discontinuities"`
	MeasuredSeconds    float64 `json:"measured_seconds"` // Of media.
	SilenceSeconds     float64 `json:"silence_seconds"`  // Since the last segment.
	Pace               Pace    `json:"pace,omitempty"`
}

// Pace compares a source's arrival with real time.
type Pace string

// Values of Pace.
const (
	// PaceSteady means that the latest segments arrived in time.
	PaceSteady Pace = "steady"
	// PaceUncertain follows the first segment or a single stall.
	PaceUncertain Pace = "uncertain"
	// PaceStarving means that viewers stall: the source is silent, or repeatedly slow.
	PaceStarving Pace = "starving"
)

// Publisher is the source of a live channel.
type Publisher struct {
	ID              ID
	Name, Broadcast string
	Health
	// OwnerKey has the revision Epoch in the store while the server that measured Health owns the channel.
	OwnerKey string
	Epoch    int64
}

// Event types about a publisher.
const (
	// EventStarving and EventRecovered alternate. EventEnded also ends a starvation.
	EventStarving  = "publisher.starving"
	EventRecovered = "publisher.recovered"
	EventRefused   = "publisher.refused"
)
