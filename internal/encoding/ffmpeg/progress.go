package ffmpeg

import (
	"bytes"
	"sync"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// prerollFrameCost is the time to decode a frame, relative to that of a frame that is also encoded.
const prerollFrameCost = 0.3

// progressReader is FFmpeg's standard input. It derives the progress from the preroll that was read,
// and then from the frames that were written.
type progressReader struct {
	input        *bytes.Reader
	prerollSize  int     // Approximate.
	prerollShare float64 // Of the whole encode.

	mutex          sync.Mutex
	progress       float64
	reportProgress func(float64)
}

func newProgressReader(line *timeline, reportProgress func(float64)) *progressReader {
	prerollCost := prerollFrameCost * float64(line.prerollCount)
	r := &progressReader{input: line.muxInput(), prerollShare: prerollCost / (prerollCost + float64(line.frames.Count())), reportProgress: reportProgress}
	for _, frame := range line.input[:line.prerollCount] {
		r.prerollSize += len(frame.Data)
	}
	return r
}

func (t *timeline) muxInput() *bytes.Reader {
	return bytes.NewReader(mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: t.input}))
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if readSize := int(r.input.Size()) - r.input.Len(); readSize < r.prerollSize {
		r.advanceProgress(r.prerollShare * float64(readSize) / float64(r.prerollSize))
	}
	return r.input.Read(buffer)
}

func (r *progressReader) recordOutput(fraction float64) {
	r.advanceProgress(r.prerollShare + (1-r.prerollShare)*fraction)
}

func (r *progressReader) advanceProgress(fraction float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if fraction > r.progress {
		r.progress = fraction
		r.reportProgress(min(fraction, 1))
	}
}
