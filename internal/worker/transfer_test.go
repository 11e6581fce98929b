package worker

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// fetchWhileCancelling cancels an attempt after the server has received its fetch, and before respond runs.
func fetchWhileCancelling(t *testing.T, w *Worker, handlers chan<- http.HandlerFunc, respond http.HandlerFunc) error {
	ctx, cancel := context.WithCancel(t.Context())
	a := &attempt{cancel: cancel}
	handlers <- func(response http.ResponseWriter, request *http.Request) {
		w.mutex.Lock()
		w.setState(a, workerproto.StateFinished)
		w.mutex.Unlock()
		respond(response, request)
	}
	_, err := w.fetchInput(ctx, a, 0, 2*maxDrainedInputSize)
	require.Error(t, ctx.Err(), "the cancellation is only postponed")
	return err
}

func TestCancelledFetchKeepsItsConnectionUnlessItsInputIsLarge(t *testing.T) {
	handlers := make(chan http.HandlerFunc, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (<-handlers)(w, r) }))
	defer server.Close()
	var dialCount atomic.Int64
	w, err := New(Options{
		Servers: []string{server.URL}, JoinToken: "token", Name: "one", Slots: 1, NewEncoder: synthetic.NewFromSettings,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	w.setRoute(&route{endpoint: endpoint{url: server.URL}, ctx: t.Context(), requestReply: func() {}})
	for range 3 {
		err := fetchWhileCancelling(t, w, handlers, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
		require.Equal(t, http.StatusGone, httpapi.GetErrorStatus(err))
	}
	require.EqualValues(t, 1, dialCount.Load())

	err = fetchWhileCancelling(t, w, handlers, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(maxDrainedInputSize+1))
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	require.ErrorIs(t, err, context.Canceled)
}
