package ffmpeg

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// FuzzValidateAndJoin runs what a server does with a worker's bytes. The second of the three slices has
// no frame, so any bytes before its trailer are valid.
func FuzzValidateAndJoin(f *testing.F) {
	source := runFFmpeg(f, nil, "-f lavfi -i testsrc2=s=64x36:r=30 -f lavfi -i sine -t 0.13 -c:v libx264 -c:a aac -f mpegts -")
	request := buildRequest(f, [][]byte{source}, 0, media.Output{Width: 32, Height: 18, FrameDivisor: 1, Bitrate: 50_000})
	var descriptions []encoder.Description
	var bodies [][]byte
	for _, request.Slice = range []media.Slice{{End: 4}, {Start: 4, End: 5}, {Start: 5, End: 8}} {
		part, err := newEncoder(f).encodeOutput(f.Context(), request)
		require.NoError(f, err)
		descriptions, bodies = append(descriptions, request.Describe(0)), append(bodies, part[:len(part)-len(buildTrailer(0, request.Describe(0)))])
	}
	require.Zero(f, findResultFrames(descriptions[1]).Count())
	f.Add(bodies[0], bodies[1], bodies[2])
	f.Add(bodies[0], bodies[0], bodies[2])
	f.Add(bodies[0], source, bodies[2])
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var parts [][]byte
		for index, body := range [][]byte{first, second, third} {
			parts = append(parts, slices.Concat(body, buildTrailer(len(body), descriptions[index])))
			if Validate(descriptions[index], parts[index]) != nil {
				return
			}
		}
		whole := descriptions[0]
		whole.Slice = media.Slice{}
		if joined, err := joinParts(t, source, whole, parts); err == nil {
			if err := Validate(whole, joined); !errors.Is(err, encoder.ErrOversized) { // Each slice may have its own burst.
				require.NoError(t, err)
			}
			requireSameAudio(t, source, joined)
		}
	})
}

// FuzzReadQuantizers parses the headers of an oversized result, which a worker chooses.
func FuzzReadQuantizers(f *testing.F) {
	stream, err := mpegts.Demux(sample)
	require.NoError(f, err)
	require.InDelta(f, 30, readQuantizers(stream.Video)[1], 3, "the sample has a constant quantizer")
	f.Add(slices.Concat(collectParameterSets(stream.Video[:1]), stream.Video[1].Data[:64]))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.LessOrEqual(t, readQuantizers([]media.Sample{{Data: data}})[0], maxQuantizer)
	})
}
