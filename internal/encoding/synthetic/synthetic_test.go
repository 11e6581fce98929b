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
	request := encoder.NewRequest(description)
	request.ReportProgress = func(f float64) { fractions = append(fractions, f) }
	results, err := e.Encode(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, [][]byte{Generate(description, 0)}, results)
	require.Len(t, fractions, 2*284*160*120/roundsPerCheck+1)
	require.True(t, slices.IsSorted(fractions))
	require.EqualValues(t, 1, fractions[len(fractions)-1])
}

func TestEncodeStopsWhenCancelled(t *testing.T) {
	e, err := New(Options{RoundsPerPixel: maxRoundsPerPixel})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := encoder.NewRequest(describeRendition(3, 1))
	request.ReportProgress = func(float64) { cancel() }
	_, err = e.Encode(ctx, request)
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

func TestJoinedBytesDoNotDependOnDivision(t *testing.T) {
	e, err := New(Options{DecodeCost: 0.001})
	require.NoError(t, err)
	for _, sourceSize := range []int{1, 30_000, 3_000_000} {
		whole := describeRendition(0, sourceSize)
		for count := 2; count <= media.SliceUnitCount; count++ {
			var parts, saltedParts [][]byte
			for index := range count {
				request := encoder.NewRequest(whole)
				request.Slice, request.Threads = media.Slice{Start: index * media.SliceUnitCount / count, End: (index + 1) * media.SliceUnitCount / count}, 1+index%3
				results, err := e.Encode(t.Context(), request)
				require.NoError(t, err)
				require.Error(t, Validate(whole, results[0]))
				parts, saltedParts = append(parts, results[0]), append(saltedParts, Generate(request.Describe(0), uint64(index+1)))
			}
			joined, err := Join(nil, whole, parts)
			require.NoError(t, err)
			require.Equal(t, Generate(whole, 0), joined)
			joined, err = Join(nil, whole, saltedParts)
			require.NoError(t, err)
			require.Equal(t, Generate(whole, 1), joined)

			_, err = Join(nil, whole, parts[:count-1])
			require.ErrorContains(t, err, "last slice")
			slices.Reverse(parts)
			_, err = Join(nil, whole, parts)
			require.ErrorContains(t, err, "part 0")
		}
	}
}

func TestVerifyBlamesOnlyTheWrongSlice(t *testing.T) {
	sample := encoder.Sample{Description: describeRendition(1, 30_000)}
	first, second := sample.Description, sample.Description
	first.Slice, second.Slice = media.Slice{End: 3}, media.Slice{Start: 3, End: 8}
	var err error
	sample.Result, err = Join(nil, sample.Description, [][]byte{Generate(first, 1), GenerateWrong(second, 2)})
	require.NoError(t, err, "a server cannot tell")
	for slice, expected := range map[media.Slice]error{{}: encoder.ErrWrongPictures, first.Slice: nil, second.Slice: encoder.ErrWrongPictures} {
		sample.Slice = slice
		require.ErrorIs(t, Verify(sample), expected)
	}
}

func TestWorkCountsOneDecodePerCall(t *testing.T) {
	info := describeRendition(0, 1).Info
	outputs := media.NewDefaultLadder().Fit(info.Format)[:2]
	const encodeWork, decodeWork = (284*160 + 640*360) * 120, 1920 * 1080 * 240 / 4
	require.EqualValues(t, encodeWork, CountWork(info, outputs, media.Slice{}, 0))
	require.EqualValues(t, encodeWork+decodeWork, CountWork(info, outputs, media.Slice{}, 0.25))
	secondHalf := media.Slice{Start: 4, End: 8}
	require.EqualValues(t, encodeWork/2+decodeWork, CountWork(info, outputs, secondHalf, 0.25))
	info.Keyframes[0] = 120
	require.EqualValues(t, encodeWork/2+decodeWork/2, CountWork(info, outputs, secondHalf, 0.25))
	require.Equal(t, "cd", string(SelectInput(info, []byte("abcd"), secondHalf)))
	require.Equal(t, "ab", string(SelectInput(info, []byte("abcd"), media.Slice{Start: 2, End: 4})))

	request := encoder.Request{Info: info, Outputs: outputs, Slice: secondHalf, Threads: 2}
	require.InDelta(t, (encodeWork/2*1.1)/2+sliceStartWork, ModelWorkPerThread(request, 0), 1)
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, settings := range []encoder.Settings{
		{Kind: encoder.KindFFmpeg},
		{Kind: encoder.KindSynthetic, Options: "{"},
		{Kind: encoder.KindSynthetic, Options: `{"rounds_per_pixel": -1}`},
		{Kind: encoder.KindSynthetic, Options: `{"decode_cost": -1}`},
	} {
		_, err := NewFromSettings(settings)
		require.Error(t, err, settings)
	}
}

func BenchmarkEncode720p60(b *testing.B) {
	e, err := New(Options{})
	require.NoError(b, err)
	request := encoder.NewRequest(describeRendition(3, 3_000_000))
	for b.Loop() {
		_, err := e.Encode(b.Context(), request)
		require.NoError(b, err)
	}
}
