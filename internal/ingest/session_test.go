package ingest_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// newStream returns segmentCount times 4 s. The server holds the last 4 s back until the stream ends.
func newStream(t testing.TB, segmentCount int64, frameSize int) (data []byte) {
	for index := range segmentCount {
		data = append(data, mpegtstest.NewSegment(t, index, frameSize)...)
	}
	return data
}

func runForEachProtocol(t *testing.T, test func(t *testing.T, dial func(testing.TB, *testServer) streamClient)) {
	t.Parallel()
	for protocol, dial := range streamProtocols {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			test(t, dial)
		})
	}
}

func (s *testServer) waitForPublishers(t *testing.T, count int) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, "the publisher count is reached", func() bool { return s.service.CountPublishers() == count })
}

func TestSilenceSavesTheTailWithoutEndingTheBroadcast(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t, func(options *ingest.Options) { options.IdleTimeout = 3 * time.Second })
		dial(t, server).send(newStream(t, 2, 10))
		state := server.waitForDisconnect(t, "no audio or video frame arrived for 3s")
		require.Len(t, state.saved, 2)
		require.Empty(t, state.ended)
	})
}

// When one track stops, FFmpeg withholds the other for its max_interleave_delta of 10 s.
func TestPublisherStaysConnectedThroughFFmpegsInterleavingDelay(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		client := dial(t, server)
		client.send(mpegtstest.NewSegment(t, 0, 10))
		time.Sleep(11 * time.Second)
		client.send(mpegtstest.NewSegment(t, 1, 10))
		client.end()
		require.Len(t, server.waitForDisconnect(t, cleanEnd).saved, 2)
	})
}

func TestDroppedConnectionSavesOnlyCompleteFrames(t *testing.T) {
	t.Parallel()
	for _, dial := range []func(testing.TB, *testServer) streamClient{dialPOST, dialRTMP} {
		server := startServer(t)
		input := newStream(t, 2, 1000)
		client := dial(t, server)
		client.send(input[:len(input)*3/4])
		server.waitForFirstSegment(t)
		client.drop()
		state := server.waitForDisconnect(t, "connection closed before the end of the stream")
		require.Len(t, state.saved, 2)
		require.Empty(t, state.ended)
		tail, err := mpegts.Demux(server.getSegments()[1])
		require.NoError(t, err)
		require.Len(t, tail.Video[len(tail.Video)-1].Data, len(mpegtstest.NewVideoFrame(0, 0, false, 1000).Data))
	}
}

func TestDeadConnectionNeverStartsABroadcast(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	client := dialRTMP(t, server)
	client.send(newStream(t, 1, 10))
	client.drop()
	require.Empty(t, server.waitForDisconnect(t, "connection closed").saved)
}

// FFmpeg sends deleteStream after FCUnpublish, and reports an error if the connection is closed by then.
func TestRTMPClientCanWriteAfterTheEndOfItsStream(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	client, err := connectRTMP(t, server.rtmpAddress, streamKey)
	require.NoError(t, err)
	_, err = mpegts.NewDemuxer(&rtmpWriter{t: t, client: client}).Write(newStream(t, 1, 10))
	require.NoError(t, err)
	require.NoError(t, client.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "FCUnpublish", Arguments: []any{nil}}))
	server.waitForDisconnect(t, cleanEnd)
	for range 100 { // The first write to a closed socket succeeds.
		require.NoError(t, client.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "deleteStream", Arguments: []any{nil, float64(1)}}))
	}
}

func TestNewPublisherTakesOverFromAHalfOpenOne(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t, useOwner(t), func(options *ingest.Options) { options.MaxConnections = 1 })
		dial(t, server).send(newStream(t, 2, 10))
		server.waitForFirstSegment(t)
		successor := dial(t, server)
		successor.send(newStream(t, 1, 20))
		successor.end()
		server.waitForDisconnect(t, "another publisher took over")
		state := server.waitForState(t, "the broadcast ends", func(state backendState) bool { return len(state.ended) > 0 })
		require.Equal(t, []string{state.saved[2].Broadcast}, state.ended)
		require.NotEqual(t, state.saved[0].Broadcast, state.saved[2].Broadcast)
		tail := state.saved[1].Info
		require.Equal(t, tail.StartTicks+media.ConvertToTicks(tail.Duration), state.saved[2].Info.StartTicks, "timestamps continue")
	})
}

