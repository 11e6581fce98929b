package mpegts

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// CollectPreroll returns the frames that must be decoded before video, on its unwrapped clock. They
// start at the latest IDR picture, or recovery point whose recovery is complete. A first frame that is a
// recovery point may have no preroll; the pictures that refer to earlier ones are then undecodable.
//
// If video holds leading pictures of that recovery point, frames starts at the previous one, provided that segments
// has it. recoveryIndex is then the index of the later one, and otherwise 0.
func CollectPreroll(segments [][]byte, video []media.Sample) (frames []media.Sample, recoveryIndex int, err error) {
	first, startPTS := video[0], slices.MinFunc(video, media.ComparePTS).PTS
	if new(h264.PictureParser).Parse(first.Data).IsRecoveryPoint && len(segments) == 0 || first.IsKeyframe {
		return nil, 0, nil
	}
	var pictures []h264.Picture
	checkpoints := checkpointReader{frames: map[int64]media.Sample{}}
	for index, data := range segments {
		collector := frameCollector{storage: make([]byte, 0, len(data))}
		if err := collector.collect(data); err != nil {
			return nil, 0, fmt.Errorf("preroll segment %d: %w", index, err)
		}
		if err := checkpoints.addSegment(data, collector.pictures); err != nil {
			return nil, 0, fmt.Errorf("checkpoint of preroll segment %d: %w", index, err)
		}
		frames, pictures = append(frames, collector.stream.Video...), append(pictures, collector.pictures...)
	}
	if len(checkpoints.frames) > 0 {
		earlierFrames, earlierPictures := checkpoints.listFrames(frames[0].DTS)
		frames, pictures = append(earlierFrames, frames...), append(earlierPictures, pictures...)
	}
	latestIndex := -1
	for index, picture := range slices.Backward(pictures) {
		frames[index].PTS = media.UnwrapTimestamp(frames[index].PTS, first.DTS)
		if picture.IsRandomAccess() && (index == 0 || h264.IsRecovered(pictures[index:])) && h264.HasParameterSet(frames[index]) {
			latestIndex = max(latestIndex, index)
			if index < latestIndex || picture.IsIDR || frames[index].PTS <= startPTS {
				return frames[index:], latestIndex - index, nil
			}
		}
	}
	if latestIndex < 0 {
		return nil, 0, errors.New("neither the source's first frame nor its preroll has a keyframe")
	}
	return frames[latestIndex:], 0, nil
}

// selectPreroll returns the frames that JoinPreroll puts before video. Every version must select the same ones.
func selectPreroll(preroll [][]byte, video []media.Sample) ([]media.Sample, error) {
	frames, recoveryIndex, err := CollectPreroll(preroll, video)
	if err != nil {
		return nil, err
	}
	if len(frames) == 0 {
		return nil, errors.New("segment starts with a keyframe and needs no preroll")
	}
	if distance := video[0].DTS - media.UnwrapTimestamp(frames[len(frames)-1].DTS, video[0].DTS); distance <= 0 || media.ConvertToDuration(distance) > media.MaxSegmentDuration {
		return nil, fmt.Errorf("preroll ends %d ticks before the segment, so it does not belong to it", distance)
	}
	return slices.DeleteFunc(frames[recoveryIndex:], h264.IsDisposable), nil
}

// JoinPreroll makes a segment that starts inside a GOP self-contained, without transcoding. The
// reference frames since the last keyframe are put before its first frame, and within that
// frame's duration, so a player decodes them and shows at most one, briefly. The result has the
// segment's first timestamps, duration, audio and continuity counters.
//
// With needsIDR, a result that would start at a recovery point gets a generated IDR picture first, and a segment
// that starts at one needs no preroll. Without it, the bytes are those that release 0.3 published.
func JoinPreroll(preroll [][]byte, segment []byte, needsIDR bool) ([]byte, error) {
	stream, err := Demux(segment)
	if err != nil {
		return nil, err
	}
	first := stream.Video[0]
	frames, err := selectPreroll(preroll, stream.Video)
	if err != nil && (!needsIDR || !new(h264.PictureParser).Parse(first.Data).IsRecoveryPoint) {
		return nil, err
	}
	if joined := slices.Concat(frames, stream.Video); needsIDR && !joined[0].IsKeyframe {
		prefix, err := h264.PrependIDR(joined)
		if err != nil {
			return nil, err
		}
		frames, stream.Video = slices.Concat(prefix, joined[:len(frames)]), joined[len(frames):]
	}

	frameRate := cmp.Or(media.EstimateDecodeRate(stream.Video), media.DefaultFrameRate)
	frameTicks := int64(media.TicksPerSecond / frameRate)
	// The preroll's keyframe and the segment's first frame each last minTicks. After a frame that lasts less
	// than half of the usual step, Chromium starts a new coded frame group and drops audio or video.
	minTicks, stepTicks := frameTicks*9/16, max(1, frameTicks/4/int64(max(1, len(frames))))
	firstPTS := slices.MinFunc(stream.Video, media.ComparePTS).PTS
	prerollCount := len(frames)
	getOffset := func(position int) int64 {
		return int64(min(position, 1)+min(max(position-prerollCount, 0), 1))*minTicks + int64(min(position, prerollCount+1))*stepTicks
	}
	for index, rank := range h264.RankByPTS(frames) {
		frames[index].DTS = first.DTS + getOffset(index)
		frames[index].PTS = max(frames[index].DTS, firstPTS+getOffset(rank))
	}
	for index, rank := range h264.RankByPTS(stream.Video) {
		frame := stream.Video[index]
		frame.DTS = max(frame.DTS, first.DTS+getOffset(prerollCount+index)+int64(index))
		frame.PTS = max(frame.PTS, frame.DTS, firstPTS+getOffset(prerollCount+rank))
		frames = append(frames, frame)
	}
	// Chromium looks only five frames ahead for the end of a frame. Before a longer run of B-frames, the segment's
	// first frame gets the duration of the preroll's last, so the step after it must be as short.
	if own := frames[prerollCount:]; needsIDR && len(own) > 2 && own[1].PTS < own[0].PTS {
		own[1].DTS = own[0].DTS + stepTicks
		h264.LimitDTSSteps(own)
	}
	stream.Video = frames
	return Mux(nil, stream), nil
}
