package ffmpeg

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

func TestResultFarAboveItsBitrateIsRefused(t *testing.T) {
	t.Parallel()
	request := buildNoiseRequest(t)
	for _, arguments := range []string{"-crf -1 -b:v 8M -minrate 8M -maxrate 8M -bufsize 8M -nal-hrd cbr", "-crf -1 -b:v 1M -maxrate 1M -bufsize 1M"} {
		misconfigured := *newEncoder(t)
		misconfigured.options.OutputArguments = strings.Fields(arguments)
		for _, request.Slice = range []media.Slice{{}, {Start: 4, End: 8}} {
			_, err := misconfigured.Encode(t.Context(), request)
			require.ErrorIs(t, err, encoder.ErrOversized, "%s, slice %+v", arguments, request.Slice)
			require.NotErrorIs(t, err, encoder.ErrInput, "another worker must get the job")
		}
	}
}

// Each rate control runs without a second pass, as in a worker of release 0.3.1.
func TestRightResultsOfHardSourcesAreNotOversized(t *testing.T) {
	const fineNoise = "color=gray:s=284x160:r=30,geq=lum='255*gt(random(1),0.5)':cb='255*gt(random(2),0.5)':cr='255*gt(random(3),0.5)'"
	for name, pattern := range map[string]string{
		"noise":       binaryNoise,
		"fine noise":  fineNoise,
		"scene cuts":  "color=gray:s=160x90:r=6,noise=alls=100:allf=t,scale=480:270,fps=30",
		"flashes":     "mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)'",
		"still noise": "color=gray:s=284x160:r=30,noise=alls=100",
		"1 fps":       strings.Replace(fineNoise, "r=30", "r=1", 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := runFFmpeg(t, nil, "-f lavfi -i "+pattern+" -t 2 -c:v libx264 -preset superfast -pix_fmt yuv420p -sc_threshold 0 -crf 30 -f mpegts -")
			request := buildRequest(t, [][]byte{source}, 0)
			for _, bitrate := range []int{10_000, 230_000} {
				request.Outputs = append(request.Outputs, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: bitrate})
			}
			// Like a hardware codec, the middle one has no lookahead and no quantizer above 51.
			for _, parameters := range []string{"", "qpmax=51:bframes=0:rc-lookahead=0:mbtree=0:aq-mode=0:scenecut=40", "qpmax=51:aq-mode=2"} {
				e := *newEncoder(t)
				if e.pass = passReference; parameters != "" {
					e.options.OutputArguments = []string{"-x264-params", parameters, "-bf", "0"}
				}
				for _, request.Slice = range []media.Slice{{}, {Start: 3, End: 5}} {
					_, err := e.transcode(t.Context(), request)
					assert.NoError(t, err, "parameters %q, slice %+v", parameters, request.Slice)
				}
			}
		})
	}
}
