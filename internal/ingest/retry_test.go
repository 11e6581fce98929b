package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestRetryOfASegmentWithoutAudioSucceedsAfterAudioBegins(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	frames := mpegtstest.ReadFrames(t, mpegtstest.NewSegment(t, 0, 10))
	videoOnly := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: frames.Video})
	require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/a/0", streamKey, "", videoOnly))
	require.Regexp(t, "^201 ", server.request(t, "PUT", "arena/a/1", streamKey, "", mpegtstest.NewSegment(t, 1, 10)))
	require.Equal(t, `200 {"sequence":0}`, server.request(t, "PUT", "arena/a/0", streamKey, "", videoOnly))
}
