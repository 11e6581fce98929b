package ffmpeg

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	globalArguments = "-hide_banner -nostdin -nostats -loglevel error -max_error_rate 1 -filter_complex_threads 1"
	// Probing would decode the first frames twice.
	pipeInputArguments = "-copyts -protocol_whitelist pipe -f mpegts -nofind_stream_info -noautorotate -c:v h264"
	// firstOutputDescriptor is the descriptor of exec.Cmd.ExtraFiles[0].
	firstOutputDescriptor = 3
)

// programRunner starts the FFmpeg program for each pipeline, and exchanges MPEG-TS with it.
type programRunner struct{ options *Options }

func (programRunner) formatInput(frames []media.Sample) []byte {
	return mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: frames})
}

// buildArguments returns the command line. Output n goes to descriptor firstOutputDescriptor+n.
func (r programRunner) buildArguments(pipeline resident.Pipeline) []string {
	arguments := slices.Concat(strings.Fields(globalArguments), strings.Fields(pipeInputArguments), pipeline.DecoderOptions, r.options.InputArguments,
		[]string{"-i", "pipe:0", "-filter_complex", pipeline.Graph})
	for index, output := range pipeline.Outputs {
		format := "mpegts"
		if output.Codec == rawCodec {
			format = rawCodec
		}
		arguments = slices.Concat(arguments, r.buildOutputArguments(index, output),
			strings.Fields(fmt.Sprintf("-protocol_whitelist pipe -f %s -flush_packets 1 pipe:%d", format, firstOutputDescriptor+index)))
	}
	return arguments
}

func (r programRunner) buildOutputArguments(index int, output resident.Output) []string {
	arguments := []string{"-map", fmt.Sprintf("[output%d]", index), "-fps_mode", "passthrough", "-c:v", output.Codec}
	if output.BitstreamFilter != "" {
		arguments = append(arguments, "-bsf:v", output.BitstreamFilter)
	}
	if output.FirstPTS != 0 { // This misses a keyframe that a lower frame rate drops.
		arguments = append(arguments, "-force_key_frames", "source")
	}
	if output.Codec == rawCodec { // OutputArguments are for the renditions' codec.
		return append(arguments, output.Options...)
	}
	return slices.Concat(arguments, output.Options, r.options.OutputArguments)
}

func (r programRunner) runPipeline(ctx context.Context, pipeline resident.Pipeline, input io.Reader, outputs []frameWriter) ([]byte, error) {
	var log resident.LogTail
	command := exec.CommandContext(ctx, r.options.Program, r.buildArguments(pipeline)...)
	command.Stdin, command.Stderr, command.WaitDelay = input, &log, resident.PipeCloseTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }

	var writers []io.Writer
	var demuxers []*mpegts.Demuxer
	for index, writeFrame := range outputs {
		writer := io.Writer(writeFrame)
		if pipeline.Outputs[index].Codec != rawCodec {
			demuxers = append(demuxers, mpegts.NewDemuxer(writeFrame))
			writer = demuxers[len(demuxers)-1]
		}
		writers = append(writers, writer)
	}
	var copiers errgroup.Group
	err := connectOutputs(ctx, command, writers, &copiers)
	if err == nil {
		err = r.superviseProcess(command)
	}
	for _, writeEnd := range command.ExtraFiles {
		_ = writeEnd.Close() // Nothing was written through it.
	}
	if copyErr := copiers.Wait(); copyErr != nil {
		return log.Data, copyErr // The exit status only reflects the closed pipe.
	} else if err != nil {
		return log.Data, fmt.Errorf("%w; log: %q", err, log.GetText())
	}
	for _, demuxer := range demuxers {
		if err := demuxer.Flush(); err != nil {
			return log.Data, fmt.Errorf("output: %w", err)
		}
	}
	return log.Data, nil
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
			size, err := io.Copy(output, io.LimitReader(readEnd, media.MaxSegmentSize+1))
			_ = readEnd.Close() // After an error, the program must not block in a write.
			if size > media.MaxSegmentSize {
				return errOutputSize
			}
			return err
		})
	}
	return nil
}

func (r programRunner) superviseProcess(command *exec.Cmd) error {
	wait, err := r.options.startProcess(command)
	if err != nil {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	err = wait()
	if command.ProcessState != nil && wasTerminated(command.ProcessState.Sys().(syscall.WaitStatus)) {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return err
}

// Write implements io.Writer, for an output of rawCodec.
func (w frameWriter) Write(data []byte) (int, error) {
	return len(data), w.WriteVideo(media.Sample{Data: data})
}

// WriteVideo implements media.SampleWriter.
func (w frameWriter) WriteVideo(frame media.Sample) error {
	frame.Data = bytes.Clone(frame.Data)
	return w(frame)
}

// WriteAudio implements media.SampleWriter. FFmpeg gets no audio.
func (frameWriter) WriteAudio(media.Sample) error { return nil }
