package ingest_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestFirstSegmentHasTheRevisionOfItsArrival(t *testing.T) {
	const arrivalRevision = 7
	// The store's revision advances while the broadcast waits for its admission.
	useSlowAdmission := func(options *ingest.Options) {
		var elapsed atomic.Int64
		options.GetArrivalRevision = func() int64 { return arrivalRevision + elapsed.Load() }
		options.AdmitBroadcast = func(context.Context, channel.Channel, bool, int) error { elapsed.Add(100); return nil }
	}
	requireRevisions := func(t *testing.T, server *testServer) {
		saved := server.waitForState(t, "two segments are saved", func(state backendState) bool { return len(state.saved) > 1 }).saved
		require.EqualValues(t, arrivalRevision, saved[0].Object.Revision)
		require.Zero(t, saved[1].Object.Revision, "the store chooses the others")
	}
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t, useSlowAdmission)
		dial(t, server).send(newStream(t, 3, 10))
		requireRevisions(t, server)
	})
	server := startServer(t, useSlowAdmission)
	server.request(t, "PUT", "arena/a/0", streamKey, "", mpegtstest.NewSegment(t, 0, 10))
	server.request(t, "PUT", "arena/a/1", streamKey, "", mpegtstest.NewSegment(t, 1, 10))
	requireRevisions(t, server)
}

func TestRequestOfUnknownAgeStartsNoBroadcast(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) {
		options.GetArrivalRevision = func() int64 { return ingest.UnknownRevision }
	})
	segment := mpegtstest.NewSegment(t, 0, 10)
	require.Regexp(t, "^503 .*paused", server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
	require.Regexp(t, "^503 .*paused", server.request(t, "POST", "arena", streamKey, "", segment))
	require.Regexp(t, "^409 ", server.request(t, "PUT", "arena/a/1", streamKey, "", segment))
}

func TestOutdatedStreamDoesNotReplaceALiveBroadcast(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/later/0", streamKey, "", mpegtstest.NewSegment(t, 0, 10)))
		server.update(func(state *backendState) { state.appendErrors = []error{timeline.ErrStaleObject} })
		dial(t, server).send(newStream(t, 2, 10))
		require.Len(t, server.waitForDisconnect(t, "too old to replace").saved, 1)
	})
}

func TestFirstSegmentOnAConnectionFromBeforeAnOutageIsRefusedOnce(t *testing.T) {
	t.Parallel()
	var resumedAt atomic.Pointer[time.Time]
	resumedAt.Store(new(time.Time))
	server := startServer(t, func(options *ingest.Options) {
		options.IsInterruptedSince = func(instant time.Time) bool { return instant.Before(*resumedAt.Load()) }
	})
	server.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	segment := mpegtstest.NewSegment(t, 0, 10)
	require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/a/0", streamKey, "", segment))
	resumedAt.Store(new(time.Now()))
	require.Regexp(t, "^503 .*cut off", server.request(t, "PUT", "arena/b/0", streamKey, "", segment))
	require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/b/0", streamKey, "", segment))
}
