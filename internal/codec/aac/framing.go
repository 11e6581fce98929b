package aac

import (
	"cmp"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	crcSize       = 2
	crcAbsentFlag = 1 // In the second byte of an ADTS header.
)

// HasADTSHeader reports whether data starts with an ADTS header, whatever frame size that declares. A raw
// frame cannot, because its first element would be the one that ends it.
func HasADTSHeader(data []byte) bool {
	_, isValid := parseADTSFields(data)
	return isValid
}

// ADTSFrame is a frame of a container that delimits frames by itself.
type ADTSFrame struct {
	ADTSHeader
	Blocks []byte // What follows the header and its CRC.
	// hasBlockCRCs is set for several blocks with CRCs. They cannot be removed, so Blocks includes the header's.
	hasBlockCRCs bool
}

// CutADTSFrame returns the first frame of data, for which HasADTSHeader must hold, as it does for a rest that is not empty.
// Like FFmpeg, it ignores a frame size that leads to no further header, and takes the channels from previous if the header has none.
func CutADTSFrame(data []byte, previous AudioConfig) (frame ADTSFrame, rest []byte) {
	frame.ADTSHeader, _ = parseADTSFields(data)
	frame.Config.channelConfig = cmp.Or(frame.Config.channelConfig, previous.channelConfig)
	if frame.FrameSize >= ADTSHeaderSize && frame.FrameSize < len(data) && HasADTSHeader(data[frame.FrameSize:]) {
		data, rest = data[:frame.FrameSize], data[frame.FrameSize:]
	}
	frame.Blocks = data[ADTSHeaderSize:]
	if hasCRC := data[1]&crcAbsentFlag == 0; hasCRC && frame.SampleCount == mpeg4audio.SamplesPerAccessUnit {
		frame.Blocks = frame.Blocks[min(crcSize, len(frame.Blocks)):]
	} else {
		frame.hasBlockCRCs = hasCRC
	}
	return frame, rest
}

// AppendTo appends the frame to buffer, with a header that states its true size.
func (f ADTSFrame) AppendTo(buffer []byte) ([]byte, error) {
	start := len(buffer)
	buffer, err := f.Config.AppendFrame(buffer, f.Blocks)
	if err != nil {
		return nil, err
	}
	buffer[start+ADTSHeaderSize-1] |= byte(f.SampleCount/mpeg4audio.SamplesPerAccessUnit - 1)
	if f.hasBlockCRCs {
		buffer[start+1] &^= crcAbsentFlag
	}
	return buffer, nil
}

// InferAudioConfig returns the configuration of consecutive raw frames that have none. The sample rate is the
// one nearest to their timestamps' steps, and the channels are mono or stereo as their first element says.
func InferAudioConfig(frames []media.Sample) AudioConfig {
	config := DefaultAudioConfig
	for _, frame := range frames {
		if element := frame.Data[0] >> 5; element == elementSingle || element == elementPair {
			config.channelConfig = element + 1
			break
		}
	}
	if stepTicks := computeTypicalStep(frames); stepTicks > 0 {
		getError := func(rate int) float64 {
			return math.Abs(math.Log(stepTicks * float64(rate) / (mpeg4audio.SamplesPerAccessUnit * media.TicksPerSecond)))
		}
		rate := slices.MinFunc(sampleRates, func(a, b int) int { return cmp.Compare(getError(a), getError(b)) })
		config.rateIndex = byte(slices.Index(sampleRates, rate))
	}
	return config
}

// computeTypicalStep returns the mean step of the timestamps in ticks, without the steps across lost frames.
func computeTypicalStep(frames []media.Sample) float64 {
	var steps []int64
	for index := 1; index < len(frames); index++ {
		steps = append(steps, frames[index].PTS-frames[index-1].PTS)
	}
	if len(steps) == 0 {
		return 0
	}
	slices.Sort(steps)
	// Timestamps that come in bursts have a short median, and all their steps count.
	const minStepTicks = media.TicksPerSecond / 100
	if median := steps[len(steps)/2]; median >= minStepTicks {
		steps = slices.DeleteFunc(steps, func(step int64) bool { return step > median*7/4 })
	}
	var sum int64
	for _, step := range steps {
		sum += step
	}
	return float64(sum) / float64(len(steps))
}

// findChannelConfig returns the channel configuration that equals a program_config_element (ISO/IEC 14496-3, table 4.2)
// with one front element, or 0.
func findChannelConfig(element []byte) byte {
	position := 10 // After the tag, the object type and the sample rate.
	readBits := func(count int) uint64 {
		value, err := bits.ReadBits(element, &position, count)
		if err != nil {
			return math.MaxUint64
		}
		return value
	}
	frontCount, otherCounts := readBits(4), readBits(17)
	for _, mixdownSize := range []int{4, 4, 3} {
		if readBits(1) == 1 {
			position += mixdownSize
		}
	}
	if isPair, tag := readBits(1), readBits(4); frontCount == 1 && otherCounts == 0 && tag == 0 {
		return byte(isPair) + 1
	}
	return 0
}
