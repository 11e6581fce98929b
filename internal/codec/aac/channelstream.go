package aac

import (
	"math"
	"math/rand/v2"
)

// Values of sect_cb.
const zeroCodebook, escapeCodebook, reservedCodebook, noiseCodebook, invertedIntensityCodebook, intensityCodebook = 0, 11, 12, 13, 14, 15

const (
	scaleFactorCodebook = 0
	// scaleFactorBias is the index for a difference of 0, and unitScaleFactor has the gain 1.
	scaleFactorBias, unitScaleFactor = 60, 100
	// escapeBase is the number of magnitudes in escapeCodebook, of which the last announces a larger one.
	escapeBase   = 17
	maxBandCount = 64
	maxTNSOrder  = 20
)

// codebookBases holds the number of values that each spectral codebook has for a coefficient.
var codebookBases = [escapeCodebook + 1]int{0, 3, 3, 3, 3, 9, 9, 8, 8, 13, 13, escapeBase}

// windowInfo is an ics_info.
type windowInfo struct {
	bandLayout
	sequence, shape, bandCount int
	groups                     [][2]int // The first window of each, and the one after its last.
}

// channelStream is an individual_channel_stream of AAC-LC (ISO/IEC 14496-3, table 4.50).
type channelStream struct {
	windowInfo
	codebooks, scaleFactors [shortWindowCount][maxBandCount]int // By group and band.
	filters                 []tnsFilter
	spectrum                [BlockSize]float64
}

type tnsFilter struct {
	start, end   int // In the spectrum.
	isDownward   bool
	coefficients []float64
}

func (w *windowInfo) read(r *bitReader, rateIndex byte) (isValid bool) {
	r.readBits(1) // Reserved.
	w.sequence, w.shape, w.groups = r.readBits(2), r.readBits(1), [][2]int{{0, 1}}
	if w.sequence != sequenceShort {
		w.bandLayout, w.bandCount = bandLayouts[rateIndex][0], r.readBits(6)
		return !r.readFlag() && w.bandCount < len(w.offsets) // AAC-LC has no prediction.
	}
	w.bandLayout, w.bandCount = bandLayouts[rateIndex][1], r.readBits(4)
	for window := 1; window < shortWindowCount; window++ {
		if !r.readFlag() {
			w.groups = append(w.groups, [2]int{window})
		}
		w.groups[len(w.groups)-1][1] = window + 1
	}
	return w.bandCount < len(w.offsets)
}

// visitBands calls visit with the range of each band of each window in the spectrum, in the order of the bitstream.
func (w *windowInfo) visitBands(visit func(group, band, start, end int)) {
	for group, windows := range w.groups {
		for band := range w.bandCount {
			for window := windows[0]; window < windows[1]; window++ {
				visit(group, band, window*shortSize+w.offsets[band], window*shortSize+w.offsets[band+1])
			}
		}
	}
}

// read keeps the windowInfo if it has one.
func (c *channelStream) read(r *bitReader, rateIndex byte, noise *rand.PCG) (isValid bool) {
	globalGain := r.readBits(8)
	if c.groups == nil && !c.windowInfo.read(r, rateIndex) || !c.readSections(r) || !c.readScaleFactors(r, globalGain) {
		return false
	}
	var pulses [][2]int // Position and amplitude.
	if r.readFlag() {
		count, band := r.readBits(2)+1, r.readBits(6)
		if c.sequence == sequenceShort || band >= len(c.offsets) {
			return false
		}
		for position := c.offsets[band]; count > 0; count-- {
			if position += r.readBits(5); position >= BlockSize {
				return false
			}
			pulses = append(pulses, [2]int{position, r.readBits(4)})
		}
	}
	if r.readFlag() && !c.readFilters(r) || r.readFlag() { // AAC-LC has no gain control.
		return false
	}
	c.visitBands(func(group, band, start, end int) {
		if codebook := c.codebooks[group][band]; codebook != zeroCodebook && codebook <= escapeCodebook {
			readCoefficients(r, codebook, c.spectrum[start:end])
		}
	})
	for _, pulse := range pulses {
		if value := &c.spectrum[pulse[0]]; *value > 0 {
			*value += float64(pulse[1])
		} else {
			*value -= float64(pulse[1])
		}
	}
	c.visitBands(func(group, band, start, end int) {
		values, gain := c.spectrum[start:end], math.Exp2(float64(c.scaleFactors[group][band])/4)
		switch codebook := c.codebooks[group][band]; {
		case codebook == noiseCodebook:
			fillWithNoise(values, gain, noise)
		case codebook == zeroCodebook || codebook > escapeCodebook:
			clear(values)
		default:
			for index, value := range values {
				values[index] = value * math.Cbrt(math.Abs(value)) * gain
			}
		}
	})
	return true
}

func (c *channelStream) readSections(r *bitReader) (isValid bool) {
	lengthSize := 5
	if c.sequence == sequenceShort {
		lengthSize = 3
	}
	for group := range c.groups {
		for band := 0; band < c.bandCount; {
			codebook, end := r.readBits(4), band
			for step := 1<<lengthSize - 1; step == 1<<lengthSize-1; end += step {
				step = r.readBits(lengthSize)
			}
			if codebook == reservedCodebook || end > c.bandCount || r.hasOverrun() {
				return false
			}
			for ; band < end; band++ {
				c.codebooks[group][band] = codebook
			}
		}
	}
	return true
}

