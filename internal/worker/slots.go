package worker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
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
// that miss its deadline. Only a job of the lowest rendition overtakes it. That is short, and the input
// of a job whose owner has failed arrives only after the takeover.
func (w *Worker) startEncodes() {
	freeSlots, reservedSlots := w.slots, 0
	for _, a := range w.attempts {
		if a.state == workerproto.StateEncoding {
			freeSlots--
		}
	}
	for _, a := range w.attempts {
		switch {
		case freeSlots <= 0 || a.state != workerproto.StateWaiting:
		case !a.hasInput:
			reservedSlots++
		case freeSlots > reservedSlots || a.grant.Job.Rendition == 0:
			freeSlots--
			a.state, a.encodeStart = workerproto.StateEncoding, time.Now()
			close(a.slotGranted)
		}
	}
}
