package mp4

import (
	"bytes"
	"errors"
	"fmt"
	"io"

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
		size                     uint32
	}
	var encoder frameEncoder
	segments, locations := make([]Segment, segmentCount), map[*byte]location{} // By the start of a frame's headers.
	for segmentIndex := range segments {
		segment, err := readSegment(segmentIndex)
		if err != nil {
			return err
		}
		for frameIndex, frame := range segment.Video {
			size, _ := encoder.describePayload(frame)
			headers := copyHeaders(frame.Data)
			segment.Video[frameIndex].Data, locations[&headers[0]] = headers, location{segmentIndex, frameIndex, size}
		}
		for index, frame := range segment.Audio {
			segment.Audio[index].Data = bytes.Clone(frame.Data) // It may share its memory with the video.
		}
		segments[segmentIndex] = segment
	}
	var current Segment
	currentIndex := -1
	readPayload := func(l location) (payload []byte, err error) {
		if l.segmentIndex != currentIndex {
			if current, err = readSegment(l.segmentIndex); err != nil {
				return nil, err
			}
			currentIndex = l.segmentIndex
		}
		if l.frameIndex < len(current.Video) {
			if size, getPayload := encoder.describePayload(current.Video[l.frameIndex]); size == l.size {
				return getPayload()
			}
		}
		return nil, fmt.Errorf("segment %d has changed since its first read", l.segmentIndex)
	}
	joined, err := buildFile(segments, func(frame media.Sample) (uint32, func() ([]byte, error)) {
		if l, isStored := locations[&frame.Data[0]]; isStored {
			return l.size, func() ([]byte, error) { return readPayload(l) }
		}
		return encoder.describePayload(frame)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoFile, err)
	}
	return joined.write(output)
}

// copyHeaders returns an access unit, which is never empty, with at most maxHeaderSize bytes of each slice.
func copyHeaders(accessUnit []byte) []byte {
	headers := []byte{0}
	for _, unit := range splitUnits(accessUnit) {
		if getUnitType(unit) <= h264syntax.NALUTypeIDR || getUnitType(unit) == h264syntax.NALUTypeFillerData {
			unit = unit[:min(len(unit), maxHeaderSize)]
		}
		headers = append(append(headers, h264.ShortStartCode...), unit...)
	}
	return headers
}
