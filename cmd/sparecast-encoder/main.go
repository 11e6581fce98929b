//go:build libav

// Command sparecast-encoder runs a worker's encodes on FFmpeg's libraries; see package resident.
// It links x264, so its binary is under the GNU General Public License, version 2 or later.
package main

// #cgo LDFLAGS: -Wl,-z,now
// extern int is_job_process;
import "C"

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pocket-arena/sparecast/internal/encoding/libav"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// version is set by the linker.
var version = "development"

// bufferSize is that of a pipe.
const bufferSize = 64 << 10

// flushingReader flushes output before each read, which may block. So a stream's frames leave at once, and those
// of a slice do not wake the worker one by one.
type flushingReader struct {
	input  io.Reader
	output *bufio.Writer
}

func (r flushingReader) Read(buffer []byte) (int, error) {
	if err := r.output.Flush(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}

func main() {
	switch {
	case C.is_job_process != 0:
		output := bufio.NewWriterSize(os.Stdout, bufferSize)
		if err := errors.Join(runJob(bufio.NewReaderSize(flushingReader{os.Stdin, output}, bufferSize), output), output.Flush()); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	case len(os.Args) == 2 && (os.Args[1] == "version" || os.Args[1] == "--version"):
		fmt.Printf("%s %s, FFmpeg libraries %s\nLicense: GPL version 2 or later, through x264.\n", resident.ProgramName, version, libav.GetVersion())
	default:
		fmt.Fprintf(os.Stderr, "arguments are %q, expected \"version\"; 'sparecast worker' of release %s starts this program with %q\n", os.Args[1:], version, resident.ServeArgument)
		os.Exit(2)
	}
}

func runJob(input io.Reader, output io.Writer) error {
	pipeline, err := resident.ReadPipeline(input)
	if err != nil {
		return err
	}
	var record []byte
	transcoder, err := libav.NewTranscoder(pipeline, func(outputIndex int, frame media.Sample) error {
		record = resident.AppendFrame(record[:0], outputIndex, frame)
		_, err := output.Write(record)
		return err
	})
	if err != nil {
		return err
	}
	for outputIndex, frame := 0, (media.Sample{}); ; {
		if outputIndex, frame, err = resident.ReadFrame(input, frame.Data); errors.Is(err, io.EOF) {
			return transcoder.Flush()
		} else if err != nil {
			return err
		}
		if len(frame.Data) == 0 {
			transcoder.EndRun(outputIndex, frame.PTS)
		} else if err := transcoder.WriteFrame(frame); err != nil {
			return err
		}
	}
}
