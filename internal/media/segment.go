// Package media describes source segments and the ladder of renditions made from them.
package media

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// TargetDuration is the nominal segment duration and the EXT-X-TARGETDURATION of every playlist.
	TargetDuration = 4 * time.Second
	// MaxSegmentDuration is the longest duration that rounds to TargetDuration (RFC 8216, 4.3.3.1).
	MaxSegmentDuration = 4499 * time.Millisecond
	// MaxSegmentSize is the largest source or rendition segment, in bytes.
	MaxSegmentSize = 32 << 20
	// MaxBitrate is the highest setting of a publisher's encoder, in bits per second.
	MaxBitrate = 50_000_000
	// MaxSegmentBitrate adds a fifth for audio, the container and the error of the encoder's rate control.
	MaxSegmentBitrate = MaxBitrate * 6 / 5
	// MinDimension is the shortest side of a source or rendition picture.
	MinDimension = 16
)

// SegmentInfo describes one source segment.
type SegmentInfo struct {
	Format
	Duration   time.Duration `json:"duration"` // In (0, MaxSegmentDuration].
	FrameCount int           `json:"frame_count"`
	// StartTicks is the first video DTS on the 33-bit, 90 kHz MPEG-TS clock; 0 for an opaque segment.
	StartTicks int64 `json:"start_ticks"`
	// Dependent is set if the segment does not start with an IDR picture, so that decoding needs the
	// previous segments back to one for which IsDecodingStart holds.
	Dependent bool `json:"dependent,omitempty"`
	// Opaque is set if the bytes are not MPEG-TS. Only the synthetic encoder accepts them.
	Opaque bool `json:"opaque,omitempty"`
	// Keyframes tells where a time slice can start without decoding earlier frames.
	Keyframes Keyframes `json:"keyframes,omitzero"`
	// Recovers is set on a Dependent segment that starts at a recovery point and outlasts the recovery.
	Recovers bool `json:"recovers,omitempty"`
	// EndsInGOP is set if the next segment is known to be Dependent.
	EndsInGOP bool `json:"ends_in_gop,omitempty"`
	// VideoSize is the number of H.264 bytes, or 0 if it is unknown.
	VideoSize int `json:"video_size,omitempty"`
}

// IsDecodingStart reports whether later segments can be decoded without the segments before this one.
func (s *SegmentInfo) IsDecodingStart() bool { return !s.Dependent || s.Recovers }

// CodeFields implements wire.Message.
func (s *SegmentInfo) CodeFields(c *wire.Codec) {
	s.Format.CodeFields(c)
	wire.Int(c, &s.Duration)
	wire.Int(c, &s.FrameCount)
	wire.Int(c, &s.StartTicks)
	wire.Bool(c, &s.Dependent)
	wire.Bool(c, &s.Opaque)
	if c.Version() >= 2 {
		wire.Bool(c, &s.Recovers)
		wire.Bool(c, &s.EndsInGOP)
		wire.Int(c, &s.VideoSize)
		s.Keyframes.CodeFields(c)
	}
}
