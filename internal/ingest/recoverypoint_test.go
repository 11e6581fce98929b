package ingest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

const (
	openGOPOptions = " -x264-params open-gop=1:repeat-headers=1"
	// lumaStepOptions follow a filter, and give consecutive pictures different lumas. The filler data raises the renditions' bitrate cap.
	lumaStepOptions = ",geq=lum=16+mod(N*17\\,200):cb=128:cr=128 -crf -1 -b:v 200k -maxrate 200k -bufsize 200k -nal-hrd cbr"
)

// The first recovery point after the pause has leading pictures, which refer to the previous segment.
func TestRenditionsKeepLeadingPicturesAfterAPause(t *testing.T) {
	t.Parallel()
	for protocol, server := range publishOver(t, "http rtmp", encodeNoise(t, 10, 14, "-g 20 -bf 3"+openGOPOptions+omitVideo(2.55, 8)+lumaStepOptions)) {
		t.Run(protocol, func(t *testing.T) { requireSourcePictures(t, server) })
	}
}

// The leading pictures after this loss refer to missing frames, so a preroll would give them wrong references.
func TestLongLossInAnOpenGOPIsADiscontinuity(t *testing.T) {
	t.Parallel()
	input := dropEncodedFrames(t, encodeNoise(t, 10, 12, "-g 80 -bf 3"+openGOPOptions), 2, 9, true)
	saved := publishOver(t, "mpegts", input)["mpegts"].getState().saved
	require.True(t, slices.ContainsFunc(saved, func(source timeline.Source) bool { return source.Discontinuity && source.Info.Recovers }))
}

func TestRenditionsOfASegmentThatStartsWithLeadingPictures(t *testing.T) {
	t.Parallel()
	for _, input := range [][]byte{
		encodeNoise(t, 2, 16, "-g 4 -bf 3"+openGOPOptions+omitVideo(5.6, 8.6)+lumaStepOptions),
		encodeNoise(t, 1, 20, "-g 6 -bf 5"+openGOPOptions+" -vf null"+lumaStepOptions),
	} {
		requireSourcePictures(t, publishOver(t, "http", input)["http"])
	}
}

// The gaps leave a segment of two frames, whose preroll completes a refresh with its last reference frame.
func TestRenditionsOfAShortSegmentAfterARecovery(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 5, 14, "-g 5 -bf 1 -intra-refresh 1 -vf select=not(between(t\\,2.7\\,4.5)+between(t\\,7.7\\,11.1))"+lumaStepOptions)
	requireSourcePictures(t, publishOver(t, "http", input)["http"])
}
