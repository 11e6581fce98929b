package ffmpeg

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// A successor's stream, or a fallback, can follow any part. See journal/bugs/resumed-stream-loses-a-frame.md.
func TestEachPartHasExactlyItsOwnPictures(t *testing.T) {
	for firstIndex := range 3 {
		t.Run(fmt.Sprint("from part ", firstIndex), func(t *testing.T) {
			t.Parallel()
			p := newTestParts(t, 13, 28, 43, 60, 74, 89, 106)
			source, err := mpegts.Demux(p.data)
			require.NoError(t, err)
			presented := slices.SortedFunc(slices.Values(source.Video), comparePTS)
			for offset, results := range p.encode(t, firstIndex) {
				for outputIndex, output := range p.outputs {
					stream, err := mpegts.Demux(results[outputIndex])
					require.NoError(t, err)
					var expected, actual []int64
					for index, frame := range slices.SortedFunc(slices.Values(stream.Video), comparePTS) {
						rank := (output.SelectFrames(p.parts[firstIndex+offset].Frames).Start + index) * output.FrameDivisor
						expected, actual = append(expected, presented[rank].PTS), append(actual, frame.PTS)
					}
					require.Equal(t, expected, actual, "part %d of output %d", firstIndex+offset, outputIndex)
				}
			}
		})
	}
}

// newLimitedParts has 4 s at 30 fps in parts of 0.5 s, and one output whose bitrate the source's has lowered.
func newLimitedParts(t *testing.T, input string, output media.Output) *testParts {
	segment := runFFmpeg(t, nil, "-f lavfi -i "+input+" -f lavfi -i anullsrc=r=48000 -t 4 -r 30 -pix_fmt yuv420p -c:v libx264 -preset veryfast -threads 1 -g 60 -bf 0 -sc_threshold 0 -c:a aac -f mpegts -")
	p := cutTestParts(t, segment, []media.Output{output}, []int{15, 30, 45, 60, 75, 90, 105})
	p.outputs[0] = output.LimitBitrate(p.info.Format, 8*p.info.VideoSize/4)
	return p
}

// publishStream leases a stream with only its first part, and returns what a server publishes of the first output.
func (p *testParts) publishStream(t *testing.T) encoder.Sample {
	sample, leased := encoder.Sample{Description: encoder.Description{SourceSize: len(p.data), Info: p.info, Output: p.outputs[0]}, Source: p.data}, *p
	leased.info.Duration, leased.info.FrameCount, leased.info.VideoSize = time.Second/2, p.parts[0].Frames.Count(), len(p.parts[0].Data)
	for index, results := range leased.encode(t, 0) {
		var err error
		sample.Result, err = p.muxers[index](sample.Result, leased.describe(0, index, 0), results[0])
		require.NoError(t, err, "part %d", index)
		sample.PartSizes = append(sample.PartSizes, len(p.parts[index].Data))
	}
	return sample
}

// measureLargestDifference compares every frame of a result with the source.
func measureLargestDifference(t *testing.T, sample encoder.Sample) float64 {
	e, frames := newEncoder(t), media.FrameRange{End: sample.Info.FrameCount}
	source, err := openSource(sample.Description, nil, sample.Source)
	require.NoError(t, err)
	expected, err := e.decodeThumbnails(t.Context(), source, frames, sample.Output)
	require.NoError(t, err)
	differences, err := e.compareResult(t.Context(), sample.Result, frames.Count(), frames, expected)
	require.NoError(t, err)
	return findLargestDifference(differences)
}

const stillCard = "testsrc=s=640x360,format=yuv420p,trim=end_frame=1,loop=-1:1,setpts=N/30/TB"

var lowestOutput = media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000}

// See journal/bugs/still-picture-is-coarse-in-parts.md.
func TestStreamOfAStillPictureStaysCloseToItsSource(t *testing.T) {
	t.Parallel()
	require.Less(t, measureLargestDifference(t, newLimitedParts(t, stillCard, lowestOutput).publishStream(t)), float64(maxDifference))
}

// The first part decides the rate control, and the server refuses a part above its limit.
func TestStreamWhoseStillPictureTurnsIntoNoiseStaysWithinTheSizeLimit(t *testing.T) {
	for _, bitrate := range []int{20_000, 90_000, 230_000, 630_000} {
		t.Run(fmt.Sprint(bitrate), func(t *testing.T) {
			t.Parallel()
			p := newLimitedParts(t, stillCard+",noise=alls=60:allf=t:enable=gte(n\\,90)", lowestOutput)
			p.outputs[0].Bitrate = bitrate
			p.publishStream(t)
		})
	}
}

// A stream knows only its first part, or with release 0.4.0 nothing, and so can be coarser than the verifier's whole encode.
// See journal/bugs/stream-check-uses-other-settings.md.
func TestVerifierAccusesNoStreamThatLackedHints(t *testing.T) {
	t.Parallel()
	p := newLimitedParts(t, `color=s=160x96:r=30,format=gray,geq=lum=40+160*mod(floor(X/10)\,2)`, media.Output{Width: 160, Height: 90, FrameDivisor: 1})
	p.outputs[0].Bitrate = 12_000
	source, err := mpegts.Demux(p.data)
	require.NoError(t, err)
	frames, result := make(chan media.Sample, len(source.Video)), mpegts.Stream{Layout: mpegts.NewLayout(0, false)}
	for _, frame := range source.Video {
		frames <- frame
	}
	close(frames)
	require.NoError(t, newEncoder(t).EncodeStream(t.Context(), encoder.StreamRequest{
		Format: p.info.Format, Outputs: p.outputs, IsLowDelay: true, FollowsKeyframes: true, Frames: frames,
		WriteFrame: func(_ int, frame media.Sample) error {
			result.Video = append(result.Video, frame)
			return nil
		},
	}))
	sample := p.publishStream(t)
	sample.Result = mpegts.Mux(nil, result)
	require.Greater(t, measureLargestDifference(t, sample), float64(maxDifference), "the stream is not coarse")
	for _, sample.Seed = range []uint64{0, 62} {
		require.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, "seed %d", sample.Seed)
	}
}
