package ffmpeg

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// BenchmarkServer measures what a server does with the results of a 1080p60 segment's whole ladder.
func BenchmarkServer(b *testing.B) {
	source := runFFmpeg(b, nil, "-f lavfi -i testsrc2=s=1920x1080:r=60 -f lavfi -i sine -c:a aac -t 4 -c:v libx264 -preset veryfast -b:v 6M -f mpegts -")
	request := buildRequest(b, [][]byte{source}, 0)
	request.Outputs = media.NewDefaultLadder().Fit(request.Info.Format)
	buffer := make([]byte, len(source)+encoder.JoinMargin)
	for _, slices := range [][]media.Slice{{{}}, {{End: 4}, {Start: 4, End: 8}}} {
		parts := make([][][]byte, len(request.Outputs))
		for _, request.Slice = range slices {
			results, err := newEncoder(b).Encode(b.Context(), request)
			require.NoError(b, err)
			for index, result := range results {
				parts[index] = append(parts[index], result)
			}
		}
		b.Run(fmt.Sprint("slices=", len(slices)), func(b *testing.B) {
			for b.Loop() {
				join, err := OpenSource(request.Info, source)
				require.NoError(b, err)
				for index := range parts {
					for partIndex, part := range parts[index] {
						request.Slice = slices[partIndex]
						require.NoError(b, Validate(request.Describe(index), part))
					}
					_, err := join(buffer, request.Describe(index), parts[index])
					require.NoError(b, err)
				}
			}
		})
	}
}
