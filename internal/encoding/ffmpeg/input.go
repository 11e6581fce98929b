package ffmpeg

import (
	"encoding/binary"
	"fmt"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// A source that ingest has muxed is divisible: its bytes from one of SegmentInfo.Keyframes to the next,
// a GOP, can be read without the others. A slice then needs only the GOPs that it decodes, and its part
// carries the audio of the GOPs that start in it. Of any other source, each slice gets all, and the
// part with the first frame carries all the audio.

// SelectInput implements encoder.InputSelector. It reads only packet headers.
func SelectInput(info media.SegmentInfo, source []byte, slice media.Slice) []byte {
	input, _ := selectGOPs(info, source, slice)
	return input
}

func selectGOPs(info media.SegmentInfo, source []byte, slice media.Slice) (input []byte, isDivisible bool) {
	if slice.IsWhole() || info.Keyframes[0] == 0 || info.FindFrames(slice).Count() == 0 {
		return source, false
	}
	offsets := findFrameOffsets(source, 0, info.Keyframes)
	if len(offsets) != info.FrameCount+1 {
		return source, false
	}
	frames := findInputFrames(info, slice)
	return source[offsets[frames.Start]:offsets[frames.End]], true
}

func findInputFrames(info media.SegmentInfo, slice media.Slice) media.FrameRange {
	decoded := info.FindDecodedFrames(slice)
	return media.FrameRange{Start: max(decoded.Start, 0), End: findNextGOP(info, decoded.End)}
}

// findNextGOP returns the first frame from frameIndex on that starts a GOP, or FrameCount.
func findNextGOP(info media.SegmentInfo, frameIndex int) int {
	for _, keyframe := range slices.Concat([]uint16{0}, info.Keyframes[:]) {
		if int(keyframe) >= frameIndex {
			return int(keyframe)
		}
	}
	return info.FrameCount
}

// findFrameOffsets returns 0, the offsets of the later frames, and the size of data, whose first frame
// has index firstFrame. It returns nil unless data is GOPs of a divisible source.
func findFrameOffsets(data []byte, firstFrame int, keyframes media.Keyframes) (offsets []int) {
	const startFlag, pidMask, counterPeriod = 0x4000, 0x1fff, 16
	layout := mpegts.NewLayout(0, true)
	var videoCount, audioCount int
	var needsAudioStart bool
	for offset := 0; offset < len(data); offset += mpegts.PacketSize {
		packet := data[offset:min(offset+mpegts.PacketSize, len(data))]
		if len(packet) < mpegts.PacketSize || packet[0] != mpegts.SyncByte {
			return nil
		}
		header := binary.BigEndian.Uint16(packet[1:])
		switch pid, isStart := header&pidMask, header&startFlag != 0; {
		case pid == layout.Video.Number:
			if videoCount++; !isStart {
				continue
			}
			if frameIndex := firstFrame + len(offsets); frameIndex > 0 && slices.Contains(keyframes[:], uint16(frameIndex)) {
				if needsAudioStart = true; !startsWithParameterSets(packet) {
					return nil
				}
			}
			offsets = append(offsets, offset*min(len(offsets), 1))
		case pid == layout.Audio.Number && (isStart || !needsAudioStart):
			audioCount, needsAudioStart = audioCount+1, false
		case (pid != layout.PAT.Number && pid != layout.PMT.Number) || len(offsets) > 1:
			return nil
		}
	}
	if isWhole := firstFrame == 0 && len(offsets) > int(slices.Max(keyframes[:])); isWhole && (videoCount%counterPeriod != 0 || audioCount%counterPeriod != 0) {
		return nil
	}
	return append(offsets, len(data))
}

func startsWithParameterSets(packet []byte) bool {
	for unitType := range iterateUnits(packet) {
		if unitType == h264syntax.NALUTypePPS {
			return true
		}
	}
	return false
}

// openSource reads the input of a slice, which may be the whole source or what SelectInput returned.
// The track's audio is what the slice's part carries.
func openSource(description encoder.Description, preroll [][]byte, input []byte) (*track, error) {
	info, frames := description.Info, description.Info.FindFrames(description.Slice)
	isDivisible := len(input) < description.SourceSize
	if !isDivisible {
		input, isDivisible = selectGOPs(info, input, description.Slice)
	}
	if !isDivisible {
		t, err := openTrack(info, media.FrameRange{End: info.FrameCount}, preroll, input)
		if err == nil && (frames.Start > 0 || frames.Count() == 0) {
			t.stream.Audio = nil
		}
		return t, err
	}

	inputFrames := findInputFrames(info, description.Slice)
	tables := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, info.AudioCodec != "")})
	segment := input
	if inputFrames.Start > 0 {
		segment = slices.Concat(tables, input)
	}
	t, err := openTrack(info, inputFrames, preroll, segment)
	if err != nil {
		return nil, err
	}
	// Servers of release 0.3.1 take the layout from the first part. The counters of a divisible source end where they start.
	layout := &t.stream.Layout
	layout.Video.NextCounter, layout.Audio.NextCounter = layout.Video.FirstCounter, layout.Audio.FirstCounter
	switch firstOwnGOP := findNextGOP(info, frames.Start); {
	case firstOwnGOP >= frames.End:
		t.stream.Audio = nil
	case firstOwnGOP > inputFrames.Start:
		offsets := findFrameOffsets(input, inputFrames.Start, info.Keyframes)
		if len(offsets) != inputFrames.Count()+1 {
			return nil, fmt.Errorf("input of %d bytes is not frames %+v of a divisible source", len(input), inputFrames)
		}
		own, err := mpegts.Demux(slices.Concat(tables, input[offsets[firstOwnGOP-inputFrames.Start]:]))
		if err != nil {
			return nil, err
		}
		t.stream.Audio = own.Audio
	}
	return t, nil
}
