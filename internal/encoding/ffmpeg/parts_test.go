package ffmpeg

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// testParts is a segment of 120 frames at 60 fps with audio, runs of three B-frames and a keyframe at frame 60, in parts.
type testParts struct {
	info    media.SegmentInfo
	outputs []media.Output
	parts   []encoder.SourcePart
	muxers  []encoder.PartMuxer
	data    []byte
	preroll [][]byte
}

// newTestParts cuts the source in decode order before each of boundaries.
func newTestParts(t testing.TB, boundaries ...int) *testParts {
	t.Helper()
	segment := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=60 -f lavfi -i sine=r=48000 -t 2 -vf "+numberedFrames+" -c:v libx264 -g 60 -sc_threshold 0 -b_strategy 0 -bf 3 -c:a aac -f mpegts -")
	return cutTestParts(t, segment, []media.Output{{Width: 32, Height: 18, FrameDivisor: 2, Bitrate: 300_000}, {Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 300_000}}, boundaries)
}

func cutTestParts(t testing.TB, segment []byte, outputs []media.Output, boundaries []int) *testParts {
	t.Helper()
	stream, err := mpegts.Demux(segment)
	require.NoError(t, err)
	p := &testParts{outputs: outputs}
	p.info, err = mpegts.Probe(segment)
	require.NoError(t, err)
	parameterSets, start := collectParameterSets(stream.Video[:1]), 0
	for index, end := range append(boundaries, len(stream.Video)) {
		video, audio := stream.Video[start:end], stream.Audio[len(stream.Audio)*start/len(stream.Video):len(stream.Audio)*end/len(stream.Video)]
		video[0].Data = insertUnits(video[0].Data, parameterSets)
		part := encoder.SourcePart{
			Index: index, Duration: time.Duration(float64(end-start) * float64(time.Second) / p.info.FrameRate), Frames: media.FrameRange{Start: start, End: end},
			Data: mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(int64(index), true), Video: video, Audio: audio}),
		}
		mux, frameCount, err := OpenPart(p.info, part)
		require.NoError(t, err)
		require.Equal(t, end-start, frameCount)
		p.parts, p.muxers, p.data, start = append(p.parts, part), append(p.muxers, mux), append(p.data, part.Data...), end
	}
	return p
}

func (p *testParts) describe(firstIndex, index, outputIndex int) encoder.PartDescription {
	return encoder.PartDescription{
		Description: encoder.Description{SourceSize: len(p.parts[index].Data), Info: p.info, Output: p.outputs[outputIndex]},
		FirstIndex:  firstIndex, Index: index, FirstFrame: p.parts[firstIndex].Frames.Start,
	}
}

// encode returns the worker's results of the parts from firstIndex on.
func (p *testParts) encode(t testing.TB, firstIndex int) (results [][][]byte) {
	parts := make(chan encoder.SourcePart, len(p.preroll)+len(p.parts))
	for _, data := range p.preroll {
		parts <- encoder.SourcePart{Index: encoder.PrerollIndex, Data: data}
	}
	for _, part := range p.parts {
		parts <- part
	}
	close(parts)
	require.NoError(t, newEncoder(t).EncodeParts(t.Context(), encoder.PartRequest{
		Info: p.info, Outputs: p.outputs, FirstIndex: firstIndex, Parts: parts,
		WritePart: func(part [][]byte, _ time.Duration) error {
			results = append(results, part)
			return nil
		},
	}))
	require.Len(t, results, len(p.parts)-firstIndex)
	return results
}

func TestPartsHaveTheSourcesPicturesTimestampsAndAudio(t *testing.T) {
	// The boundary 31 is inside a run of B-frames, and the last part has no frame of the first output.
	for firstIndex := range 4 {
		t.Run(fmt.Sprint("from part ", firstIndex), func(t *testing.T) {
			t.Parallel()
			p := newTestParts(t, 31, 60, 89, 119)
			source, err := mpegts.Demux(p.data)
			require.NoError(t, err)
			presented, results := slices.SortedFunc(slices.Values(source.Video), comparePTS), p.encode(t, firstIndex)
			for outputIndex, output := range p.outputs {
				var published []byte
				for offset, result := range results {
					part, err := p.muxers[firstIndex+offset](nil, p.describe(firstIndex, firstIndex+offset, outputIndex), result[outputIndex])
					require.NoError(t, err)
					if stream, err := mpegts.Demux(part); len(result[outputIndex]) > 0 {
						require.NoError(t, err)
						require.True(t, h264.HasParameterSet(stream.Video[0]))
					}
					published = append(published, part...)
				}
				stream, err := mpegts.Demux(published)
				require.NoError(t, err)
				require.Equal(t, source.Audio[len(source.Audio)*p.parts[firstIndex].Frames.Start/120:], stream.Audio)

				frames := output.SelectFrames(media.FrameRange{Start: p.parts[firstIndex].Frames.Start, End: 120})
				require.Len(t, stream.Video, frames.Count())
				var expectedNumbers []int
				for index, rank := range h264.RankByPTS(stream.Video) {
					expectedNumbers = append(expectedNumbers, (frames.Start+index)*output.FrameDivisor%25)
					require.Equal(t, presented[(frames.Start+rank)*output.FrameDivisor].PTS, stream.Video[index].PTS)
					sourceIndex := (frames.Start + index) * output.FrameDivisor
					for _, part := range p.parts[firstIndex:] { // A part starts at the DTS of the source's.
						if selected := output.SelectFrames(part.Frames); selected.Count() > 0 && selected.Start == frames.Start+index {
							sourceIndex = part.Frames.Start
						}
					}
					require.Equal(t, source.Video[sourceIndex].DTS, stream.Video[index].DTS)
				}
				require.Equal(t, expectedNumbers, decodeFrameNumbers(t, published))
			}
		})
	}
}

