package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

// BenchmarkEncode encodes one 1080p60 segment of 6 Mbit/s to each default rendition.
func BenchmarkEncode(b *testing.B) {
	source := runFFmpeg(b, nil, "-f lavfi -i testsrc2=s=1920x1080:r=60 -t 4 -c:v libx264 -preset veryfast -b:v 6M -f mpegts -")
	e, ladder := newEncoder(b), media.NewDefaultLadder()
	for index, output := range ladder.Fit(media.Format{Width: 1920, Height: 1080, FrameRate: 60}) {
		request := buildRequest(b, [][]byte{source}, 0, output)
		var result []byte
		b.Run(ladder[index].Name, func(b *testing.B) {
			for b.Loop() {
				var err error
				result, err = e.encodeOutput(b.Context(), request)
				require.NoError(b, err)
			}
		})
		b.Run(ladder[index].Name+"/validate", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, Validate(request.Describe(0), result))
			}
		})
	}
}
