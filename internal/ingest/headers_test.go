package ingest_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func splitUnits(t *testing.T, frame media.Sample) (units h264syntax.AnnexB) {
	require.NoError(t, units.Unmarshal(frame.Data))
	return units
}

func getUnitType(unit []byte) h264syntax.NALUType { return h264syntax.NALUType(unit[0] & 0x1f) }

// replaceUnits returns a video-only stream in which replace has been applied to each NAL unit of one type.
func replaceUnits(t *testing.T, data []byte, unitType h264syntax.NALUType, replace func(unit []byte) [][]byte) []byte {
	video := mpegtstest.ReadFrames(t, data).Video
	for index, frame := range video {
		var units h264syntax.AnnexB
		for _, unit := range splitUnits(t, frame) {
			if getUnitType(unit) == unitType {
				units = append(units, replace(unit)...)
			} else {
				units = append(units, unit)
			}
		}
		var err error
		video[index].Data, err = units.Marshal()
		require.NoError(t, err)
	}
	return mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
}

// requirePictures checks the source and the renditions of an input of 160x90 pixels, as a stream and as numbered segments.
func requirePictures(t *testing.T, input []byte, expected []string, decode func(testing.TB, []byte) []string) {
	servers := publishOver(t, "mpegts http", input)
	servers["numbered"] = startServer(t)
	uploadSegments(t, servers["numbered"], input)
	for protocol, server := range servers {
		require.Equal(t, expected, decode(t, slices.Concat(server.getSegments()...)), protocol)
		require.Equal(t, 160, server.getState().status.Width, protocol)
		if protocol != "http" {
			transcodeSegments(t, server)
		}
	}
}

func TestPicturesKeepTheSPSThatTheyUse(t *testing.T) {
	t.Parallel()
	input := encodeClips(t, clip{seconds: 3, options: "-an"})
	other := splitUnits(t, mpegtstest.ReadFrames(t, encodeClips(t, clip{seconds: 0.1, size: "320x180", options: "-bf 0 -x264-params sps-id=1"})).Video[0])[1:3]
	for _, insert := range []func([]byte) [][]byte{
		func(sps []byte) [][]byte { return [][]byte{sps, other[0], other[1]} },
		func(sps []byte) [][]byte { return [][]byte{other[0], sps} },
	} {
		requirePictures(t, replaceUnits(t, input, h264syntax.NALUTypeSPS, insert), hashPictures(t, input), hashPictures)
	}
}

func TestParameterSetIDsMayChangeAtEachKeyframe(t *testing.T) {
	t.Parallel()
	var video []media.Sample
	for id := range 10 {
		video = append(video, mpegtstest.ReadFrames(t, encodeClips(t, clip{seconds: 0.1, options: fmt.Sprint("-an -bf 0 -x264-params sps-id=", id)})).Video...)
	}
	for index := range video {
		video[index].PTS, video[index].DTS = int64(index)*second/30, int64(index)*second/30
	}
	input := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
	requirePictures(t, input, hashPictures(t, input), hashPictures)
}

func TestTruncatedVUIIsAccepted(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-an -bf 0", "-an"} {
		input := encodeClips(t, clip{seconds: 1, options: options})
		truncated := replaceUnits(t, input, h264syntax.NALUTypeSPS, func(sps []byte) [][]byte { return [][]byte{sps[:len(sps)-3]} })
		requirePictures(t, truncated, hashPictures(t, input), func(t testing.TB, data []byte) []string {
			return hashPicturesWithOptions(t, data, "-v fatal -strict strict") // FFmpeg complains of the VUI, and would guess the reorder depth.
		})
	}
}

func TestOrientationMessagesDoNotStopRenditions(t *testing.T) {
	t.Parallel()
	const rotationBy180 = "\x06\x2f\x03\x10\x00\x09\x80"
	input := encodeClips(t, clip{seconds: 3, options: "-an"})
	rotated := replaceUnits(t, input, h264syntax.NALUTypePPS, func(pps []byte) [][]byte { return [][]byte{pps, []byte(rotationBy180)} })
	_, expected := transcodeSegments(t, publishOver(t, "mpegts", input)["mpegts"])
	_, actual := transcodeSegments(t, publishOver(t, "mpegts", rotated)["mpegts"])
	require.Len(t, hashPictures(t, actual[0][0]), len(hashPictures(t, expected[0][0])))
}

func TestSlicesOfAPictureAreJoined(t *testing.T) {
	t.Parallel()
	input := encodeClips(t, clip{seconds: 3, options: "-an -slices 3"})
	server := startServer(t)
	client, err := connectRTMP(t, server.rtmpAddress, streamKey)
	require.NoError(t, err)
	writer := &rtmpWriter{t: t, client: client}
	var parts []media.Sample // As a relay writes such messages to MPEG-TS.
	for _, frame := range mpegtstest.ReadFrames(t, input).Video {
		var headers []byte
		for _, unit := range splitUnits(t, frame) {
			if frame.Data = slices.Concat(headers, []byte{0, 0, 0, 1}, unit); getUnitType(unit) >= h264syntax.NALUTypeSPS {
				headers = frame.Data
			} else {
				require.NoError(t, writer.WriteVideo(frame))
				frame.Data, headers = slices.Concat([]byte{0, 0, 0, 1, 9, 0xf0}, h264.TrimDelimiter(frame.Data)), nil
				parts = append(parts, frame)
			}
		}
	}
	endRTMP(client)
	server.waitForDisconnect(t, cleanEnd)
	data := slices.Concat(server.getSegments()...)
	require.Equal(t, hashPictures(t, input), hashPictures(t, data))
	require.True(t, bytes.Contains(mpegtstest.ReadFrames(t, data).Video[0].Data, []byte("x264")), "the SEI is kept")
	checkRenditions(t, server)
	requirePictures(t, mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: parts}), hashPictures(t, input), hashPictures)
}
