// Package synthetic is an encoder that stands in for codec hardware. It spends a fixed computation
// per output pixel and emits deterministic, checksummed bytes that are not playable. It runs
// rounds_per_pixel dependent multiply-and-shift rounds per output pixel, and decode_cost times as many
// per source pixel.
package synthetic

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

const (
	defaultRoundsPerPixel = 1
	maxRoundsPerPixel     = 1000
	// MaxDecodeCost bounds Options.DecodeCost.
	MaxDecodeCost = 10
	// roundsPerCheck is the computation between two checks for cancellation: about 2 ms.
	roundsPerCheck = 1 << 20
)

// Options configure the encoder.
type Options struct {
	// RoundsPerPixel is the number of dependent multiply-and-shift rounds, about 5 CPU cycles
	// each, per output pixel. 0 selects 1.
	RoundsPerPixel int `json:"rounds_per_pixel" yaml:"rounds_per_pixel"`
	// DecodeCost is the computation per decoded source pixel, relative to that per output pixel.
	DecodeCost float64 `json:"decode_cost,omitempty" yaml:"decode_cost"`
}

// Encoder implements encoder.Encoder.
type Encoder struct {
	roundsPerPixel int64
	decodeCost     float64
	roundsPerCall  int64
	computeRounds  func(ctx context.Context, roundCount int64) error
}

// New validates the options and returns an encoder.
func New(options Options) (*Encoder, error) {
	if options.RoundsPerPixel < 0 || options.RoundsPerPixel > maxRoundsPerPixel {
		return nil, fmt.Errorf("rounds_per_pixel is %d, expected 0 to %d", options.RoundsPerPixel, maxRoundsPerPixel)
	}
	if !(options.DecodeCost >= 0 && options.DecodeCost <= MaxDecodeCost) {
		return nil, fmt.Errorf("decode_cost is %v, expected 0 to %d", options.DecodeCost, MaxDecodeCost)
	}
	return &Encoder{
		decodeCost:     options.DecodeCost,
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
func (e *Encoder) Encode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	work := CountWork(request.Info, request.Outputs, request.Slice, e.decodeCost)
	if err := e.computeWork(ctx, work, int64(max(request.Threads, 1)), request.ReportProgress); err != nil {
		return nil, err
	}
	WriteThumbnail(request.WriteThumbnail, request.Info.Format, request.SourceChecksum)
	return GenerateAll(request, 0), nil
}

func (e *Encoder) computeWork(ctx context.Context, work, threadCount int64, reportProgress func(fraction float64)) error {
	totalRounds := work * e.roundsPerPixel
	roundsPerCall := min(e.roundsPerCall, totalRounds/threadCount+1)
	var (
		claimed   atomic.Int64
		mutex     sync.Mutex
		completed int64
	)
	group, ctx := errgroup.WithContext(ctx)
	for range threadCount {
		group.Go(func() error {
			for {
				roundCount := min(roundsPerCall, totalRounds+roundsPerCall-claimed.Add(roundsPerCall))
				if roundCount <= 0 {
					return nil
				}
				if err := e.computeRounds(ctx, roundCount); err != nil {
					return err
				}
				mutex.Lock()
				completed += roundCount
				reportProgress(float64(completed) / float64(totalRounds))
				mutex.Unlock()
			}
		})
	}
	return group.Wait()
}

// GenerateAll calls Generate for each output of a request.
func GenerateAll(request encoder.Request, salt uint64) [][]byte {
	results := make([][]byte, len(request.Outputs))
	for index := range results {
		results[index] = Generate(request.Describe(index), salt)
	}
	return results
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