func TestTakeoverOnAnotherServerDisconnects(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		server.update(func(state *backendState) { state.appendErrors = []error{timeline.ErrBroadcastClosed} })
		dial(t, server).send(newStream(t, 3, 10))
		require.Empty(t, server.waitForDisconnect(t, "was replaced").saved)
	})
}

func TestRevocationDisconnectsAnIdlePublisher(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		for expected, cause := range map[string]error{"stream key was changed": channel.ErrInvalidKey, "disabled": channel.ErrGone} {
			server := startServer(t)
			dial(t, server).send(newStream(t, 2, 10))
			server.waitForFirstSegment(t)
			server.update(func(state *backendState) { state.authenticationError = cause })
			require.Len(t, server.waitForDisconnect(t, expected).saved, 1, "the tail of a revoked publisher is dropped")
			server.waitForPublishers(t, 0)
		}
	})
}

func TestSegmentsSurviveAFailoverInOrder(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	client, outage, savedInOutage := dialRTMP(t, server), errors.New("no quorum"), 0
	server.update(func(state *backendState) {
		state.authenticationError = outage
		state.appendErrors = []error{outage, outage, timeline.ErrStaleObject, timeline.ErrRateExceeded, outage}
	})
	// The outage outlasts several checks of the stream key, and no segment is saved without one.
	time.AfterFunc(2*time.Second, func() {
		server.update(func(state *backendState) { state.authenticationError, savedInOutage = nil, len(state.saved) })
	})
	client.send(newStream(t, 12, 10)) // More than the queue holds.
	client.end()
	state := server.waitForDisconnect(t, cleanEnd)
	require.Zero(t, savedInOutage)
	require.Len(t, state.saved, 12)
	require.Equal(t, 13, state.writeCount, "only the stale object is stored again")
	mpegtstest.RequireContinuousCounters(t, server.getSegments()...)
}

func TestClosePublishersSavesTheTail(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		input := newStream(t, 2, 10)
		dial(t, server).send(input[:len(input)*3/4])
		server.waitForFirstSegment(t)
		require.Equal(t, 1, server.service.CountPublishers())
		require.NoError(t, server.service.ClosePublishers(t.Context()))
		state := server.getState()
		require.Len(t, state.saved, 2)
		require.Empty(t, state.ended)
		require.Contains(t, state.disconnects[0], "draining")
		require.Zero(t, server.service.CountPublishers())
	})
}

func TestExcessiveBitrateDisconnects(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.MaxBitrate = 400_000 })
	dialPOST(t, server).send(newStream(t, 2, 1000))
	require.Zero(t, server.waitForDisconnect(t, "the limit is 0.4 Mbit/s").writeCount)
}

func TestHandshakeRefusals(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) {
		options.AdmitBroadcast = func(context.Context, channel.Channel, bool, int) error { return errors.New("server is overloaded") }
	})
	for _, key := range []string{"wrong", streamKey} {
		_, err := connectRTMP(t, server.rtmpAddress, key)
		require.Error(t, err)
		_, err = connectSRT(server.srtAddress, key)
		require.ErrorContains(t, err, "rejected")
	}
	require.Equal(t, slices.Repeat([]string{"server is overloaded"}, 2), server.getState().disconnects)
	require.Zero(t, server.service.CountPublishers())
}

func TestPendingHandshakesAreLimited(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.MaxConnections = 1 })
	silent, err := net.Dial("tcp", server.rtmpAddress)
	require.NoError(t, err)
	_, err = connectRTMP(t, server.rtmpAddress, streamKey)
	require.Error(t, err)
	silent.Close()
	testenv.WaitUntil(t, waitTimeout, "the slot is free again", func() bool {
		_, err = connectRTMP(t, server.rtmpAddress, streamKey)
		return err == nil
	})
}

func TestStreamSkipsSegmentsWhosePrerollHasExpired(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	client := dialPOST(t, server)
	input := newStream(t, 5, 10)
	client.send(input[:len(input)*3/10])
	server.waitForFirstSegment(t)
	server.update(func(state *backendState) {
		state.appendErrors = []error{timeline.ErrPrerollExpired, timeline.ErrPrerollExpired}
	})
	client.send(input[len(input)*3/10:])
	client.end()
	require.Len(t, server.waitForDisconnect(t, cleanEnd).saved, 3)
}
