package media

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// MaxSliceCount is the largest number of time slices of a segment.
const MaxSliceCount = 8

// Slice is time slice Index of a segment that is divided into Count. The zero value is the whole segment.
type Slice struct{ Index, Count int }

// IsWhole reports whether the slice is the whole segment.
func (s Slice) IsWhole() bool { return s.Count <= 1 }

// Validate checks the ranges of Index and Count.
func (s Slice) Validate() error {
	if s.Count < 0 || s.Count > MaxSliceCount || s.Index < 0 || s.Index >= max(s.Count, 1) {
		return fmt.Errorf("slice has index %d and count %d, expected 0 <= index < count <= %d", s.Index, s.Count, MaxSliceCount)
	}
	return nil
}

// CodeFields implements wire.Message.
func (s *Slice) CodeFields(c *wire.Codec) {
	wire.Int(c, &s.Index)
	wire.Int(c, &s.Count)
	if err := s.Validate(); err != nil && c.IsDecoding() {
		c.Fail("%v", err)
	}
}

// Keyframes holds the ascending frame indexes of a segment's keyframes after frame 0, followed by
// zeros. It is an array so that SegmentInfo stays comparable. An omitted keyframe is harmless: a
// slice that starts after it only costs less than estimated.
type Keyframes [MaxSliceCount - 1]uint16

// SelectKeyframes returns the first keyframe in each 1/MaxSliceCount of a segment but the first.
func SelectKeyframes(frameCount int, isKeyframe func(frameIndex int) bool) (keyframes Keyframes) {
	count, previousInterval := 0, 0
	for index := range frameCount {
		if interval := index * MaxSliceCount / frameCount; interval > previousInterval && isKeyframe(index) {
			keyframes[count] = uint16(index)
			count, previousInterval = count+1, interval
		}
	}
	return keyframes
}

// CodeFields implements wire.Message. It codes the indexes up to and including the first zero.
func (k *Keyframes) CodeFields(c *wire.Codec) {
	for index := range k {
		if wire.Int(c, &k[index]); k[index] == 0 {
			return
		}
	}
}
