package ffmpeg

import (
	"github.com/Eyevinn/mp4ff/avc"
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// maxQuantizer is the highest that H.264 can signal.
const maxQuantizer = 51

// readQuantizers returns the quantizer in each frame's first slice header, or 0 where that is unreadable.
func readQuantizers(frames []media.Sample) []int {
	const baseQuantizer, maxSliceHeaderSize = 26, 1024
	quantizers, spsByID, ppsByID := make([]int, len(frames)), map[uint32]*avc.SPS{}, map[uint32]*avc.PPS{}
	for index, frame := range frames {
		for unitType, unit := range h264.IterateHeaders(frame.Data) {
			switch {
			case unitType == h264syntax.NALUTypeSPS:
				if sps, err := avc.ParseSPSNALUnit(unit, false); err == nil {
					spsByID[sps.ParameterID] = sps
				}
			case unitType == h264syntax.NALUTypePPS:
				if pps, err := avc.ParsePPSNALUnit(unit, spsByID); err == nil {
					ppsByID[pps.PicParameterSetID] = pps
				}
			case h264.IsSlice(unitType):
				if header, err := avc.ParseSliceHeader(unit[:min(len(unit), maxSliceHeaderSize)], spsByID, ppsByID); err == nil {
					quantizers[index] = baseQuantizer + ppsByID[header.PicParamID].PicInitQpMinus26 + int(header.SliceQPDelta)
				}
			}
		}
	}
	return quantizers
}

func sumSizes(frames []media.Sample) (size int) {
	for _, frame := range frames {
		size += len(frame.Data)
	}
	return size
}
