package ffmpeg

import (
	"bytes"
	"sync"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// prerollFrameCost is the time to decode a frame, relative to that of a frame that is also encoded.
const prerollFrameCost = 0.3

// progressReader is FFmpeg's standard input. It derives the progress from the preroll that was read, and
// then equally from the input that was read and the frames that were written. A frame is decoded and scaled
// long before the codec's lookahead lets it out, so the output alone would show none for the first second.
type progressReader struct {
	input        *bytes.Reader
	prerollSize  int     // Approximate.
	prerollShare float64 // Of the whole encode.

	mutex                   sync.Mutex
	readShare, writtenShare float64 // readShare includes the preroll.
	reportProgress          func(float64)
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
	size := float64(r.input.Size())
	readSize, prerollSize := size-float64(r.input.Len()), float64(r.prerollSize)
	r.mutex.Lock()
	if readSize < prerollSize {
		r.readShare = r.prerollShare * readSize / prerollSize
	} else {
		r.readShare = r.prerollShare + (1-r.prerollShare)/2*(readSize-prerollSize)/(size-prerollSize)
	}
	r.reportProgress(min(r.readShare+r.writtenShare, 1))
	r.mutex.Unlock()
	return r.input.Read(buffer)
}

func (r *progressReader) recordOutput(fraction float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writtenShare = (1 - r.prerollShare) / 2 * fraction
	r.reportProgress(min(r.readShare+r.writtenShare, 1))
}
