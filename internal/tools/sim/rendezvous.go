package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxSpinTime is about one window of a large run. A thread that sleeps instead needs a good part of
// that to wake up in a virtual machine, twice in each of ten thousand windows.
const maxSpinTime = 2 * time.Millisecond

// rendezvous synchronizes a fixed number of goroutines, repeatedly.
type rendezvous struct {
	partyCount   int64
	arrivalCount atomic.Int64
	round        atomic.Int64 // Changes under released.L.
	released     *sync.Cond
}

func newRendezvous(partyCount int) *rendezvous {
	return &rendezvous{partyCount: int64(partyCount), released: sync.NewCond(&sync.Mutex{})}
}

// wait returns when all parties have called it, and the last of them has run exclusive.
func (r *rendezvous) wait(exclusive func()) {
	round := r.round.Load()
	if r.arrivalCount.Add(1)%r.partyCount == 0 {
		exclusive()
		r.released.L.Lock()
		r.round.Add(1)
		r.released.L.Unlock()
		r.released.Broadcast()
		return
	}
	// Spinning would delay a party that has no processor.
	if r.partyCount <= int64(runtime.GOMAXPROCS(0)) {
		for start := time.Now(); time.Since(start) < maxSpinTime; {
			if r.round.Load() != round {
				return
			}
			runtime.Gosched() // Concurrent simulations share the processors.
		}
	}
	r.released.L.Lock()
	defer r.released.L.Unlock()
	for r.round.Load() == round {
		r.released.Wait()
	}
}
