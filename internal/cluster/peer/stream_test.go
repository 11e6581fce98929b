package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

type testServer struct {
	*StreamClient
	process           *nettest.Process
	url               string
	conns             chan net.Conn
	started, canceled chan struct{} // Receive an element for each call of "block".
}

func runWithServer(t *testing.T, test func(*testing.T, *testServer)) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		test(t, startTestServer(t, network.AddHost("server").StartProcess()))
	})
}

func startTestServer(t *testing.T, process *nettest.Process) *testServer {
	s := &testServer{process: process, conns: make(chan net.Conn, 8), started: make(chan struct{}, 1), canceled: make(chan struct{}, 1)}
	credentials := NewCredentials("secret", nil).WithDialer(process.DialContext)
	server := process.NewServer(t, credentials.RequireToken(Procedures{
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
	runWithServer(t, func(t *testing.T, s *testServer) {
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
	})
}

func TestFailuresReachTheCaller(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		_, err := s.Call(t.Context(), s.url, "fail", nil)
		require.ErrorContains(t, err, "planned failure")
		_, err = s.Call(t.Context(), s.url, "missing", nil)
		require.ErrorContains(t, err, `procedure "missing" is unknown`)
		_, err = NewStreamClient(NewCredentials("other", nil).WithDialer(s.process.DialContext).NewDataClient()).Call(t.Context(), s.url, "echo", nil)
		require.ErrorContains(t, err, "401")
	})
}

func TestPingsKeepALongCallUntilItIsCanceled(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		ctx, cancel := context.WithTimeout(t.Context(), streamTimeout+2*pingInterval)
		defer cancel()
		require.ErrorIs(t, <-s.startBlockingCall(ctx), context.DeadlineExceeded)
		<-s.canceled
		require.Len(t, s.conns, 1)
	})
}

func TestBrokenStreamEndsItsCallsAndIsReplaced(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		result := s.startBlockingCall(t.Context())
		(<-s.conns).Close()
		require.Error(t, <-result)
		<-s.canceled
		_, err := s.Call(t.Context(), s.url, "echo", nil)
		require.NoError(t, err)
	})
}

func TestSilentServerFailsItsCalls(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		result, start := s.startBlockingCall(t.Context()), time.Now()
		s.process.SetPaused(true)
		require.ErrorContains(t, <-result, "no response for")
		require.LessOrEqual(t, time.Since(start), streamTimeout+pingInterval)
	})
}

// stallingConn drops what is written once isStalled is set.
type stallingConn struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestOnlyAStalledConnectionIsReplacedEarly(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		conns := make(chan *stallingConn, 8)
		s.StreamClient = NewStreamClient(NewCredentials("secret", nil).WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := s.process.DialContext(ctx, network, address)
			stalling := &stallingConn{Conn: conn}
			conns <- stalling
			return stalling, err
		}).NewDataClient())
		s.ReplacesStalledStreams = true
		result := s.startBlockingCall(t.Context())
		time.Sleep(2 * streamTimeout)
		require.Len(t, conns, 1, "a long call is no stall")
		(<-conns).isStalled.Store(true)
		start := time.Now()
		require.ErrorContains(t, <-result, errStalled.Error())
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestOnlyABusyStreamDelaysItsMessages(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *testServer) {
		measureCall := func() time.Duration {
			start := time.Now()
			_, err := s.Call(t.Context(), s.url, "echo", nil)
			require.NoError(t, err)
			return time.Since(start)
		}
		measureCall()
		time.Sleep(minWriteInterval)
		require.Less(t, measureCall(), minWriteInterval/2)
		require.InDelta(t, minWriteInterval, measureCall(), float64(minWriteInterval/4))
	})
}
