package ffmpeg

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// newPacedParts returns parts of 0.5 s with the given numbers of frames, leased at the first. graph yields 30 fps.
func newPacedParts(t *testing.T, graph string, bFrameCount int, frameCounts []int, outputs ...media.Output) *testParts {
	var boundaries []int
	var times []int64
	for index, count := range frameCounts {
		for offset := range count {
			times = append(times, int64(index+1)*media.TicksPerSecond/2+int64(offset*media.TicksPerSecond/2/count))
		}
		boundaries = append(boundaries, len(times))
	}
	source, err := mpegts.Demux(runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i %s -f lavfi -i anullsrc=r=48000 -shortest -frames:v %d -pix_fmt yuv420p "+
		"-c:v libx264 -preset veryfast -threads 1 -g 60 -sc_threshold 0 -b_strategy 0 -bf %d -c:a aac -f mpegts -", graph, len(times), bFrameCount)))
	require.NoError(t, err)
	for range 2 {
		times = append(times, times[len(times)-1]+media.TicksPerSecond/30)
	}
	firstDTS := source.Video[0].DTS
	for index := range source.Video {
		frame := &source.Video[index]
		frame.PTS, frame.DTS = times[(frame.PTS-firstDTS)/(media.TicksPerSecond/30)]+media.TicksPerSecond/10, times[index]
	}
	p := cutTestParts(t, mpegts.Mux(nil, source), outputs, boundaries[:len(boundaries)-1])
	p.info.FrameRate = float64(2 * frameCounts[0])
	for index := range p.parts {
		p.parts[index].Duration = time.Second / 2
		p.muxers[index], _, err = OpenPart(p.info, p.parts[index])
		require.NoError(t, err)
	}
	return p
}

// requireTimelyParts sends each part only after the result of the part three before it, which has reached its deadline by then.
func (p *testParts) requireTimelyParts(t *testing.T, timeout time.Duration) {
	var resultCount atomic.Int64
	var results [][][]byte
	parts, done, e := make(chan encoder.SourcePart, len(p.parts)), make(chan error, 1), newEncoder(t)
	go func() {
		done <- e.EncodeParts(t.Context(), encoder.PartRequest{Info: p.info, Outputs: p.outputs, Parts: parts, WritePart: func(part [][]byte, _ time.Duration) error {
			results = append(results, part)
			resultCount.Add(1)
			return nil
		}})
	}()
	for index, part := range p.parts {
		testenv.WaitUntil(t, timeout, fmt.Sprint("the result of part ", index-3), func() bool { return int(resultCount.Load()) > index-3 || len(done) > 0 })
		parts <- part
	}
	close(parts)
	require.NoError(t, <-done)
	p.requireSourcePictures(t, results)
}

// requireSourcePictures publishes the results of all parts, and compares them with the source.
func (p *testParts) requireSourcePictures(t *testing.T, results [][][]byte) {
	source, err := mpegts.Demux(p.data)
	require.NoError(t, err)
	presented := slices.SortedFunc(slices.Values(source.Video), comparePTS)
	for outputIndex, output := range p.outputs {
		var published []byte
		for index, result := range results {
			published, err = p.muxers[index](published, p.describe(0, index, outputIndex), result[outputIndex])
			require.NoError(t, err, "part %d", index)
		}
		stream, err := mpegts.Demux(published)
		require.NoError(t, err)
		require.Len(t, stream.Video, output.SelectFrames(media.FrameRange{End: len(presented)}).Count())
		for index, frame := range slices.SortedFunc(slices.Values(stream.Video), comparePTS) {
			require.Equal(t, presented[index*output.FrameDivisor].PTS, frame.PTS, "frame %d", index)
		}
		sample := encoder.Sample{Description: encoder.Description{SourceSize: len(p.data), Info: p.info, Output: output}, Source: p.data, Result: published}
		if output.FrameDivisor == 1 {
			require.Less(t, measureLargestDifference(t, sample), float64(maxDifference))
		}
	}
}

const movingCard = "testsrc2=s=320x180:r=30"

// See journal/bugs/slow-video-misses-part-deadlines.md.
func TestPartNeedsOnlyTwoLaterPartsAtALowFrameRate(t *testing.T) {
	count := 5
	if testenv.GetResidentEncoder() == "" { // The FFmpeg program's demuxer and parser hold frames too.
		count = 6
	}
	slow := slices.Repeat([]int{count}, 6)
	for name, test := range map[string]struct {
		bFrameCount int
		frameCounts []int
	}{
		"slow with B-frames":           {3, slow},
		"14 fps with B-frames":         {3, slices.Repeat([]int{7}, 6)},
		"4 fps":                        {0, []int{2, 2, 2, 2, 2, 2, 2, 2}},
		"30 to 4 fps":                  {0, []int{15, 15, 2, 2, 2, 2, 2, 2}},
		"30 fps to slow with B-frames": {3, append([]int{15, 15}, slow...)},
		"irregular":                    {0, []int{2, 15, 2, 2, 30, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newPacedParts(t, movingCard, test.bFrameCount, test.frameCounts, lowestOutput).requireTimelyParts(t, 20*time.Second)
		})
	}
}

// The decoder returns a picture only after the next run of B-frames has started, and ranking that run takes another.
func TestPartNeedsOnlyTwoLaterPartsAtFourFPSWithBFrames(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the result of part", func(t *testing.T) {
		newPacedParts(t, movingCard, 3, slices.Repeat([]int{2}, 8), lowestOutput).requireTimelyParts(t, 3*time.Second)
	})
}

func TestStreamWithASlowFirstPartKeepsItsBitrateWhenTheMotionResumes(t *testing.T) {
	t.Parallel()
	p := newPacedParts(t, movingCard+",noise=alls=30:allf=t", 3, []int{2, 15, 15, 15, 15, 15, 15, 15}, lowestOutput)
	size := 0
	for index, results := range p.encode(t, 0) {
		_, err := p.muxers[index](nil, p.describe(0, index, 0), results[0])
		require.NoError(t, err, "a server accepts part %d", index)
		stream, err := mpegts.Demux(results[0])
		require.NoError(t, err)
		size += sumSizes(stream.Video)
	}
	require.Less(t, 8*size/4, lowestOutput.Bitrate*3/2)
}

// A successor may start at a keyframe, inside a GOP, or with the last frame, which an output with a divisor omits.
func TestSuccessorKeepsEveryFrameOfEachOutput(t *testing.T) {
	halfRate := media.Output{Width: 128, Height: 72, FrameDivisor: 2, Bitrate: 230_000}
	for _, frameCounts := range [][]int{{30, 23, 7, 1}, {30, 30, 1, 2, 30}, {15, 7, 9, 1}, {14, 15, 2, 1}} {
		for _, bFrameCount := range []int{0, 3} {
			t.Run(fmt.Sprint(frameCounts, bFrameCount), func(t *testing.T) {
				t.Parallel()
				p := newPacedParts(t, movingCard, bFrameCount, frameCounts, halfRate, lowestOutput)
				p.requireSourcePictures(t, p.encode(t, 0))
			})
		}
	}
}
