package ffmpeg

import (
	"bytes"
	"fmt"
	"image/color"
	"image/jpeg"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// decodeCenterColor validates a thumbnail as a server does.
func decodeCenterColor(t *testing.T, source media.Format, file []byte) color.RGBA {
	t.Helper()
	require.NoError(t, encoder.ValidateThumbnail(source, file))
	picture, err := jpeg.Decode(bytes.NewReader(file))
	require.NoError(t, err)
	return color.RGBAModel.Convert(picture.At(picture.Bounds().Dx()/2, picture.Bounds().Dy()/2)).(color.RGBA)
}

// getFrameGray returns the full-range value of a frame of numberedFrames.
func getFrameGray(frameIndex int) float64 { return float64(24+frameIndex%25*8-16) * 255 / 219 }

func TestThumbnailShowsTheLastFrameAndLeavesTheRenditionsUnchanged(t *testing.T) {
	t.Parallel()
	s := newTestStream(t, "-bf 0")
	request := buildRequest(t, [][]byte{s.segment}, 0, s.request.Outputs...)
	for _, request.Slice = range []media.Slice{{}, {Start: 4, End: media.SliceUnitCount}} {
		request.Source, request.WriteThumbnail = SelectInput(request.Info, s.segment, request.Slice), nil
		expected, err := newEncoder(t).Encode(t.Context(), request)
		require.NoError(t, err)
		var thumbnail []byte
		request.WriteThumbnail = func(file []byte) { thumbnail = file }
		results, err := newEncoder(t).Encode(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, results)
		require.InDelta(t, getFrameGray(119), decodeCenterColor(t, request.Info.Format, thumbnail).G, 3)
	}
}

func TestStreamHasAThumbnailOfItsFirstFrame(t *testing.T) {
	t.Parallel()
	s := newTestStream(t, "-bf 0")
	var thumbnail []byte
	s.request.StartIndex, s.request.StartPTS, s.request.WriteThumbnail = 10, s.video[10].PTS, func(file []byte) { thumbnail = file }
	s.sendFrames(s.video)
	close(s.frames)
	require.NoError(t, newEncoder(t).EncodeStream(t.Context(), s.request))
	require.Len(t, s.outputs[1], 110)
	require.InDelta(t, getFrameGray(10), decodeCenterColor(t, s.info.Format, thumbnail).G, 3)
}

func TestThumbnailHasTheSourcesColors(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{
		"untagged HD":        "s=1280x720 -vf scale=out_color_matrix=bt709,format=yuv420p",
		"untagged upright":   "s=360x560 -vf format=yuv420p",
		"full range BT.709":  "s=128x72 -vf scale=out_color_matrix=bt709:out_range=pc,format=yuv420p -colorspace bt709 -color_range pc",
		"interlaced, 10 bit": "s=128x72 -vf format=yuv422p10le -flags +ildct",
	} {
		source := runFFmpeg(t, nil, "-f lavfi -i color=0xc83214:"+arguments+" -frames:v 2 -c:v libx264 -preset ultrafast -f mpegts -")
		request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 300_000})
		var thumbnail []byte
		request.WriteThumbnail = func(file []byte) { thumbnail = file }
		e := *newEncoder(t)
		if name == "untagged upright" {
			e.options.OutputArguments = []string{"-pix_fmt", "yuv420p"} // They apply only to renditions.
		}
		_, err := e.Encode(t.Context(), request)
		require.NoError(t, err, name)
		actual := decodeCenterColor(t, request.Info.Format, thumbnail)
		require.InDeltaSlice(t, []uint8{0xc8, 0x32, 0x14}, []uint8{actual.R, actual.G, actual.B}, 5, name)
	}
}

func encodeThumbnail(t *testing.T, sourceArguments string) (media.Format, []byte) {
	source := runFFmpeg(t, nil, "-f lavfi -i "+sourceArguments+" -frames:v 2 -c:v libx264 -preset ultrafast -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 300_000})
	var thumbnail []byte
	request.WriteThumbnail = func(file []byte) { thumbnail = file }
	_, err := newEncoder(t).Encode(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, encoder.ValidateThumbnail(request.Info.Format, thumbnail))
	return request.Info.Format, thumbnail
}

func TestThumbnailHasTheDisplayAspectRatio(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"480x360,setsar=4/3": "480x270", "720x576,setdar=16/9": "480x270", "720x480,setdar=4/3": "360x270", "160x90,setsar=2": "160x46", "160x90,setsar=1/4": "40x90",
	} {
		_, thumbnail := encodeThumbnail(t, "color=s="+source)
		config, err := jpeg.DecodeConfig(bytes.NewReader(thumbnail))
		require.NoError(t, err)
		require.Equal(t, expected, fmt.Sprint(config.Width, "x", config.Height), source)
	}
}

func TestThumbnailOfAWideGamutSourceIsSRGB(t *testing.T) {
	t.Parallel()
	// The Y, Cb and Cr of the sRGB color c83214 in 10 bits, with a white of 203 cd/m².
	for transfer, values := range map[string]string{"smpte2084": "369:444:590", "arib-std-b67": "359:408:676", "bt2020-10": "402:406:673"} {
		format, thumbnail := encodeThumbnail(t, "color=s=128x72,format=yuv420p10le,geq="+values+" -color_primaries bt2020 -colorspace bt2020nc -color_trc "+transfer)
		actual := decodeCenterColor(t, format, thumbnail)
		require.InDeltaSlice(t, []uint8{0xc8, 0x32, 0x14}, []uint8{actual.R, actual.G, actual.B}, 12, transfer)
	}
}

// BenchmarkThumbnail times the encode of a 1080p60 segment's last frames, so that the thumbnail's cost is not lost in the noise.
func BenchmarkThumbnail(b *testing.B) {
	source := runFFmpeg(b, nil, "-f lavfi -i testsrc2=s=1920x1080:r=60,noise=alls=20 -frames:v 2 -c:v libx264 -preset veryfast -b:v 6M -f mpegts -")
	request := buildRequest(b, [][]byte{source}, 0)
	request.Outputs = media.NewDefaultLadder().Fit(request.Info.Format)[:1]
	for _, request.WriteThumbnail = range []encoder.ThumbnailWriter{nil, func([]byte) {}} {
		b.Run(fmt.Sprint("thumbnail=", request.WriteThumbnail != nil), func(b *testing.B) {
			for b.Loop() {
				_, err := newEncoder(b).Encode(b.Context(), request)
				require.NoError(b, err)
			}
		})
	}
}
