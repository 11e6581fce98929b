package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// sectionReader reassembles the sections of one table on one PID (ISO/IEC 13818-1, 2.4.4).
type sectionReader struct {
	tableID byte
	// emit receives each section that is intact and applicable, unless it repeats the previous one.
	emit func(section []byte) error

	partial, previous []byte
}

// readPayload takes a packet's payload. In one that starts a section, pointer_field counts the bytes
// that end the section before.
func (r *sectionReader) readPayload(payload []byte, isStart bool) error {
	ending, starting := payload, []byte(nil)
	if isStart {
		offset := min(len(payload), 1+int(payload[0]))
		ending, starting = payload[1:offset], payload[offset:]
	}
	if len(r.partial) > 0 && len(ending) > 0 {
		if err := r.readSections(append(r.partial, ending...)); err != nil {
			return err
		}
	}
	if !isStart {
		return nil
	}
	return r.readSections(starting)
}

// readSections reads consecutive sections up to the stuffing, and keeps an incomplete last one.
func (r *sectionReader) readSections(data []byte) error {
	const lengthEnd, stuffingByte = 3, 0xff
	for len(data) >= lengthEnd && data[0] != stuffingByte {
		size := lengthEnd + int(binary.BigEndian.Uint16(data[1:])&lengthMask)
		if len(data) < size {
			break
		}
		if err := r.readSection(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	if len(data) > 0 && data[0] == stuffingByte {
		data = nil
	}
	r.partial = append(r.partial[:0], data...)
	return nil
}

// readSection fails on a damaged section only if no valid one came before: tables are repeated.
func (r *sectionReader) readSection(section []byte) error {
	if section[0] != r.tableID || bytes.Equal(section, r.previous) {
		return nil
	}
	if len(section) < sectionHeaderSize+crcSize || computeCRC(section) != 0 {
		if len(r.previous) > 0 {
			return nil
		}
		return fmt.Errorf("table section with table_id %d has a wrong length or CRC", section[0])
	}
	if isCurrent := section[5]&1 != 0; !isCurrent {
		return nil
	}
	r.previous = append(r.previous[:0], section...)
	return r.emit(section)
}
