package aac

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// maxChannelBits bounds a channel in one block: 240 kbit/s at 48 kHz. That makes up for the lack of short windows and of a model of hearing.
	maxChannelBits = 5120
	// minScaleFactor has about the noise of 16-bit samples.
	minScaleFactor = 120
	// maxLFECoefficientCount is set by ISO/IEC 14496-3, 4.5.2.1.3.
	maxLFECoefficientCount = 12
)

// encodeBlock returns the raw_data_block of AAC-LC that completes the samples previous, by channel, and begins current.
func encodeBlock(config AudioConfig, previous, current [][BlockSize]float64) []byte {
	var w bitWriter
	var nextTags [elementLFE + 1]int
	channel := 0
	for _, element := range channelElements[config.channelConfig] {
		w.writeBits(int(element)<<4|nextTags[element], 7)
		nextTags[element]++
		offsets, end := bandLayouts[config.rateIndex][0].offsets, channel+1
		switch element {
		case elementPair:
			w.writeBits(0, 1) // common_window
			end++
		case elementLFE:
			offsets = offsets[:slices.IndexFunc(offsets, func(offset int) bool { return offset > maxLFECoefficientCount })]
		}
		for ; channel < end; channel++ {
			spectrum := computeSpectrum(&previous[channel], &current[channel])
			w.writeSpectrum(&spectrum, offsets)
		}
	}
	w.writeBits(elementEnd, 3)
	return w.data
}

// writeSpectrum writes an individual_channel_stream. A band's step is the geometric mean of its peak and the
// highest, divided by as much as fits maxChannelBits.
func (w *bitWriter) writeSpectrum(spectrum *[BlockSize]float64, offsets []int) {
	const finestDistance, distanceStep, roundingOffset = 44, 3, 0.4054
	var powers [BlockSize]float64
	for index, value := range spectrum {
		root := math.Sqrt(math.Abs(value))
		powers[index] = math.Copysign(root*math.Sqrt(root), value)
	}
	peaks := make([]int, len(offsets)-1) // The scale factors that quantize the largest value to 1.
	for band := range peaks {
		values := spectrum[offsets[band]:offsets[band+1]]
		peaks[band] = unitScaleFactor + int(4*math.Log2(max(1, slices.Max(values), -slices.Min(values))))
	}
	start, maxPeak, scaleFactors := w.position, slices.Max(peaks), make([]int, len(peaks))
	for distance := finestDistance; ; distance -= distanceStep {
		var quantized [BlockSize]int
		bandCount := 0
		for band, peak := range peaks {
			scaleFactors[band] = max(minScaleFactor, (peak+maxPeak)/2-distance)
			gain := math.Exp2(float64(unitScaleFactor-scaleFactors[band]) * 3 / 16)
			for index := offsets[band]; index < offsets[band+1]; index++ {
				if quantized[index] = int(powers[index]*gain + math.Copysign(roundingOffset, powers[index])); quantized[index] != 0 {
					bandCount = band + 1
				}
			}
		}
		w.truncate(start)
		if w.writeChannelStream(scaleFactors[:bandCount], quantized[:offsets[bandCount]]); w.position-start <= maxChannelBits {
			return
		}
	}
}

// writeChannelStream writes a long sine window with one section of escapeCodebook.
func (w *bitWriter) writeChannelStream(scaleFactors, quantized []int) {
	const maxSectionStep = 31
	previous, codewords := unitScaleFactor, getCodewords()
	if len(scaleFactors) > 0 {
		previous = scaleFactors[0]
	}
	w.writeBits(previous, 8)
	w.writeBits(len(scaleFactors)<<1, 11) // ics_info
	if len(scaleFactors) > 0 {
		w.writeBits(escapeCodebook, 4)
		for rest := len(scaleFactors); rest >= 0; rest -= maxSectionStep {
			w.writeBits(min(rest, maxSectionStep), 5)
		}
	}
	for _, scaleFactor := range scaleFactors {
		word := codewords[scaleFactorCodebook][scaleFactor-previous+scaleFactorBias]
		w.writeBits(word.value, word.length)
		previous = scaleFactor
	}
	w.writeBits(0, 3) // No pulses, TNS or gain control.
	for pair := range slices.Chunk(quantized, 2) {
		magnitudes := [2]int{max(pair[0], -pair[0]), max(pair[1], -pair[1])}
		word := codewords[escapeCodebook][min(magnitudes[0], escapeBase-1)*escapeBase+min(magnitudes[1], escapeBase-1)]
		w.writeBits(word.value, word.length)
		for _, value := range pair {
			if value != 0 {
				w.writeBits(value>>31, 1) // The sign.
			}
		}
		for _, magnitude := range magnitudes {
			if size := bits.Len(uint(magnitude)) - 1; magnitude >= escapeBase-1 {
				w.writeBits(-2, size-3) // size-4 ones and a zero.
				w.writeBits(magnitude, size)
			}
		}
	}
}
