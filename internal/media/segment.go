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

// Format holds the properties of a source that change only at a discontinuity.
type Format struct {
	Width      int     `json:"width"`
	Height     int     `json:"height"`
	FrameRate  float64 `json:"frame_rate"`            // Nominal frames per second.
	VideoCodec string  `json:"video_codec"`           // RFC 6381 name, such as avc1.64002a.
	AudioCodec string  `json:"audio_codec,omitempty"` // RFC 6381 name; empty without audio.
}

// CodeFields implements wire.Message.
func (f *Format) CodeFields(c *wire.Codec) {
	wire.Int(c, &f.Width)
	wire.Int(c, &f.Height)
	wire.Float(c, &f.FrameRate)
	wire.Bytes(c, &f.VideoCodec)
	wire.Bytes(c, &f.AudioCodec)
}

// SegmentInfo describes one source segment.
type SegmentInfo struct {
	Format
	Duration   time.Duration `json:"duration"` // In (0, MaxSegmentDuration].
	FrameCount int           `json:"frame_count"`
	// StartTicks is the first video DTS on the 33-bit, 90 kHz MPEG-TS clock; 0 for an opaque segment.
	StartTicks int64 `json:"start_ticks"`
	// Dependent is set if the segment starts inside a GOP, so that decoding needs the previous
	// segments back to one that is not dependent.
	Dependent bool `json:"dependent,omitempty"`
	// Opaque is set if the bytes are not MPEG-TS. Only the synthetic encoder accepts them.
	Opaque bool `json:"opaque,omitempty"`
	// Keyframes tells where a time slice can start without decoding earlier frames.
	Keyframes Keyframes `json:"-"`
}

// CodeFields implements wire.Message.
func (s *SegmentInfo) CodeFields(c *wire.Codec) {
	s.Format.CodeFields(c)
	wire.Int(c, &s.Duration)
	wire.Int(c, &s.FrameCount)
	wire.Int(c, &s.StartTicks)
	wire.Bool(c, &s.Dependent)
	wire.Bool(c, &s.Opaque)
	if c.Version() >= 2 {
		s.Keyframes.CodeFields(c)
	}
}
