package ffmpeg

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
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
	frames, err := mpegts.CollectPreroll(request.Preroll, source.Video[0])
	if err != nil {
		return nil, err
	}
	prerollCount, divisor := len(frames), request.Outputs[0].FrameDivisor
	frames = append(frames, source.Video...)
	t := &timeline{
		source: source, divisor: divisor, outputCount: countOutputFrames(len(source.Video), divisor),
		stepTicks: max(1, mpegts.ConvertToTicks(request.Info.Duration)/int64(len(source.Video))),
	}
	t.startTicks = int64(maxReorderDepth+prerollCount) * t.stepTicks
	for index, rank := range mpegts.RankByPTS(frames) {
		frame := frames[index]
		if isEncoded := rank >= prerollCount && (rank-prerollCount)%divisor == 0; !isEncoded && mpegts.IsDisposable(frame) {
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

// buildRendition returns the source with its video replaced by outputCount frames that are not
// reordered. Frame n gets the (n*divisor)-th smallest PTS and DTS of the source. So the segment
// starts with the source's timestamps, and both increase across a switch in either direction.
func (t *timeline) buildRendition(frames []mpegts.Frame) mpegts.Stream {
	for index, rank := range mpegts.RankByPTS(t.source.Video) {
		if rank%t.divisor == 0 {
			frame := &frames[rank/t.divisor]
			frame.PTS, frame.DTS = t.source.Video[index].PTS, t.source.Video[rank].DTS
		}
	}
	return mpegts.Stream{Layout: t.source.Layout, Video: frames, Audio: t.source.Audio}
}
