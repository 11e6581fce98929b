package encoder

import "github.com/pocket-arena/sparecast/internal/media"

// FrameRange is the frames with indexes Start to End-1, in presentation order.
type FrameRange struct{ Start, End int }

// Count returns the number of frames.
func (r FrameRange) Count() int { return r.End - r.Start }

// Divide maps source frames to the frames of an output that keeps every divisor-th frame of the segment.
func (r FrameRange) Divide(divisor int) FrameRange {
	return FrameRange{Start: (r.Start + divisor - 1) / divisor, End: (r.End + divisor - 1) / divisor}
}

// FindSliceFrames returns the source frames of a slice. The slices of one division cover the segment
// without overlap. A slice of a very short segment may be empty, and still yields a valid part.
func FindSliceFrames(info media.SegmentInfo, slice media.Slice) FrameRange {
	if slice.IsWhole() {
		return FrameRange{End: info.FrameCount}
	}
	return FrameRange{Start: findBoundary(info, slice.Index, slice.Count), End: findBoundary(info, slice.Index+1, slice.Count)}
}

// findBoundary returns the first frame of a slice: that of an even division, or the nearest keyframe
// within a quarter of a slice. So no slice is more than 1.5 times as long as the mean.
func findBoundary(info media.SegmentInfo, index, count int) int {
	even := info.FrameCount * index / count
	if index == 0 || index == count {
		return even
	}
	boundary, maxDistance := even, info.FrameCount/count/4
	for _, entry := range info.Keyframes {
		keyframe := int(entry)
		if distance := max(keyframe-even, even-keyframe); keyframe > 0 && distance <= maxDistance {
			boundary, maxDistance = keyframe, distance
		}
	}
	return boundary
}

// ComputeDecodeShare returns the frames that a slice decodes, from the previous keyframe to its end,
// as a share of the segment's frames. A dependent segment is assumed to have a preroll of its own
// length, so the share can reach 2.
func ComputeDecodeShare(info media.SegmentInfo, slice media.Slice) float64 {
	frames, start := FindSliceFrames(info, slice), 0
	if frames.Count() == 0 {
		return 0
	}
	if info.Dependent {
		start = -info.FrameCount
	}
	for _, entry := range info.Keyframes {
		if keyframe := int(entry); keyframe > 0 && keyframe <= frames.Start {
			start = keyframe
		}
	}
	return float64(frames.End-start) / float64(info.FrameCount)
}
