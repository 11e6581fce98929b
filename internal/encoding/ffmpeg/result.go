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

// buildResult returns a valid result. A part without video or audio is only a trailer.
func buildResult(buffer []byte, description encoder.Description, stream mpegts.Stream) ([]byte, error) {
	result := buffer[:0]
	if len(stream.Video)+len(stream.Audio) > 0 {
		result = mpegts.Mux(result, stream)
	}
	result = append(result, buildTrailer(len(result), description)...)
	if err := Validate(description, result); err != nil {
		return nil, err
	}
	return result, nil
}

// Join implements encoder.Joiner. Each part starts with a keyframe and its own parameter sets.
func Join(buffer []byte, description encoder.Description, parts [][]byte) ([]byte, error) {
	if err := encoder.ValidateParts(description, parts, readSlice, Validate); err != nil {
		return nil, err
	}
	var joined mpegts.Stream
	for index, part := range parts {
		if len(part) == mpegts.PacketSize {
			continue
		}
		var err error
		if len(joined.Video) == 0 {
			joined, err = mpegts.Demux(part)
		} else {
			err = appendPart(&joined, part)
		}
		if err != nil {
			return nil, fmt.Errorf("part %d: %w", index, err)
		}
	}
	description.Slice = media.Slice{}
	return buildResult(buffer, description, joined)
}

// appendPart does not use mpegts.Demux, because a part of a very slow output may have only audio.
func appendPart(joined *mpegts.Stream, part []byte) error {
	collector := newOutputCollector(0)
	if _, err := collector.Write(part); err != nil {
		return err
	}
	if err := collector.demuxer.Flush(); err != nil {
		return err
	}
	reference := joined.Video[0].DTS
	for _, frames := range [][]media.Sample{collector.frames, collector.audio} {
		for index, frame := range frames {
			frames[index].PTS, frames[index].DTS = media.UnwrapTimestamp(frame.PTS, reference), media.UnwrapTimestamp(frame.DTS, reference)
		}
	}
	joined.Video, joined.Audio = append(joined.Video, collector.frames...), append(joined.Audio, collector.audio...)
	return nil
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
	frames := findResultFrames(description)
	if frames.Count() == 0 {
		return nil
	}
	inspection, err := mpegts.Inspect(result, source.Duration)
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	info, expectedCount := inspection.Info, frames.Count()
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
