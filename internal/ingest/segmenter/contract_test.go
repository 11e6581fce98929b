package segmenter_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const maxTrackSkew = 10 * second

// captureTracks returns correctly stamped tracks, each with random gaps. Some are stalls of both, of up to maxStallTicks.
func captureTracks(random *rand.Rand, maxStallTicks int64) (video, audio []modelFrame) {
	const endTicks = 90 * second
	var gaps [3][][2]int64 // Of the audio, the video and both.
	for time := 1 + random.Int64N(10*second); time < endTicks; time += second/10 + random.Int64N(second<<random.IntN(5)) {
		tracks := random.IntN(3)
		end := time + random.Int64N([]int64{9 * second, 25 * second, maxStallTicks}[tracks]>>random.IntN(3))
		gaps[tracks], time = append(gaps[tracks], [2]int64{time, end}), end+second/5
	}
	isCaptured := func(track int, time int64) bool {
		return !slices.ContainsFunc(slices.Concat(gaps[track], gaps[2]), func(gap [2]int64) bool { return time > gap[0] && time < gap[1] })
	}
	frameRate := []int64{5, 10, 25, 30, 60}[random.IntN(5)]
	gopLength := 1 + random.Int64N(2*frameRate)
	for time := int64(0); time < endTicks; time += second / frameRate {
		if isCaptured(1, time) {
			video = append(video, modelFrame{captureTime: time, isKeyframe: int64(len(video))%gopLength == 0})
		}
	}
	for time := int64(0); time < endTicks; time += mpegtstest.AudioFrameTicks {
		if isCaptured(0, time) {
			audio = append(audio, modelFrame{isAudio: true, captureTime: time})
		}
	}
	return video, audio
}

// interleaveTracks sends the tracks in random runs. No frame follows one of the other track that is over maxSkew later.
func interleaveTracks(random *rand.Rand, maxSkew int64, tracks [2][]modelFrame) (frames []modelFrame) {
	for len(tracks[0])+len(tracks[1]) > 0 {
		index := random.IntN(2)
		own, other := &tracks[index], tracks[1-index]
		for count := 1 + random.IntN(1<<random.IntN(10)); count > 0 && len(*own) > 0; count-- {
			if len(other) > 0 && (*own)[0].captureTime > other[0].captureTime+maxSkew {
				break
			}
			frame := (*own)[0]
			frame.sendTime = int64(len(frames))
			frames, *own = append(frames, frame), (*own)[1:]
		}
	}
	return frames
}

// listOffsets returns the distinct offsets of the frames of both tracks, in the order of their capture.
func listOffsets(audio, video []outputFrame) (offsets []int64) {
	for _, frame := range slices.SortedStableFunc(slices.Values(slices.Concat(audio, video)), func(a, b outputFrame) int { return cmp.Compare(a.captureTime, b.captureTime) }) {
		offsets = append(offsets, frame.delay)
	}
	const muxTolerance = second / 500 // Of the frames in one PES packet.
	return slices.CompactFunc(offsets, func(a, b int64) bool { return max(a-b, b-a) <= muxTolerance })
}

func countJumps(frames []modelFrame) (count int) {
	frames = slices.SortedFunc(slices.Values(frames), func(a, b modelFrame) int { return cmp.Compare(a.captureTime, b.captureTime) })
	for index, frame := range frames[1:] {
		if frame.captureTime-frames[index].captureTime > 9*second/10 {
			count++
		}
	}
	return count
}

// The offset changes only across a gap of over 1 s in both tracks, and then for both.
func TestCorrectlyStampedStreamKeepsEveryFrameWithOneOffset(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+10**seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 37))
			sentVideo, sentAudio := captureTracks(random, []int64{3 * second, 30 * second}[random.IntN(2)])
			maxSkew := []int64{0, second, random.Int64N(maxTrackSkew), maxTrackSkew - second/10}[random.IntN(4)]
			frames, startTicks := interleaveTracks(random, maxSkew, [2][]modelFrame{sentVideo, sentAudio}), media.TimestampMask-random.Int64N(180*second)
			for index := range frames {
				frames[index].step = startTicks
			}
			audio, video := publishModel(t, frames)
			require.Equal(t, len(sentVideo), len(video), "video frame count, skew of %d ticks", maxSkew)
			require.Equal(t, len(sentAudio), len(audio), "audio frame count, skew of %d ticks", maxSkew)
			require.LessOrEqual(t, len(listOffsets(audio, video)), 1+countJumps(frames), "offsets %v, skew of %d ticks", listOffsets(audio, video), maxSkew)
		})
	}
}

