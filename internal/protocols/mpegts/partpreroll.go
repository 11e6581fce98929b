package mpegts

import (
	"errors"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// JoinPartPreroll is JoinPreroll for a part, which may also start with a keyframe, or have no video frame.
func JoinPartPreroll(preroll [][]byte, part []byte, needsIDR bool) ([]byte, error) {
	collector := frameCollector{storage: make([]byte, 0, len(part))}
	switch err := collector.collect(part); {
	case errors.Is(err, errNoVideoFrame):
		return joinEmptyPart(preroll, part, Stream{Layout: collector.demuxer.layout, Audio: collector.stream.Audio})
	case err != nil:
		return nil, err
	case collector.stream.Video[0].IsKeyframe:
		return part, nil
	}
	return JoinPreroll(preroll, part, needsIDR)
}

// joinEmptyPart adds the reference frames that later parts need to the stream of a rendition's part without a video frame.
// They follow the preroll's last timestamps one tick apart, and so precede the next part's.
func joinEmptyPart(preroll [][]byte, part []byte, stream Stream) ([]byte, error) {
	earlier, err := Demux(slices.Concat(preroll...))
	if errors.Is(err, errNoVideoFrame) { // The keyframe is still to come.
		return part, nil
	} else if err != nil {
		return nil, err
	}
	lastDTS, lastPTS := earlier.Video[len(earlier.Video)-1].DTS, slices.MaxFunc(earlier.Video, media.ComparePTS).PTS
	for _, frame := range slices.DeleteFunc(earlier.Video, h264.IsDisposable) {
		if frame.IsKeyframe {
			stream.Video = nil
		}
		stream.Video = append(stream.Video, frame)
	}
	for index, rank := range h264.RankByPTS(stream.Video) {
		frame := &stream.Video[index]
		frame.DTS = lastDTS + int64(1+index)
		frame.PTS = max(frame.DTS, lastPTS+int64(1+rank))
	}
	for index := range stream.Audio {
		frame := &stream.Audio[index]
		frame.PTS, frame.DTS = media.UnwrapTimestamp(frame.PTS, lastDTS), media.UnwrapTimestamp(frame.DTS, lastDTS)
	}
	return Mux(nil, stream), nil
}
