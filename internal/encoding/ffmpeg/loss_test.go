package ffmpeg

import (
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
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

// The picture order count wraps during each loss. The second ends at a B-frame to which no other refers,
// and the third at a recovery point, from which the pictures are intact again.
func TestIntactFramesAroundALossAreDecoded(t *testing.T) {
	t.Parallel()
	stream, err := mpegts.Demux(runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=96x64:r=30,scroll=h=0.05 -t 3 -c:v libx264 -threads 1 -preset veryfast "+
		"-sc_threshold 0 -g 60 -bf 3 -b_strategy 0 -x264-params open-gop=1:slices=3 -f mpegts -"))
	require.NoError(t, err)
	require.False(t, h264.UnwrapOrderCounts(stream.Video, 30), "a stream without a loss is unchanged")
	encodeThumbnails := func(video []media.Sample) map[int64][]byte {
		segment := mpegts.Mux(nil, mpegts.Stream{Layout: stream.Layout, Video: video})
		results, err := newEncoder(t).Encode(t.Context(), buildRequest(t, [][]byte{segment}, 0, media.Output{Width: 96, Height: 64, FrameDivisor: 1, Bitrate: 400_000}))
		require.NoError(t, err)
		data, thumbnails := runFFmpeg(t, results[0], "-f mpegts -i - -vf scale=32:20:flags=area,setpts=N/TB -fps_mode passthrough -f rawvideo -"), map[int64][]byte{}
		for index, rank := range h264.RankByPTS(video) {
			thumbnails[video[index].PTS] = data[rank*thumbnailSize:][:thumbnailSize]
		}
		return thumbnails
	}
	expected := encodeThumbnails(stream.Video)
	for _, loss := range []struct{ start, end, intactIndex int }{{21, 45, 90}, {15, 60, 90}, {37, 57, 61}} {
		actual := encodeThumbnails(slices.Concat(stream.Video[:loss.start], stream.Video[loss.end:]))
		for _, frame := range slices.Concat(stream.Video[:loss.start], stream.Video[loss.intactIndex:]) {
			assert.Less(t, measureDifferences(expected[frame.PTS], actual[frame.PTS])[0], 2.0*maxDifference, "loss %+v, PTS %d", loss, frame.PTS)
		}
	}
}

func TestVerifyAccusesNoWorkerThatKeepsWrappedOrderCounts(t *testing.T) {
	t.Parallel()
	stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=96x64:r=30,scroll=h=0.05 -t 3 -c:v libx264 -threads 1 -preset veryfast "+
		`-sc_threshold 0 -g 60 -bf 3 -b_strategy 0 -x264-params open-gop=1:b-pyramid=none -bsf:v noise=amount=0:drop=between(n\,49\,56) -f mpegts -`)
	earlier := *newEncoder(t)
	earlier.keepsOrderCounts = true
	sample := buildSample(t, &earlier, buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 96, Height: 64, FrameDivisor: 1, Bitrate: 400_000}))
	sample.Seed = 56
	require.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures)
}
