package scheduler

import "github.com/pocket-arena/sparecast/internal/media"

// layout holds what sizing needs of a segment's frames. It is computed once, because a waiting segment is sized many times.
type layout struct {
	// firstFrames has the first frame of each part, and then the frame count.
	firstFrames [media.SliceUnitCount + 1]int32
	// repeatedPixels has the source pixels that a slice decodes before its first frame, by its first part.
	repeatedPixels [media.SliceUnitCount + 1]float64
	// usableStarts has the parts before which a slice may end.
	usableStarts partSet
}

func newLayout(info *media.SegmentInfo) (l layout) {
	for start := range media.SliceUnitCount {
		rest := media.Slice{Start: start, End: media.SliceUnitCount}
		frames := info.FindFrames(rest)
		l.firstFrames[start] = int32(frames.Start)
		l.repeatedPixels[start] = float64(info.Width) * float64(info.Height) * float64(info.FindDecodedFrames(rest).Count()-frames.Count())
		if info.IsBoundaryUsable(start) {
			l.usableStarts |= 1 << start
		}
	}
	l.firstFrames[media.SliceUnitCount] = int32(info.FrameCount)
	return l
}

func (l *layout) countFrames(slice media.Slice) float64 {
	return float64(l.firstFrames[slice.End] - l.firstFrames[slice.Start])
}

// measureDivision returns the cuts that divide a run into slices of partCount parts, and the pixels
// that those slices fetch and decode again, from their previous keyframes.
func (l *layout) measureDivision(run media.Slice, partCount int) (cutCount, repeatedPixels float64) {
	for start := run.Start + partCount; start < run.End; start += partCount {
		cutCount, repeatedPixels = cutCount+1, repeatedPixels+l.repeatedPixels[start]
	}
	return cutCount, repeatedPixels
}
