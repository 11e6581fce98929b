package ingest_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// failingRouter has no quorum for the next failureCount calls of DescribeChannel.
type failingRouter struct {
	ingest.Router
	failureCount atomic.Int64
}

func (r *failingRouter) DescribeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	if r.failureCount.Add(-1) >= 0 {
		return timeline.Description{}, cluster.ErrNoQuorum
	}
	return r.Router.DescribeChannel(ctx, id)
}

func requireContinuousTimestamps(t *testing.T, saved []timeline.Source) {
	t.Helper()
	for index, source := range saved[1:] {
		previous := saved[index].Info
		require.Equal(t, previous.StartTicks+media.ConvertToTicks(previous.Duration), source.Info.StartTicks, "segment %d", index+1)
	}
}

// The SRT streams end within their latency, and the others while their first save is retried.
func TestCleanlyEndedStreamIsSavedBeforeItsSuccessor(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t, useOwner(t))
		server.update(func(state *backendState) {
			state.appendErrors = []error{cluster.ErrNoQuorum, cluster.ErrNoQuorum, cluster.ErrNoQuorum, cluster.ErrNoQuorum, cluster.ErrNoQuorum}
		})
		first := dial(t, server)
		first.send(mpegtstest.NewSegment(t, 0, 10))
		server.waitForPublishers(t, 1)
		first.end()
		successor := dialRTMP(t, server)
		successor.send(newStream(t, 2, 10))
		successor.end()
		state := server.waitForState(t, "both streams end", func(state backendState) bool { return len(state.disconnects) == 2 })
		require.Equal(t, []string{cleanEnd, cleanEnd}, state.disconnects)
		require.Len(t, state.saved, 3)
		require.Equal(t, []string{state.saved[0].Broadcast, state.saved[2].Broadcast}, state.ended)
		require.Equal(t, state.saved[1].Info.FrameCount, state.saved[0].Info.FrameCount)
		requireContinuousTimestamps(t, state.saved)
	})
}

func TestMoreStreamsThanAChannelMayHaveAreSavedInOrder(t *testing.T) {
	t.Parallel()
	const streamCount = 7
	server := startServer(t, useOwner(t))
	server.update(func(state *backendState) {
		state.appendErrors = []error{cluster.ErrNoQuorum, cluster.ErrNoQuorum, cluster.ErrNoQuorum, cluster.ErrNoQuorum}
	})
	for range streamCount {
		client := dialRTMP(t, server)
		client.send(newStream(t, 1, 10))
		client.end()
		require.LessOrEqual(t, server.service.CountPublishers(), 4)
	}
	state := server.waitForState(t, "all streams end", func(state backendState) bool { return len(state.disconnects) == streamCount })
	require.Len(t, state.ended, streamCount)
	require.Len(t, state.saved, streamCount)
	requireContinuousTimestamps(t, state.saved)
}

func TestTimestampsContinueAfterAReconnectWithoutQuorum(t *testing.T) {
	t.Parallel()
	router := &failingRouter{}
	server := startServer(t, func(options *ingest.Options) { router.Router, options.Router = options.Router, router })
	for range 2 {
		router.failureCount.Store(2)
		require.Regexp(t, "^200 ", server.request(t, "POST", channelName, streamKey, "", newStream(t, 2, 10)))
	}
	require.Len(t, server.getState().saved, 4)
	requireContinuousTimestamps(t, server.getState().saved)
}

func TestReplacedSRTStreamKeepsTheFramesWithinItsLatency(t *testing.T) {
	t.Parallel()
	server := startServer(t, useOwner(t))
	first := dialSRT(t, server)
	first.send(newStream(t, 2, 10))
	server.waitForState(t, "a segment is saved", func(state backendState) bool { return len(state.saved) > 0 })
	first.send(mpegtstest.NewSegment(t, 2, 10))
	successor := dialRTMP(t, server)
	successor.send(newStream(t, 1, 10))
	successor.end()
	state := server.waitForState(t, "both streams end", func(state backendState) bool { return len(state.disconnects) == 2 })
	require.Len(t, state.saved, 4)
}

// The stall reaches the session one latency later, when the frames that follow it have been received.
func TestReplacedSRTStreamKeepsTheFramesAfterAStall(t *testing.T) {
	t.Parallel()
	server := startServer(t, useOwner(t))
	first := dialSRTWithLatency(t, server, streamKey, 2*time.Second)
	first.send(newStream(t, 2, 10))
	server.waitForState(t, "a segment is saved", func(state backendState) bool { return len(state.saved) > 0 })
	time.Sleep(1600 * time.Millisecond)
	first.send(mpegtstest.NewSegment(t, 2, 10))
	successor := dialRTMP(t, server)
	successor.send(newStream(t, 1, 10))
	successor.end()
	state := server.waitForState(t, "both streams end", func(state backendState) bool { return len(state.disconnects) == 2 })
	require.Len(t, state.saved, 4)
}

