// Package synthetic is an encoder that stands in for codec hardware. It spends a fixed computation
// per output pixel and emits deterministic, checksummed bytes that are not playable.
package synthetic

import (
	"context"
	"fmt"
	"runtime"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

const (
	defaultRoundsPerPixel = 1
	maxRoundsPerPixel     = 1000
	// roundsPerCheck is the computation between two checks for cancellation: about 2 ms.
	roundsPerCheck = 1 << 20
)

// Options configure the encoder.
type Options struct {
	// RoundsPerPixel is the number of dependent multiply-and-shift rounds, about 5 CPU cycles
	// each, per output pixel. 0 selects 1.
	RoundsPerPixel int `json:"rounds_per_pixel" yaml:"rounds_per_pixel"`
}

// Encoder implements encoder.Encoder.
type Encoder struct {
	roundsPerPixel int64
	roundsPerCall  int64
	computeRounds  func(ctx context.Context, roundCount int64) error
}

// New validates the options and returns an encoder.
func New(options Options) (*Encoder, error) {
	if options.RoundsPerPixel < 0 || options.RoundsPerPixel > maxRoundsPerPixel {
		return nil, fmt.Errorf("rounds_per_pixel is %d, expected 0 to %d", options.RoundsPerPixel, maxRoundsPerPixel)
	}
	return &Encoder{
		roundsPerPixel: int64(max(options.RoundsPerPixel, defaultRoundsPerPixel)), roundsPerCall: roundsPerCheck,
		computeRounds: func(ctx context.Context, roundCount int64) error {
			runtime.KeepAlive(mixState(1, roundCount)) // No result depends on the computation.
			return ctx.Err()
		},
	}, nil
}

// NewFromSettings implements encoder.Factory.
func NewFromSettings(settings encoder.Settings) (encoder.Encoder, error) {
	return parseSettings(settings)
}

func parseSettings(settings encoder.Settings) (*Encoder, error) {
	var options Options
	if err := settings.DecodeOptions(encoder.KindSynthetic, &options); err != nil {
		return nil, err
	}
	return New(options)
}

// Encode implements encoder.Encoder.
func (e *Encoder) Encode(ctx context.Context, request encoder.Request) ([]byte, error) {
	totalRounds := request.Output.CountPixels(request.Info.FrameCount) * e.roundsPerPixel
	for completed := int64(0); completed < totalRounds; {
		roundCount := min(e.roundsPerCall, totalRounds-completed)
		if err := e.computeRounds(ctx, roundCount); err != nil {
			return nil, err
		}
		completed += roundCount
		request.ReportProgress(float64(completed) / float64(totalRounds))
	}
	return Generate(request.Description, 0), nil
}

// mixState runs a chain in which each round depends on the previous one, so that neither the
// compiler nor the processor can shorten it.
//
//go:noinline
func mixState(state uint64, roundCount int64) uint64 {
	for range roundCount {
		state = (state ^ state>>29) * 0xbf58476d1ce4e5b9
	}
	return state
}
