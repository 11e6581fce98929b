package ffmpeg

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// SEI payload types (ITU-T H.264, annex D).
const (
	seiRegisteredUserData  = 4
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

// sourceSEI holds the messages that renditions take over from a source, as Annex B units.
type sourceSEI struct {
	captions [][]byte // For each frame, in presentation order.
	color    []byte
}

func (t *track) extractSEI() sourceSEI {
	var sei sourceSEI
	for _, frame := range t.presented {
		sei.captions = append(sei.captions, selectMessages(frame, isCaption))
	}
	sei.color = selectMessages(t.frames[t.findKeyframe(0)], isColorMetadata)
	return sei
}

// apply replaces the SEI of an output's frames, which start at index first and are in decode order.
//
// FFmpeg would lose the captions of dropped frames and repeat those of repeated ones. Here each
// message goes to the first frame at or after its time that is not reordered. So captions have the
// same order in the bytes as on the screen, and are at most a run of B-frames late.
func (s *sourceSEI) apply(frames []mpegts.Frame, first int, output media.Output) {
	findSourceRank := func(outputRank int) int {
		if output.IsFieldRate {
			return (first + outputRank + 1) / 2
		}
		return min((first+outputRank)*output.FrameDivisor, len(s.captions))
	}
	nextRank := 0
	for index, rank := range mpegts.RankByPTS(frames) {
		var units []byte
		if frames[index].IsKeyframe {
			units = s.color
		}
		if rank >= nextRank {
			units = slices.Concat(units, slices.Concat(s.captions[findSourceRank(nextRank):findSourceRank(rank+1)]...))
			nextRank = rank + 1
		}
		frames[index].Data = replaceSEI(frames[index].Data, units)
	}
}

// selectMessages returns an Annex B unit for each selected SEI message of a frame's fields.
func selectMessages(frame mpegts.Frame, isSelected func(payloadType int, payload []byte) bool) (units []byte) {
	for unitType, unit := range iterateUnits(frame.Data) {
		if unitType != h264.NALUTypeSEI {
			continue
		}
		for messages := h264.EmulationPreventionRemove(unit[1:]); len(messages) > 2; {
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
	buffer = appendUnit(buffer, []byte{byte(h264.NALUTypeSEI)})
	for _, value := range message {
		if value <= 3 && bytes.HasSuffix(buffer, []byte{0, 0}) {
			buffer = append(buffer, 3)
		}
		buffer = append(buffer, value)
	}
	return append(buffer, 0x80)
}
