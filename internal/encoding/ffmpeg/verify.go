package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// Pictures are compared as thumbnails in 4:2:0, in which compression leaves little trace.
	thumbnailWidth, thumbnailHeight = 32, 20
	thumbnailLumaSize               = thumbnailWidth * thumbnailHeight
	thumbnailSize                   = thumbnailLumaSize * 3 / 2
	// comparedFrameCount consecutive frames include every type of frame. It is even, for whole field pairs.
	comparedFrameCount = 4
	// maxDifference is the root mean square, in 8-bit levels, up to which two thumbnails are the same picture.
	maxDifference = 5
	// Installations exhaust their buffers at different frames. So a verifier's own encode has referenceRateShare
	// of the bitrate, and a wrong result differs ownDifferenceFactor times as much as the worst own frame
	// within ownMarginFrameCount of the compared ones.
	referenceRateShare, ownDifferenceFactor, ownMarginFrameCount = 0.8, 3, 16
	// failureRoundCount is the number of rounds in which confirmDecoderFailure must reproduce a failure.
	// Failures at random pass a round with a probability of at most 15%.
	failureRoundCount = 5
)

// errUndecodable marks a track for which the decoder logged an error or gave no picture.
var errUndecodable = errors.New("video does not decode cleanly")

// missingReferencePattern matches the log lines of a decoder that starts at a recovery point of a valid stream.
var missingReferencePattern = regexp.MustCompile(`(?m)^.*(mmco: unref short failure|Missing reference picture|reference picture missing during reorder|` +
	`number of reference frames .* exceeds max|illegal short term buffer state|co located POCs unavailable|Last message repeated).*\n`)

// errDecoderExit marks a nonzero exit status, whose cause may be the track or a shortage of threads or memory.
var errDecoderExit = errors.New("decoder failed")

// Verify implements encoder.Verifier.
//
// A result that differs from its source may still be right: noise at a low bitrate has no better
// encoding. So Verify then encodes the whole slice itself, and calls the result wrong only if its own frames there are
// far closer. For the same reason, a worker whose own pictures are wrong accuses no other.
func (e *Encoder) Verify(ctx context.Context, sample encoder.Sample) error {
	output, frames := sample.Output, findResultFrames(sample.Description)
	if frames.Count() == 0 {
		return errors.New("result has no frame to compare")
	}
	// The window is in output frames. Its bounds are even offsets in the slice, or the slice's end.
	end := frames.Start + int(sample.Seed%uint64(frames.Count()))&^1 + 2
	window := media.FrameRange{Start: max(frames.Start, end-comparedFrameCount), End: min(frames.End, end)}
	source, err := openSource(sample.Description, sample.Preroll, sample.Source)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	isAmongOwn := func(frame media.Sample) bool { return frame.PTS > source.presented[0].PTS }
	if len(sample.PartSizes) > 0 && slices.ContainsFunc(source.frames[:len(source.frames)-len(source.presented)], isAmongOwn) {
		return errors.New("parts start inside a run of B-frames, so their first pictures are not the result's")
	}
	releaseMemory, err := e.reserveMemory(ctx, source.stream.Video[0], []media.Output{output})
	if err != nil {
		return err
	}
	defer releaseMemory()
	expected, err := e.decodeThumbnails(ctx, source, findSourceFrames(window, output), output)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	frameCount := output.SelectFrames(sample.Info.FindFrames(media.Slice{})).Count()
	differences, resultErr := e.compareResult(ctx, sample.Result, frameCount, window, expected)
	difference := findLargestDifference(differences)
	if (resultErr == nil && difference <= maxDifference) || (resultErr != nil && !errors.Is(resultErr, errUndecodable)) {
		return resultErr
	}

	// The comparison below would excuse this encoder's own fault as noise.
	if sample.IsOwnResult {
		if err := e.checkInstallation(ctx); errors.Is(err, encoder.ErrWrongPictures) {
			return err
		}
	}

	if sample.Output.Effort == media.EffortSlow { // The worker may have lacked that effort, and a check must stay cheap.
		sample.Output.Effort = media.EffortFull
	}
	reference := *e
	reference.pass = passReference
	ownDifferences, err := reference.measureOwnResult(ctx, sample.Description, source, window.Start-frames.Start, expected)
	if err != nil {
		return fmt.Errorf("own result: %w", err)
	}
	findOwnDifference := func(margin int) float64 {
		return findLargestDifference(ownDifferences[max(0, window.Start-margin-frames.Start) : min(frames.End, window.End+margin)-frames.Start])
	}
	ownDifference := findOwnDifference(ownMarginFrameCount)
	tolerance := float64(maxDifference)
	if findLargestDifference(ownDifferences) > maxDifference { // The bitrate is too low somewhere, so the worker may have blurred frames.
		tolerance += blurDifference
	}
	switch isFarOff := difference > tolerance+ownDifferenceFactor*ownDifference; {
	case findOwnDifference(0) > maxDifference, !isFarOff && resultErr == nil && ownDifference > maxDifference:
		return fmt.Errorf("own result differs from the source by %.1f levels, and the checked one by %.1f", ownDifference, difference)
	case resultErr != nil:
		return fmt.Errorf("%w: %w", encoder.ErrWrongPictures, resultErr)
	case isFarOff:
		if len(sample.PartSizes) > 0 {
			if streamDifference, err := reference.measureOwnStreams(ctx, sample, source, window); err != nil {
				return fmt.Errorf("own stream: %w", err)
			} else if difference <= tolerance+ownDifferenceFactor*streamDifference {
				return fmt.Errorf("own stream differs from the source by %.1f levels, and the checked one by %.1f", streamDifference, difference)
			}
		}
		// After lost frames, workers of earlier versions shift or omit pictures, which is no fault of their machines.
		reference.keepsOrderCounts = true
		dtsModes := []bool{true}
		if source.unwrappedFrames != nil {
			dtsModes = append(dtsModes, false)
		}
		for _, reference.usesIncreasingDTS = range dtsModes {
			if ownDifferences, err = reference.measureOwnResult(ctx, sample.Description, source, window.Start-frames.Start, expected); err != nil {
				return fmt.Errorf("own result with the decoder input of an earlier version: %w", err)
			} else if findOwnDifference(ownMarginFrameCount) > ownDifference+maxDifference {
				return errors.New("source is damaged: the decoder returns its pictures out of order")
			}
		}
		return fmt.Errorf("%w: frames %d to %d differ from the source by %.1f levels, expected about %.1f",
			encoder.ErrWrongPictures, window.Start, window.End-1, difference, ownDifference)
	}
	return nil
}

