package socket

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithPolledConns calls test with a function that returns both ends of an adopted connection.
func runWithPolledConns(t *testing.T, test func(t *testing.T, poller *Poller, connect func() (polled, client net.Conn))) {
	poller, err := NewPoller()
	require.NoError(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			poller.Poll()
		}
	}()
	conns := make(chan net.Conn)
	adopt := func(w http.ResponseWriter, r *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil || poller.AdoptConn(r) != nil {
			conn = nil
		}
		conns <- conn
	}
	runWithServers(t, adopt, func(t *testing.T, _ *httptest.Server, dial func() net.Conn) {
		test(t, poller, func() (polled, client net.Conn) {
			client = dial()
			_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
			require.NoError(t, err)
			polled = <-conns
			require.IsType(t, &polledConn{}, findConn(polled).Conn)
			t.Cleanup(func() { polled.Close() })
			return polled, client
		})
	})
}

func TestPolledConnCarriesMoreThanItsSocketBuffers(t *testing.T) {
	runWithPolledConns(t, func(t *testing.T, _ *Poller, connect func() (net.Conn, net.Conn)) {
		expected := generateBytes(8 << 20)
		for direction := range 2 {
			sender, receiver := connect()
			if direction == 1 {
				sender, receiver = receiver, sender
			}
			go func() {
				_, _ = sender.Write(expected)
				sender.Close()
			}()
			actual, err := io.ReadAll(receiver)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
		}
	})
}

func TestCloseInterruptsAndUnregistersAPolledConn(t *testing.T) {
	runWithPolledConns(t, func(t *testing.T, poller *Poller, connect func() (net.Conn, net.Conn)) {
		polled, _ := connect()
		results := make(chan error)
		go func() { _, err := polled.Read(make([]byte, 1)); results <- err }()
		go func() { _, err := polled.Write(make([]byte, 64<<20)); results <- err }()
		time.AfterFunc(50*time.Millisecond, func() { results <- polled.Close() })
		errorCount := 0
		for range 3 {
			if <-results != nil {
				errorCount++
			}
		}
		require.GreaterOrEqual(t, errorCount, 2)
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		require.Empty(t, poller.conns)
	})
}
