package ffmpeg

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

func requireSameAudio(t *testing.T, sourceData, result []byte) {
	t.Helper()
	source, err := mpegts.Demux(sourceData)
	require.NoError(t, err)
	rendition, err := mpegts.Demux(result)
	require.NoError(t, err)
	require.Len(t, rendition.Audio, len(source.Audio))
	for index, frame := range rendition.Audio {
		require.Equal(t, source.Audio[index].Data, frame.Data)
		require.InDelta(t, source.Audio[index].PTS, frame.PTS, 2)
	}
}

func buildCaption(text string) []byte {
	return appendSEIUnit(nil, slices.Concat([]byte{seiRegisteredUserData, byte(len(captionPrefix + text))}, []byte(captionPrefix+text)))
}

func TestServerTakesOnlyPicturesFromAWorker(t *testing.T) {
	t.Parallel()
	stream, err := mpegts.Demux(runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=128x72:r=30 -f lavfi -i sine -c:a aac -t 2 -c:v libx264 -threads 1 -g 30 -sc_threshold 0 -f mpegts -"))
	require.NoError(t, err)
	for index := 0; index < len(stream.Video); index += 7 {
		stream.Video[index].Data = replaceSEI(stream.Video[index].Data, buildCaption("right"))
	}
	stream.Layout = mpegts.NewLayout(0, true)
	source := mpegts.Mux(nil, stream)
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 2, Bitrate: 200_000})
	faults := map[string]func(*mpegts.Stream){
		"other audio":   func(s *mpegts.Stream) { clear(s.Audio[3].Data[aac.ADTSHeaderSize:]) },
		"missing audio": func(s *mpegts.Stream) { s.Audio = nil },
		"late audio": func(s *mpegts.Stream) {
			for index := range s.Audio {
				s.Audio[index].PTS, s.Audio[index].DTS = s.Audio[index].PTS+9000, s.Audio[index].DTS+9000
			}
		},
		"late video": func(s *mpegts.Stream) {
			for index := range s.Video {
				s.Video[index].PTS += 9000
			}
		},
		"other caption":   func(s *mpegts.Stream) { s.Video[0].Data = replaceSEI(s.Video[0].Data, buildCaption("wrong")) },
		"missing caption": func(s *mpegts.Stream) { s.Video[0].Data = replaceSEI(s.Video[0].Data, nil) },
		"caption after last slice": func(s *mpegts.Stream) {
			s.Video[len(s.Video)-1].Data = slices.Concat(s.Video[len(s.Video)-1].Data, buildCaption("wrong"))
		},
		"other layout": func(s *mpegts.Stream) { s.Layout.Audio.Number++ },
	}
	for _, tiling := range [][]media.Slice{{{}}, {{End: 4}, {Start: 4, End: 8}}} {
		var parts [][]byte
		for _, request.Slice = range tiling {
			part, err := newEncoder(t).encodeOutput(t.Context(), request)
			require.NoError(t, err)
			parts = append(parts, part)
		}
		expected, err := joinParts(t, source, request.Describe(0), parts)
		require.NoError(t, err)
		requireSameTransport(t, request.Describe(0), source, expected)
		require.Equal(t, bytes.Count(source, []byte(captionPrefix)), bytes.Count(expected, []byte(captionPrefix)))
		if len(parts) == 1 {
			require.Equal(t, parts[0], expected, "a repeated upload is recognized by its checksum")
		}
		request.Slice = tiling[0]
		for name, applyFault := range faults {
			faulty, err := mpegts.Demux(parts[0])
			require.NoError(t, err)
			applyFault(&faulty)
			part := buildResult(nil, request.Describe(0), faulty)
			require.NotEqual(t, parts[0], part, name)
			joined, err := joinParts(t, source, request.Describe(0), append([][]byte{part}, parts[1:]...))
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(expected, joined), "%s, %d slices", name, len(parts))
		}
	}
}
