package aac

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Further syntactic elements of ISO/IEC 14496-3, table 4.85.
const elementData, elementFill = 4, 6

// decoder decodes AAC-LC, and so the core of HE-AAC. Its channels are in the order of their elements.
type decoder struct {
	config       AudioConfig
	streams      []channelStream
	synthesizers []synthesizer
	noise        rand.PCG
}

func newDecoder(config AudioConfig) *decoder {
	return &decoder{config: config, streams: make([]channelStream, config.GetChannelCount()), synthesizers: make([]synthesizer, config.GetChannelCount())}
}

// clone returns a decoder that continues like d, without changing it.
func (d *decoder) clone() *decoder {
	return &decoder{config: d.config, streams: d.streams, synthesizers: slices.Clone(d.synthesizers), noise: d.noise}
}

// appendSamples appends BlockSize samples to each of channels. An invalid block counts as silence.
func (d *decoder) appendSamples(channels [][]float64, block []byte) (isValid bool) {
	if _, isValid = d.readBlock(block); !isValid {
		clear(d.streams)
	}
	for index := range d.streams {
		d.streams[index].applyFilters()
		channels[index] = d.synthesizers[index].appendSamples(channels[index], &d.streams[index])
	}
	return isValid
}

// readBlock reads the raw_data_block at the start of data, and returns its size in bytes.
func (d *decoder) readBlock(data []byte) (size int, isValid bool) {
	clear(d.streams)
	r, streams := &bitReader{data: data}, d.streams
	for isValid = true; isValid && !r.hasOverrun(); {
		switch element := r.readBits(3); {
		case element == elementEnd:
			if len(d.streams) == 2 && len(streams) == 1 { // Some encoders declare stereo for mono.
				streams[0] = d.streams[0]
			}
			return (r.position + 7) / 8, !r.hasOverrun()
		case (element == elementSingle || element == elementLFE) && len(streams) >= 1:
			r.readBits(4) // element_instance_tag
			isValid, streams = streams[0].read(r, d.config.rateIndex, &d.noise), streams[1:]
		case element == elementPair && len(streams) >= 2:
			r.readBits(4)
			isValid, streams = d.readPair(r, &streams[0], &streams[1]), streams[2:]
		default:
			isValid = r.skipAncillaryElement(element)
		}
	}
	return 0, false
}

// skipAncillaryElement skips a data or fill element after its type, and reports whether it is one.
func (r *bitReader) skipAncillaryElement(element int) bool {
	var count int
	switch element {
	case elementData:
		isAligned := r.readBits(5)&1 == 1
		if count = r.readBits(8); count == math.MaxUint8 {
			count += r.readBits(8)
		}
		if isAligned {
			r.alignToByte()
		}
	case elementFill:
		if count = r.readBits(4); count == 15 {
			count += r.readBits(8) - 1
		}
	default:
		return false
	}
	r.position += 8 * count
	return true
}

// readPair reads a channel_pair_element after its tag, and undoes its joint coding (4.6.8).
func (d *decoder) readPair(r *bitReader, left, right *channelStream) (isValid bool) {
	const maskByBand, maskAll = 1, 2
	var isMidSide [shortWindowCount][maxBandCount]bool
	hasCommonWindow := r.readFlag()
	if hasCommonWindow {
		if !left.windowInfo.read(r, d.config.rateIndex) {
			return false
		}
		right.windowInfo = left.windowInfo
		mask := r.readBits(2)
		for group := range left.groups {
			for band := range left.bandCount {
				isMidSide[group][band] = mask == maskAll || mask == maskByBand && r.readFlag()
			}
		}
	}
	if !left.read(r, d.config.rateIndex, &d.noise) || !right.read(r, d.config.rateIndex, &d.noise) {
		return false
	}
	right.visitBands(func(group, band, start, end int) {
		switch codebook := right.codebooks[group][band]; {
		case codebook >= invertedIntensityCodebook:
			gain := math.Exp2(float64(right.scaleFactors[group][band]) / 4)
			if (codebook == intensityCodebook) == isMidSide[group][band] {
				gain = -gain
			}
			for index := start; index < end; index++ {
				right.spectrum[index] = gain * left.spectrum[index]
			}
		case isMidSide[group][band] && max(codebook, left.codebooks[group][band]) < noiseCodebook:
			for index := start; index < end; index++ {
				mid, side := left.spectrum[index], right.spectrum[index]
				left.spectrum[index], right.spectrum[index] = mid+side, mid-side
			}
		}
	})
	return true
}
