package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

func addWaitingAttempt(w *Worker, rendition int) *attempt {
	a := &attempt{state: workerproto.StateWaiting, slotGranted: make(chan struct{}), cancel: func() {}}
	a.grant.Job.Rendition = rendition
	w.attempts = append(w.attempts, a)
	return a
}

func TestSlotsAreGrantedInOrderOfAssignment(t *testing.T) {
	w := &Worker{slots: 1}
	first, second, third := addWaitingAttempt(w, 1), addWaitingAttempt(w, 1), addWaitingAttempt(w, 0)

	second.hasInput = true
	w.startEncodes()
	require.Equal(t, workerproto.StateWaiting, second.state, "the first attempt keeps the slot while it fetches its input")

	first.hasInput, third.hasInput = true, true
	w.startEncodes()
	require.Equal(t, workerproto.StateEncoding, first.state)
	require.Equal(t, workerproto.StateWaiting, second.state)

	w.setState(first, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, second.state, "an upload occupies no slot")
	require.Equal(t, workerproto.StateWaiting, third.state)

	w.setState(second, workerproto.StateFinished)
	require.Equal(t, workerproto.StateEncoding, third.state, "a cancellation frees the slot")
}

func TestLowestRenditionUsesASlotThatWaitsForAnInput(t *testing.T) {
	w := &Worker{slots: 1}
	fetching, higher, lowest, nextLowest := addWaitingAttempt(w, 0), addWaitingAttempt(w, 1), addWaitingAttempt(w, 0), addWaitingAttempt(w, 0)

	higher.hasInput, lowest.hasInput, nextLowest.hasInput = true, true, true
	w.startEncodes()
	require.Equal(t, workerproto.StateWaiting, higher.state)
	require.Equal(t, workerproto.StateEncoding, lowest.state)
	require.Equal(t, workerproto.StateWaiting, nextLowest.state, "the worker has one slot")

	fetching.hasInput = true
	w.setState(lowest, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, fetching.state, "the first attempt has kept its turn")
	require.Equal(t, workerproto.StateWaiting, nextLowest.state)
}

func TestAttemptWithoutInputReservesOneSlot(t *testing.T) {
	w := &Worker{slots: 2}
	addWaitingAttempt(w, 1)
	second, third := addWaitingAttempt(w, 1), addWaitingAttempt(w, 1)

	second.hasInput, third.hasInput = true, true
	w.startEncodes()
	require.Equal(t, workerproto.StateEncoding, second.state)
	require.Equal(t, workerproto.StateWaiting, third.state)
}
