package ffmpeg

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// insertCaptions gives the frame at each presentation index an SEI unit for each of its pair counts,
// with consecutive CEA-608 pairs. It returns the segment and the frame index of each pair.
func insertCaptions(t *testing.T, segment []byte, listPairCounts func(rank int) []int) (captioned []byte, pairFrames []int) {
	t.Helper()
	stream, err := mpegts.Demux(segment)
	require.NoError(t, err)
	ranks := h264.RankByPTS(stream.Video)
	for rank := range ranks {
		var units []byte
		for _, pairCount := range listPairCounts(rank) {
			payload := append([]byte(captionPrefix), 0x40|byte(pairCount), 0xff)
			for range pairCount {
				payload, pairFrames = append(payload, 0xfc, 0x80|byte(len(pairFrames)>>7), 0x80|byte(len(pairFrames))), append(pairFrames, rank)
			}
			const otherMessage = "\x05\x10unregistered\x00\x00\x00\x01"
			units = appendSEIUnit(units, slices.Concat([]byte(otherMessage), []byte{seiRegisteredUserData, byte(len(payload) + 1)}, payload, []byte{0xff}))
		}
		frame := &stream.Video[slices.Index(ranks, rank)]
		frame.Data = replaceSEI(frame.Data, units)
	}
	return mpegts.Mux(nil, stream), pairFrames
}

func TestEveryRenditionHasAllCaptions(t *testing.T) {
	pairPattern := regexp.MustCompile(`(?m)^0, +-?\d+, +(-?\d+), +-?\d+, +(\d+),`)
	for name, listPairCounts := range map[string]func(rank int) []int{
		"every frame": func(int) []int { return []int{1} },
		"bursts":      func(rank int) []int { return slices.Repeat([]int{20}, 2*(rank%30/29)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plain := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=60 -frames:v 90 -c:v libx264 -bf 3 -b_strategy 0 -f mpegts -")
			source, pairFrames := insertCaptions(t, plain, listPairCounts)
			request := buildRequest(t, [][]byte{source}, 0,
				media.Output{Width: 32, Height: 18, FrameDivisor: 2, Bitrate: 200_000}, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
			results, err := newEncoder(t).Encode(t.Context(), request)
			require.NoError(t, err)
			expected := decodeCaptions(t, source, "-f data")
			require.Len(t, expected, 3*len(pairFrames))
			for _, result := range append(results, encodeInSlices(t, request, 1, 5)...) {
				require.Equal(t, expected, decodeCaptions(t, result, "-f data"))
				pairIndex := 0
				for _, match := range pairPattern.FindAllSubmatch(decodeCaptions(t, result, "-f framecrc"), -1) {
					var ticks, size int
					_, err := fmt.Sscan(string(bytes.Join(match[1:], []byte(" "))), &ticks, &size)
					require.NoError(t, err)
					for range size / 3 {
						require.InDelta(t, pairFrames[pairIndex], ticks/1500, 7, "frame of pair %d", pairIndex)
						pairIndex++
					}
				}
				require.Len(t, pairFrames, pairIndex)
			}
		})
	}
}

// decodeCaptions returns the cc_data that FFmpeg's decoder attaches to the frames.
func decodeCaptions(t *testing.T, segment []byte, outputArguments string) []byte {
	t.Helper()
	return runFFmpeg(t, segment, `-f lavfi -i movie=pipe\\:0:f=mpegts[out0+subcc] -map 0:s -c copy `+outputArguments+" -")
}

func TestInterlacedSourceGivesProgressiveRenditionsWithAllFields(t *testing.T) {
	// A bar moves 4 pixels a field, so all rows of a progressive frame are equal.
	const width, height, fieldCount = 256, 144, 48
	bar := fmt.Sprintf("color=s=%dx%d:r=50,geq=lum='16+219*between(X,4*N,4*N+39)':cb=128:cr=128", width, height)
	for name, arguments := range map[string]string{
		"top field first":    ",interlace=tff:lowpass=0 -flags +ildct+ilme",
		"bottom field first": ",interlace=bff:lowpass=0 -flags +ildct+ilme -x264-params bff=1",
		"4:2:2":              ",format=yuv422p,interlace=tff:lowpass=0 -flags +ildct+ilme",
		"coded as frames":    ",interlace=tff:lowpass=0 -x264-params fake-interlaced=1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := runFFmpeg(t, nil, "-f lavfi -i "+bar+" -vf null"+arguments+fmt.Sprintf(" -frames:v %d -c:v libx264 -crf 10 -f mpegts -", fieldCount/2))
			request := buildRequest(t, [][]byte{source}, 0)
			request.Outputs = media.Ladder{{Width: 128, Height: 72, FrameRate: 30, Bitrate: 1e6}, {Width: 1280, Height: 720, FrameRate: 60, Bitrate: 1e6}}.Fit(request.Info.Format)
			results, err := newEncoder(t).Encode(t.Context(), request)
			require.NoError(t, err)
			for index, result := range append(results, encodeInSlices(t, request, 3)...) {
				info, err := mpegts.Probe(result)
				require.NoError(t, err)
				require.False(t, info.Interlaced)
				require.EqualValues(t, 25*(1+index%2), info.FrameRate)
				pictures := runFFmpeg(t, result, "-i - -fps_mode passthrough -pix_fmt gray -f rawvideo -")
				frames := slices.Collect(slices.Chunk(pictures, info.Width*info.Height))
				require.Len(t, frames, fieldCount/2*(1+index%2))
				for number, frame := range frames {
					for _, row := range slices.Collect(slices.Chunk(frame, info.Width))[4 : info.Height-4] {
						end := info.Width - 1
						for row[end] < 128 {
							end--
						}
						start := slices.IndexFunc(row, func(value byte) bool { return value >= 128 })
						expectedStart := 4 * number * fieldCount / len(frames)
						require.Equal(t, []int{expectedStart, expectedStart + 40}, []int{start * width / info.Width, (end + 1) * width / info.Width}, "result %d, frame %d", index, number)
					}
				}
			}
		})
	}
}

