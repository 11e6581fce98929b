package ffmpeg

import (
	"bytes"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// SEI payload types (ITU-T H.264, annex D).
const (
	seiRegisteredUserData  = 4
	seiDisplayOrientation  = 47
	seiMasteringDisplay    = 137
	seiContentLightLevel   = 144
	seiAlternativeTransfer = 147
)

// captionPrefix starts the cc_data of ATSC A/53, which carries CEA-608 and CEA-708 captions.
const captionPrefix = "\xb5\x00\x31GA94\x03"

func isCaption(payloadType int, payload []byte) bool {
	return payloadType == seiRegisteredUserData && bytes.HasPrefix(payload, []byte(captionPrefix))
}

func isColorMetadata(payloadType int, _ []byte) bool {
	return payloadType == seiMasteringDisplay || payloadType == seiContentLightLevel || payloadType == seiAlternativeTransfer
}

// removeOrientation returns a frame's bytes without display orientation messages, which browsers ignore. Wherever one
// comes or goes, FFmpeg rebuilds its filters, even with -reinit_filter 0, and they lose count of the frames.
func removeOrientation(frame media.Sample) []byte {
	if selectMessages(frame, func(payloadType int, _ []byte) bool { return payloadType == seiDisplayOrientation }) == nil {
		return frame.Data
	}
	var data []byte
	for unitType, unit := range iterateUnits(frame.Data) {
		if unitType == h264syntax.NALUTypeSEI {
			data = append(data, selectMessages(media.Sample{Data: unit}, func(payloadType int, _ []byte) bool { return payloadType != seiDisplayOrientation })...)
		} else {
			data = appendUnit(data, unit)
		}
	}
	return data
}

// sourceSEI holds the messages that renditions take over from a source, as Annex B units.
type sourceSEI struct {
	frames   media.FrameRange
	captions [][]byte // For each of those frames.
	color    []byte
}

func (t *track) extractSEI(frames media.FrameRange) sourceSEI {
	return sourceSEI{frames: frames, captions: t.listCaptions(frames), color: selectMessages(t.frames[t.findKeyframe(t.firstRank)], isColorMetadata)}
}

func (t *track) listCaptions(frames media.FrameRange) (captions [][]byte) {
	for _, frame := range t.listPresented(frames) {
		captions = append(captions, selectMessages(frame, isCaption))
	}
	return captions
}

// apply replaces the SEI of an output's frames, which are in decode order.
//
// FFmpeg would lose the captions of dropped frames and repeat those of repeated ones. Here each
// message goes to the first frame at or after its time that is not reordered. So captions have the
// same order in the bytes as on the screen, and are at most a run of B-frames late.
func (s *sourceSEI) apply(frames []media.Sample, output media.Output) {
	countOutputFrames := func(sourceCount int) int {
		return output.SelectFrames(media.FrameRange{Start: s.frames.Start, End: s.frames.Start + sourceCount}).Count()
	}
	nextRank, takenCount := 0, 0
	for index, rank := range h264.RankByPTS(frames) {
		var units []byte
		if frames[index].IsKeyframe {
			units = s.color
		}
		if rank >= nextRank {
			nextRank = rank + 1
			// The last frame also takes the messages after its time.
			for ; takenCount < len(s.captions) && (nextRank == len(frames) || countOutputFrames(takenCount) <= rank); takenCount++ {
				units = slices.Concat(units, s.captions[takenCount])
			}
		}
		frames[index].Data = replaceSEI(frames[index].Data, units)
	}
}

// selectMessages returns an Annex B unit for each selected SEI message of a frame's fields.
func selectMessages(frame media.Sample, isSelected func(payloadType int, payload []byte) bool) (units []byte) {
	for unitType, unit := range iterateUnits(frame.Data) {
		if unitType != h264syntax.NALUTypeSEI {
			continue
		}
		for messages := h264syntax.EmulationPreventionRemove(unit[1:]); len(messages) > 2; {
			payloadType, rest := readSEINumber(messages)
			size, rest := readSEINumber(rest)
			if size > len(rest) {
				break
			}
			if isSelected(payloadType, rest[:size]) {
				units = appendSEIUnit(units, messages[:len(messages)-len(rest)+size])
			}
			messages = rest[size:]
		}
	}
	return units
}

func readSEINumber(data []byte) (value int, rest []byte) {
	for index, part := range data {
		if value += int(part); part != 0xff {
			return value, data[index+1:]
		}
	}
	return value, nil
}

// appendSEIUnit adds the unit's header, emulation prevention bytes and trailing bits.
func appendSEIUnit(buffer, message []byte) []byte {
	buffer = appendUnit(buffer, []byte{byte(h264syntax.NALUTypeSEI)})
	for _, value := range message {
		if value <= 3 && bytes.HasSuffix(buffer, []byte{0, 0}) {
			buffer = append(buffer, 3)
		}
		buffer = append(buffer, value)
	}
	return append(buffer, 0x80)
}
