package segmenter_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// newValidVideo returns frames in decode order with x264's timestamps. Still periods have up to maxStep between frames.
func newValidVideo(random *rand.Rand, maxStep int64) (video []media.Sample) {
	step, bFrameCount := second/[]int64{1, 2, 5, 10, 30, 60}[random.IntN(6)], random.IntN(4)
	var times []int64
	for time, stillCount := int64(0), 0; time < modelTicks; stillCount-- {
		if times, time = append(times, time), time+step; maxStep > 0 && random.Int64N(5*second) < step {
			stillCount = 1 + random.IntN(4)
		}
		if stillCount > 0 && time < modelTicks-10*second {
			time += random.Int64N(maxStep - step)
		}
	}
	delay := min(bFrameCount, 2)
	addFrame := func(rank int, isKeyframe bool) {
		index := len(video) - delay
		video = append(video, mpegtstest.NewVideoFrame(times[rank], times[max(0, index)]+int64(min(0, index))*step, isKeyframe, 20))
	}
	for keyframeTime := int64(-modelTicks); len(video) < len(times); {
		first := len(video)
		if times[first]-keyframeTime >= 2*second {
			keyframeTime = times[first]
			addFrame(first, true)
			continue
		}
		last := first
		for last+1 < len(times) && last-first < bFrameCount && times[last+1]-keyframeTime < 8*second {
			last++
		}
		addFrame(last, false)
		for rank := first; rank < last; rank++ {
			addFrame(rank, false)
		}
	}
	return video
}

// startsLongRun reports whether a later frame is presented over 4 s before video[0], which may then be a lookahead frame.
func startsLongRun(video []media.Sample) bool {
	return video[0].PTS-slices.MinFunc(video, media.ComparePTS).PTS > 4*second
}

// The repairs must leave a stream alone whose timestamps are correct, however sparse its video is.
func TestValidStreamsKeepEveryFrameAndItsTime(t *testing.T) {
	t.Parallel()
	checkValidStreams(t, startsLongRun)
}

func TestValidStreamsKeepTheTimeOfLookaheadFrames(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "video, ", func(t *testing.T) { checkValidStreams(t, func([]media.Sample) bool { return false }) })
}

// checkValidStreams lets video[0] be presented early, with a copy at its own PTS, if mayMove reports true.
func checkValidStreams(t *testing.T, mayMove func(video []media.Sample) bool) {
	for seed := *firstSeed; seed < *firstSeed+5**seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 11))
			video := newValidVideo(random, random.Int64N(2)*39*second/10)
			type input struct {
				media.Sample
				sendTime int64
				isAudio  bool
			}
			var inputs []input
			delaysVideo, endPTS := random.IntN(2) == 0, int64(0)
			for index, frame := range video {
				sendTime := frame.DTS
				if endPTS = max(endPTS, frame.PTS); delaysVideo {
					sendTime = video[min(index+1, len(video)-1)].DTS
				}
				inputs = append(inputs, input{frame, sendTime, false})
			}
			groupTicks := 1 + random.Int64N(2)*random.Int64N(4*second/10)
			delay := []int64{0, random.Int64N(second / 2), -random.Int64N(second), -random.Int64N(15 * second)}[random.IntN(4)]
			audioCount := int(endPTS / mpegtstest.AudioFrameTicks)
			for index := range int64(audioCount) {
				pts := index * mpegtstest.AudioFrameTicks
				inputs = append(inputs, input{mpegtstest.NewAudioFrame(t, pts, 20), (pts/groupTicks+1)*groupTicks + delay, true})
			}
			slices.SortStableFunc(inputs, func(a, b input) int { return cmp.Compare(a.sendTime, b.sendTime) })
			checked := newCheckedSegmenter(t)
			for _, frame := range inputs {
				checked.now = media.ConvertToDuration(frame.sendTime)
				if frame.isAudio {
					require.NoError(t, checked.WriteAudio(frame.Sample))
				} else {
					require.NoError(t, checked.WriteVideo(frame.Sample))
				}
			}
			require.NoError(t, checked.Flush())

			description := fmt.Sprintf("%d frames, delaysVideo %v, audio delay %d", len(video), delaysVideo, delay)
			var maxStep int64
			for index, frame := range video[1:] {
				maxStep = max(maxStep, frame.DTS-video[index].DTS)
			}
			var pendingCopies []int64 // The input's PTS of lookahead frames.
			offset, videoIndex, audioIndex := checked.streams[0].Video[0].PTS, 0, 0
			for index, stream := range checked.streams {
				require.False(t, checked.segments[index].Discontinuity, description)
				if slices.ContainsFunc(stream.Video, isGenerated) {
					require.GreaterOrEqual(t, maxStep, int64(second/2), "repeated picture in a video without gaps, %s", description)
				}
				for _, frame := range stream.Video {
					if isGenerated(frame) {
						pendingCopies = slices.DeleteFunc(pendingCopies, func(pts int64) bool { return pts == frame.PTS-offset })
						continue
					}
					if expectedPTS := video[videoIndex].PTS; frame.PTS-offset < expectedPTS && mayMove(video[videoIndex:]) {
						pendingCopies = append(pendingCopies, expectedPTS)
					} else {
						require.Equal(t, expectedPTS, frame.PTS-offset, "video, %s", description)
					}
					videoIndex++
				}
				for _, frame := range stream.Audio {
					if len(frame.Data) > 20 { // Silence is shorter.
						require.Equal(t, int64(audioIndex)*mpegtstest.AudioFrameTicks, frame.PTS-offset, "audio, %s", description)
						audioIndex++
					}
				}
			}
			require.Empty(t, pendingCopies, "lookahead frames without a copy at their PTS, %s", description)
			require.Equal(t, len(video), videoIndex, description)
			require.Equal(t, audioCount, audioIndex, description)
		})
	}
}

func TestPTSIncreaseAfterAStreamEndsInsideARunOfBFrames(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for range 2 {
		for index, rank := range []int64{0, 4, 2, 1, 3, 8} {
			require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame((rank+2)*frameTicks, int64(index)*frameTicks, index == 0, 20)))
		}
		require.NoError(t, checked.Flush())
	}
	require.EqualValues(t, frameTicks, checked.streams[1].Video[0].PTS-checked.streams[0].Video[5].PTS)
}
