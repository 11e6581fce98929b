// Package channel defines a channel's identity, settings and input status.
package channel

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Errors of channel lookup and publisher authentication.
var (
	ErrNotFound   = errors.New("channel does not exist")
	ErrGone       = errors.New("channel is disabled or deleted")
	ErrInvalidKey = errors.New("stream key is missing or wrong")
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

// ValidateName checks a channel, broadcast, pool or worker name; parameter names it in the error.
func ValidateName(parameter, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s name %.80q must have 1 to 64 letters, digits, '_', '.' or '-', and not start with '.' or '-'", parameter, name)
	}
	return nil
}

// ID is drawn at random when a channel is created or restored, so a recreated channel shares no
// state and no URI with its predecessor. It is never 0.
type ID uint64

// GetShard returns the index of the shard that holds the channel's playlists.
func (id ID) GetShard(shardCount int) int { return int(uint64(id) % uint64(shardCount)) }

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("channel ID is %.80q, expected 16 hex digits", text)
	}
	return ID(value), nil
}

// Channel holds the settings that the site controls.
type Channel struct {
	ID       ID
	Name     string
	Viewers  int
	Priority int // A higher value is shed later.
	// Protected channels are shed only after every other channel has lost all but its lowest rendition.
	Protected bool
	Disabled  bool
	Features
	// BanEndRevision is the revision at which the latest ban was lifted, or 0. Older objects stay hidden.
	BanEndRevision int64
	// IsRecreated says that the channel replaced one of its name that was deleted at most a day before.
	IsRecreated bool
	// PredecessorID is the ID of that channel, or 0.
	PredecessorID ID
	// PredecessorDeletedAt is the time of that deletion in Unix seconds, or 0.
	PredecessorDeletedAt int64
	SignedMedia          SignedMedia
	// FormerIDs are the IDs, as text, that the channel had before restores. The slice is never modified.
	FormerIDs []string
	// KeyHash is the hexadecimal SHA-256 of the stream key.
	KeyHash string
}

// GetKeyID identifies the stream key in calls between servers.
func (c *Channel) GetKeyID() string { return c.KeyHash[:min(len(c.KeyHash), 16)] }

// InputStatus is what ingest last observed about a channel's publisher.
type InputStatus struct {
	Protocol string `json:"protocol,omitempty"` // http, mpegts, rtmp, rtmps or srt.
	Server   string `json:"server,omitempty"`
	media.Format
	Bitrate                 int     `json:"bitrate"` // Bits per second.
	KeyframeIntervalSeconds float64 `json:"keyframe_interval_seconds"`
	// IsKeyframeIntervalMinimum is set while no whole GOP of that length has been seen.
	IsKeyframeIntervalMinimum bool `json:"keyframe_interval_is_minimum,omitempty"`
	// SlowArrivalRate is the seconds of media that arrive in a second, if that is below 0.9, and otherwise 0.
	SlowArrivalRate float64 `json:"slow_arrival_rate,omitempty"`
	// LatencyMode is that of the newest segment. If it is not the broadcast's, a warning says why.
	LatencyMode LatencyMode `json:"latency_mode,omitempty"`
	Warnings    []string    `json:"warnings,omitempty"`
}

// Disconnect says why a publisher was last disconnected or refused.
type Disconnect struct {
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	// Broadcast names the publisher's segments. It is empty if none of them was saved.
	Broadcast string `json:"broadcast,omitempty"`
}

// ErrOverloaded refuses a new broadcast. It may be tried again later.
var ErrOverloaded = errors.New("no capacity for a new broadcast")
