package mpegts

import (
	"encoding/binary"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ShiftTimestamps adds ticks to every PCR, PTS and DTS of segment, in place. Mux must have written segment.
func ShiftTimestamps(segment []byte, ticks int64) {
	for packet := range slices.Chunk(segment, PacketSize) {
		if packet[1]&0x40 == 0 {
			continue
		}
		payload := packet[PacketSize-maxPayloadSize:]
		if packet[3]&0x20 != 0 {
			if payload[0] > 0 && payload[1]&pcrFlag != 0 {
				// The field's first 8 bytes are its length, its flags, the PCR's 33 bits, and 15 more bits.
				const pcrOffset = 15
				const pcrMask = media.TimestampMask << pcrOffset
				field := binary.BigEndian.Uint64(payload)
				binary.BigEndian.PutUint64(payload, field&^pcrMask|(field+uint64(ticks)<<pcrOffset)&pcrMask)
			}
			payload = payload[1+payload[0]:]
		}
		if payload[2] != 1 { // A table has no PES start code.
			continue
		}
		for field := range slices.Chunk(payload[pesFixedHeaderSize:][:payload[pesFixedHeaderSize-1]], timestampSize) {
			appendTimestamp(field[:0], field[0]>>4, parseTimestamp(field)+ticks)
		}
	}
}
