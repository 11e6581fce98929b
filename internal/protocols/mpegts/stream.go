// Package mpegts reads and writes MPEG-TS (ISO/IEC 13818-1) with one H.264 and at most one AAC track.
//
// Every ingested byte passes through this package, so it works on packets directly and allocates
// nothing per packet or frame.
package mpegts

import (
	"fmt"
	"time"
)

const (
	// PacketSize is the size of a transport packet in bytes.
	PacketSize = 188
	// SyncByte starts every transport packet.
	SyncByte = 0x47
	// TicksPerSecond is the rate of the clock of all timestamps.
	TicksPerSecond = 90_000
	// TimestampMask reduces a timestamp to the 33 bits that a stream carries.
	TimestampMask = 1<<33 - 1
	// MaxFrameSize is the largest video access unit in bytes.
	MaxFrameSize = 8 << 20

	maxPayloadSize = PacketSize - 4
	counterMask    = 0x0f
	patPID         = 0
)

// Frame is an H.264 access unit in Annex B format, or one AAC frame with its ADTS header.
type Frame struct {
	PTS, DTS   int64 // Ticks. They are equal for audio.
	Data       []byte
	IsKeyframe bool // Set for an IDR access unit.
}

// FrameWriter receives the frames of each track in decode order. It must not retain Frame.Data.
type FrameWriter interface {
	WriteVideo(Frame) error
	WriteAudio(Frame) error
}

// TrackListener is a FrameWriter that is told what a stream declares, which may be long before the
// first frame of a track.
type TrackListener interface {
	FrameWriter
	// DeclareAudio gives the number of audio tracks. config is the first one's, or zero if it is unknown.
	DeclareAudio(config AudioConfig, trackCount int)
}

// PID is a packet identifier with the range of its continuity counter in one segment.
type PID struct {
	Number uint16
	// FirstCounter is the counter of the first packet; NextCounter is the one after the last packet's.
	FirstCounter, NextCounter uint8
}

// Layout holds what two segments must share, besides timestamps and audio, so that a player can
// take either one without seeing a continuity error.
type Layout struct {
	ProgramNumber uint16
	PAT, PMT      PID
	Video         PID
	Audio         PID   // Number is 0 without an audio track.
	PCRDelay      int64 // Ticks by which the PCR precedes the video DTS.
}

// NewLayout returns the layout of the segment at index in a sequence of segments. The PIDs are
// FFmpeg's defaults. Each segment has one PAT, one PMT and a multiple of 16 packets per track.
func NewLayout(index int64, hasAudio bool) Layout {
	first, next := uint8(index&counterMask), uint8((index+1)&counterMask)
	layout := Layout{
		ProgramNumber: 1,
		PAT:           PID{Number: patPID, FirstCounter: first, NextCounter: next},
		PMT:           PID{Number: 0x1000, FirstCounter: first, NextCounter: next},
		Video:         PID{Number: 0x100},
		PCRDelay:      TicksPerSecond / 10,
	}
	if hasAudio {
		layout.Audio.Number = 0x101
	}
	return layout
}

// Stream is the content of one segment. To make a rendition that is interchangeable with a source
// segment, Demux the source, replace Video and call Mux.
type Stream struct {
	Layout       Layout
	Video, Audio []Frame
}

// UnsupportedCodecError refuses a stream because of one of its tracks.
type UnsupportedCodecError struct {
	Codec   string
	IsAudio bool
	Remedy  string // Replaces the advice to change the codec.
}

func (e *UnsupportedCodecError) Error() string {
	if e.Remedy != "" {
		return fmt.Sprintf("%s is not supported; %s", e.Codec, e.Remedy)
	}
	if e.IsAudio {
		return fmt.Sprintf("audio codec %s is not supported; send AAC (FFmpeg: -c:a aac)", e.Codec)
	}
	return fmt.Sprintf("video codec %s is not supported; send H.264 (FFmpeg: -c:v libx264 -pix_fmt yuv420p)", e.Codec)
}

// NoVideoError refuses a stream without a video track.
type NoVideoError struct {
	AudioCodec string // Empty if there is no audio either.
}

func (e *NoVideoError) Error() string {
	if e.AudioCodec == "" {
		return "stream has no H.264 video"
	}
	return fmt.Sprintf("audio only (%s) is not supported; add an H.264 video track", e.AudioCodec)
}

// UnwrapTimestamp returns the value nearest to reference that equals timestamp in its low 33 bits.
func UnwrapTimestamp(timestamp, reference int64) int64 {
	return reference + (timestamp-reference)<<31>>31
}

// ConvertToDuration converts ticks, rounding to the nearest nanosecond.
func ConvertToDuration(ticks int64) time.Duration { return time.Duration((ticks*100_000 + 4) / 9) }

// ConvertToTicks converts a duration, rounding to the nearest tick.
func ConvertToTicks(duration time.Duration) int64 { return (int64(duration)*9 + 50_000) / 100_000 }
