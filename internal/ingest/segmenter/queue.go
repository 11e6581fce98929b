package segmenter

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// queuedFrame is a frame that no segment has taken yet.
type queuedFrame struct {
	media.Sample

	arrival frameArrival
	// inputStep is, for audio, the input PTS minus the end of the previous frame. For video it is the
	// result of measureInputStep.
	inputStep int64
	// startsTrack is set in the first audio frame, which has no inputStep.
	startsTrack bool

	// Video only.
	picture       h264.Picture
	parameters    *activeParameters
	isReordered   bool // It is presented before an earlier picture.
	isNearGap     bool // A gap in the DTS precedes it by less than a run of B-frames.
	isRepeated    bool // It is generated, and shows the previous picture.
	isLookahead   bool // It is presented before its still screen, and a copy after it.
	isUndecodable bool // It has no data, and only advances the clock.
	followsJump   bool // It is the first frame since a jump that canMarkJump accepts.
	// keepsReferences is set with followsJump at a recovery point whose leading pictures can still be decoded.
	// It gets no discontinuity, because its job would then get no preroll.
	keepsReferences bool
	role            partRole
	loweredTicks    int64 // By how much partruns.go has lowered its DTS.
}

func findHighestPTS(frames []queuedFrame) int64 { return slices.MaxFunc(frames, comparePTS).PTS }

func comparePTS(a, b queuedFrame) int { return cmp.Compare(a.PTS, b.PTS) }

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

// getSizeFrom returns the bytes of the frames from index on.
func (q *frameQueue) getSizeFrom(index int) int {
	if index == len(q.frames) {
		return 0
	}
	return cap(q.frames[index].Data) - (cap(q.data) - len(q.data))
}

// insert copies frame to index.
func (q *frameQueue) insert(index int, frame queuedFrame) {
	q.data = slices.Insert(q.data, len(q.data)-q.getSizeFrom(index), frame.Data...)
	q.frames = slices.Insert(q.frames, index, frame)
	q.repointFrames()
}

// truncate keeps the first count frames.
func (q *frameQueue) truncate(count int) {
	q.data, q.frames = q.data[:len(q.data)-q.getSizeFrom(count)], q.frames[:count]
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
