package segmenter_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// encodeVideo returns frameCount frames of x264 at 30 fps, with a keyframe every 2 s.
func encodeVideo(t *testing.T, frameCount int, options string) []media.Sample {
	stream, err := mpegts.Demux(mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf(
		"-f lavfi -i testsrc2=s=96x64:r=30 -frames:v %d -c:v libx264 -threads 1 -preset superfast -g 60 -sc_threshold 0 -b_strategy 0 %s -f mpegts -", frameCount, options)))
	require.NoError(t, err)
	return stream.Video
}

// sendVideo sends video with continuous audio, and returns the output's video.
func (c *checkedSegmenter) sendVideo(t *testing.T, video []media.Sample) (output []media.Sample) {
	audioPTS := video[0].PTS
	for _, frame := range video {
		for ; audioPTS < frame.DTS; audioPTS += mpegtstest.AudioFrameTicks {
			require.NoError(t, c.WriteAudio(mpegtstest.NewAudioFrame(t, audioPTS, 20)))
		}
		require.NoError(t, c.WriteVideo(frame))
	}
	require.NoError(t, c.Flush())
	for _, stream := range c.streams {
		output = append(output, stream.Video...)
	}
	return output
}

// See journal/bugs/lost-frames-repeat-a-pts.md.
func TestPartsKeepTheTimestampsOfFramesAroundALoss(t *testing.T) {
	t.Parallel()
	video := encodeVideo(t, 240, "-bf 3")
	for start := 121; start < 180; start++ {
		for _, count := range []int{3, 9, 14, 20, 26, 28, 30, 45} {
			t.Run(fmt.Sprint(count, " frames from ", start), func(t *testing.T) {
				input := slices.Delete(slices.Clone(video), start, start+count)
				output := newCheckedSegmenter(t).sendVideo(t, input)
				times := map[int64]bool{}
				for _, frame := range output {
					require.False(t, times[frame.PTS-output[0].PTS], "PTS %d is repeated", frame.PTS)
					times[frame.PTS-output[0].PTS] = true
				}
				for index, frame := range input {
					require.True(t, times[frame.PTS-input[0].PTS], "frame %d has moved", index)
				}
			})
		}
	}
}

// GStreamer's flvmux replaces the negative DTS of the first frames by 0. See journal/bugs/padding-inflates-frame-rate.md.
func TestPartsOfAStreamWithClampedFirstDTSHaveItsFrameRate(t *testing.T) {
	t.Parallel()
	video, checked := encodeVideo(t, 30, "-bf 3"), newCheckedSegmenter(t)
	for index, frame := range video {
		frame.DTS = max(frame.DTS, video[0].PTS)
		require.NoError(t, checked.WriteVideo(frame))
		require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, video[0].PTS+int64(2*index)*mpegtstest.AudioFrameTicks, 20)))
		require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, video[0].PTS+int64(2*index+1)*mpegtstest.AudioFrameTicks, 20)))
	}
	require.NotEmpty(t, checked.open.Parts)
	require.Equal(t, 30.0, checked.open.Info.FrameRate)
}

// listChecksums decodes video, and returns the checksum of each picture in the decoder's order.
func listChecksums(t *testing.T, video []media.Sample) (checksums []string) {
	data := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
	for line := range strings.Lines(string(mpegtstest.RunFFmpeg(t, data, "-threads 1 -f mpegts -i - -an -fps_mode passthrough -vf setpts=N/TB -f framecrc -"))) {
		if fields := strings.Fields(line); fields[0] == "0," {
			checksums = append(checksums, fields[5])
		}
	}
	return checksums
}

// See journal/bugs/part-exceeds-its-target.md.
func TestPartsOfSlowVideoWithBFramesStayWithinTheirTarget(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-bf 1", "-bf 3", "-bf 3 -b-pyramid none", "-bf 5"} {
		for _, slowStep := range []int64{20, 30, 40, 55} {
			t.Run(fmt.Sprint(options, ", steps of ", slowStep), func(t *testing.T) {
				t.Parallel()
				video := encodeVideo(t, 250, options)
				expected, firstDTS := listChecksums(t, video), video[0].DTS
				slowDown := func(ticks int64) int64 { // From frame 175 to 189, which includes a keyframe.
					return ticks + min(max(0, (ticks-firstDTS)/frameTicks-175), 14)*(slowStep-1)*frameTicks
				}
				for index, frame := range video {
					video[index].PTS, video[index].DTS = slowDown(frame.PTS), slowDown(frame.DTS)
				}
				checked := newCheckedSegmenter(t)
				output := checked.sendVideo(t, video)
				for _, segment := range checked.segments {
					require.NotEmpty(t, segment.Parts)
					for _, part := range segment.Parts {
						require.LessOrEqual(t, part.Duration, media.PartTargetDuration+time.Microsecond)
					}
				}
				checksums, offset := listChecksums(t, output), output[0].PTS-video[0].PTS
				require.Equal(t, len(output), len(checksums), "decoded frames")
				require.Equal(t, expected, slices.Compact(slices.Clone(checksums)))
				if slowStep > 30 { // The decoder returns the lookahead frames of a run of over 4 s later than their PTS.
					return
				}
				slices.SortFunc(video, media.ComparePTS)
				slices.SortFunc(output, media.ComparePTS)
				for index, frame := range output {
					rank, isOriginal := slices.BinarySearchFunc(video, media.Sample{PTS: frame.PTS - offset}, media.ComparePTS)
					if !isOriginal {
						rank--
					}
					require.Equal(t, expected[rank], checksums[index], "output frame %d should show picture %d", index, rank)
				}
			})
		}
	}
}

