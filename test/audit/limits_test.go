package audit

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dial opens a connection and sends text. With useTLS it speaks HTTP/1.1.
func (c *testCluster) dial(t *testing.T, address string, useTLS bool, text string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	if useTLS {
		connection = tls.Client(connection, &tls.Config{RootCAs: c.TLSConfig.RootCAs, ServerName: "127.0.0.1"})
	}
	require.NoError(t, connection.SetDeadline(time.Now().Add(45*time.Second)))
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	return connection
}

func formatHeader(route, token string, contentLength int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Type: application/octet-stream\r\nContent-Length: %d\r\n\r\n", route, token, contentLength)
}

func readResponse(connection net.Conn) response {
	result, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return response{err: err}
	}
	defer result.Body.Close()
	body, err := io.ReadAll(result.Body)
	return response{result.StatusCode, result.Header, body, err}
}

// A client that stops sending loses its connection, on every listener and at every stage of a request.
func TestLimitsTime(t *testing.T) {
	c := startCluster(t)
	key, listen := c.createChannel(t, "a"), c.servers[0].Config.Listen
	upload := "PUT /v1/ingest/a/b/0" + opaqueQuery
	connections := map[string]net.Conn{
		"incomplete header":            c.dial(t, listen.HTTP, true, "GET /healthz HTTP/1.1\r\n"),
		"incomplete header, viewer":    c.dial(t, listen.Viewer, false, "GET /healthz HTTP/1.1\r\n"),
		"admin body":                   c.dial(t, listen.HTTP, true, formatHeader("PUT /v1/channels/b", c.AdminToken, 100)+"{"),
		"admin body, wrong token":      c.dial(t, listen.HTTP, true, formatHeader("PUT /v1/channels/b", "wrong", 100)+"{"),
		"upload":                       c.dial(t, listen.HTTP, true, formatHeader(upload, key, 100)+"x"),
		"upload, wrong key":            c.dial(t, listen.HTTP, true, formatHeader(upload, "wrong", 100)+"x"),
		"result, wrong capability":     c.dial(t, listen.HTTP, true, formatHeader("PUT /v1/worker/result", "wrong", 100)+"x"),
		"body for an unknown route":    c.dial(t, listen.HTTP, true, formatHeader("PUT /nothing", "", 100)+"x"),
		"body for a probe":             c.dial(t, listen.HTTP, true, formatHeader("GET /healthz", "", 100)+"x"),
		"body for the viewer listener": c.dial(t, listen.Viewer, false, formatHeader("GET /hls/a/master.m3u8", "", 100)+"x"),
	}
	for name, address := range map[string]string{
		"http": listen.HTTP, "viewer": listen.Viewer, "rtmp": listen.RTMP, "rtmps": listen.RTMPS,
		"peer": listen.Peer, "etcd_client": listen.EtcdClient, "etcd_peer": listen.EtcdPeer,
	} {
		connections["silence on listen."+name] = c.dial(t, address, false, "")
	}
	var reads sync.WaitGroup
	for name, connection := range connections {
		reads.Go(func() {
			if name == "upload" || name == "admin body" {
				assertError(t, http.StatusRequestTimeout, readResponse(connection), name)
			}
			_, err := io.Copy(io.Discard, connection)
			assert.False(t, errors.Is(err, os.ErrDeadlineExceeded), "%s: the connection is open after 45 s", name)
		})
	}
	reads.Wait()
}

func TestLimitsClientThatStopsReading(t *testing.T) {
	c := startCluster(t)
	connection := c.dial(t, c.servers[0].Config.Listen.Viewer, false, "")
	require.NoError(t, connection.SetDeadline(time.Now().Add(90*time.Second)))
	var err error
	for err == nil {
		_, err = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
	}
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// The server waits for an RTMP client to close the connection after its stream, but not indefinitely.
func TestLimitsRTMPClientThatStaysConnected(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer relay.Close()
	upstream := c.dial(t, c.servers[0].Config.Listen.RTMP, false, "")
	go func() { // Forwards everything except FFmpeg's close.
		if publisher, err := relay.Accept(); err == nil {
			defer publisher.Close()
			go func() { _, _ = io.Copy(publisher, upstream) }()
			_, _ = io.Copy(upstream, publisher)
		}
	}()
	arguments := fmt.Sprintf("-v error -f lavfi -i testsrc=s=64x64:r=10:d=2 -c:v libx264 -pix_fmt yuv420p -f flv rtmp://%s/live/%s", relay.Addr(), key)
	log, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, "%s", log)
	assert.Equal(t, 20, c.countSourceFrames(t, "a"))
	_, err = io.Copy(io.Discard, upstream)
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the connection is open after 45 s")
}

