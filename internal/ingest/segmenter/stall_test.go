package segmenter_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// checkStalledStream requires the audio of a valid stream to be kept, and each frame of it to play with its picture.
// The frames are sent as a backlog, and in real time, where a track can time out.
func checkStalledStream(t *testing.T, frames []modelFrame, maxLostTicks int64, description string) {
	paced, _ := sendInRealTime(t, frames)
	checkAudio(t, paced, frames, maxLostTicks, description+", in real time")
	checkAudio(t, sendModel(t, frames), frames, maxLostTicks, description)
}

func checkAudio(t *testing.T, checked *checkedSegmenter, frames []modelFrame, maxLostTicks int64, description string) {
	audio, video := checked.listModelFrames()
	var wrongCount, lostCount int
	for _, frame := range frames {
		if frame.isAudio {
			lostCount++
		}
	}
	for _, frame := range audio {
		index, _ := slices.BinarySearchFunc(video, frame.captureTime, func(f outputFrame, time int64) int { return cmp.Compare(f.captureTime, time) })
		if lostCount--; !slices.ContainsFunc(video[max(0, index-1):min(index+1, len(video))], func(f outputFrame) bool { return max(f.delay-frame.delay, frame.delay-f.delay) <= frameTicks }) {
			wrongCount++
		}
	}
	assert.True(t, wrongCount == 0 && int64(lostCount)*mpegtstest.AudioFrameTicks <= maxLostTicks, "%s: %d audio frames are out of sync, and %d are lost", description, wrongCount, lostCount)
}

// newStalledModel omits the intervals from the video, and with stallsAudio from the audio too.
func newStalledModel(frameRate, audioDelay int64, delaysVideo, stallsAudio bool, intervals ...[2]int64) (frames []modelFrame) {
	isOmitted := func(time int64) bool {
		return slices.ContainsFunc(intervals, func(interval [2]int64) bool { return time > interval[0] && time < interval[1] })
	}
	for time := int64(0); time < modelTicks; time += second / frameRate {
		if count := len(frames); !isOmitted(time) {
			if delaysVideo && count > 0 {
				frames[count-1].sendTime = time
			}
			frames = append(frames, modelFrame{captureTime: time, sendTime: time, isKeyframe: int64(count)%(2*frameRate) == 0})
		}
	}
	for time := int64(0); time < modelTicks-second; time += mpegtstest.AudioFrameTicks {
		if !stallsAudio || !isOmitted(time) {
			frames = append(frames, modelFrame{isAudio: true, captureTime: time, sendTime: time + audioDelay})
		}
	}
	return frames
}

// MPEG-TS reveals the first frame only with the second, so the audio of a still picture precedes it.
func TestStreamThatStartsOnAStillPictureStaysInSync(t *testing.T) {
	t.Parallel()
	for stillTicks := int64(second / 2); stillTicks < 7*second; stillTicks += 7 * second / 10 {
		for _, audioDelay := range []int64{-second / 2, 0, second / 10, second / 2} {
			frames := newStalledModel(30, audioDelay, true, false, [2]int64{0, stillTicks})
			checkStalledStream(t, frames, 0, fmt.Sprintf("still picture of %d ticks, audio delay %d", stillTicks, audioDelay))
		}
	}
}

func TestRepeatedStallsOfBothTracksStayInSync(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+5**seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 13))
		frameRate, audioDelay, delaysVideo := []int64{5, 10, 30}[random.IntN(3)], random.Int64N(2)*(random.Int64N(second/2)-second/10), random.IntN(2) == 0
		var stalls [][2]int64
		for time := 5*second + random.Int64N(4*second); len(stalls) < 2; {
			end := time + random.Int64N(6*second)
			stalls, time = append(stalls, [2]int64{time, end}), end+second/4+random.Int64N(3*second)
		}
		frames := newStalledModel(frameRate, audioDelay, delaysVideo, true, stalls...)
		checkStalledStream(t, frames, 0, fmt.Sprintf("seed %d, %d fps, delay %d %v, stalls %v", seed, frameRate, audioDelay, delaysVideo, stalls))
	}
}

func TestVideoLossAfterAStallKeepsItsAudio(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 19))
		frameRate, audioDelay, delaysVideo := []int64{5, 10, 30}[random.IntN(3)], random.Int64N(2)*(random.Int64N(second/2)-second/10), random.IntN(2) == 0
		stall := [2]int64{5*second + random.Int64N(4*second)}
		stall[1] = stall[0] + random.Int64N(6*second)
		loss := [2]int64{stall[1] + second/4 + random.Int64N(2*second)}
		loss[1] = loss[0] + second + random.Int64N(5*second/2)
		video := slices.DeleteFunc(newStalledModel(frameRate, audioDelay, delaysVideo, true, stall, loss), func(f modelFrame) bool { return f.isAudio })
		audio := slices.DeleteFunc(newStalledModel(frameRate, audioDelay, delaysVideo, true, stall), func(f modelFrame) bool { return !f.isAudio })
		checkStalledStream(t, append(video, audio...), 0, fmt.Sprintf("seed %d, %d fps, delay %d %v, stall %v, loss %v", seed, frameRate, audioDelay, delaysVideo, stall, loss))
	}
}

