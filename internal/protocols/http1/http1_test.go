package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

var largeBody = strings.Repeat("0123456789", 100_000)

func serveExample(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/a/large":
		_ = socket.WriteBody(w, r, []byte(largeBody))
	case "/a/content":
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(largeBody))
	case "/a/short":
		w.Header().Set("Content-Length", "10")
	case "/a/close":
		w.Header().Set("Connection", "close")
	case "/a/panic":
		panic("example")
	default:
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(w, "%s %s %s", r.URL.RawQuery, r.Header.Get("X-Example"), body)
	}
}

// sendRequests pipelines requests on a new connection. The header Via names who answered.
func sendRequests(t *testing.T, timeout time.Duration, requests ...string) *bufio.Reader {
	newHandler := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Via", name)
			serveExample(w, r)
		}
	}
	inner, err := socket.Listen("127.0.0.1:0", 1)
	require.NoError(t, err)
	server := &http.Server{Handler: newHandler("net/http")}
	listener := NewListener(inner, Options{
		PathPrefix: "/a/", Handler: newHandler("http1"), FirstRequestTimeout: time.Minute, Timeout: timeout, Logger: slog.New(slog.DiscardHandler),
	})
	go func() { _ = server.Serve(listener) }()
	conn, err := net.Dial("tcp", inner.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(); server.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(conn, strings.Join(requests, ""))
	require.NoError(t, err)
	return bufio.NewReader(conn)
}

func formatGet(target, fields string) string {
	return "GET " + target + " HTTP/1.1\r\nHost: example\r\n" + fields + "\r\n"
}

func TestPipelineContinuesInNetHTTP(t *testing.T) {
	steps := []struct{ request, expected string }{
		{formatGet("/a/x?q=1", "x-example:  v \r\nConnection: keep-alive\r\n"), "http1 404 q=1 v "},
		{formatGet("/a/x", ""), "http1 404   "},
		{formatGet("/a/large", ""), "http1 200 " + largeBody},
		{formatGet("/a/content", ""), "http1 200 " + largeBody},
		{formatGet("/a/content", "Range: bytes=2-4\r\n"), "http1 206 234"},
		{formatGet("/a/content", "If-None-Match: \"1\"\r\n"), "http1 304 "},
		{formatGet("/a/x", "Content-Length: 4\r\n") + "GET ", "net/http 404   GET "},
		{formatGet("/a/x", ""), "net/http 404   "},
	}
	var requests []string
	for _, step := range steps {
		requests = append(requests, step.request)
	}
	responses := sendRequests(t, time.Minute, requests...)
	for _, step := range steps {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NotEmpty(t, response.Header.Get("Date"))
		require.Equal(t, step.expected, fmt.Sprintf("%s %d %s", response.Header.Get("Via"), response.StatusCode, body))
	}
}

func TestConnectionIsClosed(t *testing.T) {
	for path, timeout := range map[string]time.Duration{"/a/short": time.Minute, "/a/close": time.Minute, "/a/panic": time.Minute, "/a/idle": 50 * time.Millisecond} {
		_, err := io.ReadAll(sendRequests(t, timeout, formatGet(path, "")))
		require.NoError(t, err, path)
	}
}

// FuzzParseRequest checks that net/http reads whatever parseRequest accepts in the same way.
func FuzzParseRequest(f *testing.F) {
	for _, fields := range []string{
		"", "A: b\r\na: c\r\n", "A: b\r\n c\r\n", "A : b\r\n", "A: b\nContent-Length: 1\r\n", "transfer-encoding: chunked\r\n",
		"Host: other\r\n", "Connection: close\r\n", "A: b\n\r\nB: c\r\n",
	} {
		f.Add([]byte(formatGet("/a/x?y=1", fields) + "next"))
	}
	f.Add([]byte(formatGet("/a/%78", "")))
	f.Fuzz(func(t *testing.T, data []byte) {
		actual := newRequest(t.Context(), "")
		headSize := parseRequest(data, "/a/", actual)
		if headSize == 0 {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(data))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		rest, _ := io.ReadAll(reader)
		require.Len(t, rest, len(data)-headSize)
		require.True(t, expected.Body == http.NoBody && !expected.Close)
		require.Equal(t, []string{expected.Host, expected.URL.Path, expected.URL.RawQuery}, []string{actual.Host, actual.URL.Path, actual.URL.RawQuery})
		for name, values := range actual.Header {
			require.Equal(t, expected.Header[name], values)
		}
	})
}
