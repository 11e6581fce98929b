package mpegts

import (
	"bytes"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A checkpoint holds reference frames that must be decoded before a segment. It takes the place of earlier segments
// in a preroll, where a still screen has made a GOP outlast the playlists' window. A large GOP is spread over the
// checkpoints of several segments. A checkpoint is a transport stream of its own, carried in null packets, which players discard.

var checkpointHeader = []byte{SyncByte, 0x1f, 0xff, 0x10, 'S', 'P', 'C', 'K'}

// A checkpoint's timestamps count the frames that are no h264.Picture.IsDisposable. The DTS of the last one before
// its segment is checkpointEndDTS-1. The PTS count in presentation order, up to checkpointEndPTS-1.
const checkpointEndDTS, checkpointEndPTS = 1 << 14, 1 << 15

// MaxCheckpointDistance is the most reference frames that checkpoints can put before a segment.
const MaxCheckpointDistance = checkpointEndDTS

// EstimateCheckpointSize returns an upper bound for the bytes that a frame of frameSize bytes adds to a segment.
func EstimateCheckpointSize(frameSize int) int { return frameSize*107/100 + 4*PacketSize }

// AppendCheckpoint appends a checkpoint to segment. references ends before it, and is in decode order.
// indexes selects up to MaxFrameCount of them, and is ascending.
func AppendCheckpoint(segment []byte, references []media.Sample, indexes []int) []byte {
	ranks, selected := h264.RankByPTS(references), make([]media.Sample, len(indexes))
	for position, index := range indexes {
		selected[position] = references[index]
		selected[position].DTS, selected[position].PTS = int64(checkpointEndDTS-len(references)+index), int64(checkpointEndPTS-len(references)+ranks[index])
	}
	for payload := range slices.Chunk(Mux(nil, Stream{Layout: NewLayout(0, false), Video: selected}), PacketSize-len(checkpointHeader)) {
		segment = append(append(append(segment, checkpointHeader...), payload...), stuffing[len(checkpointHeader)+len(payload):]...)
	}
	return segment
}

// checkpointReader collects the reference frames that precede a preroll's segments.
type checkpointReader struct {
	referenceCount int64 // In the segments so far.
	// frames is indexed by the DTS. Timestamps count references from the first segment, so they are negative.
	frames map[int64]media.Sample
}

// addSegment reads the checkpoint of the next segment, if it has one. pictures are the segment's own.
func (r *checkpointReader) addSegment(segment []byte, pictures []h264.Picture) error {
	offset := r.referenceCount
	for _, picture := range pictures {
		if !picture.IsDisposable() {
			r.referenceCount++
		}
	}
	start := len(segment)
	for start >= PacketSize && bytes.HasPrefix(segment[start-PacketSize:], checkpointHeader) {
		start -= PacketSize
	}
	if start == len(segment) {
		return nil
	}
	data := make([]byte, 0, len(segment)-start)
	for packet := range slices.Chunk(segment[start:], PacketSize) {
		data = append(data, packet[len(checkpointHeader):]...)
	}
	collector := frameCollector{storage: make([]byte, 0, len(data))}
	if err := collector.collect(data[:len(data)/PacketSize*PacketSize]); err != nil {
		return err
	}
	for _, frame := range collector.stream.Video {
		if frame.DTS, frame.PTS = frame.DTS-checkpointEndDTS+offset, frame.PTS-checkpointEndPTS+offset; frame.DTS < 0 {
			r.frames[frame.DTS] = frame
		}
	}
	return nil
}

// listFrames returns the frames that precede the first segment without a gap. Their timestamps are ticks that keep
// their orders, and precede startDTS.
func (r *checkpointReader) listFrames(startDTS int64) (frames []media.Sample, pictures []h264.Picture) {
	for frame, exists := r.frames[-1]; exists; frame, exists = r.frames[frame.DTS-1] {
		frames = append(frames, frame)
	}
	slices.Reverse(frames)
	var parser h264.PictureParser
	for index, rank := range h264.RankByPTS(frames) {
		frames[index].DTS, frames[index].PTS = startDTS+int64(index-2*len(frames)), startDTS+int64(rank-len(frames))
		pictures = append(pictures, parser.Parse(frames[index].Data))
	}
	return frames, pictures
}
