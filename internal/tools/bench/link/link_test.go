package link

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openConnection(t *testing.T, l *Link) (client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = l.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { l.Reset(); server.Close() })
	return client, server
}

func requireNothingArrives(t *testing.T, server net.Conn) {
	t.Helper()
	require.NoError(t, server.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, server.SetReadDeadline(time.Time{}))
}

func TestPauseHoldsWritesUntilResume(t *testing.T) {
	l := New(Options{})
	client, server := openConnection(t, l)
	l.Pause()
	go func() { _, _ = client.Write([]byte("late")); client.Close() }()
	requireNothingArrives(t, server)
	l.Resume()
	data, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "late", string(data))
}

func TestPauseHidesClose(t *testing.T) {
	l := New(Options{})
	client, server := openConnection(t, l)
	l.Pause()
	require.NoError(t, client.Close())
	requireNothingArrives(t, server)
	l.Resume()
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// A worker records an upload when its request returns, and the checker needs that record within 30 s.
func TestCanceledTLSRequestReturnsDuringAPause(t *testing.T) {
	l := New(Options{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		l.Pause()
		time.AfterFunc(100*time.Millisecond, cancel) // During a Write, tls.Conn.Close would send no alert.
	}))
	defer server.Close()
	defer l.Reset()
	client := server.Client()
	client.Transport.(*http.Transport).DialContext = l.DialContext
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, nil)
	require.NoError(t, err)
	returned := make(chan error, 1)
	go func() {
		_, err := client.Do(request) //nolint:bodyclose // The paused link delivers no response.
		returned <- err
	}()
	select {
	case err := <-returned:
		require.ErrorIs(t, err, context.Canceled)
	case <-time.After(30 * time.Second):
		require.Fail(t, "the request has not returned 30 s after its cancellation")
	}
}

func TestSilenceLeavesSocketsOpenAndResetDoesNot(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * time.Millisecond} {
		l := New(Options{RoundTrip: roundTrip})
		client, server := openConnection(t, l)
		l.Silence()
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, ErrDown)
		require.NoError(t, client.Close())
		requireNothingArrives(t, server)
		l.Reset()
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
}

func TestTransferTakesAtLeastItsModelledTime(t *testing.T) {
	client, server := openConnection(t, New(Options{Rate: 8e6, RoundTrip: 100 * time.Millisecond}))
	const size = 100_000
	go func() {
		data := make([]byte, size)
		_, _ = io.ReadFull(server, data)
		_, _ = server.Write(data)
	}()
	start := time.Now()
	_, err := client.Write(make([]byte, size))
	require.NoError(t, err)
	_, err = io.ReadFull(client, make([]byte, size))
	require.NoError(t, err)
	require.Greater(t, time.Since(start), 290*time.Millisecond, "100 ms to send, to receive and of round trip")
}
