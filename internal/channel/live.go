package channel

import "time"

// LiveState is the JSON value of a key under LiveKeyPrefix. Release 0.3 wrote an empty value, which stands for the zero state.
type LiveState struct {
	// StartedAt is the wall clock's time at the broadcast's start. A reconnect does not change it.
	StartedAt time.Time `json:"started_at,omitzero"`
	// FirstSequence is that of the broadcast's first segment.
	FirstSequence int64 `json:"first_sequence,omitempty"`
}
