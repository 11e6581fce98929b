package synthetic

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A result is a header, pseudorandom padding and a trailer. Integers are little-endian.
//
//	offset  size  field
//	0       4     "SPSY"
//	4       4     format version
//	8       8     XXH3-64 of the source segment
//	16      4     output width
//	20      4     output height
//	24      4     frame divisor
//	28      4     size of the result in bytes
//	32      8     salt
//	size-8  8     XXH3-64 of all preceding bytes
const (
	magic         = "SPSY"
	formatVersion = 1
	saltOffset    = 32
	headerSize    = 40
	trailerSize   = 8

	// referenceBitrate is the source bitrate at which a result has its rendition's nominal bitrate.
	referenceBitrate = 6_000_000
	// paddingPeriod is the length after which the padding repeats, so that generation runs at the
	// speed of a memory copy.
	paddingPeriod = 1024
)

// computeSize returns the size of a result. It is proportional to the size of the source.
func computeSize(description encoder.Description) int {
	size := int64(description.SourceSize) * int64(description.Output.Bitrate) / referenceBitrate
	return int(min(max(size, headerSize+trailerSize), media.MaxSegmentSize))
}

// Generate returns the result for a job without spending the encoder's computation. The encoder
// uses salt 0; each other salt gives different bytes that are equally valid.
func Generate(description encoder.Description, salt uint64) []byte {
	size := computeSize(description)
	result := binary.LittleEndian.AppendUint64(appendJobHeader(make([]byte, 0, size), description), salt)

	padding := result[headerSize : size-trailerSize]
	random := rand.NewPCG(object.ComputeChecksum(result), salt)
	var period [paddingPeriod]byte
	for offset := 0; offset < min(paddingPeriod, len(padding)); offset += 8 {
		binary.LittleEndian.PutUint64(period[offset:], random.Uint64())
	}
	for filled := copy(padding, period[:]); filled < len(padding); {
		filled += copy(padding[filled:], padding[:filled])
	}

	result = result[:size-trailerSize]
	return binary.LittleEndian.AppendUint64(result, object.ComputeChecksum(result))
}

// Validate implements encoder.Validator.
func Validate(description encoder.Description, result []byte) error {
	size := computeSize(description)
	if len(result) != size {
		return fmt.Errorf("result has %d bytes, expected %d", len(result), size)
	}
	expectedHeader := appendJobHeader(make([]byte, 0, saltOffset), description)
	if !bytes.HasPrefix(result, expectedHeader) {
		return fmt.Errorf("result header is %x, expected %x for this source and rendition", result[:saltOffset], expectedHeader)
	}
	embedded := binary.LittleEndian.Uint64(result[size-trailerSize:])
	if computed := object.ComputeChecksum(result[:size-trailerSize]); computed != embedded {
		return fmt.Errorf("result has checksum %016x, but embeds %016x", computed, embedded)
	}
	return nil
}

// appendJobHeader appends the header fields that precede the salt.
func appendJobHeader(buffer []byte, description encoder.Description) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, magic...), formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, description.SourceChecksum)
	output := description.Output
	for _, field := range []int{output.Width, output.Height, output.FrameDivisor, computeSize(description)} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field))
	}
	return buffer
}
