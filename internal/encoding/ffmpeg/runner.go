package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/host"
)

// rawCodec is the codec of an output whose frames are uncompressed pictures. They may arrive in pieces of any size.
const rawCodec = "rawvideo"

// allocatorSettings make glibc take all memory from one heap of huge pages, and keep it until the process exits.
// Page faults otherwise cost 6% of an encode.
const allocatorSettings = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=1073741824:glibc.malloc.top_pad=4194304"

// errInterrupted marks a failure that says nothing about the input.
var errInterrupted = errors.New("FFmpeg did not run to its end")

// frameWriter receives the frames of one output, and may retain them. Writers of different outputs may be called concurrently.
type frameWriter func(media.Sample) error

// runner runs pipelines in confined processes: those of the FFmpeg program, or of the resident encoder.
type runner interface {
	// formatInput returns frames as a part of runPipeline's input.
	formatInput(frames []media.Sample) []byte
	// runPipeline returns the end of the process's log once the process has exited. It kills the process when ctx ends.
	runPipeline(ctx context.Context, pipeline resident.Pipeline, input io.Reader, outputs []frameWriter) (log []byte, err error)
}

// selectRunner returns the resident encoder if there is one, and no option needs the FFmpeg program.
func (e *Encoder) selectRunner() runner {
	if e.resident != nil && e.resident.failure.Load() == nil && len(e.options.InputArguments)+len(e.options.OutputArguments) == 0 {
		return e.resident
	}
	return programRunner{options: &e.options}
}

// runWithTimeout returns at once when ctx ends, because a killed process of idle priority can take long to exit on a
// busy machine. So the outputs may be called after it has returned an error.
func (e *Encoder) runWithTimeout(ctx context.Context, r runner, pipeline resident.Pipeline, input io.Reader, outputs []frameWriter) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, e.options.Timeout, fmt.Errorf("%w of %v expired", encoder.ErrTimeout, e.options.Timeout))
	defer cancel()
	var log []byte
	exit := make(chan error, 1)
	go func() {
		var err error
		log, err = r.runPipeline(ctx, pipeline, input, outputs)
		exit <- err
	}()
	select {
	case <-ctx.Done():
	case err := <-exit:
		if ctx.Err() == nil {
			return log, err
		}
	}
	return nil, fmt.Errorf("%w: %w", errInterrupted, context.Cause(ctx))
}

// startProcess implements resident.StartFunc. It confines the process, and lowers its priority before it gets input.
func (o *Options) startProcess(command *exec.Cmd) (wait func() error, err error) {
	command.Env = []string{allocatorSettings}
	if wait, err = o.BuildPolicy().Start(command); err != nil || o.KeepsPriority {
		return wait, err
	}
	if err := host.LowerPriority(command.Process.Pid); err != nil && !errors.Is(err, syscall.ESRCH) {
		_, _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL), wait() // Their errors follow from err.
		return nil, fmt.Errorf("lower its CPU priority: %w", err)
	}
	if o.AddIdleGroup == nil {
		return wait, nil
	}
	removeGroup, waitForExit := o.AddIdleGroup(command.Process.Pid), wait
	return func() error {
		defer removeGroup()
		return waitForExit()
	}, nil
}

// wasTerminated reports whether the process was ended from outside, for example for lack of memory.
func wasTerminated(status syscall.WaitStatus) bool {
	const exitStatusAfterSignal = 255 // FFmpeg handles SIGTERM and SIGINT.
	return status.Signal() == syscall.SIGKILL || status.Signal() == syscall.SIGTERM || status.ExitStatus() == exitStatusAfterSignal
}
