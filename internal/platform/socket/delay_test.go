package socket

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingConn passes each write to a channel, and fails it if err is set.
type recordingConn struct {
	net.Conn
	writes   chan string
	err      error
	isClosed bool
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if len(data) > 0 {
		c.writes <- string(data)
	}
	return len(data), c.err
}

func (c *recordingConn) Close() error {
	c.isClosed = true
	return nil
}

func TestSmallWritesShareOneCallAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := &recordingConn{writes: make(chan string, 8)}
		conn := &Conn{Conn: inner, onClose: func() {}}
		DelayWrites(conn)
		for _, inner.err = range []error{nil, nil, io.ErrClosedPipe} {
			start := time.Now()
			for _, frame := range []string{"header ", "body ", "end"} {
				_, err := io.WriteString(conn, frame)
				require.NoError(t, err)
			}
			require.Equal(t, "header body end", <-inner.writes)
			require.Equal(t, writeDelay, time.Since(start))
			synctest.Wait()
			require.Equal(t, inner.err != nil, inner.isClosed)
		}
	})
}

func TestDelayedWritesKeepTheirOrderUpToTheClose(t *testing.T) {
	sizes := []int{1, 100, maxDelayedSize - 101, 1, maxDelayedSize, maxDelayedSize + 1, 9, 1 << 20, 9}
	var expected []byte
	for _, size := range sizes {
		expected = append(expected, generateBytes(size)...)
	}
	writeAndClose := func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		DelayWrites(conn)
		for _, size := range sizes {
			_, _ = conn.Write(generateBytes(size))
		}
		_, _ = conn.Read(make([]byte, 1)) // The socket has room again.
		_, _ = io.WriteString(conn, "end")
	}
	runWithServers(t, writeAndClose, func(t *testing.T, _ *httptest.Server, dial func() net.Conn) {
		conn := dial()
		_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: server\r\n\r\n")
		require.NoError(t, err)
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(conn, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		_, err = conn.Write([]byte{0})
		require.NoError(t, err)
		rest, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Equal(t, "end", string(rest))
	})
}
