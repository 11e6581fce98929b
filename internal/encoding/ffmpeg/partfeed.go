package ffmpeg

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// x264 counts its lookahead and its bitrate in frames, whereas a part's deadline and size limit are in seconds. So where
// the source's frame rate leaves the range that a stream's settings suit, that stream ends and another starts with an
// IDR picture. See journal/bugs/slow-video-misses-part-deadlines.md.

const (
	// Before a frame is encoded, a source with runs of three B-frames must deliver up to heldSourceFrameCount more, and with
	// a lookahead each output needs heldOutputFrameCount beyond those.
	heldSourceFrameCount, heldOutputFrameCount = 10, 7
	// maxHoldDuration is that of the two parts that can follow a part before its deadline.
	maxHoldDuration = time.Second
	// maxRateRatio is how far the source may exceed the frame rate of a stream's rate control.
	maxRateRatio = 1.3
)

// partFeeder divides the frames of a PartRequest among consecutive streams.
type partFeeder struct {
	streams chan encoder.StreamRequest
	// latest is the stream that receives frames.
	latest encoder.StreamRequest
	frames chan media.Sample
	// gop holds the frames since the latest keyframe, which a successor must decode.
	gop        []media.Sample
	highestPTS int64
	previous   encoder.SourcePart
}

// newPartFeeder takes the request of the first stream, without Frames, and the last part whose frames are already read.
func newPartFeeder(first encoder.StreamRequest, part encoder.SourcePart) *partFeeder {
	f := &partFeeder{streams: make(chan encoder.StreamRequest, media.MaxPartCount), latest: first, highestPTS: math.MinInt64, previous: part}
	f.latest.OmitsLookahead = f.isTooSlowForLookahead(first.Format.FrameRate)
	if rate := measureFrameRate(part); rate > maxRateRatio*first.Format.FrameRate {
		f.latest.PeakFrameRate = rate
	}
	return f
}

// feedStreams sends video and the further parts of c, and closes streams.
func (f *partFeeder) feedStreams(ctx context.Context, c *partCutter, video []media.Sample) error {
	defer close(f.streams)
	if err := f.startStream(ctx, f.latest, video); err != nil {
		return err
	}
	for {
		part, video, err := c.readPart(ctx)
		if err != nil {
			return err
		} else if video == nil {
			close(f.frames)
			return nil
		}
		if err := f.feedPart(ctx, part, video); err != nil {
			return err
		}
	}
}

func (f *partFeeder) feedPart(ctx context.Context, part encoder.SourcePart, video []media.Sample) error {
	next, isNeeded := f.chooseSuccessor(part)
	f.previous = part
	for index := range video {
		if isNeeded && f.canEndBefore(part.Frames.Start+index, video[index:]) {
			close(f.frames)
			next.StartPTS, next.StartIndex, next.WriteThumbnail = f.highestPTS+1, part.Frames.Start+index, nil
			if video[index].IsKeyframe {
				f.gop = nil
			}
			return f.startStream(ctx, next, slices.Concat(f.gop, video[index:]))
		}
		if err := f.sendFrame(ctx, video[index]); err != nil {
			return err
		}
	}
	return nil
}

// chooseSuccessor returns the settings for part, if those of the latest stream do not suit it. The rate control's frame rate
// never falls, so a source that alternates between two rates causes only a few successors.
func (f *partFeeder) chooseSuccessor(part encoder.SourcePart) (next encoder.StreamRequest, isNeeded bool) {
	next = f.latest
	if rate := measureFrameRate(part); rate > maxRateRatio*max(next.Format.FrameRate, next.PeakFrameRate) {
		next.PeakFrameRate, next.OmitsLookahead = rate, f.isTooSlowForLookahead(rate)
		return next, true
	}
	next.OmitsLookahead = true
	rate := float64(f.previous.Frames.Count()+part.Frames.Count()) / (f.previous.Duration + part.Duration).Seconds()
	return next, !f.latest.OmitsLookahead && f.isTooSlowForLookahead(rate)
}

// measureFrameRate counts padding frames, as x264 does, and gives a segment's short last part no more than its frames.
func measureFrameRate(part encoder.SourcePart) float64 {
	return min(media.MaxFrameRate, float64(part.Frames.Count())/max(part.Duration, maxHoldDuration/2).Seconds())
}

func (f *partFeeder) isTooSlowForLookahead(sourceFrameRate float64) bool {
	return slices.ContainsFunc(f.latest.Outputs, func(output media.Output) bool {
		return float64(heldSourceFrameCount+heldOutputFrameCount*output.FrameDivisor) > sourceFrameRate*maxHoldDuration.Seconds()
	})
}

// canEndBefore reports whether the latest stream has a frame of each output, and whole runs of B-frames, without later.
// index is that of the first of them in its segment.
func (f *partFeeder) canEndBefore(index int, later []media.Sample) bool {
	return slices.MinFunc(later, comparePTS).PTS > f.highestPTS && !slices.ContainsFunc(f.latest.Outputs, func(output media.Output) bool {
		return output.SelectFrames(media.FrameRange{Start: f.latest.StartIndex, End: index}).Count() <= 0
	})
}

func (f *partFeeder) startStream(ctx context.Context, request encoder.StreamRequest, video []media.Sample) error {
	f.frames, f.gop = make(chan media.Sample, mpegts.MaxFrameCount), nil
	request.Frames, f.latest = f.frames, request
	select {
	case f.streams <- request:
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, frame := range video {
		if err := f.sendFrame(ctx, frame); err != nil {
			return err
		}
	}
	return nil
}

func (f *partFeeder) sendFrame(ctx context.Context, frame media.Sample) error {
	if frame.IsKeyframe {
		f.gop = nil
	}
	f.gop, f.highestPTS = append(f.gop, frame), max(f.highestPTS, frame.PTS)
	select {
	case f.frames <- frame:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
