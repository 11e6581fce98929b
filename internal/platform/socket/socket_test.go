package socket

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 20 * time.Second

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// runWithServers calls test with a plaintext server and with a TLS server. dial opens a connection to it.
func runWithServers(t *testing.T, handler http.HandlerFunc, test func(t *testing.T, server *httptest.Server, dial func() net.Conn)) {
	for name, start := range map[string]func(*httptest.Server){"plaintext": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			listener, err := Listen("127.0.0.1:0", 8)
			require.NoError(t, err)
			server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ConnContext: AddConnToContext}}
			start(server)
			t.Cleanup(server.Close)
			test(t, server, func() net.Conn {
				conn, err := new(Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
				require.NoError(t, err)
				if server.TLS != nil {
					config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
					config.ServerName = "127.0.0.1"
					conn = tls.Client(conn, config)
				}
				t.Cleanup(func() { conn.Close() })
				require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
				return conn
			})
		})
	}
}

// A low watermark that is too high, or is left behind, blocks a request until the timeout.
func TestBodiesOfEverySizeShareAConnection(t *testing.T) {
	echo := func(w http.ResponseWriter, r *http.Request) {
		reader := NewBodyReader(r)
		defer reader.Close()
		body, _ := io.ReadAll(reader)
		_ = WriteBody(w, r, body)
	}
	runWithServers(t, echo, func(t *testing.T, server *httptest.Server, _ func() net.Conn) {
		client := server.Client()
		client.Timeout = testTimeout
		for _, threshold := range []int{1, directSize, maxBufferedBytes, stagingSize, maxBufferedBytes + 64<<10, maxBufferedBytes + maxLowWatermark, 5 << 20} {
			for size := threshold - 1; size <= threshold+1; size++ {
				expected := generateBytes(size)
				response, err := client.Post(server.URL, "", bytes.NewReader(expected))
				require.NoError(t, err)
				actual, err := io.ReadAll(response.Body)
				response.Body.Close()
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual), "size %d", size)
			}
		}
	})
}

func TestIncompleteBodyEndsWithItsConnectionOrDeadline(t *testing.T) {
	results := make(chan error)
	read := func(w http.ResponseWriter, r *http.Request) {
		timeout, _ := time.ParseDuration(r.URL.RawQuery)
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(timeout))
		reader := NewBodyReader(r)
		defer reader.Close()
		_, err := io.Copy(io.Discard, reader)
		results <- err
	}
	runWithServers(t, read, func(t *testing.T, _ *httptest.Server, dial func() net.Conn) {
		send := func(timeout time.Duration) net.Conn {
			conn := dial()
			_, err := fmt.Fprintf(conn, "PUT /?%v HTTP/1.1\r\nHost: test\r\nContent-Length: 3000000\r\n\r\n%s", timeout, make([]byte, 20_000))
			require.NoError(t, err)
			return conn
		}
		send(testTimeout).Close()
		require.ErrorIs(t, <-results, io.ErrUnexpectedEOF)
		send(50 * time.Millisecond)
		require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
	})
}

func TestListenerClosesConnectionsAboveItsLimit(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", 1)
	require.NoError(t, err)
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial()
	first, err := listener.Accept()
	require.NoError(t, err)
	first.Close()
	first.Close() // Frees no second slot.
	dial()
	second, err := listener.Accept()
	require.NoError(t, err)
	defer second.Close()

	failures := make(chan error)
	go func() { _, err := listener.Accept(); failures <- err }()
	_, err = dial().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	listener.Close()
	require.ErrorIs(t, <-failures, net.ErrClosed)
}

func TestBatchedReadsDeliverSlowAndFastDataAndHonorDeadlines(t *testing.T) {
	sizes, failures := make(chan int64), make(chan error)
	read := func(w http.ResponseWriter, r *http.Request) {
		BatchBodyReads(r, &ReadAhead{MaxSilence: time.Minute})
		for _, size := range []int64{1, 16 << 20} {
			count, _ := io.CopyN(io.Discard, r.Body, size)
			sizes <- count
		}
		time.AfterFunc(time.Millisecond, func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })
		_, err := io.Copy(io.Discard, r.Body)
		failures <- err
	}
	runWithServers(t, read, func(t *testing.T, _ *httptest.Server, dial func() net.Conn) {
		conn := dial()
		_, err := io.WriteString(conn, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000000000\r\n\r\n")
		require.NoError(t, err)
		for _, size := range []int64{1, 16 << 20} {
			_, err := conn.Write(make([]byte, size))
			require.NoError(t, err)
			require.Equal(t, size, <-sizes)
		}
		require.ErrorIs(t, <-failures, os.ErrDeadlineExceeded)
	})
}
