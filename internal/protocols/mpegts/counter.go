package mpegts

import "bytes"

// packetCounter follows the continuity counter of one PID.
type packetCounter struct {
	payload []byte // Of the latest packet; empty before the first.
	storage [maxPayloadSize]byte
}

// acceptPacket records a packet's counter in pid, unless the packet duplicates the previous one
// (ISO/IEC 13818-1, 2.4.3.3). The counter alone does not show that: it also repeats after a loss or a splice.
func (c *packetCounter) acceptPacket(pid *PID, counter uint8, payload []byte) bool {
	nextCounter := (counter + 1) & counterMask
	if len(c.payload) == 0 {
		pid.FirstCounter = counter
	} else if nextCounter == pid.NextCounter && bytes.Equal(payload, c.payload) {
		return false
	}
	pid.NextCounter, c.payload = nextCounter, payload
	return true
}

// detachPayload must be called before the memory of the latest packet is reused.
func (c *packetCounter) detachPayload() { c.payload = c.storage[:copy(c.storage[:], c.payload)] }
