package mp4

import (
	"math"
	"slices"

	boxes "github.com/Eyevinn/mp4ff/mp4"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// jitterBlockCount is the number of consecutive blocks that must show a gap or an overlap, since timestamps may jitter.
	jitterBlockCount = 8
	// maxLagTicks is how late overlapping sound may play before a block is left out. Viewers notice about three times as much.
	maxLagTicks = media.TicksPerSecond / 25
)

// buildAudioTracks returns one track with all sound, because browsers play only the first and keep its first configuration.
// A further track has the frames of each configuration that cannot be converted whole. It comes first if it is another profile with most of the frames.
func buildAudioTracks(frames []media.Sample, startPTS int64) (tracks []*track) {
	blocks := aac.RemoveBacklog(aac.SplitBlocks(frames))
	if len(blocks) == 0 {
		return nil
	}
	converted, failedConfigs := aac.UnifyBlocks(blocks)
	tracks = append(tracks, buildAudioTrack(converted, startPTS))
	for _, config := range failedConfigs {
		originals, index := slices.DeleteFunc(slices.Clone(blocks), func(block aac.Block) bool { return block.Config != config }), len(tracks)
		if !config.IsLowComplexity() && 2*len(originals) > len(blocks) {
			index = 0
		}
		tracks = slices.Insert(tracks, index, buildAudioTrack(originals, startPTS))
	}
	return tracks
}

// buildAudioTrack takes blocks of one configuration. Browsers play them back to back whatever their durations, so
// silence fills each gap, and a block whose time others have taken is left out.
func buildAudioTrack(blocks []aac.Block, startPTS int64) *track {
	config := blocks[0].Config
	rate := int64(config.GetSampleRate())
	getPosition := func(block aac.Block) int64 { return (block.PTS - startPTS) * rate / media.TicksPerSecond }
	result := &track{timeScale: rate, start: getPosition(blocks[0]), descriptions: []boxes.Box{
		boxes.CreateAudioSampleEntryBox("mp4a", uint16(config.GetChannelCount()), 16, uint16(min(rate, math.MaxUint16)), boxes.CreateEsdsBox(config.Marshal())),
	}}
	if result.start > rate/2 { // Not for less, since decoders look for HE-AAC only in the first block.
		result.start %= aac.BlockSize
	}
	result.end = result.start
	appendBlock := func(data []byte) {
		result.end += aac.BlockSize
		result.samples = append(result.samples, sample{duration: aac.BlockSize, descriptionID: 1, size: uint32(len(data)), getPayload: func() ([]byte, error) { return data, nil }})
	}
	for index, block := range blocks {
		minGap, maxGap := int64(math.MaxInt64), int64(math.MinInt64)
		for distance, later := range blocks[index:min(len(blocks), index+jitterBlockCount)] {
			gap := getPosition(later) - result.end - int64(distance)*aac.BlockSize
			minGap, maxGap = min(minGap, gap), max(maxGap, gap)
		}
		if maxGap <= -max(aac.BlockSize, rate*maxLagTicks/media.TicksPerSecond) {
			continue
		}
		for ; minGap >= aac.BlockSize*3/4; minGap -= aac.BlockSize {
			appendBlock(config.GetSilentBlock())
		}
		appendBlock(block.Data)
	}
	return result
}
