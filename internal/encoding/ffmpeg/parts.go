package ffmpeg

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// The result of a part is MPEG-TS with only video: as many frames, in decode order, as the output has in the source's
// part, and the parameter sets before the first. It is empty if that number is 0. muxPart adds all else.

// minKeyframeSeconds is the shortest first GOP of a source whose keyframes the outputs follow.
const minKeyframeSeconds = 0.9

// EncodeParts implements encoder.PartEncoder.
func (e *Encoder) EncodeParts(ctx context.Context, request encoder.PartRequest) error {
	c := &partCutter{request: &request, outputs: make([]cutOutput, len(request.Outputs))}
	video, err := c.readStart(ctx)
	if err != nil || video == nil {
		return err
	}
	feeder := newPartFeeder(encoder.StreamRequest{
		Format: request.Info.Format, SourceBitrate: estimateVideoBitrate(video, request.Info.FrameRate), Outputs: request.Outputs, Threads: request.Threads, IsLowDelay: true,
		FollowsKeyframes: request.Info.Keyframes[0] == 0 || float64(request.Info.Keyframes[0]) >= minKeyframeSeconds*request.Info.FrameRate,
		StartPTS:         c.startPTS, StartIndex: c.startIndex, FindPartEnd: c.findPartEnd, WriteFrame: c.writeFrame, WriteThumbnail: request.WriteThumbnail,
	}, c.latestPart)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return feeder.feedStreams(ctx, c, video) })
	group.Go(func() error {
		for stream := range feeder.streams {
			if err := e.EncodeStream(ctx, stream); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return c.writeCompleteParts() // The last parts may have no frame.
}

// estimateVideoBitrate extrapolates the frames from a keyframe on to a segment with one keyframe, as measureContent counts it.
// It returns 0 if there is no other frame.
func estimateVideoBitrate(video []media.Sample, frameRate float64) int {
	otherCount, otherSize := 0, 0
	for _, frame := range video[1:] {
		if !frame.IsKeyframe {
			otherCount, otherSize = otherCount+1, otherSize+measurePictureSize(frame)
		}
	}
	if otherCount == 0 {
		return 0
	}
	return int(8 * (float64(measurePictureSize(video[0]))/media.TargetDuration.Seconds() + frameRate*float64(otherSize)/float64(otherCount)))
}

// partCutter turns parts into frames, and the outputs' frames into parts.
type partCutter struct {
	request    *encoder.PartRequest
	startPTS   int64
	startIndex int
	// Only the goroutine that reads parts uses these fields.
	lastDTS    *int64
	preroll    [][]byte
	latestPart encoder.SourcePart

	mutex sync.Mutex // Guards the fields below.
	// parts holds the source frames of the parts that are not written.
	parts   []media.FrameRange
	outputs []cutOutput
	// The encoder is taken to be busy from each part's arrival until the last frame that precedes the next.
	activeAt time.Time
	busyTime time.Duration
}

type cutOutput struct {
	frames        []media.Sample
	parameterSets []byte
}

// readStart returns the frames from the keyframe on, as soon as they show where the first encoded part starts.
// That is after the previous part, unless the first part is there already or starts inside a run of B-frames.
func (c *partCutter) readStart(ctx context.Context) (video []media.Sample, err error) {
	for {
		part, frames, err := c.readPart(ctx)
		if err != nil || frames == nil {
			return nil, err
		}
		video = append(video, frames...)
		presented, prerollCount := slices.SortedFunc(slices.Values(video), media.ComparePTS), len(video)
		switch {
		case part.Index >= c.request.FirstIndex:
			prerollCount -= len(frames)
			c.startPTS, c.startIndex = presented[prerollCount].PTS, part.Frames.Start
		case part.Index == c.request.FirstIndex-1 && len(c.request.Parts) == 0 && !mayLackFrames(presented, c.request.Info.FrameRate):
			c.startPTS, c.startIndex = presented[prerollCount-1].PTS+1, part.Frames.End
		default:
			continue
		}
		if c.request.Info.Dependent {
			return c.prependPreroll(video)
		}
		for index := min(prerollCount, len(video)-1); index >= 0; index-- {
			if video[index].IsKeyframe {
				video[index].Data = insertUnits(video[index].Data, collectParameterSets(video[:index]))
				return video[index:], nil
			}
		}
		return nil, fmt.Errorf("%w: no keyframe precedes part %d", encoder.ErrInput, c.request.FirstIndex)
	}
}

// prependPreroll gives the frames of earlier segments the timestamps just before video, so that they are only decoded.
func (c *partCutter) prependPreroll(video []media.Sample) ([]media.Sample, error) {
	frames, _, err := mpegts.CollectPreroll(c.preroll, video)
	if c.preroll = nil; err != nil {
		return nil, fmt.Errorf("%w: %w", encoder.ErrInput, err)
	}
	frames = slices.DeleteFunc(frames, h264.IsDisposable)
	for index := range frames {
		ticks := video[0].DTS - int64(len(frames)-index)
		frames[index].PTS, frames[index].DTS = ticks, ticks
	}
	return append(frames, video...), nil
}

// mayLackFrames reports whether a frame that follows in decode order could be presented among the last of presented.
func mayLackFrames(presented []media.Sample, frameRate float64) bool {
	for index := max(1, len(presented)-maxSourceReorderDepth); index < len(presented); index++ {
		if float64(presented[index].PTS-presented[index-1].PTS) > 1.5*media.TicksPerSecond/frameRate {
			return true
		}
	}
	return false
}

// readPart returns the next part with its frames, or no frames after the last.
func (c *partCutter) readPart(ctx context.Context) (part encoder.SourcePart, video []media.Sample, err error) {
	var isOpen bool
	for {
		select {
		case part, isOpen = <-c.request.Parts:
		case <-ctx.Done():
			return part, nil, ctx.Err()
		}
		if part.Index != encoder.PrerollIndex {
			break
		}
		c.preroll = append(c.preroll, part.Data)
	}
	c.mutex.Lock()
	if c.activeAt = time.Now(); isOpen && part.Index >= c.request.FirstIndex {
		c.parts = append(c.parts, part.Frames)
	}
	c.mutex.Unlock()
	if !isOpen {
		return part, nil, nil
	}
	stream, err := mpegts.Demux(part.Data)
	if err != nil {
		return part, nil, fmt.Errorf("%w: part %d: %w", encoder.ErrInput, part.Index, err)
	}
	if first := stream.Video[0].DTS; c.lastDTS != nil {
		for index, shift := 0, media.UnwrapTimestamp(first, *c.lastDTS)-first; index < len(stream.Video); index++ {
			stream.Video[index].PTS += shift
			stream.Video[index].DTS += shift
		}
	}
	c.lastDTS, c.latestPart = new(stream.Video[len(stream.Video)-1].DTS), part
	return part, stream.Video, nil
}

// findPartEnd implements encoder.StreamRequest.FindPartEnd.
func (c *partCutter) findPartEnd(index int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, part := range c.parts {
		if index < part.End {
			return part.End
		}
	}
	return openEnd
}

func (c *partCutter) writeFrame(outputIndex int, frame media.Sample) error {
	c.mutex.Lock()
	output, now := &c.outputs[outputIndex], time.Now()
	output.frames = append(output.frames, frame)
	c.activeAt, c.busyTime = now, c.busyTime+now.Sub(c.activeAt)
	c.mutex.Unlock()
	return c.writeCompleteParts()
}

func (c *partCutter) writeCompleteParts() error {
	for results, busyTime := c.takePart(); results != nil; results, busyTime = c.takePart() {
		if err := c.request.WritePart(results, busyTime); err != nil {
			return err
		}
	}
	return nil
}

// takePart returns nil while an output lacks a frame of the oldest part.
func (c *partCutter) takePart() (results [][]byte, busyTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, output := range c.request.Outputs {
		if len(c.parts) == 0 || len(c.outputs[index].frames) < output.SelectFrames(c.parts[0]).Count() {
			return nil, 0
		}
	}
	results = make([][]byte, len(c.outputs))
	for index := range c.outputs {
		output := &c.outputs[index]
		video := output.frames[:c.request.Outputs[index].SelectFrames(c.parts[0]).Count()]
		if output.frames = output.frames[len(video):]; len(video) == 0 {
			continue
		}
		if !h264.HasParameterSet(video[0]) { // Shaka fails on a part without them.
			video[0].Data = insertUnits(video[0].Data, output.parameterSets)
		}
		for _, frame := range video {
			if frame.IsKeyframe {
				output.parameterSets = collectParameterSets([]media.Sample{frame})
			}
		}
		results[index] = mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
	}
	c.parts, busyTime, c.busyTime = c.parts[1:], c.busyTime, 0
	return results, busyTime
}
