package aac

import (
	"bytes"
	"math/bits"
	"sync"
)

// parserPools holds decoders by channel configuration, for readBlock only.
var parserPools [len(channelElements)]sync.Pool

// BlockCutter separates the raw_data_blocks in the messages of one stream. The zero value is ready for use.
type BlockCutter struct {
	hasJoinedBlocks bool // An earlier message had several.
}

// CutBlock returns the first block of data, and the rest if that starts with another valid one.
//
// Only a parse finds the end of a block, and parsing every block would cost as much as all other work on its
// stream. So until the stream has joined blocks, it first looks for a second one that starts like the first.
func (c *BlockCutter) CutBlock(data []byte, config AudioConfig) (block, rest []byte) {
	element := findChannelElement(data)
	if element < 0 || !config.IsLowComplexity() {
		return data, nil
	}
	startsBlock := func(offset int) bool {
		return findChannelElement(data[offset:]) == element && config.measureBlock(data[offset:]) > 0
	}
	if c.hasJoinedBlocks || mayHaveSecondBlock(data, element, startsBlock) || int(data[0]>>1) != element && mayHaveSecondBlock(data, int(data[0]>>1), startsBlock) {
		if size := config.measureBlock(data); size > 0 && startsBlock(size) {
			c.hasJoinedBlocks = true
			return data[:size], data[size:]
		}
	}
	return data, nil
}

// mayHaveSecondBlock tries each byte that starts with the 7 bits of prefix, and follows elementEnd and up to 7 zeros.
func mayHaveSecondBlock(data []byte, prefix int, startsBlock func(offset int) bool) bool {
	const maxTrialCount = 8 // Then parsing the first block is cheaper.
	data, trialCount := data[:min(len(data), MaxADTSFrameSize)], 0
	for lastBit := range 2 {
		for offset := 2; offset < len(data); offset++ {
			distance := bytes.IndexByte(data[offset:], byte(prefix<<1|lastBit))
			if distance < 0 {
				break
			}
			offset += distance
			if end := uint(data[offset-2])<<8 | uint(data[offset-1]); data[offset-1] != 0 && end>>bits.TrailingZeros(end)&7 == elementEnd {
				if trialCount++; trialCount == maxTrialCount || startsBlock(offset) {
					return true
				}
			}
		}
	}
	return false
}

// findChannelElement returns the type and the tag, in 7 bits, of a block's first element with channels, or -1.
func findChannelElement(data []byte) int {
	const maxAncillaryCount = 8
	r := bitReader{data: data}
	for range maxAncillaryCount {
		if element := r.readBits(3); (element == elementSingle || element == elementPair) && !r.hasOverrun() {
			return element<<4 | r.readBits(4)
		} else if !r.skipAncillaryElement(element) {
			break
		}
	}
	return -1
}

// measureBlock returns the size of the valid block at the start of data, or 0.
func (c AudioConfig) measureBlock(data []byte) int {
	pool := &parserPools[c.channelConfig]
	parser, exists := pool.Get().(*decoder)
	if !exists {
		parser = newDecoder(c)
	}
	defer pool.Put(parser)
	parser.config = c
	if size, isValid := parser.readBlock(data); isValid {
		return size
	}
	return 0
}
