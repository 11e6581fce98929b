package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// queuedFrame is a frame with unwrapped input timestamps.
type queuedFrame struct {
	mpegts.Frame
	clock       int64             // Segmenter.clock at its arrival.
	parameters  *activeParameters // Video only.
	followsJump bool              // Audio only.
}

// frameQueue keeps frames in one reused buffer, so that a steady stream allocates nothing.
type frameQueue struct {
	frames []queuedFrame
	data   []byte // The frames' bytes, in order and without gaps.
}

// push appends a frame whose bytes are head followed by tail.
func (q *frameQueue) push(frame queuedFrame, head, tail []byte) {
	start, oldCapacity := len(q.data), cap(q.data)
	q.data = append(append(q.data, head...), tail...)
	frame.Data = q.data[start:]
	q.frames = append(q.frames, frame)
	if cap(q.data) != oldCapacity {
		q.repointFrames()
	}
}

// discard removes the first count frames.
func (q *frameQueue) discard(count int) {
	size := 0
	for _, frame := range q.frames[:count] {
		size += len(frame.Data)
	}
	q.data = q.data[:copy(q.data, q.data[size:])]
	q.frames = slices.Delete(q.frames, 0, count)
	q.repointFrames()
}

func (q *frameQueue) repointFrames() {
	rest := q.data
	for index := range q.frames {
		frame := &q.frames[index]
		frame.Data, rest = rest[:len(frame.Data)], rest[len(frame.Data):]
	}
}
