// Package mpegts reads and writes MPEG-TS (ISO/IEC 13818-1) with one H.264 and at most one AAC track.
//
// Every ingested byte passes through this package, so it works on packets directly and allocates
// nothing per packet or frame.
package mpegts

import (
	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// PacketSize is the size of a transport packet in bytes.
	PacketSize = 188
	// SyncByte starts every transport packet.
	SyncByte = 0x47
	// MaxFrameSize is the largest video access unit in bytes.
	MaxFrameSize = 8 << 20

	maxPayloadSize = PacketSize - 4
	counterMask    = 0x0f
	patPID         = 0
)

// TrackListener is a SampleWriter that is told what a stream declares, which may be long before the
// first frame of a track.
type TrackListener interface {
	media.SampleWriter
	// DeclareAudio gives the number of audio tracks. config is the first one's, or zero if it is unknown.
	DeclareAudio(config aac.AudioConfig, trackCount int)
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
		PCRDelay:      media.TicksPerSecond / 10,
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
	Video, Audio []media.Sample
}
