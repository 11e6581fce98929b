package mpegts_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// decodeStrictly returns the checksum of each picture. Like Chromium, it fails at a missing reference frame.
func decodeStrictly(t *testing.T, data []byte) [][]byte {
	output := mpegtstest.RunFFmpeg(t, data, "-xerror -err_detect explode -threads 1 -f mpegts -i - -fps_mode passthrough -enc_time_base:v 1:90000 -f framemd5 -")
	return regexp.MustCompile(`(?m)\b[0-9a-f]{32}$`).FindAll(output, -1)
}

// requireNoDiscontinuityInChromium requires each DTS step to be at most twice its frame's duration. Chromium ends a frame
// at the next PTS among the five frames on either side, or else gives it the duration of the previous one.
func requireNoDiscontinuityInChromium(t *testing.T, frames []media.Sample) {
	const historyLength = 5
	var duration int64
	for index, frame := range frames[:len(frames)-1] {
		neighbors := slices.Clone(frames[max(0, index-historyLength):min(len(frames), index+1+historyLength)])
		if later := slices.DeleteFunc(neighbors, func(other media.Sample) bool { return other.PTS <= frame.PTS }); len(later) > 0 {
			duration = slices.MinFunc(later, media.ComparePTS).PTS - frame.PTS
		}
		require.LessOrEqual(t, frames[index+1].DTS-frame.DTS, 2*duration, "DTS step after frame %d", index)
	}
}

func TestFallbackAtARecoveryPointStartsWithAnIDRPicture(t *testing.T) {
	for name, options := range map[string]string{
		"open GOP":        "open-gop=1:b-adapt=0",
		"many references": "open-gop=1:b-adapt=0:ref=8:bframes=5:slices=2:weightp=2",
		"one B-frame":     "open-gop=1:b-adapt=0:bframes=1",
		"eleven B-frames": "open-gop=1:b-adapt=0:bframes=11",
		"CAVLC":           "open-gop=1:b-adapt=0:cabac=0:b-pyramid=none:bframes=2 -profile:v main",
		"interlaced":      "open-gop=1:b-adapt=0:tff=1:weightp=0",
		"4:4:4":           "open-gop=1:b-adapt=0 -pix_fmt yuv444p",
		"intra refresh":   "intra-refresh=1",
		"baseline":        "intra-refresh=1 -profile:v baseline",
	} {
		t.Run(name, func(t *testing.T) {
			data := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96:r=30:d=8 -c:v libx264 -threads 1 -preset veryfast -x264-params keyint=24:scenecut=0:repeat-headers=1:"+options+" -f mpegts -")
			frames, expected := mpegtstest.ReadFrames(t, data).Video, decodeStrictly(t, data)
			var parser h264.PictureParser
			var starts []int
			for index, frame := range frames {
				if parser.Parse(frame.Data).IsRandomAccess() {
					starts = append(starts, index)
				}
			}
			mux := func(video []media.Sample) []byte {
				return mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
			}
			require.Greater(t, len(starts), 7)
			for index := 2; index+2 < len(starts); index++ {
				start, end := starts[index], starts[index+2]
				joined, err := mpegts.JoinPreroll([][]byte{mux(frames[starts[index-2]:start])}, mux(frames[start:end]), true)
				require.NoError(t, err)
				result := mpegtstest.ReadFrames(t, joined).Video
				require.True(t, h264.IsKeyframe(result[0].Data))
				require.Equal(t, []int64{frames[start].DTS, slices.MinFunc(frames[start:end], media.ComparePTS).PTS}, []int64{result[0].DTS, result[0].PTS})
				requireNoDiscontinuityInChromium(t, result)
				pictures := decodeStrictly(t, joined)
				require.Len(t, pictures, len(result))
				require.Equal(t, expected[start:end], pictures[len(pictures)-(end-start):], "frames %d to %d", start, end)

				joined, err = mpegts.JoinPreroll(nil, mux(frames[start:end]), true)
				require.NoError(t, err)
				pictures = decodeStrictly(t, joined)
				require.Equal(t, expected[end-1], pictures[len(pictures)-1], "without a preroll, the last frame has recovered")
			}
		})
	}
}