func TestFieldPicturesBecomeFrames(t *testing.T) {
	t.Parallel()
	source := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: mpegtstest.NewFieldPictures(24)})
	request := buildRequest(t, [][]byte{source}, 0)
	request.Outputs = []media.Output{{Width: request.Info.Width, Height: request.Info.Height, FrameDivisor: 1, IsFieldRate: true, Bitrate: 1e6}}
	results, err := newEncoder(t).Encode(t.Context(), request)
	require.NoError(t, err)
	for _, result := range append(results, encodeInSlices(t, request, 4)...) {
		var expected, actual []byte
		for picture := range slices.Chunk(runFFmpeg(t, result, "-f mpegts -i - -fps_mode passthrough -f rawvideo -"), request.Info.Width*request.Info.Height*3/2) {
			luma := picture[:len(picture)*2/3]
			fieldLuma := mpegtstest.GetFieldLuma(len(expected) / 2)
			expected, actual = append(expected, fieldLuma, fieldLuma), append(actual, slices.Min(luma), slices.Max(luma))
		}
		require.Len(t, actual, 2*2*request.Info.FrameCount)
		require.InDeltaSlice(t, expected, actual, 2, "luma ranges %v", actual)
	}
}

// renderColors returns the RGB of each quadrant as a player shows it, which guesses a missing matrix from the size.
func renderColors(t *testing.T, segment []byte) (colors []byte) {
	t.Helper()
	info, err := mpegts.Probe(segment)
	require.NoError(t, err)
	guess := ""
	if info.Matrix == 0 && info.Height > 576 {
		guess = ":in_color_matrix=bt709"
	}
	pixels := runFFmpeg(t, segment, "-f mpegts -i - -frames:v 1 -vf scale=flags=accurate_rnd+full_chroma_int"+guess+",format=rgb24,scale=16:16:flags=neighbor -f rawvideo -")
	for _, offset := range []int{4*16 + 4, 4*16 + 12, 12*16 + 4, 12*16 + 12} {
		colors = append(colors, pixels[3*offset:3*offset+3]...)
	}
	return colors
}

