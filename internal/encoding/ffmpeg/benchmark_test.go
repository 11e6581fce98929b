package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

// BenchmarkServer measures what a server does with the two halves of a 720p60 segment.
func BenchmarkServer(b *testing.B) {
	source := runFFmpeg(b, nil, "-f lavfi -i testsrc2=s=1920x1080:r=60 -f lavfi -i sine -c:a aac -t 4 -c:v libx264 -preset veryfast -b:v 6M -f mpegts -")
	request := buildRequest(b, [][]byte{source}, 0, media.Output{Width: 1280, Height: 720, FrameDivisor: 1, Bitrate: 3_400_000})
	var parts [][]byte
	for _, request.Slice = range []media.Slice{{End: 4}, {Start: 4, End: 8}} {
		part, err := newEncoder(b).encodeOutput(b.Context(), request)
		require.NoError(b, err)
		parts = append(parts, part)
	}
	b.Run("validate", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, Validate(request.Describe(0), parts[1]))
		}
	})
	b.Run("join", func(b *testing.B) {
		for b.Loop() {
			_, err := Join(nil, request.Describe(0), parts)
			require.NoError(b, err)
		}
	})
}
