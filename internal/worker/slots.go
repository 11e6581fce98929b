package worker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/notify"
	"github.com/pocket-arena/sparecast/internal/workerproto"
)

// The methods of Worker in this file require its mutex.

func (w *Worker) findAttempt(id job.ID) int {
	return slices.IndexFunc(w.attempts, func(a *attempt) bool { return a.grant.Job == id })
}

// setState advances an attempt that is not final, and passes on the slot that it occupied.
func (w *Worker) setState(a *attempt, state workerproto.State) {
	if a.state.IsFinal() {
		return
	}
	// The server already knows how an upload ended, so the next periodic heartbeat suffices for that.
	if a.state != workerproto.StateUploading || state != workerproto.StateFinished || !w.stopDeadline.IsZero() {
		notify.Send(w.heartbeatDue)
	}
	a.state = state
	if state.IsFinal() {
		a.cancel()
	}
	w.startEncodes()
}

// startEncodes gives the free slots to the oldest attempts. One whose input has not arrived keeps
// its turn: the scheduler predicts this order, and a large job that overtook a small one would make
// that miss its deadline.
func (w *Worker) startEncodes() {
	freeSlots := w.slots
	for _, a := range w.attempts {
		if a.state == workerproto.StateEncoding {
			freeSlots--
		}
	}
	for _, a := range w.attempts {
		if freeSlots <= 0 || a.state != workerproto.StateWaiting {
			continue
		}
		if freeSlots--; a.hasInput {
			a.state, a.encodeStart = workerproto.StateEncoding, time.Now()
			close(a.slotGranted)
		}
	}
}
