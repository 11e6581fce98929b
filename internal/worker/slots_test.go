package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/workerproto"
)

func TestSlotsAreGrantedInOrderOfAssignment(t *testing.T) {
	w := &Worker{slots: 1}
	for range 3 {
		w.attempts = append(w.attempts, &attempt{state: workerproto.StateWaiting, slotGranted: make(chan struct{}), cancel: func() {}})
	}
	first, second, third := w.attempts[0], w.attempts[1], w.attempts[2]

	second.hasInput, third.hasInput = true, true
	w.startEncodes()
	require.Equal(t, workerproto.StateWaiting, second.state, "the first attempt keeps the slot while it fetches its input")

	first.hasInput = true
	w.startEncodes()
	require.Equal(t, workerproto.StateEncoding, first.state)
	require.Equal(t, workerproto.StateWaiting, second.state)

	w.setState(first, workerproto.StateUploading)
	require.Equal(t, workerproto.StateEncoding, second.state, "an upload occupies no slot")
	require.Equal(t, workerproto.StateWaiting, third.state)

	w.setState(second, workerproto.StateFinished)
	require.Equal(t, workerproto.StateEncoding, third.state, "a cancellation frees the slot")
}
