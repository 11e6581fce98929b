package ingest_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
)

const opaqueType = "application/octet-stream"

// request returns the status and the body of the response as one line.
func (s *testServer) request(t *testing.T, method, path, key, contentType string, body []byte) string {
	request, err := http.NewRequestWithContext(t.Context(), method, s.httpURL+"/v1/ingest/"+path, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+key)
	request.Header.Set("Content-Type", contentType)
	response, err := s.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return strings.TrimSpace(fmt.Sprintf("%d %s", response.StatusCode, text))
}

func TestNumberedSegments(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	first, second := mpegtstest.NewSegment(t, 0, 100), mpegtstest.NewSegment(t, 1, 100)
	put := func(path string, body []byte) string {
		return server.request(t, "PUT", "arena/"+path, streamKey, "", body)
	}

	require.Equal(t, `201 {"sequence":0}`, put("a/0", first))
	require.Equal(t, `200 {"sequence":0}`, put("a/0.ts", first))
	require.Regexp(t, `^409 .*different bytes.*"expected_index":1}`, put("a/0", second))
	require.Regexp(t, `^409 .*skips.*"expected_index":1}`, put("a/2", second))
	require.Equal(t, `201 {"sequence":1}`, put("a/1", second))
	require.Equal(t, `201 {"sequence":2}`, put("b/0", first))
	require.Regexp(t, `^410 .*replaced`, put("a/2", second))
	server.update(func(state *backendState) { state.appendErrors = []error{errors.New("no quorum")} })
	require.Regexp(t, `^503 .*no quorum`, put("b/1", second))
	require.Equal(t, "204", server.request(t, "DELETE", "arena/b", streamKey, "", nil))

	state := server.getState()
	require.Equal(t, [][]byte{first, second, first}, server.getSegments())
	require.Equal(t, []string{"b"}, state.ended)
	require.Equal(t, channel.InputStatus{
		Protocol: "http", LatencyMode: channel.LatencyStandard, Server: "server-1", Bitrate: len(first) * 2, KeyframeIntervalSeconds: 2,
		Format: media.Format{Width: 160, Height: 90, FrameRate: 60, VideoCodec: "avc1.64000b", AudioCodec: "mp4a.40.2", SampleRate: 48000, ChannelCount: 2},
	}, state.status)
}

func TestOpaqueSegments(t *testing.T) {
	t.Parallel()
	const path = "arena/a/0?duration=4&source=1080p60"
	require.Regexp(t, "^415 .*synthetic encoder", startServer(t).request(t, "PUT", path, streamKey, opaqueType, []byte("bytes")))
	server := startServer(t, func(options *ingest.Options) { options.AllowOpaque = true })
	require.Equal(t, `201 {"sequence":0}`, server.request(t, "PUT", path, streamKey, opaqueType, []byte("bytes")))
	require.Equal(t, media.SegmentInfo{
		Format:   media.Format{Width: 1920, Height: 1080, FrameRate: 60, VideoCodec: "avc1.64002a", AudioCodec: "mp4a.40.2"},
		Duration: 4 * time.Second, FrameCount: 240, Opaque: true, Keyframes: media.Keyframes{120},
	}, server.getState().saved[0].Info)
}

