package synthetic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/host"
)

// idleRoundsPerCall is about 120 ms of computation. Each call wakes several threads, which is slow in
// a virtual machine.
const idleRoundsPerCall = 64 * roundsPerCheck

// IdleProcess computes at idle CPU priority in a child process. Idle threads within the worker would
// not do: the garbage collector waits for every running thread, so a busy host would delay heartbeats.
//
// The child starts with the first call, and exits when its standard input closes, which also
// happens when the worker is killed.
type IdleProcess struct {
	// Command runs a program that calls ServeIdleProcess.
	Command []string

	mutex  sync.Mutex
	client *rpc.Client // Nil while no child runs.
}

// NewEncoder implements encoder.Factory. Its encoders share the child.
func (p *IdleProcess) NewEncoder(settings encoder.Settings) (encoder.Encoder, error) {
	e, err := parseSettings(settings)
	if err != nil {
		return nil, err
	}
	e.roundsPerCall, e.computeRounds = idleRoundsPerCall, p.computeRounds
	return e, nil
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

func (p *IdleProcess) getClient() (*rpc.Client, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client != nil {
		return p.client, nil
	}
	command := exec.Command(p.Command[0], p.Command[1:]...)
	// The child needs none of the worker's secrets, and a terminal's SIGINT must not end it during the grace period.
	command.Env, command.SysProcAttr = []string{}, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	p.client = rpc.NewClient(pipePair{output, input})
	go func() {
		_ = command.Wait() // The calls in progress report a failure.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.client = nil
	}()
	return p.client, nil
}

func (p *IdleProcess) computeRounds(ctx context.Context, roundCount int64) error {
	client, err := p.getClient()
	if err != nil {
		return fmt.Errorf("start %q: %w", p.Command, err)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case call := <-client.Go("Idle.ComputeRounds", roundCount, new(uint64), make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return fmt.Errorf("compute in %q: %w", p.Command, call.Error)
		}
		return nil
	}
}

type idleService struct{}

// ComputeRounds must not lock its thread, which would then sleep at each preemption by the Go runtime.
func (idleService) ComputeRounds(roundCount int64, state *uint64) error {
	*state = mixState(1, roundCount)
	return nil
}

// lowerPriority applies to all threads of this process. One that starts later inherits the priority.
func lowerPriority() error {
	for loweredCount := 0; ; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil || len(threads) == loweredCount {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // Each name is a number.
			if err := host.LowerPriority(id); err != nil {
				return err
			}
		}
		loweredCount = len(threads)
	}
}

// ServeIdleProcess is the child's side of IdleProcess. It returns at the end of input.
func ServeIdleProcess(input io.Reader, output io.WriteCloser) error {
	if err := lowerPriority(); err != nil {
		return fmt.Errorf("lower the CPU priority: %w", err)
	}
	server := rpc.NewServer()
	if err := server.RegisterName("Idle", idleService{}); err != nil {
		return err
	}
	server.ServeConn(pipePair{input, output})
	return nil
}
