package ffmpeg

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/encoder"
	"github.com/pocket-arena/sparecast/internal/mpegts"
)

// maxReorderDepth is the most frames that H.264 lets precede a frame in decode order and follow it
// in presentation order.
const maxReorderDepth = 16

// timeline maps between a job's frames and FFmpeg's. On FFmpeg's side a frame's PTS is its index in
// presentation order times stepTicks, so that FFmpeg meets no wrap, jitter or variable frame rate.
type timeline struct {
	source      mpegts.Stream
	divisor     int
	outputCount int

	input []mpegts.Frame // What FFmpeg decodes.
	// prerollCount is the number of leading input frames that precede the source.
	prerollCount int
	stepTicks    int64 // The mean frame duration, so that rate control sees the true segment duration.
	startTicks   int64 // The PTS of the first frame to encode.
}

func newTimeline(request encoder.Request) (*timeline, error) {
	source, err := mpegts.Demux(request.Source)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	frames, err := collectPreroll(request.Preroll, source.Video[0])
	if err != nil {
		return nil, err
	}
	prerollCount, divisor := len(frames), request.Output.FrameDivisor
	frames = append(frames, source.Video...)
	t := &timeline{
		source: source, divisor: divisor, outputCount: countOutputFrames(len(source.Video), divisor),
		stepTicks: max(1, mpegts.ConvertToTicks(request.Info.Duration)/int64(len(source.Video))),
	}
	t.startTicks = int64(maxReorderDepth+prerollCount) * t.stepTicks
	for index, rank := range rankByPTS(frames) {
		frame := frames[index]
		if isEncoded := rank >= prerollCount && (rank-prerollCount)%divisor == 0; !isEncoded && isDisposable(frame) {
			continue
		}
		frame.DTS, frame.PTS = int64(index)*t.stepTicks, int64(maxReorderDepth+rank)*t.stepTicks
		t.input = append(t.input, frame)
		if index < prerollCount {
			t.prerollCount++
		}
	}
	return t, nil
}

func countOutputFrames(sourceCount, divisor int) int { return (sourceCount + divisor - 1) / divisor }

// collectPreroll returns the frames that must be decoded before first, on first's unwrapped clock.
func collectPreroll(segments [][]byte, first mpegts.Frame) ([]mpegts.Frame, error) {
	if first.IsKeyframe {
		return nil, nil
	}
	var frames []mpegts.Frame
	for index, data := range segments {
		stream, err := mpegts.Demux(data)
		if err != nil {
			return nil, fmt.Errorf("preroll segment %d: %w", index, err)
		}
		for _, frame := range stream.Video {
			if frame.IsKeyframe && hasParameterSet(frame) {
				frames = frames[:0]
			}
			frame.PTS = mpegts.UnwrapTimestamp(frame.PTS, first.DTS)
			frames = append(frames, frame)
		}
	}
	if !slices.ContainsFunc(frames, func(frame mpegts.Frame) bool { return frame.IsKeyframe }) {
		return nil, errors.New("neither the source's first frame nor its preroll has a keyframe")
	}
	return frames, nil
}

// rankByPTS returns each frame's index in presentation order.
func rankByPTS(frames []mpegts.Frame) []int {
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

func hasParameterSet(frame mpegts.Frame) bool {
	for unitType := range mpegts.IterateHeaders(frame.Data) {
		if unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS {
			return true
		}
	}
	return false
}

// isDisposable reports whether other frames decode the same without this one.
func isDisposable(frame mpegts.Frame) bool {
	const referenceMask = 0x60 // nal_ref_idc
	for unitType, unit := range mpegts.IterateHeaders(frame.Data) {
		if mpegts.IsSlice(unitType) {
			return unit[0]&referenceMask == 0 && !hasParameterSet(frame)
		}
	}
	return false
}

// buildRendition returns the source with its video replaced by outputCount frames that are not
// reordered. Frame n gets the (n*divisor)-th smallest PTS and DTS of the source. So the segment
// starts with the source's timestamps, and both increase across a switch in either direction.
func (t *timeline) buildRendition(frames []mpegts.Frame) mpegts.Stream {
	for index, rank := range rankByPTS(t.source.Video) {
		if rank%t.divisor == 0 {
			frame := &frames[rank/t.divisor]
			frame.PTS, frame.DTS = t.source.Video[index].PTS, t.source.Video[rank].DTS
		}
	}
	return mpegts.Stream{Layout: t.source.Layout, Video: frames, Audio: t.source.Audio}
}