func dropAudio(frames []modelFrame, start, end int64) []modelFrame {
	return slices.DeleteFunc(frames, func(f modelFrame) bool { return f.isAudio && f.captureTime > start && f.captureTime < end })
}

// The audio resumes in the segment that ends at 16 s, but arrives after the video of that time.
func TestLateAudioAfterADropoutIsKept(t *testing.T) {
	t.Parallel()
	for _, audioDelay := range []int64{second / 2, 9 * second / 10} {
		frames := dropAudio(newStalledModel(30, audioDelay, false, false), 13*second, 158*second/10)
		checkStalledStream(t, frames, 0, fmt.Sprint("audio delay ", audioDelay))
	}
}

// Both tracks stall for 1.5 s, and the video then waits for its next keyframe.
func checkEarlierReturnOfAudio(t *testing.T, gapTicks int64, delaysVideo bool) {
	frames := dropAudio(newStalledModel(30, 0, delaysVideo, false, [2]int64{faultTicks, faultTicks + gapTicks}), faultTicks, faultTicks+3*second/2)
	checkStalledStream(t, frames, 0, fmt.Sprintf("gap of %d ticks, delaysVideo %v", gapTicks, delaysVideo))
}

func TestAudioThatReturnsBeforeTheVideoIsKept(t *testing.T) {
	t.Parallel()
	for _, gapTicks := range []int64{22 * second / 10, 38 * second / 10} {
		checkEarlierReturnOfAudio(t, gapTicks, false)
		checkEarlierReturnOfAudio(t, gapTicks, true)
	}
}

func TestAudioThatReturnsDuringALongPauseIsKept(t *testing.T) {
	t.Parallel()
	for _, gapTicks := range []int64{5 * second, 9 * second} {
		checkEarlierReturnOfAudio(t, gapTicks, false)
		checkEarlierReturnOfAudio(t, gapTicks, true)
	}
}

// No step shows the dropout when the video returns.
func TestAudioThatStopsInALongPauseAndReturnsAfterItIsKept(t *testing.T) {
	t.Parallel()
	const pauseEnd = faultTicks + 9*second
	for _, returnDelay := range []int64{second / 10, 3 * second / 2, 4 * second} {
		for _, delaysVideo := range []bool{false, true} {
			frames := dropAudio(newStalledModel(30, 0, delaysVideo, false, [2]int64{faultTicks, pauseEnd}), faultTicks+7*second/2, pauseEnd+returnDelay)
			checkStalledStream(t, frames, 0, fmt.Sprintf("return after %d ticks, delaysVideo %v", returnDelay, delaysVideo))
		}
	}
}

func checkStoppedAudioAfterVideoGap(t *testing.T, gapEnd int64) {
	const pauseEnd = faultTicks + 9*second
	for _, delaysVideo := range []bool{false, true} {
		frames := newStalledModel(30, 0, delaysVideo, false, [2]int64{gapEnd - second, gapEnd}, [2]int64{faultTicks, pauseEnd})
		checkStalledStream(t, dropAudio(frames, faultTicks+7*second/2, pauseEnd+second), 0, fmt.Sprintf("gap ends at %d, delaysVideo %v", gapEnd, delaysVideo))
	}
}

func TestAudioThatStopsInALongPauseSoonAfterAnotherGapIsKept(t *testing.T) {
	t.Parallel()
	for _, distance := range []int64{second / 2, 3 * second / 2, 3 * second} {
		checkStoppedAudioAfterVideoGap(t, faultTicks-distance)
	}
}

// Only one frame separates the gaps, as in a still period in which the video jumps.
func TestAudioThatStopsInALongPauseDirectlyAfterAnotherGapIsKept(t *testing.T) {
	t.Parallel()
	checkStoppedAudioAfterVideoGap(t, faultTicks)
}

// With these seeds, the jump coincides with a gap and counts as a pause. More gaps follow it.
func TestVideoJumpThatCountsAsAPauseKeepsLaterAudio(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{379, 447, 463} {
		frames := newModel(rand.New(rand.NewPCG(seed, 9)), true)
		for index, frame := range frames {
			if !frame.isAudio && frame.captureTime >= faultTicks {
				frames[index].step = 11 * second
			}
		}
		audio, _ := publishModel(t, frames)
		assert.Less(t, modelTicks-len(audio)*mpegtstest.AudioFrameTicks, 3*second/2, "lost ticks of audio, seed %d", seed)
	}
}

func TestVideoThatReturnsLateFromAPauseWithADropoutStaysInSync(t *testing.T) {
	t.Parallel()
	const gapTicks, latency = 5 * second, second / 2
	frames := dropAudio(newStalledModel(30, 0, false, false, [2]int64{faultTicks, faultTicks + gapTicks}), faultTicks+second, faultTicks+second+latency)
	for index, frame := range frames {
		if !frame.isAudio && frame.captureTime > faultTicks {
			frames[index].sendTime += latency
		}
	}
	checkStalledStream(t, frames, 0, "late video")
}

