package aac

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// The resampler's filter has tapCount taps for each of phaseCount positions between two samples.
	tapCount, phaseCount = 32, 1024
	// maxDriftTicks is how far a block's PTS may be from the end of those before it in one run.
	maxDriftTicks = MaxAudioGap / 2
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
		first, count := blocks[0], 1
		for ; count < len(blocks) && blocks[count].Config == first.Config; count++ {
			if drift := blocks[count].PTS - first.PTS - first.Config.convertBlocks(count); max(drift, -drift) > maxDriftTicks {
				break
			}
		}
		run, isValid := blocks[:count], true
		switch {
		case first.Config == target:
		case slices.ContainsFunc(run, hasSound):
			run, isValid = convertRun(run, target)
		default:
			run = nil
			for target.convertBlocks(2*len(run)+1) < first.Config.convertBlocks(2*count) || len(run) == 0 {
				run = append(run, Block{target, first.PTS + target.convertBlocks(len(run)), target.GetSilentBlock()})
			}
		}
		if !isValid && !slices.Contains(failedConfigs, first.Config) {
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

// convertRun encodes consecutive blocks of one configuration in target, which has at least their rate and channels.
func convertRun(blocks []Block, target AudioConfig) (converted []Block, isValid bool) {
	source, startPTS := blocks[0].Config, blocks[0].PTS
	sourceRate, targetRate := int64(source.GetSampleRate()), int64(target.GetSampleRate())
	decoder, sourceChannels, filters := newDecoder(source), mapChannels(source, target), getResamplingFilters()
	// input holds the decoded samples from inputStart on, counting tapCount/2-1 zeros before the first.
	input, inputStart := make([][]float64, source.GetChannelCount()), int64(0)
	for channel := range input {
		input[channel] = make([]float64, tapCount/2-1)
	}
	previous, current := make([][BlockSize]float64, len(sourceChannels)), make([][BlockSize]float64, len(sourceChannels))
	isValid = true
	for index := range (int64(len(blocks))*targetRate+sourceRate/2)/sourceRate + 1 {
		inputEnd := (index + 1) * BlockSize * sourceRate / targetRate
		for inputStart+int64(len(input[0])) < inputEnd+tapCount {
			data := source.GetSilentBlock()
			if len(blocks) > 0 {
				data, blocks = blocks[0].Data, blocks[1:]
			}
			isValid = decoder.appendSamples(input, data) && isValid
		}
		for offset := range int64(BlockSize) {
			position := (index*BlockSize+offset)*sourceRate*phaseCount/targetRate - inputStart*phaseCount
			for channel, sourceChannel := range sourceChannels {
				if sourceChannel >= 0 {
					samples, sum := (*[tapCount]float64)(input[sourceChannel][position/phaseCount:]), 0.0
					for tap, factor := range &filters[position%phaseCount] {
						sum += factor * samples[tap]
					}
					current[channel][offset] = sum
				}
			}
		}
		for channel := range input {
			input[channel] = slices.Delete(input[channel], 0, int(inputEnd-inputStart))
		}
		if inputStart = inputEnd; index > 0 {
			converted = append(converted, Block{target, startPTS + target.convertBlocks(len(converted)), encodeBlock(target, previous, current)})
		}
		previous, current = current, previous
	}
	return converted, isValid
}

// getResamplingFilters returns windowed sinc filters for interpolation.
var getResamplingFilters = sync.OnceValue(func() *[phaseCount][tapCount]float64 {
	const beta = 7
	filters := new([phaseCount][tapCount]float64)
	for phase := range filters {
		for tap := range tapCount {
			filters[phase][tap] = 1
			if distance := float64(tap-(tapCount/2-1)) - float64(phase)/phaseCount; distance != 0 {
				filters[phase][tap] = math.Sin(math.Pi*distance) / (math.Pi * distance) * computeKaiserWindow(distance/(tapCount/2), beta) / computeKaiserWindow(0, beta)
			}
		}
	}
	return filters
})

// channelPositions names the channels of each channel configuration: center, left, right, surround (mono), surround left and
// right, back left and right, and effects. Configuration 7 is read as FFmpeg and browsers read it.
var channelPositions = [8]string{1: "C", 2: "LR", 3: "CLR", 4: "CLRS", 5: "CLRlr", 6: "CLRlrE", 7: "CLRlrbdE"}

// mapChannels returns for each channel of target the channel of source that it copies, or -1.
func mapChannels(source, target AudioConfig) (sourceChannels []int) {
	positions := []byte(channelPositions[source.channelConfig])
	for _, position := range []byte(channelPositions[target.channelConfig]) {
		channel := slices.Index(positions, position)
		if channel < 0 && target.channelConfig == 2 {
			channel = 0
		} else if channel < 0 && (position == 'l' || position == 'r') {
			channel = slices.Index(positions, 'S')
		}
		sourceChannels = append(sourceChannels, channel)
	}
	return sourceChannels
}
