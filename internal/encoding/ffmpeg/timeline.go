package ffmpeg

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// maxSourceReorderDepth is the most frames that H.264 lets precede a frame in decode order and
	// follow it in presentation order.
	maxSourceReorderDepth = 16
	// maxOutputReorderDepth is that number for a pyramid of B-frames.
	maxOutputReorderDepth = 2
	// openEnd is the end of the frames of a timeline that is still arriving.
	openEnd = math.MaxInt32
	// maxFieldPairTicks bounds the estimated duration of a last interlaced frame. A source that has dropped frames may resume at its full rate.
	maxFieldPairTicks = media.TicksPerSecond / 23
)

// track is a demultiplexed segment, or some GOPs of one, with the earlier frames that its decoding needs.
type track struct {
	stream    mpegts.Stream
	firstRank int // The index of the first frame in the segment.
	format    media.Format
	// frames is the preroll, then stream.Video, in decode order. ranks holds their indexes in
	// presentation order, which are negative in the preroll.
	frames []media.Sample
	ranks  []int
	// recoveryIndex is that of mpegts.CollectPreroll.
	recoveryIndex int
	// recoversInPreroll is set if the preroll starts at a recovery point, and suffices for every frame of the segment.
	recoversInPreroll bool
	// unwrappedFrames is frames after h264.UnwrapOrderCounts, or nil if that changes none.
	unwrappedFrames []media.Sample
	// presented is stream.Video in presentation order.
	presented []media.Sample
	// stepTicks is the mean frame duration, so that rate control sees the true segment duration.
	stepTicks int64
}

// readTrack returns a track without the fields that only decoding needs. It takes the picture format from the SPS,
// which a description of format version 1 lacks.
func readTrack(info media.SegmentInfo, frames media.FrameRange, segment, storage []byte) (*track, error) {
	stream, err := mpegts.DemuxInto(storage, segment)
	if err != nil {
		return nil, err
	}
	if len(stream.Video) != frames.Count() {
		return nil, fmt.Errorf("input has %d frames, expected %d", len(stream.Video), frames.Count())
	}
	t := &track{stream: stream, firstRank: frames.Start, presented: make([]media.Sample, frames.Count())}
	if t.format, err = h264.ParseFormat(stream.Video[0].Data); err != nil {
		return nil, err
	}
	t.stepTicks = max(1, media.ConvertToTicks(info.Duration)/int64(info.FrameCount))
	t.format.FrameRate, t.format.Interlaced = info.FrameRate, t.format.Interlaced || info.Interlaced
	for index, rank := range h264.RankByPTS(stream.Video) {
		t.presented[rank] = stream.Video[index]
	}
	return t, nil
}

// openTrack returns a track that can be decoded.
func openTrack(info media.SegmentInfo, frames media.FrameRange, preroll [][]byte, segment []byte) (*track, error) {
	t, err := readTrack(info, frames, segment, make([]byte, 0, len(segment)))
	if err != nil {
		return nil, err
	}
	stream := t.stream
	if t.frames, t.recoveryIndex, err = mpegts.CollectPreroll(preroll, stream.Video); err != nil {
		return nil, err
	}
	prerollCount := len(t.frames)
	for _, rank := range h264.RankByPTS(t.frames) {
		t.ranks = append(t.ranks, rank-prerollCount)
	}
	for _, rank := range h264.RankByPTS(stream.Video) {
		t.ranks = append(t.ranks, t.firstRank+rank)
	}
	t.recoversInPreroll = isRecoveredBefore(t.frames, t.presented[0].PTS)
	t.frames = append(t.frames, stream.Video...)
	if unwrapped := slices.Clone(t.frames); h264.UnwrapOrderCounts(unwrapped, info.FrameRate) {
		t.unwrappedFrames = unwrapped
	}
	return t, nil
}

// isRecoveredBefore reports whether preroll starts at a recovery point that precedes pts, and completes its recovery.
func isRecoveredBefore(preroll []media.Sample, pts int64) bool {
	if len(preroll) == 0 || preroll[0].IsKeyframe || preroll[0].PTS > pts {
		return false
	}
	var parser h264.PictureParser
	pictures := make([]h264.Picture, len(preroll))
	for index, frame := range preroll {
		pictures[index] = parser.Parse(frame.Data)
	}
	return h264.IsRecovered(pictures)
}

