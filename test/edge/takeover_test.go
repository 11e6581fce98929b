package edge

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// forEachRequestShape runs test for a body within HAProxy's first read and for a larger one, with and without TLS.
func forEachRequestShape(t *testing.T, handleOrigin http.HandlerFunc, test func(t *testing.T, dial func() net.Conn, body []byte)) {
	for _, usesTLS := range []bool{false, true} {
		configure := func(*exec.Cmd) {}
		if usesTLS {
			configure = enableTLS(t)
		}
		address := startCustomBalancer(t, handleOrigin, configure)[0]
		dial := func() net.Conn {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			if usesTLS {
				return tls.Client(connection, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test has created the certificate.
			}
			return connection
		}
		for _, size := range []int{7, 30_000, 100_000} {
			t.Run(fmt.Sprintf("TLS %t, %d bytes", usesTLS, size), func(t *testing.T) { test(t, dial, make([]byte, size)) })
		}
	}
}

// A server refuses a takeover whose client has left, so it must see that.
func TestBalancerPassesOnTheCloseOfAnAbandonedTakeover(t *testing.T) {
	t.Parallel()
	isReceived, isClosed := make(chan struct{}, 1), make(chan bool, 1)
	forEachRequestShape(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		isReceived <- struct{}{}
		select {
		case <-r.Context().Done():
			isClosed <- true
		case <-time.After(20 * time.Second): // Below the balancer's own timeout.
			isClosed <- false
		}
	}, func(t *testing.T, dial func() net.Conn, body []byte) {
		for _, test := range [][2]string{{"true", httpapi.StartRevisionHeader + ": 7\r\n"}, {"true", ""}, {"True", ""}, {"1", ""}, {"T", ""}} {
			value, header := test[0], test[1]
			connection := dial()
			_, err := fmt.Fprintf(connection, "PUT /v1/ingest/news/next/0?takeover=%s HTTP/1.1\r\nHost: test\r\n%sContent-Length: %d\r\n\r\n%s", value, header, len(body), body)
			require.NoError(t, err)
			<-isReceived
			require.NoError(t, connection.Close())
			require.True(t, <-isClosed, "takeover=%s %s", value, header)
		}
	})
}

// FFmpeg closes its connection after an upload, without waiting for the response.
func TestBalancerCompletesAnUploadWhoseClientHasClosed(t *testing.T) {
	t.Parallel()
	receivedSizes := make(chan int64, 1)
	forEachRequestShape(t, func(_ http.ResponseWriter, r *http.Request) {
		size, _ := io.Copy(io.Discard, r.Body)
		select {
		case <-r.Context().Done():
			receivedSizes <- -1
		case <-time.After(50 * time.Millisecond):
			receivedSizes <- size
		}
	}, func(t *testing.T, dial func() net.Conn, body []byte) {
		for _, format := range []string{"Content-Length: %d\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"} {
			for range 5 {
				connection := dial()
				_, err := fmt.Fprintf(connection, "PUT /v1/ingest/news/first/1 HTTP/1.1\r\nHost: test\r\n"+format, len(body), body)
				require.NoError(t, errors.Join(err, connection.Close()))
				select {
				case size := <-receivedSizes:
					require.EqualValues(t, len(body), size)
				case <-time.After(20 * time.Second):
					t.Fatal("the upload has not reached a server")
				}
			}
		}
	})
}
