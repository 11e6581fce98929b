package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// That is the interval of x264 and of OBS by default.
func TestKeyframeIntervalOf250FramesIsReportedByEveryProtocol(t *testing.T) {
	t.Parallel()
	input := encodeSignal(t, "-g 250 -x264-params repeat-headers=1")
	servers := publishOver(t, "http mpegts rtmp srt", input)
	servers["uploads without parameters"] = startServer(t)
	uploadSegments(t, servers["uploads without parameters"], servers["rtmp"].getSegments()...)
	for protocol, server := range servers {
		status := server.getState().status
		require.InDelta(t, 8.33, status.KeyframeIntervalSeconds, 0.011, protocol)
		require.False(t, status.IsKeyframeIntervalMinimum, protocol)
		require.Len(t, status.Warnings, 1, protocol)
	}
}
