package ffmpeg

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/encoding/scale"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// newResidentEncoder returns an encoder with a copy of the program under test, by whose path its processes are found.
func newResidentEncoder(t *testing.T, options Options) *Encoder {
	t.Helper()
	if testenv.GetResidentEncoder() == "" {
		t.Skip("'make test-encoder' runs this test")
	}
	options.ResidentProgram = filepath.Join(t.TempDir(), resident.ProgramName)
	require.NoError(t, os.Symlink(testenv.GetResidentEncoder(), options.ResidentProgram))
	e, err := New(options)
	require.NoError(t, err)
	require.NoError(t, e.GetFallbackReason())
	t.Cleanup(e.StopIdleProcesses)
	return e
}

// listProcesses returns an encoder's processes, each resident one before its job.
func listProcesses(t *testing.T, e *Encoder) (processIDs []int) {
	machine, err := host.Open()
	require.NoError(t, err)
	for _, processID := range machine.ListDescendants(os.Getpid()) {
		if command, _ := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/cmdline"); strings.HasPrefix(string(command), e.options.ResidentProgram) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

// runningJob is a stream that has had half of its frames.
type runningJob struct {
	*testStream
	residentID, jobID int
	result            chan error
}

// startJob returns once the job has encoded a frame.
func startJob(ctx context.Context, t *testing.T, e *Encoder, otherJobs ...*runningJob) *runningJob {
	t.Helper()
	job, hasOutput := &runningJob{testStream: newTestStream(t, "-bf 0"), result: make(chan error, 1)}, make(chan struct{})
	signalOutput := sync.OnceFunc(func() { close(hasOutput) })
	job.request.WriteFrame = func(int, media.Sample) error {
		signalOutput()
		return nil
	}
	job.sendFrames(job.video[:60])
	go func() { job.result <- e.EncodeStream(ctx, job.request) }()
	select {
	case <-hasOutput:
	case err := <-job.result:
		require.FailNow(t, "job has ended", err)
	}
	testenv.WaitUntil(t, time.Minute, "the job has a process", func() bool {
		processIDs := listProcesses(t, e)
		for index := 0; index+1 < len(processIDs); index += 2 {
			if len(otherJobs) == 0 || processIDs[index] != otherJobs[0].residentID {
				job.residentID, job.jobID = processIDs[index], processIDs[index+1]
			}
		}
		return len(processIDs) == 2*(len(otherJobs)+1)
	})
	return job
}

func (j *runningJob) finish() error {
	j.sendFrames(j.video[60:])
	close(j.frames)
	return <-j.result
}

func TestBothProgramsEncodeTheSameBytes(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	e.keepsFilterScaler = true
	program := *e
	program.resident = nil
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=640x360:r=60 -f lavfi -i sine -c:a aac -t 1 -c:v libx264 -preset veryfast -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0,
		media.Output{Width: 284, Height: 160, FrameDivisor: 2, Bitrate: 230_000}, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: 1e6, Effort: media.EffortEconomy})
	expected, err := program.Encode(t.Context(), request)
	require.NoError(t, err)
	actual, err := e.Encode(t.Context(), request)
	require.NoError(t, err)
	require.True(t, string(expected[0]) == string(actual[0]) && string(expected[1]) == string(actual[1]), "results differ")
}

func TestEachJobHasANewProcessWithoutTheControlSocket(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	first := startJob(t.Context(), t, e)
	status, err := os.ReadFile("/proc/" + strconv.Itoa(first.jobID) + "/status")
	require.NoError(t, err)
	if sandbox.CheckKernel() == nil {
		require.Contains(t, string(status), "Seccomp:\t2")
	}
	descriptors, err := filepath.Glob("/proc/" + strconv.Itoa(first.jobID) + "/fd/*")
	require.NoError(t, err)
	require.NotEmpty(t, descriptors)
	for _, path := range descriptors {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		require.NotContains(t, target, "socket")
	}
	require.NoError(t, first.finish())
	require.Equal(t, []int{first.residentID}, listProcesses(t, e))

	second := startJob(t.Context(), t, e)
	require.Equal(t, first.residentID, second.residentID)
	require.NotEqual(t, first.jobID, second.jobID)
	require.NoError(t, second.finish())
}