// measureOwnResult encodes a slice as its worker did, and returns the difference of each frame from the source.
// A shorter encode would not do: its rate control has a full buffer where the worker's had none left.
// The frames from windowOffset on are compared with windowThumbnails, like the worker's: after lost frames, a
// decoder's pictures depend on the range of its input.
func (e *Encoder) measureOwnResult(ctx context.Context, description encoder.Description, source *track, windowOffset int, windowThumbnails []byte) ([]float64, error) {
	return e.measureOwnFrames(ctx, description, source, description.Info.FindFrames(description.Slice), windowOffset, windowThumbnails)
}

// measureOwnStreams returns the largest difference near window of the streams that may have made it. Each can have started
// at a keyframe of the result, and with the wrong idea of the pictures, because it knew only its first part.
func (e Encoder) measureOwnStreams(ctx context.Context, sample encoder.Sample, source *track, window media.FrameRange) (difference float64, _ error) {
	result, err := mpegts.Demux(sample.Result)
	if err != nil {
		return 0, err
	}
	e.imitatesStream = true
	end := min(len(result.Video), window.End+ownMarginFrameCount)
	for start, frame := range slices.Backward(result.Video[:window.End]) { // A keyframe has the same index in both orders.
		if !frame.IsKeyframe {
			continue
		}
		differences, err := e.measureOwnFrames(ctx, sample.Description, source, findSourceFrames(media.FrameRange{Start: start, End: end}, sample.Output), 0, nil)
		if err != nil {
			return 0, err
		}
		if difference = max(difference, findLargestDifference(differences[max(0, window.Start-ownMarginFrameCount-start):])); start <= window.Start {
			break
		}
	}
	return difference, nil
}

// measureOwnFrames is measureOwnResult for any range of the source's frames.
func (e *Encoder) measureOwnFrames(ctx context.Context, description encoder.Description, source *track, sourceFrames media.FrameRange, windowOffset int, windowThumbnails []byte) ([]float64, error) {
	frames := description.Output.SelectFrames(sourceFrames)
	videos, err := e.encodeVideos(ctx, encoder.NewRequest(description), source, sourceFrames)
	if err != nil {
		return nil, err
	}
	expected, err := e.decodeThumbnails(ctx, source, findSourceFrames(frames, description.Output), description.Output)
	if err != nil {
		return nil, err
	}
	copy(expected[windowOffset*thumbnailSize:], windowThumbnails)
	result := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: videos[0]})
	return e.compareResult(ctx, result, frames.Count(), media.FrameRange{End: frames.Count()}, expected)
}

// findSourceFrames is the inverse of media.Output.SelectFrames.
func findSourceFrames(frames media.FrameRange, output media.Output) media.FrameRange {
	if output.IsFieldRate {
		return media.FrameRange{Start: frames.Start / 2, End: frames.End / 2}
	}
	return media.FrameRange{Start: frames.Start * output.FrameDivisor, End: (frames.End-1)*output.FrameDivisor + 1}
}

