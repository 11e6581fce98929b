package synthetic

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestPartIsAcceptedOnlyForItsSourcePartAndAttempt(t *testing.T) {
	const firstIndex, partCount, partSize = 1, 3, 100_000
	request := encoder.PartRequest{
		Info:    media.SegmentInfo{Format: media.Format{Width: 1280, Height: 720, FrameRate: 30}, Duration: time.Second, FrameCount: 30, Opaque: true},
		Outputs: []media.Output{{Width: 640, Height: 360, FrameDivisor: 1, Bitrate: 700_000}}, FirstIndex: firstIndex,
	}
	parts, descriptions := make(chan encoder.SourcePart, partCount), make([]encoder.PartDescription, partCount)
	for index := range partCount {
		data := bytes.Repeat([]byte{byte(index)}, partSize)
		parts <- encoder.SourcePart{Index: index, Duration: time.Second / 2, Frames: media.FrameRange{Start: 15 * index, End: 15*index + 15}, Data: data}
		descriptions[index] = encoder.PartDescription{
			Description: encoder.Description{SourceChecksum: object.ComputeChecksum(data), SourceSize: partSize, Info: request.Info, Output: request.Outputs[0]},
			FirstIndex:  firstIndex, Index: index,
		}
	}
	close(parts)
	var results [][]byte
	request.Parts, request.WritePart = parts, func(part [][]byte, _ time.Duration) error {
		results = append(results, part...)
		return nil
	}
	require.NoError(t, PartModel{
		Compute:  func(context.Context, int64) error { return nil },
		Generate: func(description encoder.PartDescription) []byte { return GeneratePart(description, 0) },
	}.EncodeParts(t.Context(), request))
	require.Len(t, results, partCount-firstIndex)

	for offset, result := range results {
		published, err := muxPart([]byte("earlier"), descriptions[firstIndex+offset], result)
		require.NoError(t, err)
		require.Equal(t, append([]byte("earlier"), result...), published)
	}
	otherAttempt, corrupted := descriptions[2], slices.Clone(results[1])
	otherAttempt.FirstIndex = 2
	corrupted[len(corrupted)/2]++
	for _, test := range []struct {
		result   []byte
		expected string
	}{
		{result: results[0], expected: "part header"},
		{result: GeneratePart(otherAttempt, 0), expected: "part header"},
		{result: results[1][1:], expected: "bytes, expected"},
		{result: corrupted, expected: "embeds checksum"},
	} {
		_, err := muxPart(nil, descriptions[2], test.result)
		require.ErrorContains(t, err, test.expected)
	}
}
