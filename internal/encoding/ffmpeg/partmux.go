package ffmpeg

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// partJoiner is a joiner for one part of a source segment.
type partJoiner struct {
	joiner
	frames   media.FrameRange
	duration time.Duration
	color    []byte // As in sourceSEI. It is nil in a part without a keyframe.
}

// OpenPart implements encoder.PartOpener.
func OpenPart(info media.SegmentInfo, part encoder.SourcePart) (encoder.PartMuxer, int, error) {
	storage, release := borrowStorage(len(part.Data))
	defer release()
	stream, err := mpegts.DemuxInto(storage, part.Data)
	if err != nil {
		return nil, 0, err
	}
	part.Frames.End = part.Frames.Start + len(stream.Video)
	t := &track{
		stream: stream, firstRank: part.Frames.Start, format: info.Format, presented: slices.SortedStableFunc(slices.Values(stream.Video), media.ComparePTS),
		stepTicks: max(1, media.ConvertToTicks(part.Duration)/int64(len(stream.Video))),
	}
	j := &partJoiner{joiner: joiner{source: t, captions: t.listCaptions(part.Frames)}, frames: part.Frames, duration: part.Duration}
	if index := slices.IndexFunc(stream.Video, func(frame media.Sample) bool { return frame.IsKeyframe }); index >= 0 {
		j.color = selectMessages(stream.Video[index], isColorMetadata)
	}
	for index := range t.presented {
		t.presented[index].Data, stream.Video[index].Data = nil, nil
	}
	for index, frame := range stream.Audio {
		stream.Audio[index].Data = bytes.Clone(frame.Data)
	}
	return j.muxPart, len(stream.Video), nil
}

// muxPart implements encoder.PartMuxer.
func (j *partJoiner) muxPart(buffer []byte, description encoder.PartDescription, result []byte) ([]byte, error) {
	joined := mpegts.Stream{Layout: j.source.stream.Layout, Audio: j.source.stream.Audio}
	if frames := description.Output.SelectFrames(j.frames); frames.Count() > 0 {
		storage, release := borrowStorage(len(result))
		defer release()
		stream, err := mpegts.DemuxInto(storage, result)
		if err == nil {
			err = j.checkPictures(description, stream.Video, result)
		}
		if err == nil {
			err = j.applyTimestamps(description, stream.Video)
		}
		if err != nil {
			return nil, err
		}
		sei := sourceSEI{frames: j.frames, captions: j.captions, color: j.color}
		sei.apply(stream.Video, description.Output)
		joined.Video = stream.Video
	}
	return mpegts.Mux(buffer, joined), nil
}

// checkPictures is Validate for a part.
func (j *partJoiner) checkPictures(description encoder.PartDescription, video []media.Sample, result []byte) error {
	output, frames := description.Output, description.Output.SelectFrames(j.frames)
	format, err := h264.ParseFormat(video[0].Data)
	switch expectedCodec := output.FormatVideoCodec(description.Info.FrameRate); {
	case err != nil:
		return err
	case format.Width != output.Width || format.Height != output.Height:
		return fmt.Errorf("result has size %dx%d, expected %dx%d", format.Width, format.Height, output.Width, output.Height)
	case len(video) != frames.Count():
		return fmt.Errorf("result has %d frames, expected %d", len(video), frames.Count())
	case !video[0].IsKeyframe && output.SelectFrames(media.FrameRange{Start: description.FirstFrame}).Start == frames.Start:
		return errors.New("result does not start with a keyframe")
	case !isDecodableAs(format.VideoCodec, expectedCodec):
		return fmt.Errorf("result has video codec %s, expected at most %s", format.VideoCodec, expectedCodec)
	}
	// One more frame keeps a part that starts between two of the output's frames within the limit.
	description.Info.Duration, description.Info.FrameCount = j.duration, j.frames.Count()+1
	return checkVideoSize(description.Description, result, sumSizes(video))
}

// applyTimestamps gives the frames the source's DTS. They keep their PTS, within limits: a run of B-frames, of the
// source or of the output, can span a part's boundary, so some are those of the neighboring parts.
func (j *partJoiner) applyTimestamps(description encoder.PartDescription, video []media.Sample) error {
	expected, maxDistance := j.source.selectTimestamps(j.frames, description.Output), media.ConvertToTicks(media.MaxSegmentDuration)
	minPTS, maxPTS := expected.pts[0]-maxDistance, expected.pts[len(video)-1]+maxDistance
	for index := range video {
		frame := &video[index]
		frame.PTS = media.UnwrapTimestamp(frame.PTS, minPTS)
		if frame.DTS = min(expected.dts[index], frame.PTS); frame.PTS < minPTS || frame.PTS > maxPTS || index > 0 && frame.DTS < video[index-1].DTS {
			return fmt.Errorf("frame %d has PTS %d, expected %d to %d and none below an earlier frame's DTS", index, frame.PTS, minPTS, maxPTS)
		}
	}
	video[0].DTS = min(video[0].DTS, j.source.stream.Video[0].DTS) // Shaka aligns the first DTS of each part with the playlist.
	h264.LimitDTSSteps(video)
	return nil
}
