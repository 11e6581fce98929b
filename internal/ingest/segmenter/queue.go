package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// queuedFrame is a frame that no segment has taken yet.
type queuedFrame struct {
	media.Sample

	// Video only.
	picture     h264.Picture
	parameters  *activeParameters
	followsJump bool // It is the first frame since a jump that canMarkJump accepts.
	// keepsReferences is set with followsJump at a recovery point whose leading pictures can still be decoded.
	// It gets no discontinuity, because its job would then get no preroll.
	keepsReferences bool

	// Audio only.
	arrivalTime int64 // The video's time on the timeline.
	arrivalStep int64 // arrivalTime minus that of the previous frame.
	step        int64 // The input PTS minus the end of the previous frame.
}

// hasStep reports whether an audio frame does not continue the previous one.
func (f queuedFrame) hasStep() bool { return getDistance(f.step, 0) > maxJitter }

// overlapsPrevious reports whether an audio frame starts before the middle of the previous one.
func (f queuedFrame) overlapsPrevious() bool {
	return f.step < 0 && f.step < -aac.GetAudioTicks(f.Data)/2
}

func splitFrames(queued []queuedFrame) (frames []media.Sample, pictures []h264.Picture) {
	frames, pictures = make([]media.Sample, len(queued)), make([]h264.Picture, len(queued))
	for index, frame := range queued {
		frames[index], pictures[index] = frame.Sample, frame.picture
	}
	return frames, pictures
}

// frameQueue keeps frames in one reused buffer, so that a steady stream allocates nothing per frame.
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

// extendLast appends head and tail to the last frame's bytes.
func (q *frameQueue) extendLast(head, tail []byte) {
	last := q.frames[len(q.frames)-1]
	q.push(last, head, tail)
	q.frames = q.frames[:len(q.frames)-1]
	q.frames[len(q.frames)-1].Data = q.data[len(q.data)-len(last.Data)-len(head)-len(tail):]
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