func dialSRTWithLatency(t *testing.T, server *testServer, streamID string, latency time.Duration) streamClient {
	conn, err := gosrt.Dial("srt", server.srtAddress, newSRTConfig(streamID, latency))
	require.NoError(t, err)
	return newSRTClient(t, server, conn)
}

// A successor would otherwise start while the stream's packets wait, or wait while its last ones do.
func TestSRTStreamSendsAndIsSilentRegardlessOfItsLatency(t *testing.T) {
	t.Parallel()
	const latency = 8 * time.Second
	server := startServer(t, useOwner(t))
	beginning, whole, successorInput := newStream(t, 2, 10), newStream(t, 20, 10), newStream(t, 10, 10)
	first := dialSRTWithLatency(t, server, streamKey, latency)
	first.send(beginning)
	successor := dialRTMP(t, server)
	var sender sync.WaitGroup // The first stream must not be silent while the successor sends.
	sender.Go(func() { successor.send(successorInput) })
	defer sender.Wait()
	for part := range slices.Chunk(whole[len(beginning):], mpegts.PacketSize) {
		if len(server.getState().saved) > 0 {
			break
		}
		first.send(part)
	}
	require.Regexp(t, "^srt-", server.getState().saved[0].Broadcast)
	testenv.WaitUntil(t, latency-time.Second, "the silent stream yields", func() bool { return len(server.getState().disconnects) > 0 })
	server.waitForDisconnect(t, "another publisher took over")
}

// The channel would have no publisher after the refusal.
func TestTakeoverThatIsRefusedMakesNoStreamYield(t *testing.T) {
	t.Parallel()
	for reason, input := range map[string][]byte{
		"MPEG-2": encodeClips(t, clip{seconds: 0.2, options: "-c:v mpeg2video"}), "the limit is 0.4 Mbit/s": newStream(t, 2, 1000),
	} {
		server := startServer(t, useOwner(t), func(options *ingest.Options) { options.MaxBitrate = 400_000 })
		live := dialRTMP(t, server)
		live.send(newStream(t, 2, 10))
		server.waitForFirstSegment(t)
		dialSRTWithLatency(t, server, streamKey+"?takeover=true", time.Second).send(input)
		server.waitForDisconnect(t, reason)
		live.end()
		state := server.waitForState(t, "the live stream ends", func(state backendState) bool { return len(state.disconnects) == 2 })
		require.Equal(t, cleanEnd, state.disconnects[1])
	}
}

func TestNumberedTakeoverThatIsRefusedMakesNoStreamYield(t *testing.T) {
	t.Parallel()
	server := startServer(t, useOwner(t))
	live := dialRTMP(t, server)
	live.send(newStream(t, 2, 10))
	server.waitForFirstSegment(t)
	require.Regexp(t, "^400 ", server.request(t, "PUT", "arena/second/0?takeover=true", streamKey, "", []byte("not MPEG-TS")))
	live.end()
	state := server.waitForState(t, "the live stream ends", func(state backendState) bool { return len(state.disconnects) == 2 })
	require.Contains(t, state.disconnects, cleanEnd)
}

// FFmpeg sends chunks, and closes the connection after its last byte.
func TestTakeoverOverHTTPNeedNotWaitForTheAnswer(t *testing.T) {
	t.Parallel()
	const sized, chunked = "Content-Length: %d\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
	for _, test := range []struct{ target, bodyFormat string }{
		{"POST /v1/ingest/arena", sized}, {"POST /v1/ingest/arena", chunked}, {"PUT /v1/ingest/arena/second/0", chunked},
	} {
		server := startServer(t, useOwner(t))
		require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/first/0", streamKey, "", mpegtstest.NewSegment(t, 0, 10)))
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.httpURL, "http://"))
		require.NoError(t, err)
		body, startTime := mpegtstest.NewSegment(t, 1, 10), time.Now()
		_, err = fmt.Fprintf(conn, "%s?takeover=true HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"+test.bodyFormat, test.target, streamKey, len(body), body)
		require.NoError(t, err)
		conn.Close()
		server.waitForState(t, "the takeover is saved", func(state backendState) bool { return len(state.saved) == 2 })
		require.True(t, server.getState().saved[1].IsTakeover, "%q, after %v", test, time.Since(startTime))
	}
}
