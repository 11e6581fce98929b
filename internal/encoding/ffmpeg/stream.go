package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// streamStartIndex is where the first encoded frame is on the pipeline's timeline. The frames that are only decoded
// have a PTS of one tick each below that.
const streamStartIndex = 1 << 10

// errStreamCaller marks an error of StreamRequest.WriteFrame, which says nothing about the input or the installation.
var errStreamCaller = fmt.Errorf("%w: write a frame", errInterrupted)

// EncodeStream implements encoder.StreamEncoder. It runs the pipeline of Encode on a timeline without an end, and so
// cannot repeat an output that exceeds a very low bitrate, or repair the picture order after lost frames.
func (e *Encoder) EncodeStream(ctx context.Context, request encoder.StreamRequest) error {
	return e.attributeFailure(ctx, e.transcodeStream(ctx, request))
}

func (e *Encoder) transcodeStream(ctx context.Context, request encoder.StreamRequest) error {
	if len(request.Outputs) == 0 || !(request.Format.FrameRate > 0) || request.StartIndex < 0 {
		return fmt.Errorf("%w: stream has %d outputs, frame rate %v and start index %d, expected an output, a positive rate and no negative index",
			encoder.ErrInput, len(request.Outputs), request.Format.FrameRate, request.StartIndex)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &stream{request: request, runner: e.selectRunner(), done: ctx.Done(), outputs: make([]streamOutput, len(request.Outputs))}
	defer s.stopOutputs()
	first, err := s.receiveFrame()
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.openSource(first); err != nil {
		return fmt.Errorf("%w: %w", encoder.ErrInput, err)
	}
	releaseMemory, err := e.reserveMemory(ctx, first, request.Outputs)
	if err != nil {
		return err
	}
	defer releaseMemory()

	line := &timeline{
		format: s.source.format, frames: media.FrameRange{Start: request.StartIndex, End: openEnd},
		stepTicks: s.source.stepTicks, startTicks: streamStartIndex * s.source.stepTicks, showsAllFrames: !first.IsKeyframe,
	}
	var plans []outputPlan
	var writers []frameWriter
	for index, output := range request.Outputs {
		plan := outputPlan{Output: output, source: line.format, isLowDelay: request.IsLowDelay, contentHints: estimateContent(first, request.SourceBitrate)}
		plan.omitsLookahead, plan.declaredFrameRate = request.OmitsLookahead, request.Format.FrameRate
		plan.frameCount = int(output.GetFrameRate(line.format.FrameRate) * media.TargetDuration.Seconds())
		// A single B-frame keeps the DTS increasing whatever the later timestamps are. The FFmpeg program may repeat the last
		// picture, which can only be discarded if no B-frame refers to it.
		if _, isResident := s.runner.(*residentRunner); isResident && !request.OmitsLookahead && float64(first.PTS-first.DTS) >= math.Floor(s.getOutputStep(output)) {
			plan.reorderDepth, s.outputs[index].hasBFrames = 1, true
		}
		plans, writers = append(plans, plan), append(writers, func(frame media.Sample) error { return s.writeOutput(index, frame) })
	}
	writers = line.addThumbnail(writers, request.WriteThumbnail, first)
	pipeline := e.buildPipeline(s.runner, line, plans, request.Threads)
	for index, output := range request.Outputs {
		if request.FollowsKeyframes {
			pipeline.Outputs[index].FirstPTS = line.startTicks + int64(findSourceFrames(s.selectRankedFrames(output), output).Start-request.StartIndex)*line.stepTicks
		} else if request.IsLowDelay {
			pipeline.Outputs[index].Options = append(pipeline.Outputs[index].Options, "-g", fmt.Sprintf("%.0f", math.Ceil(output.GetFrameRate(line.format.FrameRate))))
		}
	}
	_, err = e.runWithTimeout(ctx, s.runner, pipeline, s, writers)
	return s.checkEnd(err)
}

// stream is the state of one EncodeStream, and the input of its pipeline.
type stream struct {
	request encoder.StreamRequest
	runner  runner
	done    <-chan struct{}
	input   bytes.Reader // Only Read uses it.

	mutex sync.Mutex // Guards the fields below.
	// source holds the timestamps of the frames whose index in presentation order is final: no later frame can precede
	// them, because it has a higher DTS than their PTS.
	source *track
	// unranked are the other frames in presentation order, and unusedDTS their DTS in ascending order.
	unranked  []media.Sample
	unusedDTS []int64
	// pending are the frames that the pipeline has not received, in decode order.
	pending   []media.Sample
	sentCount int
	lastDTS   int64
	// inputEnd is io.EOF after the last frame, or the error of an invalid one.
	inputEnd  error
	outputs   []streamOutput
	isStopped bool
}

type streamOutput struct {
	hasBFrames bool
	frameCount int
	firstPTS   int64 // On the pipeline's timeline.
}

func (s *stream) receiveFrame() (media.Sample, error) {
	select {
	case <-s.done:
		return media.Sample{}, fmt.Errorf("%w: %w", errInterrupted, context.Canceled)
	case frame, isOpen := <-s.request.Frames:
		if !isOpen {
			return frame, io.EOF
		}
		return frame, nil
	}
}

func (s *stream) openSource(first media.Sample) error {
	format, err := h264.ParseFormat(first.Data)
	if err != nil {
		return err
	}
	format.FrameRate, format.Interlaced = max(s.request.Format.FrameRate, s.request.PeakFrameRate), format.Interlaced || s.request.Format.Interlaced
	s.source = &track{format: format, firstRank: s.request.StartIndex, stepTicks: max(1, int64(math.Round(media.TicksPerSecond/format.FrameRate)))}
	s.lastDTS = first.DTS - 1
	return s.addFrame(first)
}

// Read implements io.Reader. It blocks until the pipeline can have another frame.
func (s *stream) Read(buffer []byte) (int, error) {
	for s.input.Len() == 0 {
		runEnds, frames, end := s.takeRankedFrames()
		if len(frames) > 0 {
			s.input.Reset(append(runEnds, s.runner.formatInput(frames)...))
			continue
		} else if end != nil {
			return 0, io.EOF // checkEnd reports any other end.
		}
		frame, err := s.receiveFrame()
		s.mutex.Lock()
		if err == nil {
			err = s.addFrame(frame)
		}
		if s.inputEnd = err; err != nil {
			s.rankFrames(math.MaxInt64)
		}
		s.mutex.Unlock()
	}
	return s.input.Read(buffer)
}

func (s *stream) addFrame(frame media.Sample) error {
	index, isRepeated := slices.BinarySearchFunc(s.unranked, frame, comparePTS)
	if frame.DTS <= s.lastDTS || frame.PTS < frame.DTS || isRepeated {
		return fmt.Errorf("%w: frame has DTS %d and PTS %d, expected a DTS above %d and a new PTS that is not below it", encoder.ErrInput, frame.DTS, frame.PTS, s.lastDTS)
	}
	s.unranked, s.unusedDTS = slices.Insert(s.unranked, index, media.Sample{PTS: frame.PTS}), append(s.unusedDTS, frame.DTS)
	s.pending, s.lastDTS = append(s.pending, frame), frame.DTS
	s.rankFrames(frame.DTS)
	return nil
}

func comparePTS(a, b media.Sample) int { return cmp.Compare(a.PTS, b.PTS) }

// rankFrames moves the frames up to maxPTS to source, unless they are only decoded.
func (s *stream) rankFrames(maxPTS int64) {
	for ; len(s.unranked) > 0 && s.unranked[0].PTS <= maxPTS; s.unranked, s.unusedDTS = s.unranked[1:], s.unusedDTS[1:] {
		if s.unranked[0].PTS >= s.request.StartPTS {
			s.source.presented = append(s.source.presented, s.unranked[0])
			s.source.stream.Video = append(s.source.stream.Video, media.Sample{DTS: s.unusedDTS[0]})
		}
	}
}

// takeRankedFrames returns the next input of the pipeline, with its timestamps, the records that precede it, and inputEnd.
func (s *stream) takeRankedFrames() (runEnds []byte, frames []media.Sample, end error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.pending) > 0; s.pending = s.pending[1:] {
		frame, isUsed := s.pending[0], false
		if s.sentCount++; frame.PTS < s.request.StartPTS {
			frame.PTS = int64(min(s.sentCount, streamStartIndex-1))
		} else if index, isRanked := slices.BinarySearchFunc(s.source.presented, frame, comparePTS); isRanked {
			frame.PTS = int64(streamStartIndex+index) * s.source.stepTicks
			isUsed = s.source.format.Interlaced || isEncodedByAny(s.request.Outputs, s.request.StartIndex+index)
			runEnds = s.appendRunEnds(runEnds, s.request.StartIndex+index)
		} else {
			s.sentCount--
			break
		}
		if isUsed || !h264.IsDisposable(frame) {
			frame.DTS, frame.Data = 0, removeOrientation(frame)
			frames = append(frames, frame)
		}
	}
	return runEnds, frames, s.inputEnd
}

