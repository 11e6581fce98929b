package worker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/workerproto"
)

// The methods of Worker in this file require its mutex.

const (
	// uploadAllowance is the part of a grace period that is reserved for uploading results.
	uploadAllowance = 300 * time.Millisecond
	// minReliableProgress is the progress from which it predicts the remaining time better than
	// the server's estimate, which process start-up does not distort.
	minReliableProgress = workerproto.ProgressScale / 5
)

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
		notify(w.heartbeatDue)
	}
	a.state = state
	if state.IsFinal() {
		a.cancel()
	}
	w.startEncodes()
}

// startEncodes gives each free slot to the oldest attempt whose input has arrived.
func (w *Worker) startEncodes() {
	freeSlots := w.slots
	for _, a := range w.attempts {
		if a.state == workerproto.StateEncoding {
			freeSlots--
		}
	}
	for _, a := range w.attempts {
		if freeSlots > 0 && a.state == workerproto.StateWaiting && a.hasInput {
			a.state, a.encodeStart = workerproto.StateEncoding, time.Now()
			close(a.slotGranted)
			freeSlots--
		}
	}
}

// returnLateAttempts returns the jobs that are not expected to finish within the grace period.
func (w *Worker) returnLateAttempts() {
	now := time.Now()
	budget := w.stopDeadline.Sub(now) - uploadAllowance
	slotBusyTimes := make([]time.Duration, max(w.slots, 1))
	for _, state := range []workerproto.State{workerproto.StateEncoding, workerproto.StateWaiting} {
		for _, a := range w.attempts {
			if a.state != state {
				continue
			}
			slot := slices.Index(slotBusyTimes, slices.Min(slotBusyTimes))
			finishTime := a.estimateRemainingTime(now)
			if state == workerproto.StateWaiting {
				finishTime += slotBusyTimes[slot]
			}
			if finishTime > budget {
				w.setState(a, workerproto.StateReturned)
			} else {
				slotBusyTimes[slot] = finishTime
			}
		}
	}
}

func (a *attempt) estimateRemainingTime(now time.Time) time.Duration {
	if a.state == workerproto.StateWaiting {
		return a.ExpectedDuration
	}
	elapsed, progress := now.Sub(a.encodeStart), time.Duration(a.progress.Load())
	if progress < minReliableProgress {
		return max(a.ExpectedDuration-elapsed, elapsed)
	}
	return elapsed * (workerproto.ProgressScale - progress) / progress
}
