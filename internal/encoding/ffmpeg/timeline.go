package ffmpeg

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// maxSourceReorderDepth is the most frames that H.264 lets precede a frame in decode order and
	// follow it in presentation order.
	maxSourceReorderDepth = 16
	// maxOutputReorderDepth is that number for a pyramid of B-frames.
	maxOutputReorderDepth = 2
)

// track is a demultiplexed segment with the earlier frames that its decoding needs.
type track struct {
	stream mpegts.Stream
	format media.Format
	// frames is the preroll, then stream.Video, in decode order. ranks holds their indexes in
	// presentation order, which are negative in the preroll.
	frames []mpegts.Frame
	ranks  []int
	// presented is stream.Video in presentation order.
	presented []mpegts.Frame
	// durationTicks is the time from the first DTS to the next segment's.
	durationTicks int64
	// stepTicks is the mean frame duration, so that rate control sees the true segment duration.
	stepTicks int64
}

// openTrack takes the picture format from the SPS, which a description of format version 1 lacks.
func openTrack(info media.SegmentInfo, preroll [][]byte, segment []byte) (*track, error) {
	stream, err := mpegts.Demux(segment)
	if err != nil {
		return nil, err
	}
	if len(stream.Video) != info.FrameCount {
		return nil, fmt.Errorf("segment has %d frames, expected %d", len(stream.Video), info.FrameCount)
	}
	t := &track{stream: stream, presented: make([]mpegts.Frame, info.FrameCount), durationTicks: mpegts.ConvertToTicks(info.Duration)}
	if t.format, err = mpegts.ParseSPS(findSPS(stream.Video[0])); err != nil {
		return nil, err
	}
	t.stepTicks = max(1, t.durationTicks/int64(info.FrameCount))
	t.format.Interlaced = t.format.Interlaced || info.Interlaced
	if t.frames, err = mpegts.CollectPreroll(preroll, stream.Video[0]); err != nil {
		return nil, err
	}
	prerollCount := len(t.frames)
	for _, rank := range mpegts.RankByPTS(t.frames) {
		t.ranks = append(t.ranks, rank-prerollCount)
	}
	for index, rank := range mpegts.RankByPTS(stream.Video) {
		t.ranks, t.presented[rank] = append(t.ranks, rank), stream.Video[index]
	}
	t.frames = append(t.frames, stream.Video...)
	return t, nil
}

// findKeyframe returns the index in t.frames at which decoding starts for the frame at rank.
func (t *track) findKeyframe(rank int) (keyframe int) {
	for index, frame := range t.frames {
		if frame.IsKeyframe && t.ranks[index] <= rank {
			keyframe = index
		}
	}
	return keyframe
}

// timeline is what FFmpeg decodes for a range of frames. On FFmpeg's side a frame's PTS is its index
// in presentation order times stepTicks, so that FFmpeg meets no wrap, jitter or variable frame rate.
type timeline struct {
	format media.Format
	frames media.FrameRange
	input  []mpegts.Frame
	// prerollCount is the number of input frames that are presented before the range.
	prerollCount int
	stepTicks    int64
	startTicks   int64 // The PTS of the range's first frame.
}

// newTimeline omits each frame that no other refers to and for which isNeeded(rank) is false.
func (t *track) newTimeline(frames media.FrameRange, isNeeded func(rank int) bool) *timeline {
	line := &timeline{format: t.format, frames: frames, stepTicks: t.stepTicks}
	start, end := t.findKeyframe(frames.Start), len(t.frames)
	for t.ranks[end-1] >= frames.End {
		end--
	}
	rankOffset := maxSourceReorderDepth - slices.Min(t.ranks[start:end])
	line.startTicks = int64(rankOffset+frames.Start) * line.stepTicks
	for index, frame := range t.frames[start:end] {
		rank := t.ranks[start+index]
		// The deinterlacer compares each frame with its neighbors.
		if isUsed := rank >= frames.Start && (t.format.Interlaced || isNeeded(rank)); !isUsed && mpegts.IsDisposable(frame) {
			continue
		}
		if index == 0 && findSPS(frame) == nil {
			frame.Data = insertUnits(frame.Data, collectParameterSets(t.frames[:start]))
		}
		frame.DTS, frame.PTS = int64(index)*line.stepTicks, int64(rankOffset+rank)*line.stepTicks
		if line.input = append(line.input, frame); rank < frames.Start {
			line.prerollCount++
		}
	}
	return line
}

// timestamps holds the ascending PTS and DTS of an output's frames in a whole segment.
type timestamps struct{ pts, dts []int64 }

// selectTimestamps gives output frame n the (n*FrameDivisor)-th smallest PTS and DTS of the source. So a
// rendition starts with the source's timestamps, and both increase across a switch in either direction.
func (t *track) selectTimestamps(output media.Output) (selected timestamps) {
	video := t.stream.Video
	for rank := 0; rank < len(video); rank += output.FrameDivisor {
		pts, dts := t.presented[rank].PTS, video[rank].DTS
		selected.pts, selected.dts = append(selected.pts, pts), append(selected.dts, dts)
		if output.IsFieldRate {
			nextDTS := video[0].DTS + t.durationTicks
			nextPTS := pts + nextDTS - dts
			if rank+1 < len(video) {
				nextPTS, nextDTS = t.presented[rank+1].PTS, video[rank+1].DTS
			}
			selected.pts, selected.dts = append(selected.pts, (pts+nextPTS)/2), append(selected.dts, (dts+nextDTS)/2)
		}
	}
	return selected
}

// findReorderDepth returns by how many positions a frame may be decoded after its index in
// presentation order. That is limited by the lead of the source's DTS over its PTS.
func (s timestamps) findReorderDepth() int {
	for depth := range maxOutputReorderDepth {
		for index := depth + 1; index < len(s.dts); index++ {
			if s.dts[index] > s.pts[index-depth-1] {
				return depth
			}
		}
	}
	return maxOutputReorderDepth
}

// apply replaces FFmpeg's timestamps in the output frames that start at index first.
func (s timestamps) apply(frames []mpegts.Frame, first int) error {
	for index, rank := range mpegts.RankByPTS(frames) {
		frames[index].PTS, frames[index].DTS = s.pts[first+rank], s.dts[first+index]
		if rank < index && frames[index].PTS < frames[index].DTS {
			return errors.New("output has more B-frames than the source's timestamps allow; do not set -bf")
		}
	}
	return nil
}
