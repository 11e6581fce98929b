package ffmpeg

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

// residentRetryInterval is how long the FFmpeg program replaces a resident encoder that has failed after its self-test.
const residentRetryInterval = 5 * time.Minute

// New validates the options and proves with a short encode that they give right pictures on this machine.
func New(options Options) (*Encoder, error) { return newWithContext(context.Background(), options) }

// NewFromSettings is New with the ClusterOptions that a server sent. It returns promptly once ctx is cancelled.
func NewFromSettings(ctx context.Context, settings encoder.Settings, options Options) (*Encoder, error) {
	if err := settings.DecodeOptions(encoder.KindFFmpeg, &options.ClusterOptions); err != nil {
		return nil, err
	}
	return newWithContext(ctx, options)
}

func newWithContext(ctx context.Context, options Options) (*Encoder, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	fallbackReason := options.checkResidentOptions()
	if fallbackReason == nil {
		e, err := selectScaler(ctx, options)
		if err == nil || ctx.Err() != nil {
			return e, err
		}
		fallbackReason = err
	}
	options.ResidentProgram = ""
	e, err := selectScaler(ctx, options)
	if err != nil {
		return nil, err
	}
	e.fallbackReason = fallbackReason
	return e, nil
}

// checkResidentOptions returns why the options need the FFmpeg program, or nil.
func (o *Options) checkResidentOptions() error {
	switch {
	case o.Program != DefaultProgram || o.Codec != DefaultCodec || o.Filter != "" || len(o.InputArguments)+len(o.OutputArguments) > 0:
		return ErrCustomOptions
	case o.ResidentProgram == "":
		return errors.New("no resident encoder is installed")
	}
	return nil
}

// ErrCustomOptions is the reason for the FFmpeg program if the worker's owner has configured it.
var ErrCustomOptions = errors.New("options set FFmpeg's program, codec, arguments or filter")

// selectScaler returns an encoder with the first scaler that passes the self-test. Not every build has zscale.
func selectScaler(ctx context.Context, options Options) (_ *Encoder, err error) {
	probeOptions := options
	probeOptions.KeepsPriority = true // At idle priority the check would time out on a busy machine.
	for _, scaler := range []string{zimgScaler, standardScaler} {
		probe := assembleEncoder(probeOptions, scaler)
		probe.keepsFilterScaler = true
		if err = probe.checkInstallation(ctx); err == nil && probe.resident != nil {
			probe.keepsFilterScaler = false
			err = probe.checkInstallation(ctx)
		}
		probe.StopIdleProcesses()
		if err == nil {
			return assembleEncoder(options, scaler), nil
		} else if errors.Is(err, encoder.ErrTimeout) {
			break // A lack of CPU time must not select the slower scaler.
		}
	}
	return nil, err
}

func assembleEncoder(options Options, scaler string) *Encoder {
	e := &Encoder{options: options, scaler: scaler, spareMemory: semaphore.NewWeighted(options.SpareMemory)}
	if options.ResidentProgram != "" {
		e.resident = newResidentRunner(options)
	}
	return e
}

// GetProgram returns the program that encodes.
func (e *Encoder) GetProgram() string {
	if _, isResident := e.selectRunner().(*residentRunner); isResident {
		return e.options.ResidentProgram
	}
	return e.options.Program
}

// GetFallbackReason returns why the FFmpeg program encodes, or nil if the resident encoder does.
func (e *Encoder) GetFallbackReason() error {
	if e.resident != nil {
		if failure := e.resident.failure.Load(); failure != nil {
			return *failure
		}
	}
	return e.fallbackReason
}

// suspendResident reports whether the FFmpeg program works, and so replaces a resident encoder that has failed.
func (e *Encoder) suspendResident(ctx context.Context, failure error) bool {
	program := *e
	program.resident = nil
	if e.resident == nil || program.checkInstallation(ctx) != nil {
		return false
	}
	e.replaceResident(failure)
	return true
}

func (e *Encoder) replaceResident(failure error) {
	if e.resident.failure.CompareAndSwap(nil, &failure) {
		e.options.Logger.Warn("the resident encoder has failed; encoding with the FFmpeg program", "duration", residentRetryInterval, "error", failure)
		time.AfterFunc(residentRetryInterval, func() { e.resident.failure.Store(nil) })
	}
}

// StopIdleProcesses ends the resident processes that have no job, which otherwise end after a timeout.
func (e *Encoder) StopIdleProcesses() {
	if e.resident != nil {
		e.resident.pool.StopIdleProcesses()
	}
}
