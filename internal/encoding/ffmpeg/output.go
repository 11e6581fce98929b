package ffmpeg

import (
	"bytes"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// outputCollector is an io.Writer that demultiplexes one of FFmpeg's outputs.
type outputCollector struct {
	demuxer       *mpegts.Demuxer
	size          int
	frames        []media.Sample
	expectedCount int
	// reportProgress receives the share of the expected frames that have arrived. It may be nil.
	reportProgress func(fraction float64)
}

func newOutputCollector(expectedCount int) *outputCollector {
	c := &outputCollector{expectedCount: expectedCount}
	c.demuxer = mpegts.NewDemuxer(c)
	return c
}

func (c *outputCollector) Write(data []byte) (int, error) {
	if c.size += len(data); c.size > media.MaxSegmentSize {
		return 0, fmt.Errorf("output exceeds %d bytes", media.MaxSegmentSize)
	}
	return c.demuxer.Write(data)
}

// WriteVideo implements media.SampleWriter.
func (c *outputCollector) WriteVideo(frame media.Sample) error {
	frame.Data = bytes.Clone(frame.Data)
	if c.frames = append(c.frames, frame); c.reportProgress != nil {
		c.reportProgress(min(1, float64(len(c.frames))/float64(c.expectedCount)))
	}
	return nil
}

// WriteAudio implements media.SampleWriter. FFmpeg gets no audio.
func (c *outputCollector) WriteAudio(media.Sample) error { return nil }

// finishOutput returns the encoded frames once the process has exited.
func (c *outputCollector) finishOutput() ([]media.Sample, error) {
	if err := c.demuxer.Flush(); err != nil {
		return nil, fmt.Errorf("output: %w", err)
	}
	if len(c.frames) != c.expectedCount {
		return nil, fmt.Errorf("output has %d frames, expected %d", len(c.frames), c.expectedCount)
	}
	return c.frames, nil
}
