package worker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The methods of Worker in this file require its mutex.

func (w *Worker) findAttempt(bundle job.Bundle) int {
	return slices.IndexFunc(w.attempts, func(a *attempt) bool { return a.grant.Bundle == bundle })
}

// setState advances an attempt that is not final, and passes on the slots that it occupied.
func (w *Worker) setState(a *attempt, state workerproto.State) {
	if a.state.IsFinal() {
		return
	}
	// The server already knows how an upload ended, so the next periodic heartbeat suffices for that.
	if a.state != workerproto.StateUploading || state != workerproto.StateFinished || !w.stopDeadline.IsZero() {
		notify.Send(w.heartbeatDue)
	}
	a.state = state
	if state.IsFinal() && a.awaitedResponseCount == 0 {
		a.cancel()
	}
	w.startEncodes()
}

// startEncodes gives the free slots to the oldest attempts that have their input. An attempt with several
// threads waits for all of its slots, and later attempts do not overtake it.
func (w *Worker) startEncodes() {
	freeSlots := w.slots
	for _, a := range w.attempts {
		if a.state == workerproto.StateEncoding {
			freeSlots -= a.grant.Threads
		}
	}
	for _, a := range w.attempts {
		if a.state != workerproto.StateWaiting || !a.hasInput {
			continue
		}
		hasSlots := freeSlots >= max(1, min(a.grant.Threads, w.slots))
		if freeSlots -= a.grant.Threads; hasSlots {
			a.state, a.encodeStart = workerproto.StateEncoding, time.Now()
			close(a.slotGranted)
		}
	}
}
