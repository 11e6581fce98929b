package ingest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// rotatingWriter replaces the stream key while a segment is being received.
type rotatingWriter struct{ *backend }

func (w rotatingWriter) Write(ctx context.Context, request replica.WriteRequest) (object.Ref, error) {
	w.update(func(state *backendState) { state.authenticationError = channel.ErrInvalidKey })
	return w.backend.Write(ctx, request)
}

func TestSegmentIsNotSavedAfterItsKeyIsRotated(t *testing.T) {
	rotateDuringWrite := func(options *ingest.Options) { options.Objects = rotatingWriter{options.Objects.(*backend)} }
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t, rotateDuringWrite)
		dial(t, server).send(newStream(t, 2, 10))
		require.Empty(t, server.waitForDisconnect(t, "stream key was changed").saved)
	})
	server := startServer(t, rotateDuringWrite)
	require.Regexp(t, "^401 ", server.request(t, "PUT", "arena/a/0", streamKey, "", mpegtstest.NewSegment(t, 0, 10)))
	require.Empty(t, server.getState().saved)
}
