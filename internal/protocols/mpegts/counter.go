package mpegts

import "bytes"

// packetCounter follows the continuity counter of one PID.
type packetCounter struct {
	payload []byte // Of the latest packet; empty before the first.
	storage [maxPayloadSize]byte
	// continuedCount and skippedCount are the packets whose counter did and did not follow the previous one.
	continuedCount, skippedCount int
	// followsLoss is set if the latest packet's counter has skipped, and most have not. Some muxers do not count at all.
	followsLoss bool
	isContinued bool // The latest packet's counter has followed the previous one.
}

// acceptPacket records a packet's counter in pid, unless the packet duplicates the previous one
// (ISO/IEC 13818-1, 2.4.3.3). The counter alone does not show that: it also repeats after a loss or a splice.
func (c *packetCounter) acceptPacket(pid *PID, counter uint8, payload []byte) bool {
	nextCounter := (counter + 1) & counterMask
	switch c.followsLoss, c.isContinued = false, counter == pid.NextCounter; {
	case len(c.payload) == 0:
		pid.FirstCounter = counter
	case c.isContinued:
		c.continuedCount++
	case nextCounter == pid.NextCounter && bytes.Equal(payload, c.payload):
		return false
	default:
		c.skippedCount++
		c.followsLoss = c.continuedCount > 2*c.skippedCount
	}
	pid.NextCounter, c.payload = nextCounter, payload
	return true
}

// detachPayload must be called before the memory of the latest packet is reused.
func (c *packetCounter) detachPayload() { c.payload = c.storage[:copy(c.storage[:], c.payload)] }
