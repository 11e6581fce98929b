package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// buildLossRequest returns the second segment of an intra refresh with B-frames that loses 19 of every 60 frames.
func buildLossRequest(t *testing.T, pattern string, frameCount int) encoder.Request {
	t.Helper()
	stream := runFFmpeg(t, nil, "-f lavfi -i "+pattern+",scroll=h=0.01 -t 8 -c:v libx264 -threads 1 -preset superfast -crf 14 -sc_threshold 0 -g 60 "+
		`-intra-refresh 1 -bsf:v noise=amount=0:drop=between(mod(n\,60)\,16\,34)*not(key) -f mpegts -`)
	return buildRequest(t, cutStream(t, stream, frameCount), 1, media.Output{Width: 128, Height: 72, FrameDivisor: 1, Bitrate: 400_000})
}

func TestIntraRefreshWithDroppedFramesIsEncoded(t *testing.T) {
	t.Parallel()
	_, err := newEncoder(t).Encode(t.Context(), buildLossRequest(t, "testsrc2=s=256x144:r=60", 164))
	require.NoError(t, err)
}

func TestVerifyAccusesNoEarlierReleaseAfterDroppedFrames(t *testing.T) {
	t.Parallel()
	earlier := *newEncoder(t)
	earlier.usesIncreasingDTS = true
	sample := buildSample(t, &earlier, buildLossRequest(t, "testsrc2=s=256x144:r=30", 82))
	for _, sample.Seed = range []uint64{10, 40, 70} {
		assert.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, "seed %d", sample.Seed)
	}
}
