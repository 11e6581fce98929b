package aac

import (
	"bytes"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// maxDriftTicks is how far a block's PTS may be from the end of those before it in one run.
	maxDriftTicks = MaxAudioGap / 2
	// maxBacklogTicks exceeds 8 blocks at any sample rate. No player would play a block that is so late.
	maxBacklogTicks = 3 * media.TicksPerSecond / 2
)

// UnifyBlocks returns blocks in one configuration, with the highest sample rate and channel count of those that are not generated silence. It
// encodes only those that have another. failedConfigs are those with a block that is damaged or not AAC-LC, which becomes silence.
func UnifyBlocks(blocks []Block) (unified []Block, failedConfigs []AudioConfig) {
	target := blocks[max(0, slices.IndexFunc(blocks, hasSound))].Config
	for _, block := range blocks {
		if block.Config != target && hasSound(block) {
			target = AudioConfig{objectTypeLC, min(target.rateIndex, block.Config.rateIndex), max(target.channelConfig, block.Config.channelConfig)}
		}
	}
	for len(blocks) > 0 {
		first := blocks[0]
		count := countRun(blocks, first.Config, first.PTS, 0)
		run, invalidCount := blocks[:count], 0
		switch {
		case first.Config == target:
		case slices.ContainsFunc(run, hasSound):
			run, invalidCount = newRunConverter(first, target).convert(run, nil)
		default:
			run = nil
			for target.convertBlocks(2*len(run)+1) < first.Config.convertBlocks(2*count) || len(run) == 0 {
				run = append(run, Block{target, first.PTS + target.convertBlocks(len(run)), target.GetSilentBlock()})
			}
		}
		if invalidCount > 0 && !slices.Contains(failedConfigs, first.Config) {
			failedConfigs = append(failedConfigs, first.Config)
		}
		unified, blocks = append(unified, run...), blocks[count:]
	}
	return unified, failedConfigs
}

func hasSound(block Block) bool { return !bytes.Equal(block.Data, block.Config.GetSilentBlock()) }

// convertBlocks returns the duration of count blocks in ticks.
func (c AudioConfig) convertBlocks(count int) int64 {
	return int64(count) * BlockSize * media.TicksPerSecond / int64(c.GetSampleRate())
}

// countRun returns the number of leading blocks that continue a run in config, which has earlierCount blocks from startPTS on.
func countRun(blocks []Block, config AudioConfig, startPTS int64, earlierCount int) int {
	for index, block := range blocks {
		if drift := block.PTS - startPTS - config.convertBlocks(earlierCount+index); block.Config != config || max(drift, -drift) > maxDriftTicks {
			return index
		}
	}
	return len(blocks)
}

// RemoveBacklog bounds the work of a conversion by the duration of blocks, which may hold far more samples than they last.
func RemoveBacklog(blocks []Block) (kept []Block) {
	endPTS := int64(math.MinInt64)
	for _, block := range blocks {
		if block.PTS+maxBacklogTicks >= endPTS {
			kept, endPTS = append(kept, block), max(endPTS, block.PTS)+block.Config.convertBlocks(1)
		}
	}
	return kept
}

// Converter gives a track one configuration, a segment or part at a time. The zero value is ready for use.
type Converter struct {
	run *runConverter // That of the previous call's last frame, if that was converted.
}

// GetLookaheadTicks returns how much audio must follow a frame in source before it can be converted to target.
func GetLookaheadTicks(source, target AudioConfig) int64 {
	return 2 * max(source.convertBlocks(1), target.convertBlocks(1))
}

// ConvertFrames encodes in target each of the ADTS frames that has another configuration. Their PTS must increase, and those of the
// result do. lookahead has the frames that follow, which are only read. silenceTicks counts blocks that are damaged or not AAC-LC.
func (c *Converter) ConvertFrames(frames, lookahead []media.Sample, target AudioConfig) (result []media.Sample, silenceTicks int64) {
	isCopied := func(frame media.Sample) bool { return GetAudioConfig(frame.Data) == target }
	for len(frames) > 0 {
		count, copies := 1, isCopied(frames[0])
		for count < len(frames) && isCopied(frames[count]) == copies {
			count++
		}
		run, blocks := frames[:count], []Block(nil)
		if frames = frames[count:]; copies {
			c.run, result = nil, appendIncreasing(result, run...)
		} else {
			blocks = RemoveBacklog(SplitBlocks(run))
		}
		for len(blocks) > 0 {
			if c.run == nil || c.run.target != target || c.run.countContinuing(blocks) == 0 {
				c.run = newRunConverter(blocks[0], target)
			}
			count, following := c.run.countContinuing(blocks), []Block(nil)
			if count == len(blocks) && len(frames) == 0 {
				following = SplitBlocks(lookahead)
			}
			converted, invalidCount := c.run.convert(blocks[:count], following)
			for _, block := range converted {
				data, _ := target.AppendFrame(nil, block.Data) // maxChannelBits keeps it within MaxADTSFrameSize.
				result = appendIncreasing(result, media.Sample{PTS: block.PTS, DTS: block.PTS, Data: data})
			}
			blocks, silenceTicks = blocks[count:], silenceTicks+c.run.source.convertBlocks(invalidCount)
		}
	}
	return result, silenceTicks
}

// appendIncreasing appends frames in place of any that do not precede them, which the drift of a run can cause.
func appendIncreasing(track []media.Sample, frames ...media.Sample) []media.Sample {
	for len(track) > 0 && track[len(track)-1].PTS >= frames[0].PTS {
		track = track[:len(track)-1]
	}
	return append(track, frames...)
}