// compareResult returns the differences between a window of a result's frames and the expected thumbnails.
func (e *Encoder) compareResult(ctx context.Context, result []byte, frameCount int, window media.FrameRange, expected []byte) ([]float64, error) {
	decode := func() ([]byte, error) { return e.decodeResult(ctx, result, frameCount, window) }
	actual, err := decode()
	if errors.Is(err, errDecoderExit) {
		actual, err = e.confirmDecoderFailure(ctx, decode)
	}
	if err != nil {
		return nil, err
	}
	return measureDifferences(expected, actual), nil
}

// confirmDecoderFailure repeats a decode that ended with errDecoderExit, and returns its first other outcome. It adds
// errUndecodable only if every repetition fails, while the sample decodes in between.
func (e *Encoder) confirmDecoderFailure(ctx context.Context, decode func() ([]byte, error)) (thumbnails []byte, err error) {
	for range failureRoundCount {
		for range 2 {
			if thumbnails, err = decode(); !errors.Is(err, errDecoderExit) {
				return thumbnails, err
			}
		}
		if _, err := e.decodeResult(ctx, sample, sampleFrameCount, media.FrameRange{End: sampleFrameCount}); err != nil {
			return nil, errors.New("decoder fails on a valid sample: " + err.Error()) // Not wrapped: it says nothing about the result.
		}
	}
	return nil, fmt.Errorf("%w: %w", errUndecodable, err)
}

func (e *Encoder) decodeResult(ctx context.Context, result []byte, frameCount int, window media.FrameRange) ([]byte, error) {
	rendition, err := openTrack(media.SegmentInfo{Duration: media.TargetDuration, FrameCount: frameCount}, media.FrameRange{End: frameCount}, nil, result)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUndecodable, err)
	}
	return e.decodeThumbnails(ctx, rendition, window, media.Output{FrameDivisor: 1})
}

// decodeThumbnails returns the pictures that output takes from a range of frames, whose first it takes.
func (e *Encoder) decodeThumbnails(ctx context.Context, video *track, frames media.FrameRange, output media.Output) ([]byte, error) {
	output.Width, output.Height = thumbnailWidth, thumbnailHeight
	line := video.newTimeline(frames, []media.Output{output})
	// The worker's own filter and arguments are under test, and have no part in this.
	plain := &Encoder{resident: e.resident, options: e.options, scaler: standardScaler + ":flags=area+accurate_rnd"}
	plain.options.InputArguments, plain.options.OutputArguments, plain.options.Filter = nil, nil, ""
	pipeline := resident.Pipeline{
		DecoderOptions: slices.Concat(exactDecoderOptions, []string{"-threads", "1"}),
		Graph:          plain.buildGraph(line.buildSelectionFilters(), line.format, []media.Output{output}, frames.Start),
		Outputs:        []resident.Output{{Codec: rawCodec, Options: []string{"-threads", "1"}}},
	}
	var thumbnails bytes.Buffer
	decoder := plain.selectRunner()
	log, err := e.runWithTimeout(ctx, decoder, pipeline, bytes.NewReader(decoder.formatInput(line.input)), []frameWriter{func(frame media.Sample) error {
		_, err := thumbnails.Write(frame.Data)
		return err
	}})
	if !line.input[0].IsKeyframe && len(log) < resident.MaxLogSize { // A truncated log may have lost other errors.
		log = missingReferencePattern.ReplaceAll(log, nil)
	}
	switch expectedSize := output.SelectFrames(frames).Count() * thumbnailSize; {
	case errors.Is(err, errInterrupted):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errDecoderExit, err)
	case len(log) > 0 || thumbnails.Len() != expectedSize:
		return nil, fmt.Errorf("%w: thumbnails have %d bytes of %d; log: %q", errUndecodable, thumbnails.Len(), expectedSize, log)
	}
	return thumbnails.Bytes(), nil
}

// findLargestDifference returns 0 for no differences.
func findLargestDifference(differences []float64) float64 {
	return slices.Max(append([]float64{0}, differences...))
}

// measureDifferences returns, for each thumbnail, the largest root mean square difference of any plane.
func measureDifferences(expected, actual []byte) (differences []float64) {
	for offset := 0; offset < len(expected); {
		difference := 0.0
		for _, size := range []int{thumbnailLumaSize, thumbnailLumaSize / 4, thumbnailLumaSize / 4} {
			sum := 0
			for end := offset + size; offset < end; offset++ {
				delta := int(expected[offset]) - int(actual[offset])
				sum += delta * delta
			}
			difference = max(difference, math.Sqrt(float64(sum)/float64(size)))
		}
		differences = append(differences, difference)
	}
	return differences
}
