package store

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A log file consists of pages:
//
//	locator | batch | batch | ... | summary | stale bytes
//	batch:  header that lists the batch's entries, small objects (packed), large objects (page-aligned)
//
// The locator and the summary are written when the file is sealed. The summary is a header that
// lists all entries, and the locator is a header that gives the summary's position.
//
//	header: magic (4 bytes) | body length (4) | checksum (8) | body
//
// The checksum's seed is the header's offset plus a random salt from the file's name. Recycling
// renames the file, which invalidates all its old headers at once, and an object's content cannot
// imitate a header.
const (
	formatVersion = 1
	headerMagic   = "SPCL"
	prefixSize    = 16
	pageSize      = buffer.Alignment
	maxEntrySize  = 56 + 8 // Encoded, at most: an object.Ref and an offset.
	// Objects smaller than packingLimit are copied behind the header instead of being padded to pages.
	packingLimit = 32 << 10
)

// fileID names one use of a log file. A higher sequence number has the newer copy of an object.
type fileID struct{ sequence, salt uint64 }

const fileNameFormat = "%016x-%016x.log"

func (id fileID) String() string { return fmt.Sprintf(fileNameFormat, id.sequence, id.salt) }

func parseFileName(name string) (id fileID, ok bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id.sequence, &id.salt)
	return id, err == nil && id.String() == name
}

type entry struct {
	object.Ref
	offset int
}

type header struct {
	entries                    []entry
	summaryOffset, summarySize int // Only in the locator.
}

func (h *header) CodeFields(c *wire.Codec) {
	wire.Int(c, &h.summaryOffset)
	wire.Int(c, &h.summarySize)
	wire.Slice(c, &h.entries, func(e *entry, c *wire.Codec) {
		e.CodeFields(c)
		wire.Int(c, &e.offset)
	})
}

// getMaxHeaderSize bounds the encoded size of a header with entryCount entries.
func getMaxHeaderSize(entryCount int) int { return prefixSize + 32 + entryCount*maxEntrySize }

// encodeHeader writes h at the start of destination, which has getMaxHeaderSize bytes or more.
func encodeHeader(destination []byte, id fileID, offset int, h *header) {
	body := wire.Append(destination[prefixSize:prefixSize], formatVersion, h)
	copy(destination, headerMagic)
	binary.LittleEndian.PutUint32(destination[4:], uint32(len(body)))
	binary.LittleEndian.PutUint64(destination[8:], xxh3.HashSeed(body, id.salt+uint64(offset)))
}

// decodeHeader returns the header at the start of data, or nil if there is no intact one. An intact
// header of an unknown format is an error, so that an older program never discards newer data.
func decodeHeader(data []byte, id fileID, offset int) (*header, error) {
	if len(data) < prefixSize || string(data[:4]) != headerMagic {
		return nil, nil
	}
	length := int(binary.LittleEndian.Uint32(data[4:]))
	if length > len(data)-prefixSize {
		return nil, nil
	}
	body := data[prefixSize : prefixSize+length]
	if xxh3.HashSeed(body, id.salt+uint64(offset)) != binary.LittleEndian.Uint64(data[8:]) {
		return nil, nil
	}
	h := &header{}
	if err := wire.Decode(body, formatVersion, h); err != nil {
		return nil, fmt.Errorf("header at offset %d: %w", offset, err)
	}
	return h, nil
}
