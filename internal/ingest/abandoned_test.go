package ingest

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// requireLapseAtClose takes a request from its last header on.
func requireLapseAtClose(t *testing.T, startRevision int64, request string) {
	requests, done := make(chan *http.Request), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { requests <- r; <-done }))
	server.Config.ConnContext = socket.AddConnToContext
	server.Start()
	defer server.Close()
	defer close(done)
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	_, err = io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: server\r\n"+request)
	require.NoError(t, err)
	r := <-requests
	mayTakeOver := func() bool {
		u := upload{source: timeline.Source{IsTakeover: true}, startRevision: startRevision, hadRecentData: true}
		u.completeStart(r)
		return u.source.IsTakeover
	}
	require.True(t, mayTakeOver())
	require.NoError(t, conn.Close())
	testenv.WaitUntil(t, 30*time.Second, "the close is seen", func() bool { return !isClientConnected(r) })
	require.False(t, mayTakeOver(), "the abandoned request takes over")
}

const sizedRequest, chunkedRequest = "Content-Length: 4\r\n\r\nbody", "Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"

func TestTakeoverLapsesWhenItsClientLeavesBehindAnUnreadBody(t *testing.T) {
	requireLapseAtClose(t, 1, sizedRequest)
	requireLapseAtClose(t, 1, chunkedRequest)
	requireLapseAtClose(t, 0, sizedRequest)
}

type videoCounter struct{ count int }

func (c *videoCounter) WriteVideo(media.Sample) error { c.count++; return nil }
func (c *videoCounter) WriteAudio(media.Sample) error { return nil }

func TestResetOfATransportStreamKeepsItsCompleteFrames(t *testing.T) {
	data := mpegtstest.NewSegment(t, 0, 10)
	var counter videoCounter
	require.Equal(t, io.ErrClosedPipe, readTransportStream(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrClosedPipe)), &counter))
	require.Len(t, mpegtstest.ReadFrames(t, data).Video, counter.count)
}