func TestPartsOfADependentSegmentAreDecodedAfterItsPreroll(t *testing.T) {
	for firstIndex := range 2 {
		t.Run(fmt.Sprint("from part ", firstIndex), func(t *testing.T) {
			t.Parallel()
			// The first three parts stand for two earlier segments, and the others start 25 frames after the keyframe.
			p := newTestParts(t, 29, 73, 85, 101)
			p.info.Dependent, p.info.Keyframes = true, media.Keyframes{}
			p.preroll, p.parts, p.muxers = [][]byte{slices.Concat(p.parts[0].Data, p.parts[1].Data), p.parts[2].Data}, p.parts[3:], nil
			for index := range p.parts {
				part := &p.parts[index]
				part.Index, part.Frames = index, media.FrameRange{Start: part.Frames.Start - 85, End: part.Frames.End - 85}
				mux, _, err := OpenPart(p.info, *part)
				require.NoError(t, err)
				p.muxers = append(p.muxers, mux)
			}
			results := p.encode(t, firstIndex)
			for outputIndex, output := range p.outputs {
				var published []byte
				for offset, result := range results {
					var err error
					published, err = p.muxers[firstIndex+offset](published, p.describe(firstIndex, firstIndex+offset, outputIndex), result[outputIndex])
					require.NoError(t, err)
				}
				var expectedNumbers []int
				for index := p.parts[firstIndex].Frames.Start; index < 120-85; index += output.FrameDivisor {
					expectedNumbers = append(expectedNumbers, (85+index)%25)
				}
				require.Equal(t, expectedNumbers, decodeFrameNumbers(t, published))
			}
		})
	}
}

func TestInvalidPartsAreRefused(t *testing.T) {
	t.Parallel()
	p := newTestParts(t, 29, 58, 89)
	results := p.encode(t, 0)
	shifted := slices.Clone(results[1][1])
	mpegts.ShiftTimestamps(shifted, 6*media.TicksPerSecond)
	for expected, test := range map[string]struct {
		firstIndex, index int
		result            []byte
	}{
		"result has size 32x18":      {index: 1, result: results[1][0]},
		"has 31 frames, expected 29": {index: 1, result: results[2][1]},
		"start with a keyframe":      {firstIndex: 1, index: 1, result: results[1][1]},
		"has PTS":                    {index: 1, result: shifted},
		"no PAT":                     {index: 1},
	} {
		_, err := p.muxers[test.index](nil, p.describe(test.firstIndex, test.index, 1), test.result)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzMuxPart takes the bytes that a worker chooses. No HTTP handler surrounds the call, so a panic would end the server.
func FuzzMuxPart(f *testing.F) {
	p := newTestParts(f, 4, 8)
	results := p.encode(f, 0)
	f.Add(results[0][1], false)
	f.Add(results[1][1], true)
	f.Fuzz(func(t *testing.T, result []byte, isSecond bool) {
		index := map[bool]int{true: 1}[isSecond]
		if part, err := p.muxers[index](nil, p.describe(0, index, 1), result); err == nil {
			require.NotEmpty(t, part)
		}
	})
}

func TestVerifierJudgesThePartsOfAStream(t *testing.T) {
	t.Parallel()
	p := newTestParts(t, 31, 60, 89)
	verify := func(firstIndex, pictureIndex int) error {
		sample := encoder.Sample{Description: p.describe(firstIndex, firstIndex, 1).Description, Seed: 3}
		for offset, result := range p.encode(t, firstIndex) {
			var err error
			sample.Result, err = p.muxers[firstIndex+offset](sample.Result, p.describe(firstIndex, firstIndex+offset, 1), result[1])
			require.NoError(t, err)
		}
		// A source from another index has other pictures.
		for _, part := range p.parts[pictureIndex:][:len(p.parts)-firstIndex] {
			sample.Source, sample.PartSizes = append(sample.Source, part.Data...), append(sample.PartSizes, len(part.Data))
		}
		if pictureIndex > 0 {
			sample.Preroll = [][]byte{p.data[:len(p.data)-len(sample.Source)]}
		}
		sample.SourceSize, sample.Info.Keyframes, sample.Info.FrameCount = len(sample.Source), media.Keyframes{}, 120-p.parts[firstIndex].Frames.Start
		sample.Info.Duration = time.Duration(sample.Info.FrameCount) * time.Second / 60
		return newEncoder(t).Verify(t.Context(), sample)
	}
	require.NoError(t, verify(0, 0))
	require.NoError(t, verify(3, 3))
	require.ErrorIs(t, verify(3, 0), encoder.ErrWrongPictures)
	require.ErrorContains(t, verify(1, 1), "inside a run of B-frames")
}