func TestFaultOfAProcessCostsOnlyItsJob(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault  func(job *runningJob, cancel func()) error
		isInputError bool
	}{
		"job crashes":      {func(job *runningJob, _ func()) error { return syscall.Kill(job.jobID, syscall.SIGSEGV) }, true},
		"job is killed":    {func(job *runningJob, _ func()) error { return syscall.Kill(job.jobID, syscall.SIGKILL) }, false},
		"resident is gone": {func(job *runningJob, _ func()) error { return syscall.Kill(job.residentID, syscall.SIGKILL) }, false},
		"job hangs": {func(job *runningJob, cancel func()) error {
			defer cancel()
			return syscall.Kill(job.jobID, syscall.SIGSTOP)
		}, false},
		"both hang": {func(job *runningJob, cancel func()) error {
			defer cancel()
			return syscall.Kill(-job.residentID, syscall.SIGSTOP)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			e := newResidentEncoder(t, Options{KeepsPriority: true, Timeout: 5 * time.Minute})
			faulty := startJob(ctx, t, e)
			other := startJob(t.Context(), t, e, faulty)
			require.NoError(t, test.injectFault(faulty, cancel))
			err := <-faulty.result
			require.Error(t, err)
			require.Equal(t, test.isInputError, strings.Contains(err.Error(), encoder.ErrInput.Error()), err)
			require.NoError(t, other.finish())
			testenv.WaitUntil(t, time.Minute, "the faulty processes are gone", func() bool {
				return testenv.HasExited(faulty.residentID) && testenv.HasExited(faulty.jobID)
			})
			require.NoError(t, e.checkInstallation(t.Context()))
			require.NoError(t, e.GetFallbackReason())
		})
	}
}

func TestDeathOfAnIdleProcessCostsNoJob(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	require.NoError(t, e.checkInstallation(t.Context()))
	require.NoError(t, syscall.Kill(listProcesses(t, e)[0], syscall.SIGKILL))
	require.NoError(t, e.checkInstallation(t.Context()))
}

// Its jobs inherit that. The test does not wait for one, because other tests may leave no idle cycles.
func TestResidentProcessHasIdlePriority(t *testing.T) {
	t.Parallel()
	e, s := newResidentEncoder(t, Options{Timeout: 5 * time.Minute}), newTestStream(t, "-bf 0")
	s.sendFrames(s.video[:1])
	go func() { _ = e.EncodeStream(t.Context(), s.request) }() // The end of the test cancels it.
	testenv.WaitUntil(t, 4*time.Minute, "the process runs at the lowest priority", func() bool {
		return slices.ContainsFunc(listProcesses(t, e), hasLowestPriority)
	})
}

