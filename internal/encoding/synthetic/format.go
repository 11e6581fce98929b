package synthetic

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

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
//
// A part has the same header, its frames' share of the padding, its slice's Start and End (1 byte
// each), and its own trailer.
const (
	magic         = "SPSY"
	formatVersion = 1
	saltOffset    = 32
	headerSize    = 40
	trailerSize   = 8
	sliceSize     = 2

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

// findPaddingRange returns the range of the whole result's padding that belongs to a range of frames.
func findPaddingRange(description encoder.Description, frames media.FrameRange) (start, end int) {
	size, frameCount := computeSize(description)-headerSize-trailerSize, description.Info.FrameCount
	if frames.Count() == frameCount {
		return 0, size
	}
	return size * frames.Start / frameCount, size * frames.End / frameCount
}

// Generate returns the result or part for a description without spending the encoder's computation.
// The encoder uses salt 0; each other salt gives different bytes that are equally valid.
func Generate(description encoder.Description, salt uint64) []byte {
	start, end := findPaddingRange(description, description.Info.FindFrames(description.Slice))
	result := make([]byte, 0, headerSize+end-start+sliceSize+trailerSize)
	result = binary.LittleEndian.AppendUint64(appendJobHeader(result, description), salt)
	result = appendSlice(appendPadding(result, description, start, end), description)
	return appendChecksum(result)
}

// appendPadding appends bytes start to end of the padding, which depends on neither salt nor slice.
func appendPadding(buffer []byte, description encoder.Description, start, end int) []byte {
	unsaltedHeader := binary.LittleEndian.AppendUint64(appendJobHeader(make([]byte, 0, headerSize), description), 0)
	random := rand.NewPCG(object.ComputeChecksum(unsaltedHeader), 0)
	var period [paddingPeriod]byte
	for offset := 0; offset < min(paddingPeriod, end); offset += 8 {
		binary.LittleEndian.PutUint64(period[offset:], random.Uint64())
	}
	buffer = slices.Grow(buffer, end-start)
	padding := buffer[len(buffer) : len(buffer)+end-start]
	filled := copy(padding, period[start%paddingPeriod:])
	for filled += copy(padding[filled:], period[:start%paddingPeriod]); filled < len(padding); {
		filled += copy(padding[filled:], padding[:filled])
	}
	return buffer[:len(buffer)+len(padding)]
}

// appendSlice appends the field that only a part has.
func appendSlice(buffer []byte, description encoder.Description) []byte {
	if description.Slice.IsWhole() {
		return buffer
	}
	return append(buffer, byte(description.Slice.Start), byte(description.Slice.End))
}

func readSlice(part []byte) media.Slice {
	if len(part) < sliceSize+trailerSize {
		return media.Slice{}
	}
	field := part[len(part)-sliceSize-trailerSize:]
	return media.Slice{Start: int(field[0]), End: int(field[1])}
}

func appendChecksum(result []byte) []byte {
	return binary.LittleEndian.AppendUint64(result, object.ComputeChecksum(result))
}

// Validate implements encoder.Validator.
func Validate(description encoder.Description, result []byte) error {
	start, end := findPaddingRange(description, description.Info.FindFrames(description.Slice))
	slice := appendSlice(nil, description)
	size := headerSize + end - start + len(slice) + trailerSize
	if len(result) != size {
		return fmt.Errorf("result has %d bytes, expected %d", len(result), size)
	}
	expectedHeader := appendJobHeader(make([]byte, 0, saltOffset), description)
	if !bytes.HasPrefix(result, expectedHeader) {
		return fmt.Errorf("result header is %x, expected %x for this source and rendition", result[:saltOffset], expectedHeader)
	}
	if !bytes.HasSuffix(result[:size-trailerSize], slice) {
		return fmt.Errorf("result has slice %+v, expected %+v", readSlice(result), description.Slice)
	}
	embedded := binary.LittleEndian.Uint64(result[size-trailerSize:])
	if computed := object.ComputeChecksum(result[:size-trailerSize]); computed != embedded {
		return fmt.Errorf("result has checksum %016x, but embeds %016x", computed, embedded)
	}
	return nil
}

// Join implements encoder.Joiner. The result has the salt of the first part.
func Join(buffer []byte, description encoder.Description, parts [][]byte) ([]byte, error) {
	if err := encoder.ValidateParts(description, parts, readSlice, Validate); err != nil {
		return nil, err
	}
	result := append(slices.Grow(buffer[:0], computeSize(description)), parts[0][:headerSize]...)
	for _, part := range parts {
		result = append(result, part[headerSize:len(part)-sliceSize-trailerSize]...)
	}
	return appendChecksum(result), nil
}

// SelectInput implements encoder.InputSelector. It assumes that all frames have the same size.
func SelectInput(info media.SegmentInfo, source []byte, slice media.Slice) []byte {
	frames := info.FindDecodedFrames(slice)
	if slice.IsWhole() || frames.Count() == 0 {
		return source
	}
	return source[len(source)*max(frames.Start, 0)/info.FrameCount : (len(source)*frames.End+info.FrameCount-1)/info.FrameCount]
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
