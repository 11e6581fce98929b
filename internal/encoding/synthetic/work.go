package synthetic

import (
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Work is counted in output pixels. These overheads are FFmpeg's (journal/bundled-encoding.md).
const (
	// threadOverhead is the extra work of an encode with more than one thread.
	threadOverhead = 0.1
	// sliceStartWork is the serial work of starting a slice: about 1% of a 720p60 segment.
	sliceStartWork = 2_500_000
)

// CountWork returns the work of encoding one slice of a bundle: its output pixels, and decodeCost
// for each source pixel from the previous keyframe to the slice's end.
func CountWork(info media.SegmentInfo, outputs []media.Output, slice media.Slice, decodeCost float64) int64 {
	sourcePixels := float64(info.Width) * float64(info.Height) * float64(info.FrameCount)
	work, frames := int64(decodeCost*sourcePixels*info.ComputeDecodeShare(slice)), info.FindFrames(slice)
	for _, output := range outputs {
		work += int64(output.Width) * int64(output.Height) * int64(output.SelectFrames(frames).Count())
	}
	return work
}

// ModelWorkPerThread returns the work after which a timer that stands in for an encoder expires:
// CountWork divided among the threads, with the overheads of a real encoder.
func ModelWorkPerThread(request encoder.Request, decodeCost float64) int64 {
	work := DivideWork(CountWork(request.Info, request.Outputs, request.Slice, decodeCost), request.Threads)
	if !request.Slice.IsWhole() {
		work += sliceStartWork
	}
	return work
}

// DivideWork returns the work of each of threadCount threads, with the overhead of a real encoder.
func DivideWork(work int64, threadCount int) int64 {
	if threadCount <= 1 {
		return work
	}
	return int64(float64(work) * (1 + threadOverhead) / float64(threadCount))
}