func TestLimitsSize(t *testing.T) {
	c := startCluster(t)
	key, listen := c.createChannel(t, "a"), c.servers[0].Config.Listen
	upload := "PUT /v1/ingest/a/b/0" + opaqueQuery

	truncated := c.dial(t, listen.HTTP, true, formatHeader(upload, key, 100)+"short")
	require.NoError(t, truncated.(*tls.Conn).CloseWrite())
	assertError(t, 400, readResponse(truncated), "truncated body")
	assertError(t, 413, readResponse(c.dial(t, listen.HTTP, true, formatHeader(upload, key, 1<<30))), "announced size")
	assertError(t, 413, readResponse(c.dial(t, listen.HTTP, true, formatHeader("PUT /v1/viewers", c.AdminToken, 1<<30))), "announced size of viewer counts")
	assert.Equal(t, http.StatusNotFound, c.sendTo(1, request{url: "/hls/a/source/index.m3u8"}).status, "nothing was stored")

	large := "GET /healthz HTTP/1.1\r\nHost: test\r\nPadding: " + strings.Repeat("x", 100<<10) + "\r\n\r\n"
	assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, readResponse(c.dial(t, listen.HTTP, true, large)).status)
	assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, readResponse(c.dial(t, listen.Viewer, false, large)).status)
	assertError(t, 413, c.putSegment(0, key, "a/b/0", strings.Repeat("x", 30<<20)), "60 Mbit/s")
	assert.Equal(t, http.StatusCreated, c.putSegment(0, key, "a/b/0", strings.Repeat("x", 20<<20)).status, "42 Mbit/s")
}

func TestLimitsRate(t *testing.T) {
	c := startCluster(t)
	key, otherKey := c.createChannel(t, "a"), c.createChannel(t, "other")
	var result response
	for index := 0; index < 500 && result.status != http.StatusTooManyRequests; index++ {
		result = c.putSegment(index%3, key, fmt.Sprint("a/b/", index), "x")
	}
	assertError(t, http.StatusTooManyRequests, result, "500 segments at once")
	assert.NotEmpty(t, result.header.Get("Retry-After"))
	assert.Equal(t, http.StatusCreated, c.putSegment(0, otherKey, "other/b/0", "x").status)
}

// A full listener refuses quickly, leaves the other listeners alone, and recovers.
func TestLimitsConnections(t *testing.T) {
	const limit = 100
	c := startCluster(t, fmt.Sprint("SPARECAST_LIMITS_CONNECTIONS=", limit))
	key, listen := c.createChannel(t, "a"), c.servers[0].Config.Listen
	for _, address := range []string{listen.Viewer, listen.RTMP, listen.RTMPS} {
		var connections []net.Conn
		var reads sync.WaitGroup
		var openCount atomic.Int64
		for range limit + 20 {
			connection := c.dial(t, address, false, "")
			connections = append(connections, connection)
			require.NoError(t, connection.SetDeadline(time.Now().Add(3*time.Second)))
			reads.Go(func() {
				if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
					openCount.Add(1)
				}
			})
		}
		reads.Wait()
		assert.LessOrEqual(t, openCount.Load(), int64(limit), "connections to %s that were not refused", address)
		assert.True(t, isSuccess(c.putSegment(0, key, "a/b/0", "x").status))
		for _, connection := range connections {
			connection.Close()
		}
	}
	waitUntil(t, 5*time.Second, "the viewer listener answers", func() bool {
		return c.client.send(t.Context(), request{url: c.servers[0].ViewerURL + "/healthz"}).status == http.StatusOK
	})
}
