package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// OwnWork is a job that a host runs again and again beside its worker.
type OwnWork struct {
	ProcessCount    int
	Pause, Duration time.Duration
}

// Pair holds the times of two consecutive runs of that job, in seconds.
type Pair struct {
	Alone, Beside float64
	Encoder       float64 // The encoders' CPU time during the second one.
}

func parseOwnWork(text string) (work OwnWork, err error) {
	count, pause, _ := strings.Cut(text, ":")
	var pauseErr error
	work.ProcessCount, err = strconv.Atoi(count)
	work.Pause, pauseErr = time.ParseDuration(pause)
	return work, errors.Join(err, pauseErr)
}

// MeasureSlowdown times the job in pairs, in random order, with the worker running and suspended. The runs
// are too brief for the machine's speed to drift between them, or for the worker to lose its leases.
func (h *Host) MeasureSlowdown(work OwnWork, pairs *[]Pair) error {
	for start := time.Now(); time.Since(start) < work.Duration; {
		var seconds, encoderSeconds [2]float64
		for _, index := range rand.Perm(len(seconds)) {
			monotonic.Sleep(h.ctx, work.Pause)
			before := h.machine.ReadProcessTimes(h.worker.Process.Pid)
			elapsed, err := h.timeOwnWork(work.ProcessCount, index == 0)
			encoderSeconds[index] = (h.machine.ReadProcessTimes(h.worker.Process.Pid).Children - before.Children).Seconds()
			if seconds[index] = elapsed.Seconds(); err != nil {
				return err
			}
		}
		*pairs = append(*pairs, Pair{Alone: seconds[0], Beside: seconds[1], Encoder: encoderSeconds[1]})
	}
	return nil
}

// timeOwnWork runs xz in a session of its own. With autogroups that is another scheduling group, as a
// service or a container is, so the encoders' idle priority does not count.
func (h *Host) timeOwnWork(processCount int, isAlone bool) (time.Duration, error) {
	job := exec.CommandContext(h.ctx, "sh", "-ec", strings.Repeat(`head -c 400K "$0" | xz -6 -T1 >/dev/null & `, processCount)+"wait $!; wait", h.program)
	job.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if isAlone {
		defer h.suspendWorker()()
	}
	start := time.Now()
	err := job.Run()
	return time.Since(start), err
}

// suspendWorker suspends the worker before its encoders, which it would otherwise resume after a pause of its own.
func (h *Host) suspendWorker() (resume func()) {
	signalAll := func(signal syscall.Signal) {
		_ = h.worker.Process.Signal(signal) // A process may have exited.
		for _, pid := range h.machine.ListDescendants(h.worker.Process.Pid) {
			_ = syscall.Kill(pid, signal)
		}
	}
	signalAll(syscall.SIGSTOP)
	return func() { signalAll(syscall.SIGCONT) }
}

func (s hostSet) measureSlowdown(work OwnWork) (pairs []Pair, err error) {
	pairsByHost := make([][]Pair, len(s))
	err = s.visit(func(index int, h *hostClient) error { return h.Call("Host.MeasureSlowdown", work, &pairsByHost[index]) })
	for _, hostPairs := range pairsByHost {
		pairs = append(pairs, hostPairs...)
	}
	return pairs, err
}

func printSlowdown(w io.Writer, pairs []Pair) {
	var alone, difference, squares, encoder float64
	for _, pair := range pairs {
		encoder += pair.Encoder
		delay := pair.Beside - pair.Alone
		alone, difference, squares = alone+pair.Alone, difference+delay, squares+delay*delay
	}
	count := float64(len(pairs))
	standardError := math.Sqrt((squares - difference*difference/count) * count / (count - 1))
	fmt.Fprintf(w, "  the hosts' own job took %+.1f%% more time beside encoders that used %.1f cores, with a standard error of %.1f, in %d pairs of %.2f s\n",
		100*difference/alone, encoder/(alone+difference), 100*standardError/alone, len(pairs), alone/count)
}
