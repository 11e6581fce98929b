package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// trailerPrefix is the header of a null packet, which players skip, then a magic string and a version.
const trailerPrefix = "\x47\x1f\xff\x10" + "sparecast" + "\x01"

// appendTrailer ends a segment with its size and its job. MPEG-TS has no end marker, and two
// channels can have equal formats and timestamps.
func appendTrailer(segment []byte, description encoder.Description) []byte {
	return append(segment, buildTrailer(len(segment), description)...)
}

func buildTrailer(size int, description encoder.Description) []byte {
	trailer := []byte(trailerPrefix)
	for _, value := range []uint64{uint64(size), description.SourceChecksum, uint64(description.Output.Bitrate)} {
		trailer = binary.BigEndian.AppendUint64(trailer, value)
	}
	return append(trailer, bytes.Repeat([]byte{0xff}, mpegts.PacketSize-len(trailer))...)
}

// Validate implements encoder.Validator. It reads packet and frame headers, but no picture data.
func Validate(description encoder.Description, result []byte) error {
	source, output := description.Info, description.Output
	if len(result) > media.MaxSegmentSize {
		return fmt.Errorf("result has %d bytes, expected at most %d", len(result), media.MaxSegmentSize)
	}
	if !bytes.HasSuffix(result, buildTrailer(len(result)-mpegts.PacketSize, description)) {
		return fmt.Errorf("result of %d bytes lacks the trailer of source %016x: it is truncated or belongs to another job", len(result), description.SourceChecksum)
	}
	inspection, err := mpegts.Inspect(result, source.Duration)
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	info, expectedCount := inspection.Info, countOutputFrames(source.FrameCount, output.FrameDivisor)
	switch expectedCodec := output.FormatVideoCodec(source.FrameRate); {
	case info.Width != output.Width || info.Height != output.Height:
		return fmt.Errorf("result has size %dx%d, expected %dx%d", info.Width, info.Height, output.Width, output.Height)
	case info.StartTicks != source.StartTicks:
		return fmt.Errorf("result starts at DTS %d, expected %d", info.StartTicks, source.StartTicks)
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
	return mpegts.HasPlayableProfile(actual) && actual[9:] <= advertised[9:]
}