func TestBadUploadsAreRefusedAndNothingIsStored(t *testing.T) {
	t.Parallel()
	store := replicatest.Start(t, 2)
	server := startServer(t, func(options *ingest.Options) { options.Objects, options.AllowOpaque = store.Nodes[0], true })
	valid := mpegtstest.NewSegment(t, 0, 12_000)
	for _, refusal := range []struct {
		path, key, contentType string
		body                   []byte
		expected               string
	}{
		{"arena/a/0", "wrong", "", valid, "^401 .*stream key"},
		{"other/a/0", streamKey, "", valid, "^404 .*does not exist"},
		{"a%20b/a/0", streamKey, "", valid, "^400 .*channel name"},
		{"arena/-a/0", streamKey, "", valid, "^400 .*broadcast name"},
		{"arena/a/-1", streamKey, "", valid, "^400 .*index"},
		{"arena/a/0", streamKey, "text/plain", valid, "^415 .*text/plain"},
		{"arena/a/0", streamKey, "", nil, "^400 "},
		{"arena/a/0", streamKey, "video/MP2T", valid[:len(valid)-1], "^400 .*truncated"},
		{"arena/a/0", streamKey, "", []byte("text"), "^400 .*not MPEG-TS"},
		{"arena/a/0", streamKey, "", newStream(t, 2, 10), "^400 .*duration is 8s"},
		{"arena/a/0?exact_duration=1", streamKey, "", valid, "^400 .*duration 1s"},
		{"arena/a/0?source=1080p60", streamKey, opaqueType, valid, "^400 .*duration"},
		{"arena/a/0?duration=NaN&source=1080p60", streamKey, opaqueType, valid, "^400 .*duration"},
		{"arena/a/0?duration=5&source=1080p60", streamKey, opaqueType, valid, "^400 .*duration"},
		{"arena/a/0?duration=4&source=1080p0", streamKey, opaqueType, valid, "^400 .*source"},
	} {
		require.Regexp(t, refusal.expected, server.request(t, "PUT", refusal.path, refusal.key, refusal.contentType, refusal.body))
	}
	for declaredSize, expectedStatus := range map[int]int{1000: http.StatusBadRequest, media.MaxSegmentSize + 1: http.StatusRequestEntityTooLarge} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.httpURL, "http://"))
		require.NoError(t, err)
		fmt.Fprintf(conn, "PUT /v1/ingest/arena/a/0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\nshort", streamKey, declaredSize)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode)
		response.Body.Close()
		conn.Close()
	}
	require.Regexp(t, "^400 .*not MPEG-TS", server.request(t, "POST", "arena", streamKey, "", []byte("text")))
	require.Empty(t, server.getState().saved)
	require.Zero(t, store.Nodes[0].GetStatus().Objects+store.Nodes[1].GetStatus().Objects)
	require.Equal(t, `201 {"sequence":0}`, server.request(t, "PUT", "arena/a/0", streamKey, "", valid))
}

func TestAdmissionAppliesOnlyToTheFirstSegment(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) {
		options.AdmitBroadcast = func(context.Context, channel.Channel, bool, int) error { return errors.New("server is overloaded") }
	})
	segment := mpegtstest.NewSegment(t, 0, 10)
	require.Regexp(t, "^503 .*overloaded", server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
	require.Regexp(t, "^503 .*overloaded", server.request(t, "POST", "arena", streamKey, "", segment))
	require.Regexp(t, "^409 ", server.request(t, "PUT", "arena/a/1", streamKey, "", segment))
}

// A publisher closes its request to a slow server once another server has saved the segment.
func TestAbandonedUploadIsNotBlamedOnThePublisher(t *testing.T) {
	t.Parallel()
	store := replicatest.Start(t, 2)
	server := startServer(t, func(options *ingest.Options) { options.Objects = store.Nodes[0] })
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.httpURL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "PUT /v1/ingest/arena/a/0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 1000\r\n\r\nshort", streamKey)
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err)
	require.Empty(t, server.getState().disconnects)

	require.Regexp(t, "^400 ", server.request(t, "PUT", "arena/a/0", streamKey, "", nil))
	require.Len(t, server.getState().disconnects, 1, "an empty body is the publisher's fault")
}

func TestCongestedServerRefusesOnlyHedges(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) {
		options.RefusesHedges = func(context.Context, ingest.SegmentID) bool { return true }
	})
	segment := mpegtstest.NewSegment(t, 0, 100)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.httpURL+"/v1/ingest/arena/a/0", bytes.NewReader(segment))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + streamKey}, "Sparecast-Hedge": {"true"}}
	response, err := server.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Equal(t, "503", server.request(t, http.MethodHead, "arena/a/0", streamKey, "", nil), "the query that precedes a hedge")
	require.Zero(t, server.getState().writeCount)
	require.Equal(t, `201 {"sequence":0}`, server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
}
