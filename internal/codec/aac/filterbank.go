package aac

import (
	"math"
	"math/bits"
	"math/cmplx"
	"sync"
)

const (
	shortWindowCount = 8
	shortSize        = BlockSize / shortWindowCount
)

// Values of window_sequence.
const sequenceLongStart, sequenceShort, sequenceLongStop = 1, 2, 3

// transform is the MDCT of one window size (ISO/IEC 14496-3, 4.6.11.3), computed by a complex FFT of that size.
type transform struct {
	roots, timeFactors, frequencyFactors []complex128
	// slopes holds the first half of the sine window and of the Kaiser-Bessel derived one, as window_shape selects them.
	slopes [2][]float64
}

var (
	getLongTransform  = sync.OnceValue(func() *transform { return newTransform(BlockSize, 4) })
	getShortTransform = sync.OnceValue(func() *transform { return newTransform(shortSize, 6) })
)

func newTransform(coefficientCount int, kaiserAlpha float64) *transform {
	t, step, phase := new(transform), math.Pi/float64(coefficientCount), float64(coefficientCount+1)/2
	for index := range 2 * coefficientCount {
		n := float64(index)
		t.roots = append(t.roots, cmplx.Rect(1, step*n))
		t.timeFactors, t.frequencyFactors = append(t.timeFactors, cmplx.Rect(1, step*(n+phase)/2)), append(t.frequencyFactors, cmplx.Rect(1, step*phase*n))
	}
	sums, sum := make([]float64, coefficientCount+1), 0.0
	for index := range sums {
		sum += computeKaiserWindow(2*float64(index)/float64(coefficientCount)-1, math.Pi*kaiserAlpha)
		sums[index] = sum
	}
	for index := range coefficientCount {
		t.slopes[0], t.slopes[1] = append(t.slopes[0], math.Sin(step/2*(float64(index)+0.5))), append(t.slopes[1], math.Sqrt(sums[index]/sum))
	}
	return t
}

// computeKaiserWindow returns the window at position, from -1 to 1, without normalization.
func computeKaiserWindow(position, beta float64) (sum float64) {
	square := beta * beta * (1 - position*position) / 4
	for k, term := 1.0, 1.0; k < 50; k++ {
		sum, term = sum+term, term*square/(k*k)
	}
	return sum
}

// convert sets output to the real part of the scaled Fourier transform of input, with a factor for each value of either.
func (t *transform) convert(output, input []float64, outputFactors, inputFactors []complex128, scale float64) {
	var buffer [2 * BlockSize]complex128
	values := buffer[:len(t.roots)]
	shift := bits.LeadingZeros(uint(len(values))) + 1
	for index, value := range input {
		values[bits.Reverse(uint(index))>>shift] = complex(value*scale, 0) * inputFactors[index]
	}
	for half := 1; half < len(values); half *= 2 {
		stride := len(values) / (2 * half)
		for start := 0; start < len(values); start += 2 * half {
			low, high := values[start:start+half], values[start+half:start+2*half]
			for index := range low {
				product := high[index] * t.roots[index*stride]
				low[index], high[index] = low[index]+product, low[index]-product
			}
		}
	}
	for index := range output {
		output[index] = real(values[index] * outputFactors[index])
	}
}

func (t *transform) invert(samples, coefficients []float64) {
	t.convert(samples, coefficients, t.timeFactors, t.frequencyFactors, 1/float64(len(coefficients)))
}

// applySlope multiplies half of a window by a centered slope. Beside a shorter slope, the factors are 0 and 1.
func applySlope(samples, slope []float64, isFalling bool) {
	margin := (len(samples) - len(slope)) / 2
	for index := range margin + len(slope) {
		factor, position := 0.0, index
		if index >= margin {
			factor = slope[index-margin]
		}
		if isFalling {
			position = len(samples) - 1 - index
		}
		samples[position] *= factor
	}
}

// computeSpectrum returns the coefficients of two blocks' samples in a long sine window.
func computeSpectrum(previous, current *[BlockSize]float64) (spectrum [BlockSize]float64) {
	var samples [2 * BlockSize]float64
	t := getLongTransform()
	for index, factor := range t.slopes[0] {
		samples[index], samples[2*BlockSize-1-index] = previous[index]*factor, current[BlockSize-1-index]*factor
	}
	t.convert(spectrum[:], samples[:], t.frequencyFactors, t.timeFactors, 2)
	return spectrum
}

// synthesizer turns the spectra of one channel into samples on the scale of 16 bits.
type synthesizer struct {
	overlap       [BlockSize]float64
	previousShape int
}

func (s *synthesizer) appendSamples(output []float64, c *channelStream) []float64 {
	var samples [2 * BlockSize]float64
	long, short := getLongTransform(), getShortTransform()
	if c.sequence == sequenceShort {
		var window [2 * shortSize]float64
		for index := range shortWindowCount {
			short.invert(window[:], c.spectrum[index*shortSize:][:shortSize])
			applySlope(window[:shortSize], short.slopes[s.previousShape], false)
			applySlope(window[shortSize:], short.slopes[c.shape], true)
			for position, value := range window {
				samples[(BlockSize-shortSize)/2+index*shortSize+position] += value
			}
			s.previousShape = c.shape
		}
	} else {
		rising, falling := long, long
		switch c.sequence {
		case sequenceLongStart:
			falling = short
		case sequenceLongStop:
			rising = short
		}
		long.invert(samples[:], c.spectrum[:])
		applySlope(samples[:BlockSize], rising.slopes[s.previousShape], false)
		applySlope(samples[BlockSize:], falling.slopes[c.shape], true)
	}
	const maxAmplitude = 1 << 16 // Only a damaged block exceeds it.
	for index, overlap := range s.overlap {
		value := samples[index] + overlap
		if !(math.Abs(value) <= maxAmplitude) {
			value = 0
		}
		output = append(output, value)
	}
	s.overlap, s.previousShape = [BlockSize]float64(samples[BlockSize:]), c.shape
	return output
}
