package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const connectTimeout = time.Minute

// Host runs one worker on the CPUs that this process may use, and answers the coordinator's calls one at a time.
type Host struct {
	ctx                context.Context
	program, directory string
	machine            *host.Host
	meter              *host.Meter
	sampledAt          time.Time
	worker             *exec.Cmd
	busyLoops          []*exec.Cmd
	previous           host.ProcessTimes

	mutex     sync.Mutex
	logValues map[string]float64 // The latest number that the worker has logged under each key.
	maxSlots  float64
}

// Empty is the argument or reply of a call that has none.
type Empty struct{}

// WorkerStart says how to join the cluster of a trial.
type WorkerStart struct {
	Servers       []string
	CACertificate []byte
	JoinToken     string
	Arguments     []string
}

// Sample describes a host since its previous sample, in core-seconds.
type Sample struct {
	Total, Unused    float64
	Worker, Encoder  float64 // The worker process, and its children.
	Offered          float64 // Total, less the slots that the worker has returned to its host.
	Slots            float64
	MaxEncoderMemory int64 // The most anonymous memory of one of the worker's descendants, in bytes.
	// The worker's own counters are cumulative. They are 0 for a release that has none.
	AcceptedSeconds, DiscardedSeconds, DecodedFrames float64
}

func runHost(ctx context.Context, arguments []string) (err error) {
	h := &Host{ctx: ctx}
	flags := flag.NewFlagSet("host", flag.ExitOnError)
	coordinator := flags.String("coordinator", "", "`host:port` of the coordinator, which must be on a trusted network")
	flags.StringVar(&h.program, "sparecast", "bin/sparecast", "the program under test")
	_ = flags.Parse(arguments) // It exits after an error.
	if h.machine, err = host.Open(); err != nil {
		return err
	}
	if h.directory, err = os.MkdirTemp("", "sparecast-host"); err != nil {
		return err
	}
	defer os.RemoveAll(h.directory)
	connection, err := net.Dial("tcp", *coordinator)
	for start := time.Now(); err != nil && time.Since(start) < connectTimeout && monotonic.Sleep(ctx, 200*time.Millisecond); {
		connection, err = net.Dial("tcp", *coordinator)
	}
	server := rpc.NewServer()
	if err := errors.Join(err, server.Register(h)); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	server.ServeConn(connection)
	return h.Stop(Empty{}, nil)
}

// CountCores replies with the CPU time per second that the host may use.
func (h *Host) CountCores(_ Empty, cores *float64) error { //nolint:unparam // net/rpc requires the result.
	*cores = h.machine.GetCores()
	return nil
}

// Calibrate runs the standalone encoders.
func (h *Host) Calibrate(request Calibration, reply *Costs) (err error) {
	*reply, err = request.measureCosts(h.ctx, int(math.Ceil(h.machine.GetCores())))
	return err
}

// StartWorker starts a worker with default settings, apart from request.Arguments.
func (h *Host) StartWorker(request WorkerStart, _ *Empty) error {
	caPath := filepath.Join(h.directory, "ca.crt")
	if err := os.WriteFile(caPath, request.CACertificate, 0o600); err != nil {
		return err
	}
	worker := exec.Command(h.program, append([]string{"worker", "--server", strings.Join(request.Servers, ","), "--ca-file", caPath}, request.Arguments...)...)
	worker.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // As a service manager does.
	worker.Env = append(os.Environ(), "SPARECAST_JOIN_TOKEN="+request.JoinToken)
	workerLog, err := worker.StderrPipe()
	if err := errors.Join(err, worker.Start()); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.worker, h.logValues, h.maxSlots, h.previous = worker, map[string]float64{}, 0, host.ProcessTimes{}
	h.meter, h.sampledAt = h.machine.NewMeter(), time.Now()
	go h.readLog(workerLog)
	return nil
}

func (h *Host) readLog(workerLog io.Reader) {
	for lines := bufio.NewScanner(workerLog); lines.Scan(); {
		if !strings.Contains(lines.Text(), "level=INFO") {
			fmt.Fprintln(os.Stderr, lines.Text())
		}
		h.mutex.Lock()
		for field := range strings.FieldsSeq(lines.Text()) {
			key, text, _ := strings.Cut(field, "=")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				h.logValues[key] = value
			}
		}
		h.maxSlots = max(h.maxSlots, h.logValues["slots"])
		h.mutex.Unlock()
	}
}

// TakeSample also asks the worker to log its counters for the next sample.
func (h *Host) TakeSample(_ Empty, sample *Sample) error {
	elapsed := time.Since(h.sampledAt)
	h.sampledAt = h.sampledAt.Add(elapsed)
	busyShare := h.meter.Measure(elapsed).BusyShare
	times, total := h.machine.ReadProcessTimes(h.worker.Process.Pid), h.machine.GetCores()*elapsed.Seconds()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*sample = Sample{
		Total: total, Unused: total * (1 - busyShare), Offered: total * h.logValues["slots"] / max(h.maxSlots, 1), Slots: h.logValues["slots"],
		Worker: (times.Own - h.previous.Own).Seconds(), Encoder: (times.Children - h.previous.Children).Seconds(),
		AcceptedSeconds: h.logValues["accepted_core_seconds"], DiscardedSeconds: h.logValues["discarded_core_seconds"], DecodedFrames: h.logValues["decoded_frames"],
	}
	h.previous, sample.MaxEncoderMemory = times, h.findMaxEncoderMemory()
	return h.worker.Process.Signal(syscall.SIGUSR1)
}

func (h *Host) findMaxEncoderMemory() (maxSize int64) {
	for _, processID := range h.machine.ListDescendants(h.worker.Process.Pid) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID)) // The process may have exited.
		_, value, _ := strings.Cut(string(status), "RssAnon:")
		var kibibytes int64
		_, _ = fmt.Sscan(value, &kibibytes)
		maxSize = max(maxSize, kibibytes<<10)
	}
	return maxSize
}

// Vanish suspends the worker, so that its connections stay open and silent.
func (h *Host) Vanish(Empty, *Empty) error { return h.worker.Process.Signal(syscall.SIGSTOP) }

// StartOwnWork occupies half of the cores, each from a session of its own.
func (h *Host) StartOwnWork(Empty, *Empty) error {
	for range int(math.Ceil(h.machine.GetCores() / 2)) {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if err := loop.Start(); err != nil {
			return err
		}
		h.busyLoops = append(h.busyLoops, loop)
	}
	return nil
}

// Stop ends the worker and the host's own work.
func (h *Host) Stop(Empty, *Empty) error {
	for _, command := range append(h.busyLoops, h.worker) {
		if command != nil {
			_ = command.Process.Kill() // It fails only if the process has exited.
			_ = command.Wait()
		}
	}
	h.worker, h.busyLoops = nil, nil
	return nil
}
