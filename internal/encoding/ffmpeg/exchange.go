package ffmpeg

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// prerollFrameCost is the time to decode a frame, relative to that of a frame that is also encoded.
const prerollFrameCost = 0.4

// exchange is FFmpeg's standard input (io.Reader) and standard output (io.Writer). It derives the
// progress from the preroll that was read and the frames that were written.
type exchange struct {
	timeline *timeline

	input       *bytes.Reader
	prerollSize int // Approximate.

	demuxer    *mpegts.Demuxer
	outputSize int
	frames     []mpegts.Frame

	prerollShare   float64 // Of the whole job.
	progressMutex  sync.Mutex
	progress       float64
	reportProgress func(float64)
}

func newExchange(timeline *timeline, reportProgress func(float64)) *exchange {
	prerollCost := prerollFrameCost * float64(timeline.prerollCount)
	x := &exchange{
		timeline:       timeline,
		input:          bytes.NewReader(mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: timeline.input})),
		prerollShare:   prerollCost / (prerollCost + float64(len(timeline.input)-timeline.prerollCount)),
		reportProgress: reportProgress,
	}
	for _, frame := range timeline.input[:timeline.prerollCount] {
		x.prerollSize += len(frame.Data)
	}
	x.demuxer = mpegts.NewDemuxer(x)
	return x
}

func (x *exchange) advanceProgress(fraction float64) {
	x.progressMutex.Lock()
	defer x.progressMutex.Unlock()
	if fraction > x.progress {
		x.progress = fraction
		x.reportProgress(min(fraction, 1))
	}
}

func (x *exchange) Read(buffer []byte) (int, error) {
	if readSize := int(x.input.Size()) - x.input.Len(); readSize < x.prerollSize {
		x.advanceProgress(x.prerollShare * float64(readSize) / float64(x.prerollSize))
	}
	return x.input.Read(buffer)
}

func (x *exchange) Write(data []byte) (int, error) {
	if x.outputSize += len(data); x.outputSize > media.MaxSegmentSize {
		return 0, fmt.Errorf("output exceeds %d bytes", media.MaxSegmentSize)
	}
	return x.demuxer.Write(data)
}

// WriteVideo implements mpegts.FrameWriter.
func (x *exchange) WriteVideo(frame mpegts.Frame) error {
	if len(x.frames) > 0 && frame.PTS <= x.frames[len(x.frames)-1].PTS {
		return errors.New("output has reordered frames; the codec must not use B-frames")
	}
	frame.Data = bytes.Clone(frame.Data)
	x.frames = append(x.frames, frame)
	x.advanceProgress(x.prerollShare + (1-x.prerollShare)*float64(len(x.frames))/float64(x.timeline.outputCount))
	return nil
}

// WriteAudio implements mpegts.FrameWriter.
func (x *exchange) WriteAudio(mpegts.Frame) error { return errors.New("output has an audio track") }

// finishOutput returns the encoded frames once the process has exited.
func (x *exchange) finishOutput() ([]mpegts.Frame, error) {
	if err := x.demuxer.Flush(); err != nil {
		return nil, fmt.Errorf("output: %w", err)
	}
	if len(x.frames) != x.timeline.outputCount {
		return nil, fmt.Errorf("output has %d frames, expected %d", len(x.frames), x.timeline.outputCount)
	}
	return x.frames, nil
}
