package main

import (
	"sync"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/host"
)

// timeSlice is long against the refill of a cache, and short against the drift of a shared machine's speed.
const timeSlice = 200 * time.Millisecond

// variantSliceCounts make the dearer variants end at about the same time as the others, which have 2.
var variantSliceCounts = map[string]int{"reference": 4, "slow": 4}

// rotation lets one process tree run at a time.
type rotation struct {
	machine *host.Host
	turn    chan struct{} // Holds a token while a tree runs. Its senders wait in order.
}

func newRotation() (*rotation, error) {
	machine, err := host.Open()
	return &rotation{machine: machine, turn: make(chan struct{}, 1)}, err
}

// joinProcess runs a process in turns of sliceCount slices until leave is called.
func (r *rotation) joinProcess(processID, sliceCount int) (leave func()) {
	done := make(chan struct{})
	var routine sync.WaitGroup
	routine.Go(func() {
		for isRunning := true; isRunning; {
			r.signalTree(processID, syscall.SIGSTOP)
			r.turn <- struct{}{}
			r.signalTree(processID, syscall.SIGCONT)
			select {
			case <-done:
				isRunning = false
			case <-time.After(time.Duration(sliceCount) * timeSlice):
			}
			<-r.turn
		}
	})
	return func() {
		close(done)
		routine.Wait()
	}
}

func (r *rotation) signalTree(processID int, signal syscall.Signal) {
	_ = syscall.Kill(processID, signal) // Each process may have exited.
	for _, descendant := range r.machine.ListDescendants(processID) {
		_ = syscall.Kill(descendant, signal)
	}
}
