package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	// syncWindowSize is enough to test every offset in one packet for three sync bytes in a row.
	syncWindowSize = 3 * PacketSize
	// The search for a packet gives up after these many bytes.
	maxLeadingJunkSize = 1 << 10
	maxJunkSize        = 1 << 20
)

// readPackets reads the packets in data, skips the bytes between them, and returns the bytes on which
// it cannot decide yet. A packet is read only once the byte after it is known: a stray byte may equal
// the sync byte.
func (d *Demuxer) readPackets(data []byte, isFinal bool) (rest []byte, err error) {
	for len(data) > 0 && err == nil {
		isExpected := d.junkSize == 0 && data[0] == SyncByte
		size := 0
		switch {
		case isExpected && len(data) > PacketSize && data[PacketSize] == SyncByte:
		case isExpected && len(data) < PacketSize, len(data) < syncWindowSize && !isFinal:
			return data, nil
		default:
			size = d.measureJunk(data, isExpected)
		}
		if size == 0 {
			d.junkSize, size = 0, PacketSize
			err = d.readPacket((*[PacketSize]byte)(data))
		} else {
			err = d.skipJunk(size)
		}
		data, d.offset = data[size:], d.offset+int64(size)
	}
	return data, err
}

// measureJunk returns how many leading bytes belong to no complete packet.
func (d *Demuxer) measureJunk(data []byte, isExpected bool) int {
	if !isExpected && !d.isPacketStart(data) {
		if index := bytes.IndexByte(data[1:], SyncByte); index >= 0 {
			return 1 + index
		}
		return len(data)
	}
	for offset := 1; offset < PacketSize && isExpected; offset++ {
		if d.isPacketStart(data[offset:]) {
			return offset
		}
	}
	return 0
}

// isPacketStart reports whether data starts with the packet that a track expects next, or with a
// run of packets that has three sync bytes or ends the stream.
func (d *Demuxer) isPacketStart(data []byte) bool {
	if len(data) < PacketSize || data[0] != SyncByte {
		return false
	}
	for _, pid := range []PID{d.layout.Video, d.layout.Audio} {
		if pid.Number != 0 && pid.Number == binary.BigEndian.Uint16(data[1:])&pidMask && pid.NextCounter == data[3]&counterMask {
			return true
		}
	}
	for offset := PacketSize; offset < syncWindowSize && offset != len(data); offset += PacketSize {
		if offset > len(data) || data[offset] != SyncByte {
			return false
		}
	}
	return true
}

func (d *Demuxer) skipJunk(size int) error {
	d.junkSize, d.hasJunk = d.junkSize+size, true
	if d.junkSize > maxJunkSize || d.layout.PMT.Number == 0 && d.junkSize > maxLeadingJunkSize {
		return d.newSyncError()
	}
	return nil
}

func (d *Demuxer) newSyncError() error {
	return fmt.Errorf("%w: %d bytes hold no %d-byte packet with the sync byte 0x%02x", ErrNotMPEGTS, d.junkSize, PacketSize, SyncByte)
}