func TestRenditionsHaveTheColorsOfTheSource(t *testing.T) {
	const quadrants = ",format=gbrp,geq=r='20+210*lt(X,W/2)':g='30+190*lt(Y,H/2)':b=40,scale=1280:720:flags=neighbor"
	for name, test := range map[string]struct {
		conversion, parameters string
		expected               media.Format
	}{
		"untagged HD":         {":out_color_matrix=bt709,format=yuv420p,setparams=colorspace=unknown", "", media.Format{ColorPrimaries: 1, Transfer: 1, Matrix: 1}},
		"untagged SD":         {",format=yuv420p,scale=640:360,setparams=colorspace=unknown", "", media.Format{}},
		"BT.601 in HD":        {",format=yuv420p", "colormatrix=smpte170m", media.Format{ColorPrimaries: 1, Transfer: 1, Matrix: 6}},
		"full range":          {":out_color_matrix=bt709,format=yuvj420p", "colormatrix=bt709:transfer=iec61966-2-1", media.Format{FullRange: true, ColorPrimaries: 1, Transfer: 13, Matrix: 1}},
		"full range 4:4:4":    {",format=yuvj444p", "colormatrix=bt470bg", media.Format{FullRange: true, ColorPrimaries: 1, Transfer: 1, Matrix: 5}},
		"full range, 10 bits": {":out_range=pc,format=yuv420p10le", "fullrange=on:colormatrix=smpte170m", media.Format{FullRange: true, ColorPrimaries: 1, Transfer: 1, Matrix: 6}},
		"RGB":                 {",format=rgb24 -c:v libx264rgb", "", media.Format{ColorPrimaries: 1, Transfer: 1, Matrix: 1}},
		"PQ": {
			":out_color_matrix=bt2020,format=yuv420p10le", "colormatrix=bt2020nc:colorprim=bt2020:transfer=smpte2084:cll=1000,400",
			media.Format{ColorPrimaries: 9, Transfer: media.TransferPQ, Matrix: 9},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := runFFmpeg(t, nil, "-f lavfi -i color=s=64x36:r=30 -frames:v 2 -c:v libx264 -vf null"+quadrants+test.conversion+" -x264-params qp=10:"+test.parameters+" -f mpegts -")
			request := buildRequest(t, [][]byte{source}, 0,
				media.Output{Width: 128, Height: 72, FrameDivisor: 1, Bitrate: 1e6}, media.Output{Width: 320, Height: 180, FrameDivisor: 1, Bitrate: 1e6})
			expectedColors := renderColors(t, source)
			for _, e := range []*Encoder{newEncoder(t), newOtherEncoder(t)} {
				results, err := e.Encode(t.Context(), request)
				require.NoError(t, err)
				for _, result := range results {
					info, err := mpegts.Probe(result)
					require.NoError(t, err)
					require.Equal(t, test.expected, media.Format{FullRange: info.FullRange, ColorPrimaries: info.ColorPrimaries, Transfer: info.Transfer, Matrix: info.Matrix})
					require.InDeltaSlice(t, expectedColors, renderColors(t, result), 4, "scaler %s", e.scaler)
					const contentLightLevel = "\x90\x04\x03\xe8\x01\x90"
					require.Equal(t, name == "PQ", bytes.Contains(result, []byte(contentLightLevel)))
				}
			}
		})
	}
}

func TestRenditionsOmitCroppedColumns(t *testing.T) {
	for name, test := range map[string]struct {
		columnCount int
		arguments   string
	}{
		"2 columns": {2, ""}, "16 columns": {16, ""}, "10 bits": {6, "-pix_fmt yuv420p10le"}, "interlaced": {6, "-flags +ildct+ilme"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const visibleLuma = 60
			source := runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i color=s=%dx72:r=30,geq=lum='%d+170*lt(X,%[3]d)':cb=128:cr=128 -frames:v 4"+
				" -c:v libx264 -x264-params qp=4:crop-rect=%[3]d,0,0,0 %s -f mpegts -", 128+test.columnCount, visibleLuma, test.columnCount, test.arguments))
			request := buildRequest(t, [][]byte{source}, 0,
				media.Output{Width: 96, Height: 54, FrameDivisor: 1, Bitrate: 1e6}, media.Output{Width: 128, Height: 72, FrameDivisor: 1, Bitrate: 1e6})
			for _, e := range []*Encoder{newEncoder(t), newOtherEncoder(t)} {
				results, err := e.Encode(t.Context(), request)
				require.NoError(t, err)
				for index, result := range results {
					luma := runFFmpeg(t, result, "-f mpegts -i - -vf extractplanes=y -f rawvideo -")
					require.InDelta(t, visibleLuma, slices.Max(luma), 4, "scaler %s, output %d", e.scaler, index)
					require.NoError(t, newEncoder(t).Verify(t.Context(), encoder.Sample{Description: request.Describe(index), Source: source, Result: result}))
				}
			}
		})
	}
}

