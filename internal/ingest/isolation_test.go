package ingest_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestSRTLatencyIsNotIdleTime(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.IdleTimeout = 3 * time.Second })
	conn, err := gosrt.Dial("srt", server.srtAddress, newSRTConfig(streamKey, 5*time.Second))
	require.NoError(t, err)
	defer conn.Close()
	for payload := range slices.Chunk(newStream(t, 2, 10), 7*mpegts.PacketSize) {
		_, err = conn.Write(payload)
		require.NoError(t, err)
	}
	require.Len(t, server.waitForDisconnect(t, "no audio or video frame arrived for 3s").saved, 2)
}

// panickingRouter panics in the call that the segmenter makes from the goroutine that parses the stream.
type panickingRouter struct {
	*backend
	isArmed atomic.Bool
}

func (r *panickingRouter) DescribeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	if r.isArmed.Load() {
		panic("parser bug")
	}
	return r.backend.DescribeChannel(ctx, id)
}

func TestPanicEndsOnlyItsPublisher(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		router := new(panickingRouter)
		server := startServer(t, func(options *ingest.Options) { router.backend, options.Router = options.Router.(*backend), router })
		client := dial(t, server)
		server.waitForPublishers(t, 1)
		router.isArmed.Store(true)
		client.send(newStream(t, 2, 10))
		server.waitForDisconnect(t, "internal error while reading the stream: parser bug")
		server.waitForPublishers(t, 0)
	})
}

// Until then, the caller sends frames that are not saved, and gets no error.
func TestReplacedSRTCallerIsDisconnectedBeforeItsLatencyEnds(t *testing.T) {
	t.Parallel()
	server := startServer(t, useOwner(t))
	conn, err := gosrt.Dial("srt", server.srtAddress, newSRTConfig(streamKey, 8*time.Second))
	require.NoError(t, err)
	defer conn.Close()
	newSRTClient(t, server, conn).send(newStream(t, 2, 10))
	server.waitForFirstSegment(t)
	payload := newStream(t, 1, 10)[:mpegts.PacketSize]
	hasWriteFailed := func() bool {
		_, err := conn.Write(payload)
		return err != nil
	}
	require.False(t, hasWriteFailed())
	successor, err := connectRTMP(t, server.rtmpAddress, streamKey+"?takeover=true")
	require.NoError(t, err)
	_, err = mpegts.NewDemuxer(&rtmpWriter{t: t, client: successor}).Write(newStream(t, 2, 10))
	require.NoError(t, err)
	testenv.WaitUntil(t, 2*time.Second, "the replaced caller is disconnected", hasWriteFailed)
}