// See journal/bugs/part-exceeds-its-target.md.
func TestPartsOfSlowVideoHaveTheLeastDurationThatHLSRequires(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "duration of part", func(t *testing.T) {
		checked := newCheckedSegmenter(t)
		require.NoError(t, checked.writeVideo(0, 270, 60))
		for dts := int64(9 * second); dts < 12*second; dts += second / 3 {
			require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(dts, dts, false, 20)))
		}
		require.NoError(t, checked.Flush())
		parts := checked.segments[2].Parts
		for index, part := range parts[:len(parts)-1] {
			require.GreaterOrEqual(t, part.Duration, media.PartTargetDuration*85/100, "duration of part %d", index)
		}
	})
}

// See journal/bugs/rendition-repeats-a-pts.md.
func TestPartsHoldWholeRunsOfBFrames(t *testing.T) {
	for _, rate := range []float64{20, 23.976, 24, 25, 29.97, 30, 50, 60} {
		t.Run(fmt.Sprint(rate, " fps"), func(t *testing.T) {
			t.Parallel()
			// x264 ends a run at each frame of random brightness, so the runs have every length and phase.
			gopLength := int(math.Round(2 * rate))
			stream, err := mpegts.Demux(mpegtstest.RunFFmpeg(t, nil, fmt.Sprint("-f lavfi -i testsrc2=s=96x64:r=", rate, ",negate=enable=lt(random(0)\\,0.05) -frames:v ", 2*(600/gopLength)*gopLength,
				" -c:v libx264 -threads 1 -preset superfast -sc_threshold 0 -bf 3 -b-bias 30 -g ", gopLength, " -f mpegts -")))
			require.NoError(t, err)
			video := stream.Video
			checked := newCheckedSegmenter(t)
			output := checked.sendVideo(t, video)
			require.Len(t, output, len(video))
			for index, frame := range output {
				require.Equal(t, video[index].PTS-video[0].PTS, frame.PTS-output[0].PTS, "PTS of frame %d", index)
			}
			var highestPTS, expectedDTS int64
			for segmentIndex, segment := range checked.segments {
				require.InDelta(t, rate, segment.Info.FrameRate, 0.001, "segment %d", segmentIndex)
				require.InDelta(t, 4, segment.Info.Duration.Seconds(), 0.1, "segment %d", segmentIndex)
				require.NotEmpty(t, segment.Parts)
				for index, part := range segment.Parts {
					stream, err := mpegts.Demux(segment.Data[media.SumParts(segment.Parts[:index]).Size:][:part.Size])
					require.NoError(t, err)
					require.Greater(t, slices.MinFunc(stream.Video, media.ComparePTS).PTS, highestPTS, "part %d of segment %d starts inside a run", index, segmentIndex)
					if expectedDTS > 0 {
						require.InDelta(t, expectedDTS, stream.Video[0].DTS, 2, "hls.js moves part %d of segment %d", index, segmentIndex)
					}
					if expectedDTS = 0; len(stream.Video) > 1 {
						last := stream.Video[len(stream.Video)-2:]
						expectedDTS = 2*last[1].DTS - last[0].DTS
					}
					highestPTS = slices.MaxFunc(stream.Video, media.ComparePTS).PTS
					require.LessOrEqual(t, part.Duration, media.PartTargetDuration+time.Microsecond)
					require.True(t, index == len(segment.Parts)-1 || part.Duration >= media.PartTargetDuration*85/100, "part %d lasts %v", index, part.Duration)
				}
			}
		})
	}
}

func TestPartsOfTheLongestGOPsNeedNoDependentSegment(t *testing.T) {
	for gopLength := 109; gopLength <= 112; gopLength++ {
		t.Run(fmt.Sprint(gopLength), func(t *testing.T) {
			t.Parallel()
			checked := newCheckedSegmenter(t)
			checked.sendVideo(t, encodeVideo(t, 6*gopLength, fmt.Sprint("-r 25 -bf 3 -g ", gopLength)))
			for index, segment := range checked.segments {
				require.False(t, segment.Info.Dependent, "segment %d", index)
			}
		})
	}
}

// See journal/bugs/join-after-an-incomplete-run.md.
func TestPartsKeepIncreasingPTSAfterAStreamEndsInsideARunOfBFrames(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the next stream starts at PTS", func(t *testing.T) {
		video := encodeVideo(t, 60, "-bf 3")
		for frameCount := 10; frameCount < 40; frameCount++ {
			checked := newCheckedSegmenter(t)
			first := checked.sendVideo(t, video[:frameCount])
			firstPTS := checked.sendVideo(t, video[:9])[len(first)].PTS
			require.Greater(t, firstPTS, slices.MaxFunc(first, media.ComparePTS).PTS, "the next stream starts at PTS %d after %d frames", firstPTS, frameCount)
		}
	})
}
