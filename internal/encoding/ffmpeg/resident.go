package ffmpeg

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// residentRunner runs each pipeline as a job of the resident encoder.
type residentRunner struct {
	pool *resident.Pool
	// failure is set while the FFmpeg program replaces a resident encoder that has stopped working.
	failure atomic.Pointer[error]
	// cancelledCount is the number of jobs that were cancelled since one ended by itself.
	cancelledCount   atomic.Int64
	hangCheckLimiter *rate.Limiter
}

func newResidentRunner(options Options) *residentRunner {
	return &residentRunner{pool: resident.NewPool(options.ResidentProgram, options.startProcess), hangCheckLimiter: rate.NewLimiter(rate.Every(hangCheckInterval), 1)}
}

func (*residentRunner) formatInput(frames []media.Sample) []byte {
	const maxHeaderSize = 32
	input := make([]byte, 0, sumSizes(frames)+maxHeaderSize*len(frames))
	for _, frame := range frames {
		input = resident.AppendFrame(input, 0, frame)
	}
	return input
}

func (r *residentRunner) runPipeline(ctx context.Context, pipeline resident.Pipeline, input io.Reader, outputs []frameWriter) ([]byte, error) {
	var own, job resident.Pipes
	var inputErr, outputErr, logErr error
	job.Input, own.Input, inputErr = os.Pipe()
	own.Output, job.Output, outputErr = os.Pipe()
	own.Log, job.Log, logErr = os.Pipe()
	defer closePipes(own)
	if err := errors.Join(inputErr, outputErr, logErr); err != nil {
		closePipes(job)
		return nil, fmt.Errorf("%w: %w", errInterrupted, err)
	}
	defer context.AfterFunc(ctx, func() { closePipes(own) })() // A child of the job may hold the other ends.

	var log resident.LogTail
	var copiers errgroup.Group
	go func() {
		// A write fails only if the job has ended, and its status says why.
		_, _ = io.Copy(own.Input, io.MultiReader(bytes.NewReader(resident.AppendPipeline(nil, pipeline)), input))
		_ = own.Input.Close()
	}()
	copiers.Go(func() error {
		_, _ = io.Copy(&log, own.Log) // It fails only after ctx has ended.
		return nil
	})
	copiers.Go(func() error {
		defer own.Output.Close() // After an error, the job must not block in a write.
		return distributeFrames(bufio.NewReaderSize(own.Output, 64<<10), pipeline, outputs)
	})
	status, err := r.pool.RunJob(ctx, job)
	closePipes(job)
	copyErr := copiers.Wait()
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errInterrupted, err)
	case wasTerminated(status):
		return nil, fmt.Errorf("%w: signal: %v", errInterrupted, status.Signal())
	case copyErr != nil && (status == 0 || !errors.Is(copyErr, io.ErrUnexpectedEOF)):
		return log.Data, copyErr // The status only reflects the closed pipe.
	case status.Signaled():
		return log.Data, fmt.Errorf("signal: %v; log: %q", status.Signal(), log.GetText())
	case status != 0:
		return log.Data, fmt.Errorf("exit status %d; log: %q", status.ExitStatus(), log.GetText())
	}
	return log.Data, nil
}

// closePipes accepts files that are nil or closed.
func closePipes(pipes resident.Pipes) {
	_, _, _ = pipes.Input.Close(), pipes.Output.Close(), pipes.Log.Close()
}

// distributeFrames passes each record of a job to its output. The job is not trusted.
func distributeFrames(reader io.Reader, pipeline resident.Pipeline, outputs []frameWriter) error {
	sizes := make([]int, len(outputs))
	for {
		index, frame, err := resident.ReadFrame(reader, nil)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("output: %w", err)
		case index >= len(outputs) || len(frame.Data) == 0:
			return fmt.Errorf("frame has output %d and %d bytes, expected one of %d outputs and at least 1 byte", index, len(frame.Data), len(outputs))
		}
		if pipeline.Outputs[index].Codec != rawCodec && readDelimiter(frame.Data) == nil {
			frame.Data = slices.Concat([]byte(delimiter), frame.Data) // As FFmpeg's MPEG-TS muxer does.
		}
		if sizes[index] += len(frame.Data); sizes[index] > media.MaxSegmentSize {
			return errOutputSize
		}
		if err := outputs[index](frame); err != nil {
			return err
		}
	}
}
