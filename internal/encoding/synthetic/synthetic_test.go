package synthetic

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

func describeRendition(rendition, sourceSize int) encoder.Description {
	info := media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, FrameCount: 240}
	return encoder.Description{SourceChecksum: 42, SourceSize: sourceSize, Info: info, Output: media.NewDefaultLadder().Fit(info.Format)[rendition]}
}

func TestSizeFollowsSourceSize(t *testing.T) {
	for rendition, expected := range []int{115_000, 315_000, 700_000, 1_700_000} {
		require.Len(t, Generate(describeRendition(rendition, 3_000_000), 0), expected)
		require.Len(t, Generate(describeRendition(rendition, 30_000), 0), expected/100)
		smallest := describeRendition(rendition, 1)
		require.NoError(t, Validate(smallest, Generate(smallest, 0)))
	}
}

func TestEncodeIsDeterministicAndReportsProgress(t *testing.T) {
	e, err := NewFromSettings(encoder.Settings{Kind: encoder.KindSynthetic, Options: `{"rounds_per_pixel": 2}`})
	require.NoError(t, err)
	description := describeRendition(0, 30_000)
	var fractions []float64
	result, err := e.Encode(t.Context(), encoder.Request{Description: description, ReportProgress: func(f float64) { fractions = append(fractions, f) }})
	require.NoError(t, err)
	require.Equal(t, Generate(description, 0), result)
	require.Len(t, fractions, 2*284*160*120/roundsPerCheck+1)
	require.True(t, slices.IsSorted(fractions))
	require.EqualValues(t, 1, fractions[len(fractions)-1])
}

func TestEncodeStopsWhenCancelled(t *testing.T) {
	e, err := New(Options{RoundsPerPixel: maxRoundsPerPixel})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err = e.Encode(ctx, encoder.Request{Description: describeRendition(3, 1), ReportProgress: func(float64) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
}

func TestSaltGivesDifferentValidBytes(t *testing.T) {
	description := describeRendition(1, 30_000)
	require.NotEqual(t, Generate(description, 0), Generate(description, 1))
	require.NoError(t, Validate(description, Generate(description, 1)))
}

func TestValidateDetectsAnyChange(t *testing.T) {
	description := describeRendition(0, 30_000)
	result := Generate(description, 0)
	for offset := range result {
		require.Error(t, Validate(description, result[:offset]))
		result[offset] ^= 1
		require.Error(t, Validate(description, result), "offset %d", offset)
		result[offset] ^= 1
	}
	description.SourceChecksum++
	require.ErrorContains(t, Validate(description, result), "header")
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, settings := range []encoder.Settings{
		{Kind: encoder.KindFFmpeg},
		{Kind: encoder.KindSynthetic, Options: "{"},
		{Kind: encoder.KindSynthetic, Options: `{"rounds_per_pixel": -1}`},
	} {
		_, err := NewFromSettings(settings)
		require.Error(t, err, settings)
	}
}

func BenchmarkEncode720p60(b *testing.B) {
	e, err := New(Options{})
	require.NoError(b, err)
	request := encoder.Request{Description: describeRendition(3, 3_000_000), ReportProgress: func(float64) {}}
	for b.Loop() {
		_, err := e.Encode(b.Context(), request)
		require.NoError(b, err)
	}
}
