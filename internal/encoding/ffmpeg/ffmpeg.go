// Package ffmpeg encodes renditions with FFmpeg's codecs and filters, in a confined process of the resident
// encoder or of the FFmpeg program. Both run the same pipeline, and give the same bytes with the same scaler.
//
// FFmpeg only turns pictures into pictures. It receives the video track on a regular timeline of
// this package's own, and its frames are put back into the source segment's timestamps, captions,
// audio and transport layout. So a rendition can replace the source, or another rendition, at any
// segment boundary, whatever the FFmpeg version or the codec does with them.
package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// errReordering marks an output whose frames do not fit the source's timestamps.
var errReordering = errors.New("output has more B-frames than the source's timestamps allow; do not set -bf")

// pass selects the rate control of an encode.
type pass int

const (
	// passFirst shows every frame, and may exceed a low bitrate for that.
	passFirst pass = iota
	// passBlurred to passUnlimited repeat an output that passFirst took above its bitrate; see fitBitrate.
	passBlurred
	passCoarse   // As passBlurred, with the next higher quantizer limit.
	passCoarsest // As passCoarse, with the next higher limit again.
	passUnlimited
	// passReference is the worst rate control that a right worker may have, for a verifier's own encode:
	// x264 gets referenceRateShare of each output's bitrate, and no quantizer limit, which other codecs lack too.
	passReference
)

// Encoder implements encoder.Encoder, encoder.StreamEncoder and encoder.Verifier.
type Encoder struct {
	options Options
	scaler  string
	// keepsFilterScaler makes the resident encoder use scaler too, in place of package scale.
	keepsFilterScaler bool
	pass              pass
	// resident is nil if the FFmpeg program runs the pipelines.
	resident       *residentRunner
	fallbackReason error
	spareMemory    *semaphore.Weighted // Of Options.SpareMemory.
	// showsAllFrames makes the decoder return the pictures that it does not count as recovered.
	showsAllFrames bool
	// usesIncreasingDTS selects the decoder input of version 0.3.0, for a verifier's own encode.
	usesIncreasingDTS bool
	// imitatesStream selects the rate control of a stream that knows nothing about its source, for a verifier's own encode.
	imitatesStream bool
	// keepsOrderCounts selects that of the first builds of version 0.3.1, which differs from it only in the DTS.
	keepsOrderCounts bool
}

// Encode implements encoder.Encoder.
func (e *Encoder) Encode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	results, err := e.transcode(ctx, request)
	return results, e.attributeFailure(ctx, err)
}

// attributeFailure adds encoder.ErrInput to the error of an encode if the source is at fault.
func (e *Encoder) attributeFailure(ctx context.Context, err error) error {
	e.recordOutcome(ctx, err)
	if errors.Is(err, resident.ErrUnavailable) && ctx.Err() == nil {
		e.suspendResident(ctx, err)
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, errInterrupted) || errors.Is(err, encoder.ErrInput) || errors.Is(err, encoder.ErrOversized) {
		return err
	}
	if errors.Is(err, errReordering) && len(e.options.OutputArguments) > 0 { // The sample allows more B-frames than this source.
		return fmt.Errorf("output arguments %q override the built-in ones: %w", e.options.OutputArguments, err)
	}
	// FFmpeg's exit status does not tell a bad input from a bad installation; a good input does.
	if installationErr := e.checkInstallation(ctx); installationErr != nil {
		if e.suspendResident(ctx, installationErr) {
			return errors.New(installationErr.Error()) // Not wrapped: wrong pictures of the replaced program need not end the worker.
		}
		return installationErr
	}
	return fmt.Errorf("%w: %w", encoder.ErrInput, err)
}

func (e *Encoder) transcode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	source, err := openSource(request.Describe(0), request.Preroll, request.Source)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", encoder.ErrInput, err)
	}
	releaseMemory, err := e.reserveMemory(ctx, source.stream.Video[0], selectLargestGroup(request.Outputs))
	if err != nil {
		return nil, err
	}
	defer releaseMemory()
	frames := request.Info.FindFrames(request.Slice)
	videos, err := e.encodeWithinMemory(ctx, request, source, frames)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errInterrupted) && new(h264.PictureParser).Parse(source.frames[0].Data).StartsRefresh() {
		// After lost frames, the decoder may never count the refresh as complete. FFmpeg then fails because it gets no picture.
		lenient := *e
		lenient.showsAllFrames = true
		videos, err = lenient.encodeWithinMemory(ctx, request, source, frames)
	}
	if err != nil {
		return nil, err
	}
	results, sei := make([][]byte, len(videos)), source.extractSEI(frames)
	for index, output := range request.Outputs {
		if source.selectTimestamps(frames, output).apply(videos[index]) {
			return nil, errReordering
		}
		sei.apply(videos[index], output)
		stream := mpegts.Stream{Layout: source.stream.Layout, Video: videos[index], Audio: source.stream.Audio}
		results[index] = buildResult(nil, request.Describe(index), stream)
		if err := Validate(request.Describe(index), results[index]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// encodeVideos returns each output's frames, with FFmpeg's timestamps.
func (e *Encoder) encodeVideos(ctx context.Context, request encoder.Request, source *track, frames media.FrameRange) ([][]media.Sample, error) {
	videos := make([][]media.Sample, len(request.Outputs))
	if frames.Count() == 0 {
		return videos, nil
	}
	if e.usesIncreasingDTS || e.keepsOrderCounts {
		original := *source
		original.frames, original.ranks = source.frames[source.recoveryIndex:], source.ranks[source.recoveryIndex:]
		original.unwrappedFrames, original.recoversInPreroll, source = nil, false, &original
	}
	line := source.newTimeline(frames, request.Outputs)
	if e.usesIncreasingDTS {
		for index := range line.input {
			line.input[index].DTS = int64(index) * line.stepTicks
		}
	}
	hints := source.measureContent(request.Info, frames)
	if e.imitatesStream {
		hints = estimateContent(source.stream.Video[0], 0)
	}

	var plans []outputPlan
	var writers []frameWriter
	var lastCollector *outputCollector
	collectors := make(map[int]*outputCollector)
	for index, output := range request.Outputs {
		if count := output.SelectFrames(frames).Count(); count > 0 {
			reorderDepth := source.selectTimestamps(frames, output).findReorderDepth()
			plans = append(plans, outputPlan{Output: output, source: line.format, reorderDepth: reorderDepth, frameCount: count, isLowDelay: e.imitatesStream, contentHints: hints})
			lastCollector = &outputCollector{expectedCount: count}
			collectors[index], writers = lastCollector, append(writers, lastCollector.writeFrame)
		}
	}
	if len(plans) == 0 {
		return videos, nil
	}
	transcoder := e.selectRunner()
	writers = line.addThumbnail(writers, request.WriteThumbnail, line.input[0])
	input := newProgressReader(line, transcoder.formatInput(line.input), request.ReportProgress)
	lastCollector.reportProgress = input.recordOutput
	_, err := e.runWithTimeout(ctx, transcoder, e.buildPipeline(transcoder, line, plans, request.Threads), input, writers)
	if err != nil {
		return nil, err
	}
	for planIndex, index := range slices.Sorted(maps.Keys(collectors)) {
		videos[index] = collectors[index].frames
		if err := checkFrameCount(len(videos[index]), collectors[index].expectedCount); err != nil {
			return nil, err
		}
		if videos[index], err = e.fitBitrate(ctx, request, source, plans[planIndex], videos[index]); err != nil {
			return nil, err
		}
	}
	return videos, nil
}