// listPresented returns a range of the segment's frames.
func (t *track) listPresented(frames media.FrameRange) []media.Sample {
	return t.presented[frames.Start-t.firstRank : frames.End-t.firstRank]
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
// A frame with a PTS between those is only decoded.
type timeline struct {
	hasThumbnail                    bool // See addThumbnail.
	thumbnailWidth, thumbnailHeight int

	format media.Format
	frames media.FrameRange
	input  []media.Sample
	// prerollCount is the number of input frames that are presented before the range.
	prerollCount int
	stepTicks    int64
	startTicks   int64 // The PTS of the range's first frame.
	// showsAllFrames is set if the input may end while the picture that completes a recovery is in the decoder's reorder
	// buffer. FFmpeg 5.1 then discards the other pictures in that buffer, although they are correct.
	showsAllFrames bool
}

func isEncodedByAny(outputs []media.Output, rank int) bool {
	return slices.ContainsFunc(outputs, func(output media.Output) bool { return rank%output.FrameDivisor == 0 })
}

// newTimeline omits each frame that no other refers to and that no output has.
func (t *track) newTimeline(frames media.FrameRange, outputs []media.Output) *timeline {
	line := &timeline{format: t.format, frames: frames, stepTicks: t.stepTicks}
	start, end := t.findKeyframe(frames.Start), len(t.frames)
	for t.ranks[end-1] >= frames.End {
		end--
	}
	line.showsAllFrames = t.recoversInPreroll && frames.End <= maxSourceReorderDepth
	rankOffset := maxSourceReorderDepth - slices.Min(t.ranks[start:end])
	line.startTicks = int64(rankOffset+frames.Start) * line.stepTicks
	for index, frame := range t.frames[start:end] {
		rank := t.ranks[start+index]
		if t.unwrappedFrames != nil {
			frame = t.unwrappedFrames[start+index]
		}
		// The deinterlacer compares each frame with its neighbors.
		if isUsed := rank >= frames.Start && (t.format.Interlaced || isEncodedByAny(outputs, rank)); !isUsed && h264.IsDisposable(frame) {
			continue
		}
		if index == 0 && findSPS(frame) == nil {
			frame.Data = insertUnits(frame.Data, collectParameterSets(t.frames[:start]))
		}
		frame.Data = removeOrientation(frame)
		if start+index == len(t.frames)-1 { // The demuxer gives the trailing units of any other frame to the next one.
			frame.Data = trimTrailingUnits(frame.Data)
		}
		// After a loss, the decoder can return a picture out of order. If the DTS increased, FFmpeg would then use them instead of the PTS.
		frame.DTS, frame.PTS = 0, int64(rankOffset+rank)*line.stepTicks
		if rank < 0 {
			// A cut inside a run of B-frames leaves frames in the preroll that are presented between the segment's.
			pts := media.UnwrapTimestamp(t.frames[start+index].PTS, t.presented[0].PTS)
			if count, _ := slices.BinarySearchFunc(t.presented, pts, func(own media.Sample, pts int64) int { return cmp.Compare(own.PTS, pts) }); count > 0 {
				frame.PTS = int64(rankOffset+t.firstRank+count)*line.stepTicks + int64(rank)
			}
		}
		if line.input = append(line.input, frame); rank < frames.Start {
			line.prerollCount++
		}
	}
	return line
}

// timestamps holds the ascending PTS and DTS of an output's frames.
type timestamps struct{ pts, dts []int64 }

// selectTimestamps gives output frame n the (n*FrameDivisor)-th smallest PTS and DTS of the source. So a
// rendition starts with the source's timestamps, and both increase across a switch in either direction.
func (t *track) selectTimestamps(frames media.FrameRange, output media.Output) (selected timestamps) {
	for outputFrames := output.SelectFrames(frames); outputFrames.Count() > 0; outputFrames.Start++ {
		pts, dts := t.findTimestamps(output, outputFrames.Start)
		selected.pts, selected.dts = append(selected.pts, pts), append(selected.dts, dts)
	}
	return selected
}

// findTimestamps returns the frameIndex-th smallest PTS and DTS of an output's segment.
func (t *track) findTimestamps(output media.Output, frameIndex int) (pts, dts int64) {
	video, index := t.stream.Video, frameIndex*output.FrameDivisor-t.firstRank
	if output.IsFieldRate {
		index = frameIndex/2 - t.firstRank
	}
	pts, dts = t.presented[index].PTS, video[index].DTS
	if !output.IsFieldRate || frameIndex%2 == 0 {
		return pts, dts
	}
	step := min(t.stepTicks, int64(media.TicksPerSecond/t.format.FrameRate), maxFieldPairTicks)
	nextPTS, nextDTS := pts+step, dts+step
	if index+1 < len(video) {
		nextPTS, nextDTS = t.presented[index+1].PTS, video[index+1].DTS
	}
	return (pts + nextPTS) / 2, (dts + nextDTS) / 2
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

// apply replaces FFmpeg's timestamps. It reports whether it had to lower a DTS for a B-frame that they do not allow.
func (s timestamps) apply(frames []media.Sample) (exceedsReorderDepth bool) {
	for index, rank := range h264.RankByPTS(frames) {
		frames[index].PTS, frames[index].DTS = s.pts[rank], s.dts[index]
		if rank < index && frames[index].PTS < frames[index].DTS {
			frames[index].DTS, exceedsReorderDepth = frames[index].PTS, true
		}
	}
	h264.LimitDTSSteps(frames)
	return exceedsReorderDepth
}
