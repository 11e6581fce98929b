package mp4

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// MaxSourceSize keeps the offsets in a file within their 32 bits. MPEG-TS is larger than its samples.
	MaxSourceSize = 4<<30 - 64<<20
	// maxHeaderSize covers the header of a slice.
	maxHeaderSize = 256
)

// ErrNoFile is wrapped by an error of Write that the segments' content causes.
var ErrNoFile = errors.New("segments give no MP4 file")

// Write writes the file that Join returns, for segments that are too large for memory. It calls readSegment twice
// for each index below segmentCount, and keeps only the audio and the frames' headers in between.
func Write(output io.Writer, segmentCount int, readSegment func(index int) (Segment, error)) error {
	type location struct {
		segmentIndex, frameIndex int
		omittedSize              uint32
	}
	var encoder frameEncoder
	var locations []location
	segments := make([]Segment, segmentCount)
	for segmentIndex := range segments {
		segment, err := readSegment(segmentIndex)
		if err != nil {
			return err
		}
		for frameIndex, frame := range segment.Video {
			headers, omittedSize := copyHeaders(frame.Data)
			segment.Video[frameIndex].Data, locations = headers, append(locations, location{segmentIndex, frameIndex, omittedSize})
		}
		for index, frame := range segment.Audio {
			segment.Audio[index].Data = bytes.Clone(frame.Data) // It may share its memory with the video.
		}
		segments[segmentIndex] = segment
	}
	var current Segment
	currentIndex := -1
	readPayload := func(l location, headers []byte, expectedSize uint32) (payload []byte, err error) {
		if l.segmentIndex != currentIndex {
			if current, err = readSegment(l.segmentIndex); err != nil {
				return nil, err
			}
			currentIndex = l.segmentIndex
		}
		if l.frameIndex < len(current.Video) {
			if size, getPayload := encoder.describeUnits(restoreUnits(headers, current.Video[l.frameIndex].Data)); size == expectedSize {
				return getPayload()
			}
		}
		return nil, fmt.Errorf("segment %d has changed since its first read", l.segmentIndex)
	}
	joined, err := buildFile(segments, func(frame media.Sample, index int) (uint32, func() ([]byte, error)) {
		size, getPayload := encoder.describePayload(frame, index)
		if index < 0 {
			return size, getPayload
		}
		size += locations[index].omittedSize
		return size, func() ([]byte, error) { return readPayload(locations[index], frame.Data, size) }
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoFile, err)
	}
	return joined.write(output)
}

func hasBulkData(unit []byte) bool {
	return getUnitType(unit) <= h264syntax.NALUTypeIDR || getUnitType(unit) == h264syntax.NALUTypeFillerData
}

// cutHeader divides bulk data after maxHeaderSize bytes and a byte above 3, where emulation prevention does not depend on the header.
func cutHeader(unit []byte) (header, rest []byte) {
	size := len(unit)
	if hasBulkData(unit) {
		for size = min(size, maxHeaderSize); size < len(unit) && unit[size-1] <= 3; {
			size++
		}
	}
	return unit[:size], unit[size:]
}

// copyHeaders returns an access unit with only the header of each unit.
func copyHeaders(accessUnit []byte) (headers []byte, omittedSize uint32) {
	for _, unit := range splitUnits(accessUnit) {
		header, rest := cutHeader(unit)
		headers, omittedSize = append(append(headers, h264.ShortStartCode...), header...), omittedSize+uint32(len(rest))
	}
	return headers, omittedSize
}

// restoreUnits completes a result of copyHeaders from its accessUnit. h264.PrependIDR may have changed the headers.
func restoreUnits(headers, accessUnit []byte) [][]byte {
	units, originals := splitUnits(headers), slices.DeleteFunc(splitUnits(accessUnit), func(unit []byte) bool { return !hasBulkData(unit) })
	for index, unit := range units {
		if hasBulkData(unit) && len(originals) > 0 {
			_, rest := cutHeader(originals[0])
			units[index], originals = slices.Concat(unit, rest), originals[1:]
		}
	}
	return units
}
