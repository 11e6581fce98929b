package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// trailerPrefix is the header of a null packet, which players skip, then a magic string and a version.
const trailerPrefix = "\x47\x1f\xff\x10" + "sparecast" + "\x01"

// trailerSliceOffset is where a part's trailer holds the Start and End of its slice.
const trailerSliceOffset = len(trailerPrefix) + 3*8

// buildTrailer returns the packet that ends a result with its size and its job. MPEG-TS has no end
// marker, and two channels can have equal formats and timestamps.
func buildTrailer(size int, description encoder.Description) []byte {
	trailer := []byte(trailerPrefix)
	for _, value := range []uint64{uint64(size), description.SourceChecksum, uint64(description.Output.Bitrate)} {
		trailer = binary.BigEndian.AppendUint64(trailer, value)
	}
	if !description.Slice.IsWhole() {
		trailer = append(trailer, byte(description.Slice.Start), byte(description.Slice.End))
		trailer = binary.BigEndian.AppendUint16(trailer, uint16(findResultFrames(description).Start))
	}
	return append(trailer, bytes.Repeat([]byte{0xff}, mpegts.PacketSize-len(trailer))...)
}

func readSlice(part []byte) media.Slice {
	if len(part) < mpegts.PacketSize {
		return media.Slice{}
	}
	field := part[len(part)-mpegts.PacketSize+trailerSliceOffset:]
	return media.Slice{Start: int(field[0]), End: int(field[1])}
}

func findResultFrames(description encoder.Description) media.FrameRange {
	return description.Output.SelectFrames(description.Info.FindFrames(description.Slice))
}

// buildResult returns only a trailer for a part without video or audio.
func buildResult(buffer []byte, description encoder.Description, stream mpegts.Stream) []byte {
	result := buffer[:0]
	if len(stream.Video)+len(stream.Audio) > 0 {
		result = mpegts.Mux(result, stream)
	}
	return append(result, buildTrailer(len(result), description)...)
}

// Validate implements encoder.Validator. It reads packet and frame headers, but no picture data.
func Validate(description encoder.Description, result []byte) error {
	if err := checkTrailer(description, result); err != nil || findResultFrames(description).Count() == 0 {
		return err
	}
	inspection, err := mpegts.Inspect(result, description.Info.Duration)
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	if err := checkFormat(description, inspection.Info); err != nil {
		return err
	}
	return checkVideoSize(description, result, inspection.Info.VideoSize)
}

func checkTrailer(description encoder.Description, result []byte) error {
	if len(result) > media.MaxSegmentSize {
		return fmt.Errorf("result has %d bytes, expected at most %d", len(result), media.MaxSegmentSize)
	}
	if !bytes.HasSuffix(result, buildTrailer(len(result)-mpegts.PacketSize, description)) {
		return fmt.Errorf("result of %d bytes lacks the trailer of source %016x: it is truncated or belongs to another job", len(result), description.SourceChecksum)
	}
	return nil
}

func checkFormat(description encoder.Description, info media.SegmentInfo) error {
	source, output, frames := description.Info, description.Output, findResultFrames(description)
	expectedCount := frames.Count()
	isFirst, startOffset := frames.Start == 0, (info.StartTicks-source.StartTicks)&media.TimestampMask
	switch expectedCodec := output.FormatVideoCodec(source.FrameRate); {
	case info.Width != output.Width || info.Height != output.Height:
		return fmt.Errorf("result has size %dx%d, expected %dx%d", info.Width, info.Height, output.Width, output.Height)
	case isFirst != (startOffset == 0) || startOffset > media.ConvertToTicks(source.Duration):
		return fmt.Errorf("result starts at DTS %d with frame %d, and the source at %d", info.StartTicks, frames.Start, source.StartTicks)
	case info.FrameCount != expectedCount:
		return fmt.Errorf("result has %d frames, expected %d", info.FrameCount, expectedCount)
	case info.Dependent:
		return errors.New("result does not start with a keyframe")
	case (info.AudioCodec == "") != (source.AudioCodec == ""):
		return fmt.Errorf("result has audio codec %q, expected %q", info.AudioCodec, source.AudioCodec)
	case !isDecodableAs(info.VideoCodec, expectedCodec):
		return fmt.Errorf("result has video codec %s, expected at most %s", info.VideoCodec, expectedCodec)
	}
	return nil
}

// isDecodableAs compares two names of the form avc1.PPCCLL (profile, constraints and level in
// hexadecimal). advertised has High profile.
func isDecodableAs(actual, advertised string) bool {
	return h264.HasPlayableProfile(actual) && actual[9:] <= advertised[9:]
}
