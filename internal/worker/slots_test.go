package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

func addWaitingAttempt(w *Worker, threads int, hasInput bool) *attempt {
	a := &attempt{grant: workerproto.Grant{Threads: threads}, hasInput: hasInput, slotGranted: make(chan struct{}), cancel: func() {}}
	w.attempts = append(w.attempts, a)
	w.startEncodes()
	return a
}

func TestSlotsAreGrantedInOrderOfAssignment(t *testing.T) {
	w := &Worker{slots: 1}
	first, second, third := addWaitingAttempt(w, 1, true), addWaitingAttempt(w, 1, true), addWaitingAttempt(w, 1, true)
	require.Equal(t, workerproto.StateEncoding, first.state)
	require.Equal(t, workerproto.StateWaiting, second.state)

	w.setState(first, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, second.state, "an upload occupies no slot")
	require.Equal(t, workerproto.StateWaiting, third.state)

	w.setState(second, workerproto.StateFinished)
	require.Equal(t, workerproto.StateEncoding, third.state, "a cancellation frees the slot")
}

// The input of a bundle whose owner has failed arrives only after the takeover.
func TestAttemptWithoutInputHoldsNoSlotAndKeepsItsTurn(t *testing.T) {
	w := &Worker{slots: 1}
	fetching, second, third := addWaitingAttempt(w, 1, false), addWaitingAttempt(w, 1, true), addWaitingAttempt(w, 1, true)
	require.Equal(t, workerproto.StateEncoding, second.state)

	fetching.hasInput = true
	w.setState(second, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, fetching.state)
	require.Equal(t, workerproto.StateWaiting, third.state)
}

func TestEachThreadOccupiesASlot(t *testing.T) {
	w := &Worker{slots: 3}
	threaded, second, third := addWaitingAttempt(w, 2, true), addWaitingAttempt(w, 1, true), addWaitingAttempt(w, 1, true)
	require.Equal(t, workerproto.StateEncoding, second.state)
	require.Equal(t, workerproto.StateWaiting, third.state)
	w.setState(threaded, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, third.state)
}

func TestThreadedAttemptWaitsForAllOfItsSlots(t *testing.T) {
	w := &Worker{slots: 2}
	first, threaded, third := addWaitingAttempt(w, 1, true), addWaitingAttempt(w, 2, true), addWaitingAttempt(w, 1, true)
	require.Equal(t, workerproto.StateWaiting, threaded.state, "it would exceed the lent cores")
	require.Equal(t, workerproto.StateWaiting, third.state)
	w.setState(first, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, threaded.state)
	require.Equal(t, workerproto.StateWaiting, third.state)
}
