package mpegts

import (
	"encoding/binary"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ExtractAudio returns a segment or part without its video track. The audio keeps its timestamps and
// continuity counters, so the results of consecutive segments are continuous. Without audio, it has only the tables.
func ExtractAudio(data []byte) ([]byte, error) {
	var collector audioCollector
	demuxer := NewDemuxer(&collector)
	if _, err := demuxer.Write(data); err != nil {
		return nil, err
	} else if err := demuxer.Flush(); err != nil {
		return nil, err
	}
	layout := demuxer.layout
	if layout.Video = (PID{}); layout.Audio.Number == 0 {
		layout.Audio = NewLayout(0, true).Audio
	}
	return Mux(nil, Stream{Layout: layout, Audio: collector.stream.Audio}), nil
}

// audioCollector copies no video.
type audioCollector struct{ frameCollector }

func (*audioCollector) WriteVideo(media.Sample) error { return nil }

// ExtractPartAudio is ExtractAudio for a part, or for a segment that consists of parts. Its result for the segment is the
// concatenation of its results for the parts, because it starts again wherever a part can begin.
func ExtractPartAudio(data []byte) (audio []byte, _ error) {
	start, hasTables := 0, false
	for offset := 0; offset+2*PacketSize <= len(data); offset += PacketSize {
		if !canStartPart(data[offset:]) {
			continue
		}
		if hasTables {
			piece, err := ExtractAudio(data[start:offset])
			if err != nil {
				return nil, err
			}
			audio, start = append(audio, piece...), offset
		}
		hasTables = true
	}
	last, err := ExtractAudio(data[start:])
	return append(audio, last...), err
}

// HasOwnTables reports whether data starts with the tables of NewLayout, which Mux repeats only for another part.
// Other muxers repeat theirs so often that ExtractPartAudio would inflate the audio.
func HasOwnTables(data []byte) bool {
	return len(data) >= 2*PacketSize && getPID(data) == patPID && getPID(data[PacketSize:]) == NewLayout(0, true).PMT.Number
}

func getPID(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[1:]) & pidMask }

// canStartPart reports whether data, which has at least two packets, starts with PAT and PMT, and continues no frame of its two tracks.
func canStartPart(data []byte) bool {
	const startFlag, pmtTableOffset, firstTrackPID, nullPID = 0x40, PacketSize + 5, 0x20, pidMask
	if getPID(data) != patPID || data[PacketSize+1]&startFlag == 0 || data[pmtTableOffset] != tableIDPMT {
		return false
	}
	for seen := []uint16{getPID(data[PacketSize:])}; len(data) >= PacketSize && len(seen) < 3; data = data[PacketSize:] {
		if pid := getPID(data); pid >= firstTrackPID && pid != nullPID && !slices.Contains(seen, pid) {
			if seen = append(seen, pid); data[1]&startFlag == 0 {
				return false
			}
		}
	}
	return true
}
