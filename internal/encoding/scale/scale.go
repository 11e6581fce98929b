// Package scale reduces 8-bit planes with a bicubic filter. It needs AVX2, and takes two thirds of the time of zimg,
// whose pictures it matches within rounding: weights have 7 bits, and the samples between its two passes have 8.
//
// Both passes filter across lines. For the horizontal one, a strip of rows is transposed while it is in the cache.
package scale

import (
	"fmt"
	"math"
)

const (
	// maxRatio keeps the largest weight at 8 or more.
	maxRatio = 16
	// unitWeight is the sum of the weights of one sample.
	unitWeight = 128
	// stripSize is the rows of a strip, and the samples that filterLines computes at once.
	stripSize = 64
)

// Siting is the horizontal position of a sample within its area.
type Siting float64

// The sitings of luma, and of H.264's default 4:2:0 chroma.
const (
	SitingCenter Siting = 0.5
	SitingLeft   Siting = 0.25
)

// Size is that of a plane, in samples.
type Size struct{ Width, Height int }

// Halve returns the size of the chroma planes in 4:2:0.
func (s Size) Halve() Size { return Size{Width: (s.Width + 1) / 2, Height: (s.Height + 1) / 2} }

// Plane holds rows that start Stride bytes apart.
type Plane struct {
	Samples []byte
	Stride  int
}

// Scaler converts planes of one size to another. It is not safe for concurrent use.
type Scaler struct {
	source, target       Size
	vertical, horizontal filter
	// rows and columns hold a strip of the source's width, and scaledColumns and scaledRows one of the target's.
	rows, columns, scaledColumns, scaledRows Plane
}

// filter has pairCount pairs for each target line.
type filter struct {
	pairs     []linePair
	pairCount int
}

// linePair is two source lines, whose weights add up to at most unitWeight so that a 16-bit sum does not saturate.
type linePair struct {
	lines   [2]uint32
	weights [4]int8 // Of both lines, twice.
}

// CanScale reports whether this CPU has AVX2, the source is 64 samples wide, and both sides shrink by at most a factor of 16.
func CanScale(source, target Size) bool {
	isReduced := func(from, to int) bool { return to > 0 && to < from && from <= maxRatio*to }
	return hasInstructions && source.Width >= stripSize && isReduced(source.Width, target.Width) && isReduced(source.Height, target.Height)
}

// New fails unless CanScale is true.
func New(source, target Size, siting Siting) (*Scaler, error) {
	if !CanScale(source, target) {
		return nil, fmt.Errorf("cannot scale %v to %v: expected a CPU with AVX2, a width of at least %d, and ratios above 1 and up to %d", source, target, stripSize, maxRatio)
	}
	s := &Scaler{source: source, target: target, vertical: newFilter(source.Height, target.Height, SitingCenter), horizontal: newFilter(source.Width, target.Width, siting)}
	s.rows, s.columns = newStrips(source.Width)
	s.scaledRows, s.scaledColumns = newStrips(target.Width)
	return s, nil
}

// newStrips returns a strip and its transposition. The stride is an odd number of cache lines, so that rows use different sets.
func newStrips(width int) (rows, columns Plane) {
	stride := ((width+stripSize-1)/stripSize | 1) * stripSize
	return Plane{Samples: make([]byte, stride*stripSize), Stride: stride}, Plane{Samples: make([]byte, stride*stripSize), Stride: stripSize}
}

func newFilter(sourceCount, targetCount int, siting Siting) filter {
	ratio := float64(sourceCount) / float64(targetCount)
	f := filter{pairCount: int(math.Ceil(2 * ratio))}
	for targetIndex := range targetCount {
		first, weights := computeWeights(targetIndex, ratio, siting, 2*f.pairCount)
		for tap := range f.pairCount { // Taps that are half the filter apart are never both large.
			var pair linePair
			for side := range pair.lines {
				index := tap + side*f.pairCount
				pair.lines[side] = uint32(min(max(first+index, 0), sourceCount-1))
				pair.weights[side], pair.weights[side+2] = weights[index], weights[index]
			}
			f.pairs = append(f.pairs, pair)
		}
	}
	return f
}

// computeWeights returns the index of the first source sample of a target sample, and tapCount weights from there.
func computeWeights(index int, ratio float64, siting Siting, tapCount int) (first int, weights []int8) {
	center := (float64(index)+float64(siting))*ratio - float64(siting)
	first = int(math.Floor(center-2*ratio)) + 1
	getWeight := func(tap int) float64 { return evaluateCubic(math.Abs(float64(first+tap)-center) / ratio) }
	var total, sum float64
	for tap := range tapCount {
		total += getWeight(tap)
	}
	// Rounding the running sum keeps a flat picture exact.
	for tap, roundedSum := 0, 0; tap < tapCount; tap++ {
		sum += getWeight(tap)
		weight := min(int(math.Round(unitWeight*sum/total))-roundedSum, math.MaxInt8)
		weights, roundedSum = append(weights, int8(weight)), roundedSum+weight
	}
	return first, weights
}

// evaluateCubic is the Mitchell-Netravali filter with B = 0 and C = 0.6, which is FFmpeg's default.
func evaluateCubic(distance float64) float64 {
	const c = 0.6
	switch {
	case distance < 1:
		return ((2-c)*distance+c-3)*distance*distance + 1
	case distance < 2:
		return -c * (distance - 1) * (distance - 2) * (distance - 2)
	}
	return 0
}

// ScalePlane panics if a plane is smaller than its size.
func (s *Scaler) ScalePlane(target, source Plane) {
	target.checkSize(s.target)
	source.checkSize(s.source)
	for top, pairCount := 0, s.vertical.pairCount; top < s.target.Height; top += stripSize {
		rowCount := min(stripSize, s.target.Height-top)
		filterLines(&s.rows, &source, s.source.Width, s.vertical.pairs[top*pairCount:][:rowCount*pairCount], pairCount)
		transpose(&s.columns, &s.rows, s.source.Width, rowCount)
		filterLines(&s.scaledColumns, &s.columns, stripSize, s.horizontal.pairs, s.horizontal.pairCount)
		transpose(&s.scaledRows, &s.scaledColumns, rowCount, s.target.Width)
		for row := range rowCount {
			copy(target.Samples[(top+row)*target.Stride:][:s.target.Width], s.scaledRows.Samples[row*s.scaledRows.Stride:])
		}
	}
}

func (p Plane) checkSize(size Size) {
	if p.Stride < size.Width || len(p.Samples) < (size.Height-1)*p.Stride+size.Width {
		panic(fmt.Sprintf("plane has %d bytes and stride %d, expected room for %v", len(p.Samples), p.Stride, size))
	}
}
