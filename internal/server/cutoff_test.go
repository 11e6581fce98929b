package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/cut-off-refusal-waits-for-the-body.md.
func TestCutOffServerRefusesAStreamWithoutReadingIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(refuseWhileCutOff))
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = io.WriteString(connection, "POST /v1/ingest/news HTTP/1.1\r\nHost: sparecast\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nG\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
