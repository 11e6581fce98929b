package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

type testServer struct {
	*StreamClient
	url               string
	conns             chan net.Conn
	started, canceled chan struct{} // Receive an element for each call of "block".
}

func startTestServer(t *testing.T) *testServer {
	s := &testServer{conns: make(chan net.Conn, 8), started: make(chan struct{}, 1), canceled: make(chan struct{}, 1)}
	credentials := NewCredentials("secret", nil)
	server := httptest.NewUnstartedServer(credentials.RequireToken(Procedures{
		"echo": func(_ context.Context, request []byte) ([]byte, error) { return request, nil },
		"fail": func(context.Context, []byte) ([]byte, error) { return nil, errors.New("planned failure") },
		"block": func(ctx context.Context, _ []byte) ([]byte, error) {
			s.started <- struct{}{}
			<-ctx.Done()
			s.canceled <- struct{}{}
			return nil, ctx.Err()
		},
	}))
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context { s.conns <- conn; return ctx }
	server.Start()
	t.Cleanup(server.Close)
	s.StreamClient, s.url = NewStreamClient(credentials.NewDataClient()), server.URL
	return s
}

func (s *testServer) startBlockingCall(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() { _, err := s.Call(ctx, s.url, "block", nil); result <- err }()
	<-s.started
	return result
}

func TestConcurrentCallsShareAStreamAndGetTheirOwnResponses(t *testing.T) {
	s := startTestServer(t)
	var group errgroup.Group
	for index := range 10 * maxFramesPerMessage {
		group.Go(func() error {
			response, err := s.Call(t.Context(), s.url, "echo", fmt.Append(nil, index))
			if err == nil && string(response) != fmt.Sprint(index) {
				err = fmt.Errorf("response is %q, expected %d", response, index)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, s.conns, 1)
}

func TestFailuresReachTheCaller(t *testing.T) {
	s := startTestServer(t)
	_, err := s.Call(t.Context(), s.url, "fail", nil)
	require.ErrorContains(t, err, "planned failure")
	_, err = s.Call(t.Context(), s.url, "missing", nil)
	require.ErrorContains(t, err, `procedure "missing" is unknown`)
	_, err = NewStreamClient(NewCredentials("other", nil).NewDataClient()).Call(t.Context(), s.url, "echo", nil)
	require.ErrorContains(t, err, "401")
}

func TestPingsKeepALongCallUntilItIsCanceled(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), streamTimeout+2*pingInterval)
	defer cancel()
	require.ErrorIs(t, <-s.startBlockingCall(ctx), context.DeadlineExceeded)
	<-s.canceled
	require.Len(t, s.conns, 1)
}

func TestBrokenStreamEndsItsCallsAndIsReplaced(t *testing.T) {
	s := startTestServer(t)
	result := s.startBlockingCall(t.Context())
	(<-s.conns).Close()
	require.Error(t, <-result)
	<-s.canceled
	_, err := s.Call(t.Context(), s.url, "echo", nil)
	require.NoError(t, err)
}

func TestSilentServerFailsItsCalls(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			<-t.Context().Done()
			_ = conn.CloseNow()
		}
	}))
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := NewStreamClient(server.Client()).Call(ctx, server.URL, "echo", nil)
	require.ErrorContains(t, err, "no response for")
}
