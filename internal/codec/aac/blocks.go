package aac

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/pocket-arena/sparecast/internal/media"
)

// BlockSize is the number of samples that a block has for each channel.
const BlockSize = mpeg4audio.SamplesPerAccessUnit

// Block is a raw_data_block, which is a sample in MP4.
type Block struct {
	Config AudioConfig
	PTS    int64
	Data   []byte
}

// SplitBlocks returns the blocks of valid ADTS frames, without headers and CRCs.
func SplitBlocks(frames []media.Sample) (blocks []Block) {
	for _, frame := range frames {
		header, _ := ParseADTSHeader(frame.Data)
		count, data, checksumSize := header.SampleCount/BlockSize, frame.Data[ADTSHeaderSize:], 0
		if frame.Data[1]&crcAbsentFlag == 0 {
			if data = data[min(len(data), count*crcSize):]; count > 1 { // The blocks' positions precede the header's CRC, and each has its own.
				checksumSize = crcSize
			}
		}
		for index := 0; len(data) > checksumSize; index++ {
			size := len(data) - checksumSize
			if index+1 < count {
				if blockSize := header.Config.measureBlock(data[:size]); blockSize > 0 {
					size = blockSize
				}
			}
			blocks = append(blocks, Block{header.Config, frame.PTS + header.ConvertSamples(index*BlockSize), data[:size]})
			data = data[size+checksumSize:]
		}
	}
	return blocks
}

// GetSampleRate returns the rate in Hz: for HE-AAC, that of its core.
func (c AudioConfig) GetSampleRate() int { return sampleRates[c.rateIndex] }

// GetChannelCount includes a low-frequency channel.
func (c AudioConfig) GetChannelCount() int { return channelCounts[c.channelConfig] }

// IsLowComplexity reports whether the object type is AAC-LC, which UnifyBlocks can decode.
func (c AudioConfig) IsLowComplexity() bool { return c.objectType == objectTypeLC }

// GetSilentBlock returns a block that the caller must not modify.
func (c AudioConfig) GetSilentBlock() []byte { return getSilentBlocks()[c.channelConfig] }

// Marshal returns the AudioSpecificConfig.
func (c AudioConfig) Marshal() []byte {
	return []byte{c.objectType<<3 | c.rateIndex>>1, c.rateIndex<<7 | c.channelConfig<<3}
}
