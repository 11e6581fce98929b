package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/host"
)

const (
	maxLogSize = 1024
	// firstOutputDescriptor is the descriptor of exec.Cmd.ExtraFiles[0].
	firstOutputDescriptor = 3
	// pipeCloseTimeout bounds the wait for pipes that a child of the program still holds.
	pipeCloseTimeout = 5 * time.Second
)

// errInterrupted marks a failure that says nothing about the input.
var errInterrupted = errors.New("FFmpeg did not run to its end")

// runProcess runs the program to its end, and returns the end of its log. The program writes
// outputs[n] to descriptor firstOutputDescriptor+n. runProcess returns at once when ctx ends, because
// a killed process of idle priority can take long to exit on a busy machine.
func runProcess(ctx context.Context, options *Options, arguments []string, input io.Reader, outputs []io.Writer) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, options.Timeout, fmt.Errorf("%w of %v expired", encoder.ErrTimeout, options.Timeout))
	defer cancel()
	log := &logTail{}
	command := exec.CommandContext(ctx, options.Program, arguments...)
	command.Stdin, command.Stderr, command.WaitDelay = input, log, pipeCloseTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }

	exit := make(chan error, 1)
	go func() {
		var copiers errgroup.Group
		err := connectOutputs(ctx, command, outputs, &copiers)
		if err == nil {
			err = superviseProcess(command, options)
		}
		for _, writeEnd := range command.ExtraFiles {
			_ = writeEnd.Close() // Nothing was written through it.
		}
		if copyErr := copiers.Wait(); copyErr != nil {
			err = copyErr // The exit status only reflects the closed pipe.
		} else if err != nil {
			err = fmt.Errorf("%w; log: %q", err, bytes.TrimSpace(log.text))
		}
		exit <- err
	}()
	select {
	case <-ctx.Done():
	case err := <-exit:
		if ctx.Err() == nil {
			return log.text, err
		}
	}
	return nil, fmt.Errorf("%w: %w", errInterrupted, context.Cause(ctx))
}

// connectOutputs gives the command a pipe for each output.
func connectOutputs(ctx context.Context, command *exec.Cmd, outputs []io.Writer, copiers *errgroup.Group) error {
	for _, output := range outputs {
		readEnd, writeEnd, err := os.Pipe()
		if err != nil {
			return fmt.Errorf("%w: %w", errInterrupted, err)
		}
		command.ExtraFiles = append(command.ExtraFiles, writeEnd)
		context.AfterFunc(ctx, func() { _ = readEnd.Close() }) // A child of the program may hold the other end.
		copiers.Go(func() error {
			_, err := io.Copy(output, readEnd)
			_ = readEnd.Close() // After an error, the program must not block in a write.
			return err
		})
	}
	return nil
}

func superviseProcess(command *exec.Cmd, options *Options) error {
	wait, err := options.BuildPolicy().Start(command)
	if err != nil {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	if !options.KeepsPriority {
		if err := host.LowerPriority(command.Process.Pid); err != nil && !errors.Is(err, syscall.ESRCH) {
			_, _ = command.Cancel(), wait() // Their errors follow from err.
			return fmt.Errorf("%w: lower its CPU priority: %w", errInterrupted, err)
		}
	}
	err = wait()
	if command.ProcessState != nil && wasTerminated(command.ProcessState.Sys().(syscall.WaitStatus)) {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return err
}

// wasTerminated reports whether the process was ended from outside, for example for lack of memory.
func wasTerminated(status syscall.WaitStatus) bool {
	const exitStatusAfterSignal = 255 // FFmpeg handles SIGTERM and SIGINT.
	return status.Signal() == syscall.SIGKILL || status.Signal() == syscall.SIGTERM || status.ExitStatus() == exitStatusAfterSignal
}

// logTail keeps the last maxLogSize bytes.
type logTail struct{ text []byte }

func (l *logTail) Write(data []byte) (int, error) {
	l.text = append(l.text, data...)
	l.text = l.text[max(0, len(l.text)-maxLogSize):]
	return len(data), nil
}