// appendRunEnds forbids a B-frame in each output for which the source frame with sourceIndex is the last of its part.
func (s *stream) appendRunEnds(buffer []byte, sourceIndex int) []byte {
	if s.request.FindPartEnd == nil {
		return buffer
	}
	end := s.request.FindPartEnd(sourceIndex)
	for index, output := range s.request.Outputs {
		countFrames := func(start, end int) int { return output.SelectFrames(media.FrameRange{Start: start, End: end}).Count() }
		if s.outputs[index].hasBFrames && countFrames(sourceIndex, sourceIndex+1) > 0 && countFrames(sourceIndex+1, end) == 0 {
			buffer = resident.AppendRunEnd(buffer, index, countFrames(s.request.StartIndex, end)-1)
		}
	}
	return buffer
}

// getOutputStep returns the ticks between an output's frames on the pipeline's timeline.
func (s *stream) getOutputStep(output media.Output) float64 {
	return float64(s.source.stepTicks) * s.source.format.FrameRate / output.GetFrameRate(s.source.format.FrameRate)
}

// selectRankedFrames returns the frames of an output whose timestamps are known.
func (s *stream) selectRankedFrames(output media.Output) media.FrameRange {
	return output.SelectFrames(media.FrameRange{Start: s.source.firstRank, End: s.source.firstRank + len(s.source.presented)})
}

