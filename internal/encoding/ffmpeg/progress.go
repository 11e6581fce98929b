package ffmpeg

import (
	"bytes"
	"sync"
)

// prerollFrameCost is the time to decode a frame, relative to that of a frame that is also encoded.
const prerollFrameCost = 0.3

// progressReader is the input of a pipeline. It derives the progress from the preroll that was read, and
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

func newProgressReader(line *timeline, input []byte, reportProgress func(float64)) *progressReader {
	prerollCost := prerollFrameCost * float64(line.prerollCount)
	r := &progressReader{input: bytes.NewReader(input), prerollShare: prerollCost / (prerollCost + float64(line.frames.Count())), reportProgress: reportProgress}
	for _, frame := range line.input[:line.prerollCount] {
		r.prerollSize += len(frame.Data)
	}
	return r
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
