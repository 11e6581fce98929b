package channel

import (
	"cmp"
	"fmt"
)

// PlaybackPolicy says who may play a channel. The values are stored.
type PlaybackPolicy string

// Playback policies. In a channel's settings, the zero value is PlaybackPublic.
const (
	PlaybackPublic PlaybackPolicy = "public"
	// PlaybackSigned requires a playback token in every URL.
	PlaybackSigned PlaybackPolicy = "signed"
)

// DefaultLadder names the ladder of the configuration. In a channel's settings, it is the zero value.
const DefaultLadder = "default"

const (
	// minBitrateLimit rejects a value in kbit/s or Mbit/s.
	minBitrateLimit = 100_000
	maxBitrateLimit = 1_000_000_000
)

// Features holds the settings that need format version 4, because servers of release 0.3 drop them at an update.
// Each field's zero value is its default.
type Features struct {
	// LatencyMode applies from the next broadcast on. It is empty if the channel follows the cluster's default.
	LatencyMode    LatencyMode    `json:"latency_mode,omitempty"`
	Record         bool           `json:"record,omitempty"`
	PlaybackPolicy PlaybackPolicy `json:"playback_policy,omitempty"`
	// Ladder is the name of the next broadcast's ladder.
	Ladder string `json:"ladder,omitempty"`
	// MaxBitrate limits the source, in bits per second.
	MaxBitrate int `json:"max_bitrate,omitempty"`
}

// Normalize replaces the names of defaults with zero values.
func (f Features) Normalize() Features {
	if f.LatencyMode == LatencyDefault {
		f.LatencyMode = ""
	}
	if f.PlaybackPolicy == PlaybackPublic {
		f.PlaybackPolicy = ""
	}
	if f.Ladder == DefaultLadder {
		f.Ladder = ""
	}
	return f
}

// Validate checks normalized features.
func (f Features) Validate() error {
	if f.PlaybackPolicy != "" && f.PlaybackPolicy != PlaybackSigned {
		return fmt.Errorf("playback_policy is %.32q, expected %s or %s", f.PlaybackPolicy, PlaybackPublic, PlaybackSigned)
	}
	if f.MaxBitrate != 0 && (f.MaxBitrate < minBitrateLimit || f.MaxBitrate > maxBitrateLimit) {
		return fmt.Errorf("max_bitrate is %d, expected %d to %d bits per second, or 0 for no limit", f.MaxBitrate, minBitrateLimit, maxBitrateLimit)
	}
	return cmp.Or(cmp.Or(f.LatencyMode, LatencyStandard).Validate(), ValidateName("ladder", cmp.Or(f.Ladder, DefaultLadder)))
}

// IsSigned reports whether playback needs a token.
func (f Features) IsSigned() bool { return f.PlaybackPolicy == PlaybackSigned }