// sendInRealTime returns the longest time for which a segment after the first was held beyond the end of its media.
func sendInRealTime(t *testing.T, frames []modelFrame) (checked *checkedSegmenter, maxHold time.Duration) {
	checked = newCheckedSegmenter(t)
	return checked.sendModel(t, frames, func(frame modelFrame) {
		checked.now = media.ConvertToDuration(frame.sendTime)
		var listed time.Duration
		for _, segment := range checked.segments {
			listed += segment.Info.Duration
		}
		if listed > 0 {
			maxHold = max(maxHold, checked.now-listed-media.TargetDuration)
		}
	}), maxHold
}

func requireIntactFrames(t *testing.T, checked *checkedSegmenter, frames []modelFrame) {
	audio, video := checked.listModelFrames()
	require.Equal(t, len(frames), len(audio)+len(video), "frame count")
	require.Len(t, listOffsets(audio, video), 1)
}

func TestSegmentsContinueThroughAnAudioDropout(t *testing.T) {
	t.Parallel()
	for start := int64(12 * second); start < 16*second; start += second / 3 {
		frames := dropAudio(newStalledModel(30, second/5, false, false), start, start+15*second)
		checked, maxHold := sendInRealTime(t, frames)
		requireIntactFrames(t, checked, frames)
		require.LessOrEqual(t, maxHold, 2300*time.Millisecond, "dropout from %d", start)
	}
}

// Until such audio arrives, the stream equals one with a dropout, whose segments must continue.
func TestWithheldAudioIsDroppedOnlyFromPublishedSegments(t *testing.T) {
	t.Parallel()
	const timeout = 2 * second
	for _, holdTicks := range []int64{timeout - second/10, 3 * second, 6 * second, 9 * second} {
		for start := int64(12 * second); start < 16*second; start += second / 3 {
			frames := newStalledModel(30, 0, false, false)
			for index, frame := range frames {
				if frame.isAudio && frame.captureTime >= start {
					frames[index].sendTime = max(frame.sendTime, start+holdTicks)
				}
			}
			checked, maxHold := sendInRealTime(t, frames)
			audio, video := checked.listModelFrames()
			require.Len(t, listOffsets(audio, video), 1)
			require.LessOrEqual(t, maxHold, 2300*time.Millisecond)
			// Each segment that ends before this time has been published when the audio returns.
			publishedEnd := start
			if holdTicks > timeout {
				publishedEnd = max(start, (start+holdTicks-second/2)/(4*second)*(4*second))
			}
			require.LessOrEqual(t, int64(len(frames)-len(audio)-len(video)), (publishedEnd-start+mpegtstest.AudioFrameTicks-1)/mpegtstest.AudioFrameTicks,
				"lost frames, %d ticks withheld from %d", holdTicks, start)
		}
	}
}

func TestSegmentsContinueThroughAStillScreen(t *testing.T) {
	t.Parallel()
	for start := int64(8 * second); start < 12*second; start += second / 3 {
		frames := newStalledModel(30, 0, false, false, [2]int64{start, start + 25*second})
		checked, maxHold := sendInRealTime(t, frames)
		requireIntactFrames(t, checked, frames)
		require.LessOrEqual(t, maxHold, 4100*time.Millisecond, "still screen from %d", start)
		require.True(t, checked.segments[len(checked.segments)-1].HasVideoPause)
	}
}

func TestConstantlyLateTrackIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, audioDelay := range []int64{-9 * second, 3 * second, 9 * second} {
		frames := newStalledModel(30, audioDelay, false, false)
		checked, _ := sendInRealTime(t, frames)
		requireIntactFrames(t, checked, frames)
		require.Zero(t, checked.segments[len(checked.segments)-1].Irregularities)
	}
}

// An encoder holds its last frames before a still screen until it gets another.
func TestFramesThatArriveAfterTheirStillScreenAreKept(t *testing.T) {
	t.Parallel()
	frames := newStalledModel(30, 0, false, false, [2]int64{10 * second, 30 * second})
	for index, frame := range frames {
		if !frame.isAudio && frame.captureTime > 9*second {
			frames[index].sendTime = max(frame.sendTime, 30*second)
		}
	}
	checked, _ := sendInRealTime(t, frames)
	audio, video := checked.listModelFrames()
	require.Equal(t, len(frames), len(audio)+len(video))
	require.True(t, slices.IsSortedFunc(video, func(a, b outputFrame) int { return cmp.Compare(a.captureTime+a.delay, b.captureTime+b.delay) }))
	timely := slices.DeleteFunc(video, func(frame outputFrame) bool { return frame.captureTime > 9*second && frame.captureTime < 30*second })
	require.Len(t, listOffsets(audio, timely), 1)
}

func TestAudioThatFallsOver10SecondsBehindIsRealigned(t *testing.T) {
	t.Parallel()
	frames := newStalledModel(30, 0, false, false)
	for index, frame := range frames {
		if !frame.isAudio { // Each jump alone is followed.
			frames[index].step = 4 * second * min(3, frame.captureTime/(5*second)) * 9 / 10
		}
	}
	require.InDelta(t, 0, measureSyncError(t, frames), second/10)
}
