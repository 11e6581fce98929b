package ingest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// The first segment of TestLeadingAudioDoesNotLengthenANumberedSegment has the same timestamps, and lasts 3.1 s.
func TestNumberedSegmentIncludesAShortVideoGapAtItsEnd(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "listed duration", func(t *testing.T) {
		server := uploadHLSSegments(t, encodeNoise(t, 30, 6, "-bf 0 -g 999 -force_key_frames 4"+omitVideo(3.1, 3.99)))
		require.InDelta(t, 4, server.getState().saved[0].Info.Duration.Seconds(), 0.05, "listed duration")
	})
}
