package media

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// SliceUnitCount is the number of nearly equal time intervals of a segment, of which slices consist.
const SliceUnitCount = 8

// Slice is the parts Start to End-1 of a segment. The zero value is the whole segment.
type Slice struct{ Start, End int }

// Normalize returns the slice with explicit bounds.
func (s Slice) Normalize() Slice { return Slice{Start: s.Start, End: cmp.Or(s.End, SliceUnitCount)} }

// IsWhole reports whether the slice is the whole segment.
func (s Slice) IsWhole() bool { return s.Normalize() == Slice{End: SliceUnitCount} }

// Validate checks the ranges of Start and End.
func (s Slice) Validate() error {
	if s != (Slice{}) && (s.Start < 0 || s.Start >= s.End || s.End > SliceUnitCount) {
		return fmt.Errorf("slice has start %d and end %d, expected 0 <= start < end <= %d", s.Start, s.End, SliceUnitCount)
	}
	return nil
}

// CodeFields implements wire.Message.
func (s *Slice) CodeFields(c *wire.Codec) {
	wire.Int(c, &s.Start)
	wire.Int(c, &s.End)
	if err := s.Validate(); err != nil && c.IsDecoding() {
		c.Fail("%v", err)
	}
}

// FrameRange is the frames with indexes Start to End-1, in presentation order.
type FrameRange struct{ Start, End int }

// Count returns the number of frames.
func (r FrameRange) Count() int { return r.End - r.Start }

// SelectFrames maps a range of a segment's frames to the range of the output's frames.
func (o Output) SelectFrames(source FrameRange) FrameRange {
	if o.IsFieldRate {
		return FrameRange{Start: 2 * source.Start, End: 2 * source.End}
	}
	return FrameRange{Start: (source.Start + o.FrameDivisor - 1) / o.FrameDivisor, End: (source.End + o.FrameDivisor - 1) / o.FrameDivisor}
}

// FindFrames returns the frames of a slice. Adjacent slices have adjacent ranges. A slice of a very
// short segment may be empty, and is still valid.
func (s *SegmentInfo) FindFrames(slice Slice) FrameRange {
	slice = slice.Normalize()
	return FrameRange{Start: s.findBoundary(slice.Start), End: s.findBoundary(slice.End)}
}

// findBoundary returns the first frame of a part: that of an even division, or the nearest keyframe
// that is less than half a part away.
func (s *SegmentInfo) findBoundary(part int) int {
	even := s.FrameCount * part / SliceUnitCount
	if part == 0 || part == SliceUnitCount {
		return even
	}
	boundary, minDistance := even, s.FrameCount/SliceUnitCount/2
	for _, entry := range s.Keyframes {
		keyframe := int(entry)
		if distance := max(keyframe-even, even-keyframe); keyframe > 0 && distance < minDistance {
			boundary, minDistance = keyframe, distance
		}
	}
	return boundary
}

// IsBoundaryUsable reports whether a slice should start or end before a part, 0 to SliceUnitCount. Each
// slice starts with a keyframe in the rendition, so a short segment has fewer usable boundaries:
// they are at least a 1/SliceUnitCount of TargetDuration apart, less a tolerance of a quarter.
func (s *SegmentInfo) IsBoundaryUsable(part int) bool {
	stride := 1
	for stride < SliceUnitCount && (s.Duration*time.Duration(stride) < TargetDuration*3/4 || s.FrameCount*stride < 2*SliceUnitCount) {
		stride *= 2
	}
	return part%stride == 0
}

// FindDecodedFrames returns the frames that a slice decodes, from the previous keyframe to its end.
// Start is negative in the preroll of a dependent segment, which is assumed to be one segment long.
func (s *SegmentInfo) FindDecodedFrames(slice Slice) FrameRange {
	frames := s.FindFrames(slice)
	if frames.Count() == 0 {
		return frames
	}
	decoded := FrameRange{End: frames.End}
	if s.Dependent {
		decoded.Start = -s.FrameCount
	}
	for _, entry := range s.Keyframes {
		if keyframe := int(entry); keyframe > 0 && keyframe <= frames.Start {
			decoded.Start = keyframe
		}
	}
	return decoded
}

// ComputeDecodeShare returns FindDecodedFrames as a share of the segment's frames, 0 to 2.
func (s *SegmentInfo) ComputeDecodeShare(slice Slice) float64 {
	return float64(s.FindDecodedFrames(slice).Count()) / float64(max(s.FrameCount, 1))
}

// Keyframes holds the ascending frame indexes of a segment's keyframes after frame 0, followed by
// zeros. It is an array so that SegmentInfo stays comparable. An omitted keyframe is harmless: a
// slice that starts after it only costs less than estimated.
type Keyframes [SliceUnitCount - 1]uint16

// SelectKeyframes returns the first keyframe in each part of a segment but the first.
func SelectKeyframes(frameCount int, isKeyframe func(frameIndex int) bool) (keyframes Keyframes) {
	count, previousInterval := 0, 0
	for index := range frameCount {
		if interval := index * SliceUnitCount / frameCount; interval > previousInterval && isKeyframe(index) {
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
