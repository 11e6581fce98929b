package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestOwnerIsPreferredForTheSecondCopy(t *testing.T) {
	requireOwnerHoldsCopy := func(t *testing.T, server *testServer) {
		saved := server.waitForState(t, "a segment is saved", func(state backendState) bool { return len(state.saved) > 0 }).saved
		require.Equal(t, ownerID, saved[0].Object.Holders[1])
	}
	runForEachProtocol(t, func(t *testing.T, dial func(testing.TB, *testServer) streamClient) {
		server := startServer(t)
		dial(t, server).send(newStream(t, 2, 10))
		requireOwnerHoldsCopy(t, server)
	})
	server := startServer(t)
	server.request(t, "PUT", "arena/a/0", streamKey, "", mpegtstest.NewSegment(t, 0, 10))
	requireOwnerHoldsCopy(t, server)
}
