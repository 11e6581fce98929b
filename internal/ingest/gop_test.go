package ingest_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const thumbnailSize = 16 * 9

// decodeThumbnails ignores errors: a decoder that starts at a recovery point reports the missing references.
func decodeThumbnails(t *testing.T, segments ...[]byte) []byte {
	return mpegtstest.RunFFmpeg(t, slices.Concat(segments...), "-v fatal -threads 1 -f mpegts -i - -an -vf scale=16:9:flags=area,setpts=N/TB -pix_fmt gray -fps_mode passthrough -f rawvideo -")
}

func TestStreamsWithoutFurtherIDRFramesGetAllRenditions(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options string
		// skippedCount frames are not sent, as when a relay joins a running stream.
		skippedCount int
	}{
		"open GOP":             {options: "-x264-params open-gop=1"},
		"open GOP of 0.5 s":    {options: "-g 15 -bf 2 -x264-params open-gop=1"},
		"open GOP of 5.5 s":    {options: "-g 166 -x264-params open-gop=1"},
		"no IDR frame at all":  {options: "-g 30 -x264-params open-gop=1", skippedCount: 10},
		"intra refresh":        {options: "-intra-refresh 1 -tune zerolatency"},
		"refresh and B-frames": {options: "-intra-refresh 1"},
		"slow intra refresh":   {options: "-intra-refresh 1 -bf 0 -vf scale=1280:160 -g 75"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeSignal(t, "-crf 18 "+c.options)
			frames := listSentFrames(t, input)
			if c.skippedCount > 0 { // The parameter sets come from a sequence header.
				firstSlice := strings.Index(string(frames[0].Data), "\x00\x00\x01\x65")
				frames[c.skippedCount].Data = slices.Concat(frames[0].Data[:firstSlice], h264.TrimDelimiter(frames[c.skippedCount].Data))
			}
			servers, expected := publishOver(t, "http mpegts rtmp srt", muxSentFrames(frames[c.skippedCount:])), decodeThumbnails(t, input)
			if c.skippedCount > 0 {
				expected = expected[30*thumbnailSize:]
			}
			for protocol, server := range servers {
				require.Equal(t, expected, decodeThumbnails(t, server.getSegments()...), protocol)
				require.True(t, slices.ContainsFunc(server.getState().saved, func(s timeline.Source) bool { return s.Info.Recovers }), protocol)
				require.NotEmpty(t, server.getState().status.Warnings, protocol)
			}
			requireSufficientPreroll(t, servers["rtmp"], expected)
			checkClips(t, servers["rtmp"].getState().saved, servers["rtmp"].getSegments())
			_, renditions := transcodeSegments(t, servers["rtmp"])
			require.Len(t, renditions, 2)
			for _, rendition := range renditions {
				actual := decodeThumbnails(t, rendition...)
				require.Len(t, actual, len(expected))
				for index, luma := range actual {
					require.InDelta(t, expected[index], luma, 32, "frame %d", index/thumbnailSize)
				}
			}
		})
	}
}

// requireSufficientPreroll decodes each segment after only the frames that a job would decode first.
func requireSufficientPreroll(t *testing.T, server *testServer, expected []byte) {
	segments := server.getSegments()
	for index, segment := range segments {
		stream, err := mpegts.Demux(segment)
		require.NoError(t, err)
		size := len(stream.Video) * thumbnailSize
		preroll, _, err := mpegts.CollectPreroll(segments[:index], stream.Video)
		require.NoError(t, err)
		stream.Video = append(preroll, stream.Video...)
		actual := decodeThumbnails(t, mpegts.Mux(nil, stream))
		require.GreaterOrEqual(t, len(actual), size, "segment %d", index)
		for offset, luma := range actual[len(actual)-size:] {
			require.Equal(t, expected[offset], luma, "segment %d, frame %d", index, offset/thumbnailSize)
		}
		expected = expected[size:]
	}
}

func TestColorTagsAreRead(t *testing.T) {
	t.Parallel()
	for options, expected := range map[string]media.Format{
		"":                                    {},
		"-color_range pc -colorspace bt470bg": {FullRange: true, Matrix: 5},
		"-colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084": {ColorPrimaries: 9, Transfer: media.TransferPQ, Matrix: 9},
		"-color_trc arib-std-b67": {Transfer: media.TransferHLG},
		"-flags +ildct+ilme":      {Interlaced: true},
	} {
		format := publishOver(t, "rtmp", encodeClips(t, clip{seconds: 0.2, size: "160x96", options: "-an " + options}))["rtmp"].getState().status.Format
		expected.Width, expected.Height, expected.FrameRate, expected.VideoCodec = 160, 96, 30, format.VideoCodec
		require.Equal(t, expected, format, options)
	}
}
