package ingest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// requireShortDTSSteps drops three frames after the given second, and applies the rule of mpegts.LimitDTSSteps across segments.
func requireShortDTSSteps(t *testing.T, dropSeconds float64) {
	server := publishOver(t, "mpegts", encodeNoise(t, 30, 6, "-g 999 -force_key_frames 4"+omitVideo(dropSeconds, dropSeconds+0.1)))["mpegts"]
	video := mpegtstest.ReadFrames(t, slices.Concat(server.getSegments()...)).Video
	ranks := mpegts.RankByPTS(video)
	for index, frame := range video[:len(video)-1] {
		if next := slices.Index(ranks, ranks[index]+1); next >= 0 {
			require.LessOrEqual(t, video[index+1].DTS-frame.DTS, 2*(video[next].PTS-frame.PTS), "DTS step after frame %d", index)
		}
	}
}

func TestFramesDroppedInsideASegmentLeaveNoLongDTSStep(t *testing.T) {
	t.Parallel()
	requireShortDTSSteps(t, 2.85)
}

func TestFramesDroppedAtASegmentsEndLeaveNoLongDTSStep(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "DTS step after frame 11[56]", func(t *testing.T) { requireShortDTSSteps(t, 3.75) })
}
