package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/benchmarks/internal/reference"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
)

type encoderOptions struct {
	Kind      string
	Synthetic synthetic.Options
}

// Calibration is what a host needs to run the standalone encoders.
type Calibration struct {
	Encoder encoderOptions
	Clip    []byte
	Info    media.SegmentInfo // Its Duration and FrameCount are those of the whole clip.
}

// Costs are the cores that one channel needs from a standalone encoder, measured with all cores loaded.
// They come from CPU time, as if that encoder left no core idle. Reference and Economy are 0 for the synthetic encoder.
type Costs struct {
	Reference, Full, Economy float64
	Decode                   float64 // A part of the others.
}

func (c *Calibration) measureCosts(ctx context.Context, coreCount int) (Costs, error) {
	if c.Encoder.Kind == encoder.KindSynthetic {
		return c.measureSynthetic(ctx, coreCount)
	}
	return c.measureFFmpeg(ctx, coreCount)
}

func (c *Calibration) measureSynthetic(ctx context.Context, coreCount int) (Costs, error) {
	e, err := synthetic.New(c.Encoder.Synthetic)
	if err != nil {
		return Costs{}, err
	}
	request := encoder.Request{
		SourceSize: 1, Info: c.Info, Outputs: media.NewDefaultLadder().Fit(c.Info.Format), Threads: coreCount, ReportProgress: func(float64) {},
	}
	var encodeCount float64
	startCPUTime := readOwnCPUTime()
	for start := time.Now(); time.Since(start) < 4*time.Second; encodeCount++ {
		if _, err := e.Encode(ctx, request); err != nil {
			return Costs{}, err
		}
	}
	full := (readOwnCPUTime() - startCPUTime).Seconds() / encodeCount / c.Info.Duration.Seconds()
	countWork := func(decodeCost float64) float64 {
		return float64(synthetic.CountWork(c.Info, request.Outputs, media.Slice{}, decodeCost))
	}
	return Costs{Full: full, Decode: full * (1 - countWork(0)/countWork(c.Encoder.Synthetic.DecodeCost))}, nil
}

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *Calibration) measureFFmpeg(ctx context.Context, coreCount int) (result Costs, err error) {
	directory, err := os.MkdirTemp("", "sparecast-calibration")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(directory)
	clipPath, outputs := filepath.Join(directory, "clip.ts"), media.NewDefaultLadder().Fit(c.Info.Format)
	if err := os.WriteFile(clipPath, c.Clip, 0o600); err != nil {
		return result, err
	}
	e, err := ffmpeg.New(ffmpeg.Options{})
	if err != nil {
		return result, err
	}
	buildOwnCommand := func(effort media.Effort) func(string) []string {
		return func(outputDirectory string) []string {
			return e.BuildContinuousCommand(clipPath, c.Info.Format, media.WithEffort(outputs, effort), 1, outputDirectory)
		}
	}
	for _, variant := range []struct {
		cost         *float64
		processCount int
		buildCommand func(outputDirectory string) []string
	}{
		// The reference has two threads per codec, without which it could not keep up with a live source.
		{&result.Reference, int(math.Ceil(float64(coreCount) / 2)), func(outputDirectory string) []string {
			return reference.BuildCommand(ffmpeg.DefaultProgram, clipPath, c.Info.Format, outputs, outputDirectory)
		}},
		{&result.Full, coreCount, buildOwnCommand(media.EffortFull)},
		{&result.Economy, coreCount, buildOwnCommand(media.EffortEconomy)},
		{&result.Decode, coreCount, func(string) []string {
			return []string{ffmpeg.DefaultProgram, "-v", "error", "-nostdin", "-threads", "1", "-i", clipPath, "-an", "-f", "null", "-"}
		}},
	} {
		cpuTime, err := runConcurrently(ctx, directory, variant.processCount, variant.buildCommand)
		if err != nil {
			return result, err
		}
		*variant.cost = cpuTime.Seconds() / float64(variant.processCount) / c.Info.Duration.Seconds()
	}
	return result, nil
}

// runConcurrently gives each process an output directory of its own, and returns the sum of their CPU times.
func runConcurrently(ctx context.Context, parentDirectory string, processCount int, buildCommand func(outputDirectory string) []string) (time.Duration, error) {
	var cpuTime atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range processCount {
		group.Go(func() error {
			outputDirectory, err := os.MkdirTemp(parentDirectory, "output")
			if err != nil {
				return err
			}
			arguments := buildCommand(outputDirectory)
			command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%v: %w: %s", command, err, output)
			}
			cpuTime.Add(int64(command.ProcessState.UserTime() + command.ProcessState.SystemTime()))
			return nil
		})
	}
	err := group.Wait()
	return time.Duration(cpuTime.Load()), err
}
