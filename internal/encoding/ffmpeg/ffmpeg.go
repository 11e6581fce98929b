// Package ffmpeg encodes renditions with an FFmpeg child process.
//
// FFmpeg only turns pictures into pictures. It receives the video track on a regular timeline of
// this package's own, and its frames are put back into the source segment's timestamps, audio and
// transport layout. So a rendition can replace the source, or another rendition, at any segment
// boundary, whatever the FFmpeg version or the codec does with timestamps.
package ffmpeg

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// sample is four gray frames of 320x180, which every working installation can transcode.
//
//go:embed sample.ts
var sample []byte

// Encoder implements encoder.Encoder.
type Encoder struct {
	options Options
}

// New validates the options and proves with a short encode that they work on this machine.
func New(options Options) (*Encoder, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	// At idle priority the check would time out on a busy machine, and the worker would exit.
	probe := &Encoder{options: options}
	probe.options.KeepsPriority = true
	if err := probe.checkInstallation(context.Background()); err != nil {
		return nil, err
	}
	return &Encoder{options: options}, nil
}

// Encode implements encoder.Encoder.
func (e *Encoder) Encode(ctx context.Context, request encoder.Request) (results [][]byte, err error) {
	if !request.Slice.IsWhole() {
		return nil, fmt.Errorf("slice %+v: %w", request.Slice, errors.ErrUnsupported)
	}
	for _, output := range request.Outputs {
		single := request
		single.Outputs = []media.Output{output}
		result, err := e.encodeOutput(ctx, single)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// SelectInput implements encoder.InputSelector.
func SelectInput(_ media.SegmentInfo, source []byte, _ media.Slice) []byte { return source }

// Join implements encoder.Joiner.
func Join(encoder.Description, [][]byte) ([]byte, error) { return nil, errors.ErrUnsupported }

func (e *Encoder) encodeOutput(ctx context.Context, request encoder.Request) ([]byte, error) {
	timeline, err := newTimeline(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", encoder.ErrInput, err)
	}
	result, err := e.transcode(ctx, request, timeline)
	if err == nil || ctx.Err() != nil || errors.Is(err, errInterrupted) {
		return result, err
	}
	// FFmpeg's exit status does not tell a bad input from a bad installation; a good input does.
	if installationErr := e.checkInstallation(ctx); installationErr != nil {
		return nil, installationErr
	}
	return nil, fmt.Errorf("%w: %w", encoder.ErrInput, err)
}

func (e *Encoder) transcode(ctx context.Context, request encoder.Request, timeline *timeline) ([]byte, error) {
	exchange := newExchange(timeline, request.ReportProgress)
	if err := runProcess(ctx, &e.options, buildArguments(&e.options, request.Describe(0), timeline), exchange, exchange); err != nil {
		return nil, err
	}
	frames, err := exchange.finishOutput()
	if err != nil {
		return nil, err
	}
	result := appendTrailer(mpegts.Mux(nil, timeline.buildRendition(frames)), request.Describe(0))
	if err := Validate(request.Describe(0), result); err != nil {
		return nil, err
	}
	return result, nil
}

func (e *Encoder) checkInstallation(ctx context.Context) error {
	info, err := mpegts.Probe(sample)
	if err != nil {
		return fmt.Errorf("probe the built-in sample: %w", err)
	}
	request := encoder.Request{
		Info: info, Outputs: []media.Output{{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000}},
		Source:         sample,
		ReportProgress: func(float64) {},
	}
	timeline, err := newTimeline(request)
	if err == nil {
		_, err = e.transcode(ctx, request, timeline)
	}
	if err != nil {
		return fmt.Errorf("program %q with codec %q fails on a valid sample: %w", e.options.Program, e.options.Codec, err)
	}
	return nil
}
