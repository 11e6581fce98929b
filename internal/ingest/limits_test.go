package ingest_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestBitrateLimitAppliesToShortSegments(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.AllowOpaque = true })
	putSegment := func(index int, seconds float64, size int) string {
		return server.request(t, "PUT", fmt.Sprintf("arena/a/%d?duration=%v&source=1080p60", index, seconds), streamKey, opaqueType, make([]byte, size))
	}
	require.Regexp(t, "^413 .*bitrate is 200.0 Mbit/s; the limit is 50.0", putSegment(0, 1, 25_000_000))
	require.Regexp(t, "^201 ", putSegment(0, 1, 6_500_000), "50 Mbit/s with the container")
	require.Regexp(t, "^201 ", putSegment(1, 0.02, 1_000_000), "a single keyframe")
}

func TestStreamsAtAndAboveTheLimits(t *testing.T) {
	t.Parallel()
	const constantRate = " -t 9 -c:v libx264 -preset ultrafast -g 60 -b:v 50M -minrate 50M -maxrate 50M -bufsize 50M -nal-hrd cbr"
	for name, test := range map[string]struct{ arguments, expected string }{
		"50 Mbit/s": {"-f lavfi -i testsrc2=size=64x64:rate=30 -f lavfi -i sine -c:a aac" + constantRate, cleanEnd},
		"240 fps":   {"-f lavfi -i testsrc2=size=64x64:rate=240 -t 5 -c:v libx264 -g 240", cleanEnd},
		"250 fps":   {"-f lavfi -i testsrc2=size=64x64:rate=250 -t 5 -c:v libx264 -g 250", "frame rate is 250 fps; the limit is 240"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t)
			publishWithFFmpeg(t, server, "rtmp", test.arguments)
			server.waitForDisconnect(t, test.expected)
		})
	}
}

func TestParallelUploadsOfOneChannelAreLimited(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	var connections []net.Conn
	for range 4 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.httpURL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "PUT /v1/ingest/arena/a/0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 1000\r\n\r\n", streamKey)
		_, err = conn.Read(make([]byte, 100)) // The server has begun to read the body.
		require.NoError(t, err)
		connections = append(connections, conn)
	}
	segment := mpegtstest.NewSegment(t, 0, 10)
	require.Regexp(t, "^429 .*4 uploads in progress", server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
	server.waitForDisconnect(t, "4 uploads in progress")

	require.NoError(t, connections[0].(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, connections[0])
	require.NoError(t, err)
	require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
}

func TestStatusNamesAPublisherThatIsTooFast(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		server.update(func(state *backendState) { state.isAhead = true })
		dial(t, server).send(newStream(t, 2, 10))
		server.waitForState(t, "the status has the warning", func(state backendState) bool {
			return strings.Contains(strings.Join(state.status.Warnings, " "), "faster than real time")
		})
	})
}

func TestMaxBitrateOfAChannelEndsAStreamWithTheReason(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		server.update(func(state *backendState) { state.maxBitrate = 100_000 })
		dial(t, server).send(newStream(t, 2, 400))
		require.Zero(t, server.waitForDisconnect(t, "the channel's max_bitrate is 0.10 Mbit/s").writeCount)
	})
}

func TestMaxBitrateOfAChannelRefusesANumberedSegment(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.AllowOpaque = true })
	server.update(func(state *backendState) { state.maxBitrate = 2_000_000 })
	const opaquePath = "arena/a/0?duration=4&source=1080p60"
	require.Regexp(t, "^413 .*bitrate is 3.00 Mbit/s; the channel's max_bitrate is 2.00", server.request(t, "PUT", opaquePath, streamKey, opaqueType, make([]byte, 1_500_000)))
	require.Regexp(t, "^413 .*max_bitrate", server.request(t, "PUT", "arena/a/0", streamKey, "", mpegtstest.NewSegment(t, 0, 6000)))
	server.waitForDisconnect(t, "max_bitrate")
	require.Regexp(t, "^201 ", server.request(t, "PUT", opaquePath, streamKey, opaqueType, make([]byte, 1_340_000)), "2 Mbit/s with audio and a drained encoder buffer")
}
