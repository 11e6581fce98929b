package mpegts

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// CollectPreroll returns the frames that must be decoded before first, on first's unwrapped clock.
func CollectPreroll(segments [][]byte, first Frame) ([]Frame, error) {
	if first.IsKeyframe {
		return nil, nil
	}
	var frames []Frame
	for index, data := range segments {
		stream, err := Demux(data)
		if err != nil {
			return nil, fmt.Errorf("preroll segment %d: %w", index, err)
		}
		for _, frame := range stream.Video {
			if frame.IsKeyframe && hasParameterSet(frame) {
				frames = frames[:0]
			}
			frame.PTS = UnwrapTimestamp(frame.PTS, first.DTS)
			frames = append(frames, frame)
		}
	}
	if !slices.ContainsFunc(frames, func(frame Frame) bool { return frame.IsKeyframe }) {
		return nil, errors.New("neither the source's first frame nor its preroll has a keyframe")
	}
	return frames, nil
}

// RankByPTS returns each frame's index in presentation order.
func RankByPTS(frames []Frame) []int {
	order := make([]int, len(frames))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(frames[a].PTS, frames[b].PTS) })
	ranks := make([]int, len(frames))
	for rank, index := range order {
		ranks[index] = rank
	}
	return ranks
}

func hasParameterSet(frame Frame) bool {
	for unitType := range IterateHeaders(frame.Data) {
		if unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS {
			return true
		}
	}
	return false
}

// IsDisposable reports whether other frames decode the same without this one.
func IsDisposable(frame Frame) bool {
	const referenceMask = 0x60 // nal_ref_idc
	for unitType, unit := range IterateHeaders(frame.Data) {
		if IsSlice(unitType) {
			return unit[0]&referenceMask == 0 && !hasParameterSet(frame)
		}
	}
	return false
}

// JoinPreroll makes a segment that starts inside a GOP self-contained, without transcoding. The
// reference frames since the last keyframe are put before its first frame, and within half of that
// frame's duration, so a player decodes them but has no time to show them. The result has the
// segment's first timestamps, duration, audio and continuity counters.
func JoinPreroll(preroll [][]byte, segment []byte) ([]byte, error) {
	stream, err := Demux(segment)
	if err != nil {
		return nil, err
	}
	first := stream.Video[0]
	frames, err := CollectPreroll(preroll, first)
	if err != nil {
		return nil, err
	}
	if len(frames) == 0 {
		return nil, errors.New("segment starts with a keyframe and needs no preroll")
	}
	if distance := first.DTS - UnwrapTimestamp(frames[len(frames)-1].DTS, first.DTS); distance <= 0 || ConvertToDuration(distance) > media.MaxSegmentDuration {
		return nil, fmt.Errorf("preroll ends %d ticks before the segment, so it does not belong to it", distance)
	}
	frames = slices.DeleteFunc(frames, IsDisposable)

	frameRate := cmp.Or(EstimateFrameRate(stream.Video), DefaultFrameRate)
	stepTicks := max(1, int64(TicksPerSecond/frameRate/2)/int64(max(1, len(frames))))
	firstPTS := slices.MinFunc(stream.Video, func(a, b Frame) int { return cmp.Compare(a.PTS, b.PTS) }).PTS
	for index, rank := range RankByPTS(frames) {
		frames[index].DTS = first.DTS + int64(index)*stepTicks
		frames[index].PTS = max(frames[index].DTS, firstPTS+int64(rank)*stepTicks)
	}
	prerollTicks := int64(len(frames)) * stepTicks
	for index, frame := range stream.Video {
		frame.DTS = max(frame.DTS, first.DTS+prerollTicks+int64(index))
		frame.PTS = max(frame.PTS, frame.DTS, firstPTS+prerollTicks)
		frames = append(frames, frame)
	}
	stream.Video = frames
	return Mux(nil, stream), nil
}