// writeOutput gives a frame the timestamps that a slice would have, and passes it on.
func (s *stream) writeOutput(outputIndex int, frame media.Sample) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return errInterrupted
	}
	output, state := s.request.Outputs[outputIndex], &s.outputs[outputIndex]
	if state.frameCount == 0 {
		state.firstPTS = frame.PTS
	}
	frames, rank := s.selectRankedFrames(output), int(math.Round(float64(frame.PTS-state.firstPTS)/s.getOutputStep(output)))
	switch {
	case s.inputEnd != nil && state.frameCount == frames.Count():
		return nil // The repeated last picture.
	case rank < 0 || max(rank, state.frameCount) >= frames.Count():
		return fmt.Errorf("output %d has frame %d with rank %d, expected at most %d frames so far", outputIndex, state.frameCount, rank, frames.Count())
	case state.frameCount == 0 && !frame.IsKeyframe:
		return fmt.Errorf("output %d does not start with a keyframe", outputIndex)
	case rank < state.frameCount-1:
		return errReordering
	}
	frame.PTS, _ = s.source.findTimestamps(output, frames.Start+rank)
	_, dts := s.source.findTimestamps(output, frames.Start+state.frameCount)
	frame.DTS, frame.Data = min(dts, frame.PTS), replaceSEI(frame.Data, nil)
	state.frameCount++
	if err := s.request.WriteFrame(outputIndex, frame); err != nil {
		return fmt.Errorf("%w: %w", errStreamCaller, err)
	}
	return nil
}

func (s *stream) stopOutputs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
}

// checkEnd returns the error of a stream whose pipeline has ended with pipelineErr.
func (s *stream) checkEnd(pipelineErr error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.inputEnd != nil && !errors.Is(s.inputEnd, io.EOF):
		return s.inputEnd
	case pipelineErr != nil:
		return pipelineErr
	case s.inputEnd == nil:
		return errors.New("pipeline ended before its input")
	}
	for index, output := range s.request.Outputs {
		if err := checkFrameCount(s.outputs[index].frameCount, s.selectRankedFrames(output).Count()); err != nil {
			return err
		}
	}
	return nil
}