func TestUnitsAfterTheLastSliceMoveNoFrame(t *testing.T) {
	t.Parallel()
	plain := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -vf "+numberedFrames+" -frames:v 24 -c:v libx264 -g 10 -sc_threshold 0 -bf 3 -b_strategy 0 -f mpegts -")
	original, err := mpegts.Demux(plain)
	require.NoError(t, err)
	sei := appendSEIUnit(nil, []byte("\x05\x11unregistered data"))
	delimiter := []byte(startCode + "\x09\xf0")
	for name, test := range map[string]struct{ keyframeUnits, otherUnits []byte }{
		"SEI after keyframes":  {sei, nil},
		"SEI after all frames": {sei, sei},
		"delimiter":            {delimiter, delimiter},
		"delimiter and SEI":    {slices.Concat(sei, delimiter), slices.Concat(delimiter, sei)},
		"parameter sets":       {nil, collectParameterSets(original.Video[:1])},
	} {
		t.Run(name, func(t *testing.T) {
			stream := mpegts.Stream{Layout: mpegts.NewLayout(0, false)}
			for _, frame := range original.Video {
				frame.Data = slices.Concat(frame.Data, map[bool][]byte{true: test.keyframeUnits, false: test.otherUnits}[frame.IsKeyframe])
				stream.Video = append(stream.Video, frame)
			}
			request := buildRequest(t, [][]byte{mpegts.Mux(nil, stream)}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
			source, err := mpegts.Demux(request.Source)
			require.NoError(t, err)
			for index, expected := range original.Video {
				require.Equal(t, []int64{expected.PTS, expected.DTS}, []int64{source.Video[index].PTS, source.Video[index].DTS}, "frame %d", index)
			}
			results, err := newEncoder(t).Encode(t.Context(), request)
			require.NoError(t, err)
			for _, result := range append(results, encodeInSlices(t, request, 2, 4)...) {
				require.Equal(t, decodeFrameNumbers(t, plain), decodeFrameNumbers(t, result))
				for _, seed := range []uint64{11, 23} {
					require.NoError(t, newOtherEncoder(t).Verify(t.Context(), encoder.Sample{Description: request.Describe(0), Source: request.Source, Result: result, Seed: seed}))
				}
			}
		})
	}
}

func TestMoreEffortGivesABetterPictureAtTheSameBitrate(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i mandelbrot=s=480x270:r=30:end_pts=60,rotate=t -t 2 -c:v libx264 -preset veryfast -crf 12 -pix_fmt yuv420p -f mpegts -")
	const rawArguments = "-f mpegts -i - -vf extractplanes=y -f rawvideo -"
	expected, previousError := runFFmpeg(t, source, rawArguments), math.Inf(1)
	for _, effort := range []media.Effort{media.EffortEconomy, media.EffortFull, media.EffortSlow} {
		request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: 400_000, Effort: effort})
		result := encodeInSlices(t, request, 4)[0]
		requireSameTransport(t, request.Describe(0), source, result)
		require.Less(t, 8*float64(len(result))/request.Info.Duration.Seconds(), 1.25*400_000+50_000)
		squaredError := 0.0
		for index, value := range runFFmpeg(t, result, rawArguments) {
			squaredError += math.Pow(float64(value)-float64(expected[index]), 2)
		}
		require.Less(t, squaredError, previousError, "effort %d", effort)
		previousError = squaredError
	}
}

func TestLastFieldOfASlowSegmentPrecedesTheNextSegment(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=r=10:s=128x96 -frames:v 10 -c:v libx264 -bf 0 -flags +ildct+ilme -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 48, FrameDivisor: 1, IsFieldRate: true, Bitrate: 230_000})
	request.Info.Duration = 900*time.Millisecond + time.Second/30 // The source returns to 30 fps.
	results, err := newEncoder(t).Encode(t.Context(), request)
	require.NoError(t, err)
	stream, err := mpegts.Demux(results[0])
	require.NoError(t, err)
	span := slices.MaxFunc(stream.Video, comparePTS).PTS - stream.Video[0].PTS
	require.Less(t, media.ConvertToDuration(span), request.Info.Duration, "last field follows the segment's end")
}
