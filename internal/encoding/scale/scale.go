// Package scale reduces 8-bit planes with a bicubic filter. It needs AVX-512, and takes a third of the time of zimg,
// whose pictures it matches within rounding: weights have 7 bits, and the row between its two passes has 8.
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
	// A vector has vectorSize bytes, or laneCount sums of tapsPerGroup products.
	vectorSize, laneCount, tapsPerGroup = 64, 16, 4
	// rowMargin is the number of samples by which the filter can reach beyond an edge.
	rowMargin = 2*maxRatio + 1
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
	source, target Size
	// The vertical pass has pairCount elements of pairs for each target row, and writes to row after rowMargin.
	pairs     []rowPair
	pairCount int
	row       []byte
	// The horizontal pass computes blockWidth samples from each of blockStarts. tables has, for each block, a vector
	// of indexes relative to that start, and groupCount vectors of weights.
	blockStarts            []int64
	tables                 []byte
	blockWidth, groupCount int
}

// rowPair is two source rows, whose weights add up to at most unitWeight so that a 16-bit sum does not saturate.
type rowPair struct {
	rows    [2]int64
	weights [4]int8 // Of both rows, twice.
}

// CanScale reports whether this CPU has the instructions, and both sides shrink by at most a factor of 16.
func CanScale(source, target Size) bool {
	isReduced := func(from, to int) bool { return to > 0 && to < from && from <= maxRatio*to }
	return hasInstructions && isReduced(source.Width, target.Width) && isReduced(source.Height, target.Height)
}

// New fails unless CanScale is true.
func New(source, target Size, siting Siting) (*Scaler, error) {
	if !CanScale(source, target) {
		return nil, fmt.Errorf("cannot scale %v to %v: expected a CPU with AVX-512 VBMI and VNNI, and ratios above 1 and up to %d", source, target, maxRatio)
	}
	s := &Scaler{source: source, target: target, row: make([]byte, source.Width+2*rowMargin+2*vectorSize)}
	s.buildRowPairs()
	s.buildBlocks(siting)
	return s, nil
}

func (s *Scaler) buildRowPairs() {
	ratio := float64(s.source.Height) / float64(s.target.Height)
	s.pairCount = int(math.Ceil(2 * ratio))
	for y := range s.target.Height {
		first, weights := computeWeights(y, ratio, SitingCenter, 2*s.pairCount)
		for tap := range s.pairCount { // Taps that are half the filter apart are never both large.
			var pair rowPair
			for side := range pair.rows {
				index := tap + side*s.pairCount
				pair.rows[side] = int64(min(max(first+index, 0), s.source.Height-1))
				pair.weights[side], pair.weights[side+2] = weights[index], weights[index]
			}
			s.pairs = append(s.pairs, pair)
		}
	}
}

func (s *Scaler) buildBlocks(siting Siting) {
	ratio := float64(s.source.Width) / float64(s.target.Width)
	s.groupCount, s.blockWidth = int(math.Ceil(ratio)), min(laneCount, int((vectorSize-tapsPerGroup)/ratio))
	for blockX := 0; blockX < s.target.Width; blockX += s.blockWidth {
		table, start := make([]byte, (1+s.groupCount)*vectorSize), 0
		for lane := range min(s.blockWidth, s.target.Width-blockX) {
			first, weights := computeWeights(blockX+lane, ratio, siting, tapsPerGroup*s.groupCount)
			if lane == 0 {
				start = first
			}
			for tap, weight := range weights {
				group, position := tap/tapsPerGroup, lane*tapsPerGroup+tap%tapsPerGroup
				table[position], table[(1+group)*vectorSize+position] = byte(first-start+tap%tapsPerGroup), byte(weight)
			}
		}
		s.blockStarts, s.tables = append(s.blockStarts, int64(rowMargin+start)), append(s.tables, table...)
	}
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
	left, row, right := s.row[:rowMargin], s.row[rowMargin:][:s.source.Width], s.row[rowMargin+s.source.Width:][:rowMargin]
	for y := range s.target.Height {
		filterColumns(row, source.Samples, source.Stride, s.pairs[y*s.pairCount:][:s.pairCount])
		for index := range 2*s.groupCount + 1 {
			left[rowMargin-1-index], right[index] = row[0], row[len(row)-1]
		}
		filterRow(target.Samples[y*target.Stride:][:s.target.Width], s.row, s.blockStarts, s.tables, s.blockWidth, s.groupCount)
	}
}

func (p Plane) checkSize(size Size) {
	if p.Stride < size.Width || len(p.Samples) < (size.Height-1)*p.Stride+size.Width {
		panic(fmt.Sprintf("plane has %d bytes and stride %d, expected room for %v", len(p.Samples), p.Stride, size))
	}
}
