package channel

import "time"

// Metadata key prefixes that a shard owner writes in the transaction that commits the change.
const (
	// LiveKeyPrefix + ID.String() exists from EventStarted until EventEnded. Its value is a LiveState.
	LiveKeyPrefix = "v1/live/"
	// EventKeyPrefix + Event.ID holds an Event as JSON until it has been delivered.
	EventKeyPrefix = "v1/events/"
)

// FormatOfflineKey returns the key of the state that a channel has while it is in no shard's log. Its deletion removes that key.
func FormatOfflineKey(id ID) string { return "v1/offline/" + id.String() }

// Event types. A reconnect within the reconnect window causes neither.
const (
	EventStarted = "broadcast.started"
	EventEnded   = "broadcast.ended"
)

// EventRecordingReady follows once a recording is complete and listed.
const EventRecordingReady = "recording.ready"

// ReadyRecording is the subject of EventRecordingReady.
type ReadyRecording struct {
	ID              string  `json:"id"`
	DurationSeconds float64 `json:"duration_seconds"`
	PlaylistURL     string  `json:"playlist_url"`
}

// EventVersion is the format version of Event.
const EventVersion = 1

// Event is a change in whether a channel is playable, and the body of a webhook.
type Event struct {
	Version int `json:"version"`
	// ID is unique.
	ID        string    `json:"id"`
	Type      string    `json:"type"`
	Channel   string    `json:"channel"`
	Broadcast string    `json:"broadcast"`
	Time      time.Time `json:"time"` // Wall clock of the shard's owner; informational.
	// Reason explains EventStarving and EventRefused.
	Reason    string          `json:"reason,omitempty"`
	Recording *ReadyRecording `json:"recording,omitempty"`
}
