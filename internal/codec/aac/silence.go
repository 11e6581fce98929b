package aac

import (
	"sync"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// MaxAudioGap is the longest gap between audio frames, in ticks, that is left to players.
const MaxAudioGap = media.TicksPerSecond / 10

// Syntactic elements of ISO/IEC 14496-3, table 4.85.
const elementSingle, elementPair, elementLFE, elementEnd = 0, 1, 3, 7

// channelElements lists the elements of each channel configuration (ISO/IEC 14496-3, table 1.19).
var channelElements = [8][]uint64{
	1: {elementSingle},
	2: {elementPair},
	3: {elementSingle, elementPair},
	4: {elementSingle, elementPair, elementSingle},
	5: {elementSingle, elementPair, elementPair},
	6: {elementSingle, elementPair, elementPair, elementLFE},
	7: {elementSingle, elementPair, elementPair, elementPair, elementLFE},
}

// getSilentBlocks returns a raw_data_block for each channel configuration. No channel in it has a
// scale factor band, so its spectrum is zero at any sample rate.
var getSilentBlocks = sync.OnceValue(func() (blocks [8][]byte) {
	const globalGain, zeroFieldsLength = 100, 14 // ics_info, then the flags of pulses, TNS and gain control.
	for config, elements := range channelElements {
		block, position := make([]byte, 32), 0
		var nextTags [elementLFE + 1]uint64
		for _, element := range elements {
			bits.WriteBitsUnsafe(block, &position, element<<4|nextTags[element], 7)
			nextTags[element]++
			channelCount := 1
			if element == elementPair {
				channelCount = 2
				bits.WriteBitsUnsafe(block, &position, 0, 1) // common_window
			}
			for range channelCount {
				bits.WriteBitsUnsafe(block, &position, globalGain<<zeroFieldsLength, 8+zeroFieldsLength)
			}
		}
		bits.WriteBitsUnsafe(block, &position, elementEnd, 3)
		blocks[config] = block[:(position+7)/8]
	}
	return blocks
})

// FilledAudio is the result of FillAudio.
type FilledAudio struct {
	Frames       []media.Sample
	EndPTS       int64
	SilenceTicks int64
}

// FillAudio returns a track that covers startPTS to endPTS in one configuration, because players stall
// at a gap in either track. It keeps the frames of that configuration, whose PTS must increase, and
// inserts silence into each gap that is longer than MaxAudioGap.
func FillAudio(frames []media.Sample, config AudioConfig, startPTS, endPTS int64) FilledAudio {
	return fillGaps(frames, config, startPTS, endPTS, MaxAudioGap)
}

// FillLostFrames is FillAudio, but replaces even a single lost frame before another one. If an audio frame of
// MPEG-TS starts over two frames after its predecessor, Chromium discards the video up to the next keyframe.
func FillLostFrames(frames []media.Sample, config AudioConfig, startPTS, endPTS int64) FilledAudio {
	maxGap := int64(MaxAudioGap)
	if len(frames) > 0 {
		maxGap = min(maxGap, GetAudioTicks(frames[0].Data)*7/8) // RTMP rounds to milliseconds.
	}
	return fillGaps(frames, config, startPTS, endPTS, maxGap)
}

func fillGaps(frames []media.Sample, config AudioConfig, startPTS, endPTS, maxGap int64) FilledAudio {
	result := FilledAudio{Frames: make([]media.Sample, 0, len(frames)), EndPTS: startPTS}
	appendSilence := func(endPTS int64) {
		data, _ := config.AppendFrame(nil, getSilentBlocks()[config.channelConfig])
		header, _ := ParseADTSHeader(data)
		startPTS, halfTicks := result.EndPTS, header.ConvertSamples(header.SampleCount)/2
		for count := 1; count == 1 || result.EndPTS+halfTicks < endPTS; count++ {
			result.Frames = append(result.Frames, media.Sample{PTS: result.EndPTS, DTS: result.EndPTS, Data: data})
			result.EndPTS = startPTS + header.ConvertSamples(count*header.SampleCount)
		}
		result.SilenceTicks += result.EndPTS - startPTS
	}
	for _, frame := range frames {
		header, _ := ParseADTSHeader(frame.Data)
		if header.Config != config {
			continue
		}
		if frame.PTS-result.EndPTS > maxGap {
			appendSilence(frame.PTS)
		}
		result.Frames, result.EndPTS = append(result.Frames, frame), frame.PTS+header.ConvertSamples(header.SampleCount)
	}
	if endPTS-result.EndPTS > MaxAudioGap || len(result.Frames) == 0 {
		appendSilence(endPTS)
	}
	return result
}
