package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// See journal/bugs/stop-discards-srt-latency.md.
func TestStopOfTheServerKeepsTheFramesWithinTheSRTLatency(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	client := dialSRTWithLatency(t, server, streamKey, 2*time.Second)
	client.send(newStream(t, 2, 10))
	server.waitForState(t, "a segment is saved", func(state backendState) bool { return len(state.saved) > 0 })
	client.send(mpegtstest.NewSegment(t, 2, 10))
	require.NoError(t, server.service.ClosePublishers(t.Context()))
	require.Len(t, server.getState().saved, 3)
}

func TestStopOfTheServerSavesAStreamThatHasNoSegmentYet(t *testing.T) {
	t.Parallel()
	server := startServer(t, useOwner(t))
	dialSRTWithLatency(t, server, streamKey, 2*time.Second).send(newStream(t, 1, 10))
	require.NoError(t, server.service.ClosePublishers(t.Context()))
	require.Len(t, server.getState().saved, 1)
	require.Empty(t, server.getState().ended)
}
