package shard

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// deadlockTimeout is how long the commits may wait for anything but the store.
const deadlockTimeout = timing.Session

// watchdog ends a process whose commits are blocked, as by a lock that a recovered panic has left held. Its
// heartbeats would continue, so no other server would take its shards. An orderly stop needs the same locks.
type watchdog struct {
	// idleTicks counts ticks instead of time, so that a pause of the process is no deadlock.
	idleTicks   atomic.Int32
	isSuspended atomic.Bool // The commits wait for the store.
}

func (w *watchdog) recordProgress() { w.idleTicks.Store(0) }

func (w *watchdog) run(ctx context.Context, abort func(error)) {
	monotonic.Repeat(ctx, timing.Failure, func() {
		if w.isSuspended.Load() {
			w.recordProgress()
		} else if time.Duration(w.idleTicks.Add(1))*timing.Failure > deadlockTimeout {
			abort(fmt.Errorf("commits have been blocked for %v; exiting, so that other servers take the shards", deadlockTimeout))
		}
	})
}

// abortProcess prints the stacks of all goroutines.
func abortProcess(err error) {
	debug.SetTraceback("all")
	panic(err)
}