// readScaleFactors stores each band's gain in units of 1.5 dB.
func (c *channelStream) readScaleFactors(r *bitReader, globalGain int) (isValid bool) {
	const noiseOffset, firstNoiseBias = 90, 256
	scaleFactor, noiseEnergy, intensityPosition, hasNoise := globalGain, globalGain-noiseOffset, 0, false
	for group := range c.groups {
		for band, codebook := range c.codebooks[group][:c.bandCount] {
			switch gain := &c.scaleFactors[group][band]; {
			case codebook == zeroCodebook:
			case codebook == noiseCodebook && !hasNoise:
				noiseEnergy += r.readBits(9) - firstNoiseBias
				*gain, hasNoise = noiseEnergy, true
			case codebook == noiseCodebook:
				noiseEnergy += r.readCodeword(scaleFactorCodebook) - scaleFactorBias
				*gain = noiseEnergy
			case codebook >= invertedIntensityCodebook:
				intensityPosition += r.readCodeword(scaleFactorCodebook) - scaleFactorBias
				*gain = -intensityPosition
			default:
				if scaleFactor += r.readCodeword(scaleFactorCodebook) - scaleFactorBias; scaleFactor < 0 || scaleFactor > math.MaxUint8 {
					return false
				}
				*gain = scaleFactor - unitScaleFactor
			}
		}
	}
	return true
}

// readFilters reads tns_data (4.6.9.3).
func (c *channelStream) readFilters(r *bitReader) (isValid bool) {
	windowCount, countSize, lengthSize, orderSize := 1, 2, 6, 5
	if c.sequence == sequenceShort {
		windowCount, countSize, lengthSize, orderSize = shortWindowCount, 1, 4, 3
	}
	for window := range windowCount {
		count := r.readBits(countSize)
		if count == 0 {
			continue
		}
		getPosition := func(band int) int { return window*shortSize + c.offsets[min(band, c.tnsBandCount, c.bandCount)] }
		for resolution, band := 3+r.readBits(1), len(c.offsets)-1; count > 0; count-- {
			filter := tnsFilter{end: getPosition(band)}
			band = max(0, band-r.readBits(lengthSize))
			order := r.readBits(orderSize)
			if order > maxTNSOrder {
				return false
			} else if order == 0 {
				continue
			}
			filter.start, filter.isDownward = getPosition(band), r.readFlag()
			for size := resolution - r.readBits(1); order > 0; order-- {
				value := r.readBits(size)
				value -= value >> (size - 1) << size
				reflection := math.Sin(float64(value) * math.Pi / 2 / (float64(int(1)<<(resolution-1)) - math.Copysign(0.5, float64(value))))
				previous := filter.coefficients
				filter.coefficients = nil
				for index, coefficient := range previous {
					filter.coefficients = append(filter.coefficients, coefficient+reflection*previous[len(previous)-1-index])
				}
				filter.coefficients = append(filter.coefficients, reflection)
			}
			c.filters = append(c.filters, filter)
		}
	}
	return true
}

func (c *channelStream) applyFilters() {
	for _, filter := range c.filters {
		position, step := filter.start, 1
		if filter.isDownward {
			position, step = filter.end-1, -1
		}
		for count := range filter.end - filter.start {
			for index, coefficient := range filter.coefficients[:min(count, len(filter.coefficients))] {
				c.spectrum[position] -= coefficient * c.spectrum[position-(index+1)*step]
			}
			position += step
		}
	}
}

// readCoefficients reads quantized values (4.6.3.3).
func readCoefficients(r *bitReader, codebook int, values []float64) {
	const maxEscapeSize = 12
	base, tupleSize, bias := codebookBases[codebook], 2, 0
	if codebook <= 4 {
		tupleSize = 4
	}
	if codebook <= 2 || codebook == 5 || codebook == 6 { // The others have sign bits.
		bias = base / 2
	}
	for ; len(values) > 0; values = values[tupleSize:] {
		tuple := values[:tupleSize]
		for position, index := tupleSize-1, r.readCodeword(codebook); position >= 0; position, index = position-1, index/base {
			tuple[position] = float64(index%base - bias)
		}
		for position, value := range tuple {
			if bias == 0 && value != 0 && r.readFlag() {
				tuple[position] = -value
			}
		}
		for position, value := range tuple {
			if math.Abs(value) == escapeBase-1 {
				size := 4
				for r.readFlag() && size < maxEscapeSize {
					size++
				}
				tuple[position] = math.Copysign(float64(int(1)<<size+r.readBits(size)), value)
			}
		}
	}
}

// fillWithNoise gives values the Euclidean norm gain (4.6.13.3).
func fillWithNoise(values []float64, gain float64, noise *rand.PCG) {
	energy := 0.0
	for index := range values {
		values[index] = float64(int32(noise.Uint64()) | 1)
		energy += values[index] * values[index]
	}
	for index := range values {
		values[index] *= gain / math.Sqrt(energy)
	}
}