// A longer dropout gives the same timestamps.
func TestAudioJumpInALongPauseWithADropoutIsFollowed(t *testing.T) {
	t.Parallel()
	frames := dropAudio(newStalledModel(30, 0, false, false, [2]int64{faultTicks, faultTicks + 5*second}), faultTicks+second, faultTicks+3*second)
	for index := range frames {
		if frame := &frames[index]; frame.isAudio && frame.captureTime > faultTicks+second/2 {
			frame.step = second
		}
	}
	assert.EqualValues(t, second, measureSyncError(t, frames))
}

// The timeline omits the first video gap, during which some audio has arrived. A second gap follows the keyframe at 14 s.
func TestAudioBeforeALossThatOverlapsTwoVideoGapsIsKept(t *testing.T) {
	t.Parallel()
	frames := slices.DeleteFunc(newStalledModel(30, 0, false, false), func(f modelFrame) bool {
		return !f.isAudio && !f.isKeyframe && f.captureTime > 1236*second/100 && f.captureTime < 149*second/10
	})
	checkStalledStream(t, dropAudio(frames, 128*second/10, 154*second/10), 0, "overlapping losses")
}

// newBlockedSenderModel stalls both tracks, and sends the audio that was queued at the start of a stall after it.
func newBlockedSenderModel(frameRate, audioDelay int64, delaysVideo bool, stalls ...[2]int64) []modelFrame {
	frames := newStalledModel(frameRate, audioDelay, delaysVideo, true, stalls...)
	for index := range frames {
		for _, stall := range stalls {
			if frame := &frames[index]; frame.isAudio && frame.captureTime <= stall[0] && frame.sendTime > stall[0] {
				frame.sendTime += stall[1] - stall[0]
			}
		}
	}
	return frames
}

func TestLateAudioIsKeptThroughTwoStalls(t *testing.T) {
	t.Parallel()
	const ms = second / 1000
	for name, c := range map[string]struct {
		frameRate, audioDelay   int64
		firstStall, secondStall [2]int64
	}{
		"audio outlasts the last picture":       {10, 300 * ms, [2]int64{6350 * ms, 7610 * ms}, [2]int64{8730 * ms, 14070 * ms}},
		"audio steps after the second stall":    {30, 820 * ms, [2]int64{5550 * ms, 10010 * ms}, [2]int64{10330 * ms, 13440 * ms}},
		"skew is as low as after a missed jump": {25, 910 * ms, [2]int64{8210 * ms, 10050 * ms}, [2]int64{12710 * ms, 14630 * ms}},
	} {
		for _, delaysVideo := range []bool{false, true} {
			frames := newBlockedSenderModel(c.frameRate, c.audioDelay, delaysVideo, c.firstStall, c.secondStall)
			checkStalledStream(t, frames, 0, fmt.Sprintf("%s, delaysVideo %v", name, delaysVideo))
		}
	}
}

// The audio that was queued before the stall arrives 1.2 s after the video has resumed.
func TestQueuedAudioThatResumesLateAfterAStallIsKept(t *testing.T) {
	t.Parallel()
	frames := newBlockedSenderModel(30, 6*second/10, false, [2]int64{16*second - frameTicks, 21 * second})
	for index, frame := range frames {
		if frame.isAudio && frame.sendTime > 16*second {
			frames[index].sendTime = max(frame.sendTime, 222*second/10)
		}
	}
	checkStalledStream(t, frames, 0, "late return")
}

func TestLateAudioBetweenAShortAndALongStallStaysInSync(t *testing.T) {
	t.Parallel()
	const ms = second / 1000
	checkStalledStream(t, newBlockedSenderModel(60, 750*ms, false, [2]int64{9770 * ms, 10570 * ms}, [2]int64{10900 * ms, 13750 * ms}), 0, "short first stall")
}

func TestLatencyRiseAcrossTwoStallsMovesNoAudio(t *testing.T) {
	t.Parallel()
	const ms = second / 1000
	frames := newBlockedSenderModel(30, 870*ms, false, [2]int64{9000 * ms, 11000 * ms}, [2]int64{11500 * ms, 16000 * ms})
	for index, frame := range frames {
		if frame.isAudio {
			frames[index].sendTime += min(max(0, frame.sendTime-9000*ms), 1890*ms)
		}
	}
	checkStalledStream(t, frames, 0, "latency from 0.87 to 2.76 s")
}

// The segments of that time are published without it. See journal/timeline-model.md.
func TestAudioThatReturnsFourSecondsLaterIsKept(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `\d+ frames are lost`, func(t *testing.T) {
		frames := newStalledModel(30, 0, false, false)
		for index, frame := range frames {
			if frame.isAudio && frame.captureTime > faultTicks {
				frames[index].sendTime += 4 * second
			}
		}
		checked, _ := sendInRealTime(t, frames)
		audio, video := checked.listModelFrames()
		lostCount := len(frames) - len(audio) - len(video)
		assert.Zero(t, lostCount, "%d frames are lost", lostCount)
	})
}
