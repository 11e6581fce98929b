package aac

import (
	"math"
	"slices"
	"strings"
	"sync"
)

// The resampler's filter has tapCount taps, at the lower of the two rates, for each of phaseCount positions between two samples.
const tapCount, phaseCount = 32, 1024

// runConverter encodes consecutive blocks of one configuration in another.
type runConverter struct {
	source, target AudioConfig
	startPTS       int64
	// inputCount and outputCount are the blocks that it has taken and returned.
	inputCount, outputCount int
	decoder                 *decoder
	gains                   [][]float64 // See computeMixingGains.
	filter                  []float64   // The taps for one sample, at the source's rate.
	// input holds the decoded samples from inputStart on, counting len(filter)/2-1 zeros before the first.
	input      [][]float64
	inputStart int64
}

func newRunConverter(first Block, target AudioConfig) *runConverter {
	source := first.Config
	c := &runConverter{source: source, target: target, startPTS: first.PTS, decoder: newDecoder(source), gains: computeMixingGains(source, target)}
	c.filter = make([]float64, tapCount*((source.GetSampleRate()-1)/target.GetSampleRate()+1))
	for range source.GetChannelCount() {
		c.input = append(c.input, make([]float64, len(c.filter)/2-1))
	}
	return c
}

func (c *runConverter) countContinuing(blocks []Block) int {
	return countRun(blocks, c.source, c.startPTS, c.inputCount)
}

// convert returns the blocks up to the end of blocks, to the nearest one. The last overlaps the next, so it reads
// ahead in lookahead, and beyond that in silence. invalidCount is the number of blocks that became silence.
func (c *runConverter) convert(blocks, lookahead []Block) (converted []Block, invalidCount int) {
	c.inputCount += len(blocks)
	lookahead = lookahead[:c.countContinuing(lookahead)]
	sourceRate, targetRate := int64(c.source.GetSampleRate()), int64(c.target.GetSampleRate())
	endIndex := int((int64(c.inputCount)*targetRate + sourceRate/2) / sourceRate)
	getInputOffset := func(index int) int { return int(int64(index)*BlockSize*sourceRate/targetRate - c.inputStart) }
	decoder, lookaheadSize := c.decoder, 0
	decodeNextBlock := func() {
		if len(blocks) > 0 {
			if !decoder.appendSamples(c.input, blocks[0].Data) {
				invalidCount++
			}
			blocks = blocks[1:]
			return
		}
		if lookaheadSize == 0 {
			decoder = decoder.clone()
		}
		data := c.source.GetSilentBlock()
		if len(lookahead) > 0 {
			data, lookahead = lookahead[0].Data, lookahead[1:]
		}
		decoder.appendSamples(c.input, data)
		lookaheadSize += BlockSize
	}
	previous, current := make([][BlockSize]float64, len(c.gains)), make([][BlockSize]float64, len(c.gains))
	for index := c.outputCount; index <= endIndex; index++ {
		for len(c.input[0]) < getInputOffset(index+1)+len(c.filter) {
			decodeNextBlock()
		}
		if c.resampleBlock(current, index); index > c.outputCount {
			converted = append(converted, Block{c.target, c.startPTS + c.target.convertBlocks(index-1), encodeBlock(c.target, previous, current)})
		}
		previous, current = current, previous
		usedSize := min(getInputOffset(index), len(c.input[0])-lookaheadSize)
		for channel, samples := range c.input {
			c.input[channel] = slices.Delete(samples, 0, usedSize)
		}
		c.inputStart += int64(usedSize)
	}
	for channel, samples := range c.input {
		c.input[channel] = samples[:len(samples)-lookaheadSize]
	}
	c.outputCount = endIndex
	return converted, invalidCount
}

// resampleBlock sets output to the target's samples of the block at index.
func (c *runConverter) resampleBlock(output [][BlockSize]float64, index int) {
	sourceRate, targetRate := int64(c.source.GetSampleRate()), int64(c.target.GetSampleRate())
	clear(output)
	for offset := range BlockSize {
		position := int64(index*BlockSize+offset)*sourceRate*phaseCount/targetRate - c.inputStart*phaseCount
		filter := c.getFilter(int(position % phaseCount))
		for sourceChannel, samples := range c.input {
			samples, sum := samples[position/phaseCount:][:len(filter)], 0.0
			for tap, factor := range filter {
				sum += factor * samples[tap]
			}
			for channel, gains := range c.gains {
				output[channel][offset] += gains[sourceChannel] * sum
			}
		}
	}
}

// getFilter returns the taps for a position. For a lower rate it stretches them, which removes what that rate cannot hold.
func (c *runConverter) getFilter(phase int) []float64 {
	filters := getResamplingFilters()
	if len(c.filter) == tapCount {
		return filters[phase][:]
	}
	scale := float64(c.target.GetSampleRate()) / float64(c.source.GetSampleRate())
	for tap := range c.filter {
		distance := int(math.Round(scale * math.Abs(float64((tap-(len(c.filter)/2-1))*phaseCount-phase))))
		if c.filter[tap] = 0; distance < tapCount/2*phaseCount {
			c.filter[tap] = scale * filters[distance%phaseCount][tapCount/2-1-distance/phaseCount]
		}
	}
	return c.filter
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

// substitutePositions lists for each position the groups that may play it if a layout lacks it, best first.
var substitutePositions = map[rune][]string{
	'C': {"LR"}, 'S': {"lr", "LR", "C"}, 'L': {"C"}, 'R': {"C"},
	'l': {"S", "L", "C"}, 'r': {"S", "R", "C"}, 'b': {"l", "S", "L", "C"}, 'd': {"r", "S", "R", "C"},
}

// computeMixingGains returns for each channel of target the gain of each channel of source. Like browsers, it
// omits the effects channel from a layout without one, and keeps the level between mono and stereo.
func computeMixingGains(source, target AudioConfig) (gains [][]float64) {
	sourcePositions, targetPositions := channelPositions[source.channelConfig], channelPositions[target.channelConfig]
	for range targetPositions {
		gains = append(gains, make([]float64, len(sourcePositions)))
	}
	for sourceChannel, position := range sourcePositions {
		groups := append([]string{string(position)}, substitutePositions[position]...)
		index := slices.IndexFunc(groups, func(group string) bool { return strings.ContainsAny(targetPositions, group) })
		if index < 0 {
			continue
		}
		gain := math.Sqrt2 / 2
		if index == 0 || len(sourcePositions) == 1 || groups[index] == "lr" {
			gain = 1
		} else if len(targetPositions) == 1 {
			gain = 0.5
		}
		for _, substitute := range groups[index] {
			gains[strings.IndexRune(targetPositions, substitute)][sourceChannel] = gain
		}
	}
	return gains
}
