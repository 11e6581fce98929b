package push

import (
	"context"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func setBufferSize(option, size int) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { _ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, option, size) })
	}
}

// The kernel takes the whole body at once, and the server's small window makes it drain slowly.
func TestDrainingSocketIsProgress(t *testing.T) {
	const bodySize, readSize, timeout = 128 << 10, 16 << 10, 30 * time.Second
	listener, err := (&net.ListenConfig{Control: setBufferSize(syscall.SO_RCVBUF, 4<<10)}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialer := net.Dialer{Control: setBufferSize(syscall.SO_SNDBUF, 1<<20)}
	p := &Publisher{options: Options{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}}}
	upload := request{method: http.MethodPut, path: "/", body: make([]byte, bodySize)}
	body := newBodyReader(upload.body)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go p.sendAttempt(ctx, upload, body, Attempt{Server: "http://" + listener.Addr().String()})
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	testenv.WaitUntil(t, timeout, "the kernel has the body", func() bool {
		body.mutex.Lock()
		defer body.mutex.Unlock()
		return len(body.remaining) == 0
	})
	readTime := time.Now()
	_, err = io.CopyN(io.Discard, conn, readSize)
	require.NoError(t, err)
	testenv.WaitUntil(t, timeout, "the acknowledged packets count as progress", func() bool {
		elapsed := time.Since(readTime)
		return body.getIdleTime() < elapsed
	})
}
