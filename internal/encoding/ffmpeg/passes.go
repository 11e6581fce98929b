package ffmpeg

import (
	"context"
	"fmt"
	"strings"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// At a low bitrate, x264 drops whole frames of detail that flashes, unless it has a quantizer limit. With the limit, such
// pictures and noise exceed the bitrate, and are then encoded again. journal/bugs/flashes-lose-frames.md has the measurements.
const (
	// keptRateShare of its bitrate is the most that a first pass may need. BANDWIDTH allows 25% more.
	keptRateShare = 1.2
	// Above noiseRateShare the pictures are noise, which blur would not bring within the bitrate.
	noiseRateShare = 5
	// The radius of the blur is the picture's longer side over blurRadiusDivisor.
	blurRadiusDivisor = 100
	// blurDifference is what blur may add to a verifier's maxDifference.
	blurDifference = 5
	// maxUnblurredRun frames between two blurred ones are blurred too, so that the detail does not flicker.
	maxUnblurredRun = 4
)

// repetition is a later pass. blurFactor multiplies the radius of the blur.
type repetition struct {
	pass       pass
	blurFactor int
}

var (
	// flashRepetitions is in the order of falling quality.
	flashRepetitions = []repetition{{passBlurred, 1}, {passCoarse, 1}, {passCoarse, 2}, {passCoarsest, 2}, {passUnlimited, 0}}
	// Pictures that exceed the bitrate even without a limit were not noise.
	noiseRepetitions = []repetition{{passUnlimited, 0}, {passCoarsest, 2}}
)

// fitBitrate returns video, which is an output's first pass, or the first later one that keeps the bitrate, or else the smallest.
func (e *Encoder) fitBitrate(ctx context.Context, request encoder.Request, source *track, plan outputPlan, video []media.Sample) ([]media.Sample, error) {
	frames := request.Info.FindFrames(request.Slice)
	getRateShare := func() float64 {
		return 8 * float64(sumSizes(video)) / float64(plan.Bitrate) / media.ConvertToDuration(source.stepTicks*int64(frames.Count())).Seconds()
	}
	if e.pass != passFirst || e.options.Codec != DefaultCodec || !mayLoseFlashes(plan) || getRateShare() <= keptRateShare {
		return video, nil
	}
	runs := findCoarseRuns(video)
	if len(runs) == 0 {
		return video, nil
	}
	repetitions := flashRepetitions
	if getRateShare() > noiseRateShare {
		repetitions = noiseRepetitions
	}
	request.Outputs, request.ReportProgress, request.WriteThumbnail = []media.Output{plan.Output}, func(float64) {}, nil
	for ; len(repetitions) > 0 && getRateShare() > keptRateShare; repetitions = repetitions[1:] {
		repeated, next := *e, repetitions[0]
		if repeated.pass = next.pass; next.blurFactor > 0 {
			repeated.options.Filter = strings.TrimSuffix(buildBlurFilter(plan.Output, runs, next.blurFactor)+","+e.options.Filter, ",")
		}
		videos, err := repeated.encodeVideos(ctx, request, source, frames)
		if err != nil {
			return nil, err
		}
		if sumSizes(videos[0]) < sumSizes(video) {
			video = videos[0]
		}
	}
	return video, nil
}

// findCoarseRuns returns the frames that have the highest quantizer, in presentation order.
func findCoarseRuns(video []media.Sample) (runs []media.FrameRange) {
	isCoarse, quantizers := make([]bool, len(video)), readQuantizers(video)
	for index, rank := range h264.RankByPTS(video) {
		isCoarse[rank] = quantizers[index] >= maxQuantizer && index > 0 // A keyframe alone exceeds the bitrate of a short slice.
	}
	for rank := range video {
		switch last := len(runs) - 1; {
		case !isCoarse[rank]:
		case last >= 0 && rank-runs[last].End <= maxUnblurredRun:
			runs[last].End = rank + 1
		default:
			runs = append(runs, media.FrameRange{Start: rank, End: rank + 1})
		}
	}
	return runs
}

func buildBlurFilter(output media.Output, runs []media.FrameRange, factor int) string {
	var terms []string
	for _, run := range runs {
		terms = append(terms, fmt.Sprintf("between(n,%d,%d)", run.Start, run.End-1))
	}
	return fmt.Sprintf("avgblur=%d:enable='%s'", factor*max(1, max(output.Width, output.Height)/blurRadiusDivisor), strings.Join(terms, "+"))
}
