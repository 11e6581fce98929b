package ingest_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func readPTSDelay(t *testing.T, segment []byte) int64 {
	first := mpegtstest.ReadFrames(t, segment).Video[0]
	return first.PTS - first.DTS
}

// See journal/bugs/audio-step-at-a-reconnect.md.
func TestStreamsContinueThePTSDelayOfANumberedSegment(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	withBFrames, withoutBFrames := encodeNoise(t, 15, 2, "-bf 2"), encodeNoise(t, 30, 2, "-bf 0")
	expected := readPTSDelay(t, withBFrames)
	require.EqualValues(t, 12000, expected, "above the 7200 ticks that every stream gets")
	uploadSegments(t, server, withBFrames)
	require.Contains(t, server.request(t, "GET", channelName, streamKey, "", nil), fmt.Sprintf(`"pts_delay":%d`, expected))
	for index := 1; index <= 2; index++ { // The second stream follows the first one's delay.
		require.Regexp(t, "^200 ", server.request(t, "POST", channelName, streamKey, "", withoutBFrames))
		require.Equal(t, expected, readPTSDelay(t, server.getSegments()[index]), "stream %d", index)
	}
}

// Each segment is inspected alone. See journal/bugs/audio-step-at-a-reconnect.md.
func TestAudioFramesThatAreLostBetweenNumberedSegmentsGetSilence(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the audio has a step", func(t *testing.T) {
		second, err := mpegts.Demux(mpegtstest.NewSegment(t, 1, 10))
		require.NoError(t, err)
		second.Audio = second.Audio[2:]
		server := startServer(t)
		uploadSegments(t, server, mpegtstest.NewSegment(t, 0, 10), mpegts.Mux(nil, second))
		audio := mpegtstest.ReadFrames(t, slices.Concat(server.getSegments()...)).Audio
		for index, frame := range audio[1:] {
			require.LessOrEqual(t, frame.PTS-audio[index].PTS, int64(2*mpegtstest.AudioFrameTicks), "the audio has a step")
		}
	})
}
