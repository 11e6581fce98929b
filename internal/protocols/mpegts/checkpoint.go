package mpegts

import (
	"bytes"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A checkpoint holds the reference frames that must be decoded before a segment. It takes the place of earlier segments
// in a preroll, where a still screen has made a GOP outlast the playlists' window. It is a transport stream of its own,
// carried in null packets, which players discard.

var checkpointHeader = []byte{SyncByte, 0x1f, 0xff, 0x10, 'S', 'P', 'C', 'K'}

// AppendCheckpoint appends the checkpoint of frames to segment. They are in decode order, and at most MaxFrameCount.
func AppendCheckpoint(segment []byte, frames []media.Sample) []byte {
	ranked := slices.Clone(frames)
	for index, rank := range h264.RankByPTS(frames) {
		ranked[index].DTS, ranked[index].PTS = int64(index), int64(len(frames)+rank)
	}
	for payload := range slices.Chunk(Mux(nil, Stream{Layout: NewLayout(0, false), Video: ranked}), PacketSize-len(checkpointHeader)) {
		segment = append(append(append(segment, checkpointHeader...), payload...), stuffing[len(checkpointHeader)+len(payload):]...)
	}
	return segment
}

// readCheckpoint returns the frames of a segment's checkpoint, if it has one. Their timestamps are ticks that keep
// their orders, and precede startDTS.
func readCheckpoint(segment []byte, startDTS int64) (*frameCollector, error) {
	start := len(segment)
	for start >= PacketSize && bytes.HasPrefix(segment[start-PacketSize:], checkpointHeader) {
		start -= PacketSize
	}
	var data []byte
	for packet := range slices.Chunk(segment[start:], PacketSize) {
		data = append(data, packet[len(checkpointHeader):]...)
	}
	collector := &frameCollector{storage: make([]byte, 0, len(data))}
	if len(data) == 0 {
		return collector, nil
	}
	err := collector.collect(data[:len(data)/PacketSize*PacketSize])
	video := collector.stream.Video
	for index := range video {
		video[index].DTS += startDTS - 2*int64(len(video))
		video[index].PTS += startDTS - 2*int64(len(video))
	}
	return collector, err
}
