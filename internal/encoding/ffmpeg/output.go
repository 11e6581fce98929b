package ffmpeg

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/media"
)

var errOutputSize = fmt.Errorf("output exceeds %d bytes", media.MaxSegmentSize)

// outputCollector holds the frames of one output.
type outputCollector struct {
	frames        []media.Sample
	expectedCount int
	// reportProgress receives the share of the expected frames that have arrived. It may be nil.
	reportProgress func(fraction float64)
}

// writeFrame implements frameWriter.
func (c *outputCollector) writeFrame(frame media.Sample) error {
	if len(c.frames) == c.expectedCount {
		return checkFrameCount(len(c.frames)+1, c.expectedCount)
	}
	if c.frames = append(c.frames, frame); c.reportProgress != nil {
		c.reportProgress(float64(len(c.frames)) / float64(c.expectedCount))
	}
	return nil
}

func checkFrameCount(frameCount, expectedCount int) error {
	if frameCount != expectedCount {
		return fmt.Errorf("output has %d frames, expected %d", frameCount, expectedCount)
	}
	return nil
}
