package srt

import (
	"bytes"

	"github.com/datarhei/gosrt/packet"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// aligner joins SRT payloads into whole transport packets. SRT skips a packet that is too late, and
// a payload need not be a multiple of mpegts.PacketSize, so the stream may resume at any byte.
type aligner struct {
	unread       bytes.Buffer // Ends with partialSize bytes of an incomplete transport packet.
	partialSize  int
	nextSequence uint32
	hasStarted   bool
}

func (a *aligner) getReadableSize() int { return a.unread.Len() - a.partialSize }

func (a *aligner) writePayload(sequence uint32, payload []byte) {
	if a.hasStarted && sequence != a.nextSequence {
		a.unread.Truncate(a.getReadableSize())
		a.partialSize = 0
		if payload = skipToPacketStart(payload); len(payload) == 0 {
			return // The next payload is searched too, because nextSequence stays behind.
		}
	}
	a.unread.Write(payload)
	a.partialSize = (a.partialSize + len(payload)) % mpegts.PacketSize
	a.nextSequence, a.hasStarted = (sequence+1)&packet.MAX_SEQUENCENUMBER, true
}

// skipToPacketStart returns payload from the first offset at which every transport packet has a sync byte.
func skipToPacketStart(payload []byte) []byte {
	for start := range min(len(payload), mpegts.PacketSize) {
		offset := start
		for offset < len(payload) && payload[offset] == mpegts.SyncByte {
			offset += mpegts.PacketSize
		}
		if offset >= len(payload) {
			return payload[start:]
		}
	}
	return nil
}
