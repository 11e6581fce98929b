package resident

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// idleTimeout ends a process that has had no job. An idle one holds about 20 MiB.
	idleTimeout = time.Minute
	// maxProcessAge bounds how long a process keeps libraries that an upgrade has replaced.
	maxProcessAge = 10 * time.Minute
)

// ErrUnavailable is wrapped if a new resident process could not start a job.
var ErrUnavailable = errors.New("resident encoder does not start")

// Pool runs jobs in resident processes, each of which has one job at a time. It is safe for concurrent use.
type Pool struct {
	program string
	start   StartFunc

	mutex sync.Mutex
	idle  []*process // The most recently used is last.
}

// StartFunc starts a command as the leader of a process group, and returns what replaces command.Wait.
type StartFunc func(command *exec.Cmd) (wait func() error, err error)

// FindProgram returns the path of the program beside the running executable, or else on PATH, or else "".
func FindProgram() string {
	candidates := []string{ProgramName}
	if self, err := os.Executable(); err == nil {
		candidates = slices.Insert(candidates, 0, filepath.Join(filepath.Dir(self), ProgramName))
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	return ""
}

// NewPool returns a pool without processes.
func NewPool(program string, start StartFunc) *Pool { return &Pool{program: program, start: start} }

// Pipes are the standard input, output and error of a job. The caller keeps and closes its own descriptors.
type Pipes struct{ Input, Output, Log *os.File }

// RunJob returns the wait status of a job's process, which it kills when ctx ends. An error means that the job was
// not started, or that its resident process has ended.
func (p *Pool) RunJob(ctx context.Context, pipes Pipes) (syscall.WaitStatus, error) {
	for resident := p.takeIdleProcess(); resident != nil; resident = p.takeIdleProcess() {
		// A process that has died while idle has not touched the pipes.
		if status, err := p.runJobIn(ctx, resident, pipes); !errors.Is(err, ErrUnavailable) {
			return status, err
		}
	}
	resident, err := p.startProcess()
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return p.runJobIn(ctx, resident, pipes)
}

// runJobIn returns resident to the pool, or stops it.
func (p *Pool) runJobIn(ctx context.Context, resident *process, pipes Pipes) (status syscall.WaitStatus, err error) {
	// The resident process gets time to wait for a killed job, which as an orphan would leave the worker's CPU accounts.
	stopDeadline := context.AfterFunc(ctx, func() { _ = resident.control.SetDeadline(time.Now().Add(PipeCloseTimeout)) })
	defer stopDeadline()
	job, err := resident.startJob(pipes)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, resident.stop())
	}
	// Release must not run beside Kill, which fails only if the job has ended.
	stopKiller := context.AfterFunc(ctx, func() { _, _ = job.Kill(), job.Release() })
	defer func() {
		if stopKiller() {
			_ = job.Release()
		}
	}()
	err = binary.Read(resident.control, binary.NativeEndian, &status)
	// After a crash the next job gets a new address space layout, so that a hostile stream cannot search for the old one.
	if stopDeadline() && err == nil && status == 0 && time.Since(resident.startTime) < maxProcessAge {
		p.releaseProcess(resident)
	} else if exitErr := resident.stop(); err != nil {
		return 0, fmt.Errorf("resident process ended: %w", exitErr)
	}
	return status, nil
}

func (p *Pool) takeIdleProcess() *process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	resident := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	resident.idleTimer.Stop()
	return resident
}

func (p *Pool) releaseProcess(resident *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, resident)
	resident.idleTimer = time.AfterFunc(idleTimeout, func() {
		p.mutex.Lock()
		index := slices.Index(p.idle, resident)
		if index >= 0 {
			p.idle = slices.Delete(p.idle, index, index+1)
		}
		p.mutex.Unlock()
		if index >= 0 {
			_ = resident.stop() // It reports the kill.
		}
	})
}

// StopIdleProcesses returns after the processes without a job have exited. The pool stays usable.
func (p *Pool) StopIdleProcesses() {
	for resident := p.takeIdleProcess(); resident != nil; resident = p.takeIdleProcess() {
		_ = resident.stop() // It reports the kill.
	}
}
