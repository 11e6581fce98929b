package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

// Process is a command that can be started, signalled and started again. It is safe for concurrent use.
type Process struct {
	Name    string
	Command []string
	LogPath string // Standard output and standard error of all runs.

	environment []string
	cpus        []int
	startMutex  sync.Mutex
	lastRun     atomic.Pointer[run]
}

type run struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error // Valid once exited is closed.
}

// Start starts the command. It fails if the previous run has not ended.
func (p *Process) Start() error {
	p.startMutex.Lock()
	defer p.startMutex.Unlock()
	if p.IsRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, p.environment
	// Its own process group keeps the terminal's SIGINT from reaching the child directly.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	current, started := &run{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread exits, and the child inherits that thread's
		// affinity. So the thread stays locked, and ends with this goroutine.
		runtime.LockOSThread()
		err := setThreadAffinity(p.cpus)
		if err == nil {
			err = command.Start()
		}
		if started <- err; err == nil {
			current.err = command.Wait()
			close(current.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.lastRun.Store(current)
	return nil
}

// getActiveRun returns nil if the process is not running.
func (p *Process) getActiveRun() *run {
	current := p.lastRun.Load()
	if current == nil {
		return nil
	}
	select {
	case <-current.exited:
		return nil
	default:
		return current
	}
}

// IsRunning reports whether the process exists; it may be paused.
func (p *Process) IsRunning() bool { return p.getActiveRun() != nil }

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	if current := p.getActiveRun(); current != nil {
		return current.command.Process.Pid
	}
	return 0
}

// GetExitState returns the status and resource usage of the last run, or nil until it has ended.
func (p *Process) GetExitState() *os.ProcessState {
	if last := p.lastRun.Load(); last != nil && p.getActiveRun() != last {
		return last.command.ProcessState
	}
	return nil
}

// Pause suspends the process; its connections stay open.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	current := p.getActiveRun()
	if current == nil {
		return fmt.Errorf("%s is not running", p.Name)
	}
	return current.command.Process.Signal(signal)
}

// Kill crashes the process, if it is running, and waits until it has exited.
func (p *Process) Kill() {
	if current := p.getActiveRun(); current != nil {
		_ = current.command.Process.Kill() // Fails only if the process has just exited.
		<-current.exited
	}
}

// Stop requests a graceful stop and waits for it. It kills the process when ctx ends, and returns an
// error unless the exit status is 0.
func (p *Process) Stop(ctx context.Context) error {
	current := p.getActiveRun()
	if current == nil {
		return nil
	}
	_ = current.command.Process.Signal(syscall.SIGTERM) // Fails only if the process has just exited.
	_ = current.command.Process.Signal(syscall.SIGCONT)
	defer context.AfterFunc(ctx, func() { _ = current.command.Process.Kill() })()
	<-current.exited
	if current.err != nil {
		return fmt.Errorf("stop %s: %w; %s", p.Name, current.err, p.DescribeLog())
	}
	return nil
}

// DescribeLog returns the log's path and last lines, for an error message.
func (p *Process) DescribeLog() string {
	const lineCount = 12
	data, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := bytes.SplitAfter(bytes.TrimSpace(data), []byte("\n"))
	return fmt.Sprintf("%s ends with:\n%s", p.LogPath, bytes.Join(lines[max(0, len(lines)-lineCount):], nil))
}