func TestFFmpegReplacesAResidentEncoderThatStopsWorking(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	request := buildRequest(t, [][]byte{sample}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
	require.NoError(t, os.Remove(e.options.ResidentProgram))
	_, err := e.Encode(t.Context(), request)
	require.ErrorIs(t, err, resident.ErrUnavailable)
	require.NotErrorIs(t, err, encoder.ErrInput)
	_, err = e.Encode(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, DefaultProgram, e.GetProgram())
	require.ErrorIs(t, e.GetFallbackReason(), resident.ErrUnavailable)
}

// A server cancels each job long before the encoder's own timeout.
func TestFFmpegReplacesAResidentEncoderThatAlwaysHangs(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	request := buildRequest(t, [][]byte{sample}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
	require.NoError(t, os.Remove(e.options.ResidentProgram))
	require.NoError(t, writeProgram(e.options.ResidentProgram, "#!/bin/sh\nexec sleep 1000\n"))
	for range maxCancelledCount {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := e.Encode(ctx, request)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	testenv.WaitUntil(t, 5*time.Minute, "the FFmpeg program encodes", func() bool { return e.GetProgram() == DefaultProgram })
	require.ErrorIs(t, e.GetFallbackReason(), encoder.ErrTimeout)
	_, err := e.Encode(t.Context(), request)
	require.NoError(t, err)
}

// writeProgram keeps other tests from forking meanwhile, whose children would hold the file open for writing.
func writeProgram(path, text string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(path, []byte(text), 0o700)
}

func TestOwnScalerMatchesTheFilter(t *testing.T) {
	t.Parallel()
	e := newResidentEncoder(t, Options{KeepsPriority: true})
	if !scale.CanScale(scale.Size{Width: 640, Height: 360}, scale.Size{Width: 426, Height: 240}) || e.scaler != zimgScaler {
		t.Skip("the CPU lacks AVX2, or the libraries lack zscale")
	}
	stream := runFFmpeg(t, nil, "-f lavfi -i mandelbrot=s=640x360:r=60 -frames:v 16 -c:v libx264 -pix_fmt yuv420p -f mpegts -")
	outputs := []media.Output{{Width: 142, Height: 80, FrameDivisor: 4}, {Width: 284, Height: 160, FrameDivisor: 2}, {Width: 426, Height: 240, FrameDivisor: 1}}
	source, err := openSource(new(buildRequest(t, [][]byte{stream}, 0, outputs...)).Describe(0), nil, stream)
	require.NoError(t, err)
	line := source.newTimeline(media.FrameRange{Start: 3, End: 16}, outputs)
	scalePictures := func(keepsFilterScaler bool) [][]byte {
		pictures, plans, writers := make([][]byte, len(outputs)), []outputPlan{}, []frameWriter{}
		for index, output := range outputs {
			plans, writers = append(plans, outputPlan{Output: output, source: line.format}), append(writers, func(frame media.Sample) error {
				pictures[index] = append(pictures[index], frame.Data...)
				return nil
			})
		}
		e.keepsFilterScaler = keepsFilterScaler
		pipeline := e.buildPipeline(e.resident, line, plans, 1)
		require.Equal(t, keepsFilterScaler, pipeline.Reductions == nil)
		pipeline.Outputs = slices.Repeat([]resident.Output{{Codec: rawCodec}}, len(outputs))
		_, err := e.runWithTimeout(t.Context(), e.resident, pipeline, bytes.NewReader(e.resident.formatInput(line.input)), writers)
		require.NoError(t, err)
		return pictures
	}
	expected, actual := scalePictures(true), scalePictures(false)
	for index, output := range outputs {
		require.Len(t, actual[index], output.SelectFrames(line.frames).Count()*output.Width*output.Height*3/2)
		var squareSum, sum float64
		for offset, value := range actual[index] {
			difference := float64(value) - float64(expected[index][offset])
			squareSum, sum = squareSum+difference*difference, sum+difference
		}
		require.Less(t, squareSum/float64(len(actual[index])), 0.5, "output %d", index)
		require.InDelta(t, 0, sum/float64(len(actual[index])), 0.1, "output %d", index)
	}
}

func TestFFmpegReplacesAnUnusableResidentEncoder(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ffmpeg")
	for reason, options := range map[string]Options{
		"is installed":  {},
		"not found":     {ResidentProgram: "no-such-encoder"},
		"exit status 1": {ResidentProgram: "false"},
		"options set":   {ResidentProgram: "false", OutputArguments: []string{"-tune", "film"}},
	} {
		options.KeepsPriority = true
		e, err := New(options)
		require.NoError(t, err)
		require.Equal(t, DefaultProgram, e.GetProgram())
		require.ErrorContains(t, e.GetFallbackReason(), reason)
	}
}
