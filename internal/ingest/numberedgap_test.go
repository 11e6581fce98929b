package ingest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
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

// See journal/bugs/audio-step-at-a-reconnect.md.
func TestNumberedSegmentGetsSilenceForALostAudioFrame(t *testing.T) {
	t.Parallel()
	stream, err := mpegts.Demux(mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=64x64:r=30:d=4 -f lavfi -i sine=d=4 -c:v libx264 -c:a aac -f mpegts -"))
	require.NoError(t, err)
	frameCount := len(stream.Audio)
	stream.Audio = slices.Delete(stream.Audio, 100, 102)
	lossy := mpegts.Mux(nil, stream)

	server := startServer(t)
	uploadSegments(t, server, lossy)
	filled := server.getSegments()[0]
	require.Len(t, mpegtstest.ReadFrames(t, filled).Audio, frameCount)
	require.Equal(t, hashPictures(t, lossy), hashPictures(t, filled))
	require.Equal(t, object.ComputeChecksum(lossy), server.getState().saved[0].AlternateChecksum, "for a retry of what format version 4 has saved")

	var format wire.Format
	format.Raise(4)
	upgraded := startServer(t, func(options *ingest.Options) { options.Format = &format })
	uploadSegments(t, upgraded, lossy)
	require.Equal(t, lossy, upgraded.getSegments()[0], "servers of release 0.4.0 would store these bytes")
	require.Equal(t, object.ComputeChecksum(filled), upgraded.getState().saved[0].AlternateChecksum)
	format.Raise(5)
	require.Regexp(t, "^200 ", upgraded.request(t, "PUT", "arena/a/0", streamKey, "", lossy), "a retry after the upgrade")
}
