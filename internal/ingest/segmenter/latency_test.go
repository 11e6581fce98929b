package segmenter_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// latencyChange delays a track from faultTicks on. The delay rises linearly, lasts 3 s, and falls linearly.
type latencyChange struct{ maxDelay, riseTicks, fallTicks int64 }

// applyTo also drops lossTicks of lostTrack, from lossStart on. Every timestamp stays correct.
func (c latencyChange) applyTo(frames []modelFrame, delayedTrack, lostTrack int, lossStart, lossTicks int64) []modelFrame {
	for index := range frames {
		if frame := &frames[index]; frame.isIn(delayedTrack) {
			elapsed := frame.sendTime - faultTicks
			remaining := c.riseTicks + 3*second + c.fallTicks - elapsed
			frame.sendTime += max(0, min(c.maxDelay, c.maxDelay*elapsed/c.riseTicks, c.maxDelay*remaining/c.fallTicks))
		}
	}
	return slices.DeleteFunc(frames, func(frame modelFrame) bool {
		return frame.isIn(lostTrack) && frame.captureTime > lossStart && frame.captureTime < lossStart+lossTicks
	})
}

// measureAudioGroup returns the longest interval between the send times of audio frames.
func measureAudioGroup(frames []modelFrame) (groupTicks int64) {
	for index, frame := range frames[1:] {
		if frames[index].isAudio {
			groupTicks = max(groupTicks, frame.sendTime-frames[index].sendTime)
		}
	}
	return groupTicks
}

func countMovedFrames(t *testing.T, frames []modelFrame) int {
	audio, video := publishModel(t, frames)
	return len(slices.DeleteFunc(slices.Concat(audio, video), func(frame outputFrame) bool { return frame.delay == video[0].delay }))
}

func TestLossDuringALatencyChangeMovesNoAudio(t *testing.T) {
	t.Parallel()
	for name, tracks := range map[string][2]int{
		"late video, lost audio": {videoTrack, audioTrack},
		"late video, lost video": {videoTrack, videoTrack},
		"late video, both lost":  {videoTrack, bothTracks},
		"late audio, lost audio": {audioTrack, audioTrack},
		"late audio, lost video": {audioTrack, videoTrack},
		"late audio, both lost":  {audioTrack, bothTracks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				random := rand.New(rand.NewPCG(seed, 15))
				change := latencyChange{random.Int64N(second), 3*second + random.Int64N(3*second), 2*second + random.Int64N(8*second)}
				lossStart, lossTicks := faultTicks+random.Int64N(change.riseTicks), second/10+random.Int64N(7*second/10)
				frames := newModel(random, false)
				lossTicks = max(lossTicks, min(4*measureAudioGroup(frames), 8*second/10)) // A group of audio hides a shorter loss.
				frames = change.applyTo(frames, tracks[0], tracks[1], lossStart, lossTicks)
				assert.Zero(t, countMovedFrames(t, frames), "seed %d, %+v, loss of %d ticks at %d", seed, change, lossTicks, lossStart)
			}
		})
	}
}

// A congested sender keeps its keyframes, each of which is then between two gaps.
func TestDelayedVideoWithOnlyKeyframesMovesNoAudio(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 29))
		change := latencyChange{random.Int64N(second), 3*second + random.Int64N(3*second), 2*second + random.Int64N(8*second)}
		lossStart, lossTicks := faultTicks-random.Int64N(2*second), 2*second+random.Int64N(4*second)
		frames := slices.DeleteFunc(change.applyTo(newModel(random, false), videoTrack, videoTrack, 0, 0), func(f modelFrame) bool {
			return !f.isAudio && !f.isKeyframe && f.captureTime > lossStart && f.captureTime < lossStart+lossTicks
		})
		assert.Zero(t, countMovedFrames(t, frames), "seed %d, %+v, loss of %d ticks at %d", seed, change, lossTicks, lossStart)
	}
}

// The latency rises while frames are missing, so the first window after the loss has an unusual skew.
func TestLongLossDuringALatencyChangeKeepsTheSync(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+4**seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 31))
		change, delayedTrack := latencyChange{random.Int64N(9 * second / 10), 3 * second, 10 * second}, audioTrack+random.IntN(2)
		lossStart, lossTicks := faultTicks-2*second+random.Int64N(5*second), second/2+random.Int64N(3*second)
		lostTracks := videoTrack + random.IntN(2)
		frames := slices.DeleteFunc(change.applyTo(newStalledModel(30, 0, false, false), delayedTrack, videoTrack, 0, 0), func(f modelFrame) bool {
			return f.isIn(lostTracks) && !f.isKeyframe && f.captureTime > lossStart && f.captureTime < lossStart+lossTicks
		})
		checkStalledStream(t, frames, second/10, fmt.Sprintf("seed %d, %+v of track %d, tracks %d lose %d ticks at %d", seed, change, delayedTrack, lostTracks, lossTicks, lossStart))
	}
}

func TestOnlyTheBackwardOneOfTwoCloseJumpsIsRealigned(t *testing.T) {
	t.Parallel()
	frames := newStalledModel(30, 0, false, false)
	for index, frame := range frames {
		if !frame.isAudio && frame.captureTime >= faultTicks+9*second/10 {
			frames[index].step = -second / 6
		} else if !frame.isAudio && frame.captureTime >= faultTicks {
			frames[index].step = -2 * second / 3
		}
	}
	assert.EqualValues(t, -second/2, measureSyncError(t, frames))
}

// A backward jump is undone exactly, and a forward one is followed, whatever the latency does.
func TestLatencyChangeDoesNotAffectAJump(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delayedTrack, jumpingTrack int
		start, step                int64 // start is relative to the start of the latency.
	}{
		"forward, latency rises":     {videoTrack, audioTrack, second, 2 * second},
		"backward, latency rises":    {audioTrack, videoTrack, 2 * second, -2 * second},
		"backward, within latency":   {videoTrack, audioTrack, 5 * second, -second / 3},
		"backward, before latency":   {videoTrack, audioTrack, -3 * second, -second / 2},
		"forward, latency has risen": {videoTrack, audioTrack, 5 * second, second / 2},
	} {
		frames := latencyChange{4 * second / 5, 3 * second, 10 * second}.applyTo(newStalledModel(30, 0, false, false), c.delayedTrack, videoTrack, 0, 0)
		for index, frame := range frames {
			if frame.isIn(c.jumpingTrack) && frame.captureTime >= faultTicks+c.start {
				frames[index].step = c.step
			}
		}
		assert.Equal(t, getExpectedSyncError(frames), measureSyncError(t, frames), name)
	}
}

// The latency rises by half of the loss, so the gap takes only the other half to arrive.
func TestSuddenLatencyChangeInALongLossMovesNoAudio(t *testing.T) {
	t.Parallel()
	for _, tracks := range [][2]int{{videoTrack, audioTrack}, {audioTrack, videoTrack}} {
		frames := latencyChange{4 * second / 5, 1, 5 * second}.applyTo(newStalledModel(60, 0, false, false), tracks[0], tracks[1], faultTicks-second/2, 17*second/10)
		checkStalledStream(t, frames, 0, fmt.Sprint("tracks ", tracks))
	}
}

// A sender that drops a part of its backlog sends the same timestamps in the same order.
func TestForwardJumpOfADelayedTrackIsFollowed(t *testing.T) {
	t.Parallel()
	frames := latencyChange{second, 3 * second, 10 * second}.applyTo(newStalledModel(30, 0, false, false), videoTrack, videoTrack, 0, 0)
	for index, frame := range frames {
		if !frame.isAudio && frame.captureTime >= faultTicks+5*second {
			frames[index].step = second / 2
		}
	}
	assert.EqualValues(t, -second/2, measureSyncError(t, frames))
}

// If one track is held back just while the other loses frames, the order of arrival is that of a jump.
func TestLossAtASuddenLatencyChangeMovesNoAudio(t *testing.T) {
	t.Parallel()
	frames := latencyChange{second / 2, 1, 5 * second}.applyTo(newStalledModel(30, 0, false, false), videoTrack, audioTrack, faultTicks, second/2)
	assert.Zero(t, countMovedFrames(t, frames))
}

func TestFalseCorrectionEndsWithTheLatency(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, tracks := range [][2]int{{videoTrack, audioTrack}, {audioTrack, videoTrack}} {
			random := rand.New(rand.NewPCG(seed, 17))
			change := latencyChange{3*second/10 + random.Int64N(second/2), 1, 2*second + random.Int64N(12*second)}
			frames := change.applyTo(newModel(random, false), tracks[0], tracks[1], faultTicks, change.maxDelay)
			assert.Zero(t, measureSyncError(t, frames), "seed %d, tracks %v, %+v", seed, tracks, change)
		}
	}
}

func checkDroppedBacklog(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 21))
	frames, backlog, riseTicks := newModel(random, false), second/2+random.Int64N(3*second), 2*second+random.Int64N(6*second)
	for index := range frames {
		if frame := &frames[index]; !frame.isAudio && frame.captureTime < faultTicks {
			frame.sendTime += max(0, backlog-backlog*(faultTicks-frame.captureTime)/riseTicks)
		}
	}
	frames = slices.DeleteFunc(frames, func(f modelFrame) bool {
		return !f.isAudio && f.captureTime >= faultTicks && f.captureTime < faultTicks+backlog
	})
	checkStalledStream(t, frames, second/10, fmt.Sprintf("seed %d, backlog of %d ticks after %d", seed, backlog, riseTicks))
}

func TestDroppedVideoBacklogKeepsItsAudio(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		checkDroppedBacklog(t, seed)
	}
}

// The track is 0.5 s late from the start, so no earlier window has the skew that follows the drop.
func checkDroppedInitialBacklog(t *testing.T, backlog int64) {
	const initialDelay = second / 2
	for _, track := range []int{audioTrack, videoTrack} {
		frames := newStalledModel(30, 0, false, false)
		for index, frame := range frames {
			if frame.isIn(track) && frame.captureTime < faultTicks {
				frames[index].sendTime += min(backlog, initialDelay+frame.captureTime/10)
			}
		}
		frames = slices.DeleteFunc(frames, func(f modelFrame) bool {
			return f.isIn(track) && f.captureTime >= faultTicks && f.captureTime < faultTicks+backlog
		})
		checkStalledStream(t, frames, 0, fmt.Sprint("track ", track))
	}
}

func TestDroppedBacklogThatPrecedesTheStreamMovesNoAudio(t *testing.T) {
	t.Parallel()
	checkDroppedInitialBacklog(t, 3*second/2)
}

// A forward jump of a track with a constant latency has the same timestamps in the same order.
func TestDroppedConstantBacklogMovesNoAudio(t *testing.T) {
	t.Parallel()
	checkDroppedInitialBacklog(t, second/2)
}

// An audio device that starts 4 s late, with its own clock at 0, sends the same until the latency falls.
func TestAudioWithALongInitialLatencyStaysInSync(t *testing.T) {
	t.Parallel()
	checkLatency := func(t *testing.T, latency int64) {
		frames := newStalledModel(30, 0, false, false)
		for index, frame := range frames {
			if frame.isAudio {
				frames[index].sendTime += max(0, latency-frame.captureTime/4)
			}
		}
		assert.Zero(t, measureSyncError(t, frames), "sync error after the latency of %d ticks has ended", latency)
		checkStalledStream(t, frames, 0, fmt.Sprint("initial latency ", latency))
	}
	checkLatency(t, 5*second/2)
	checkLatency(t, 4*second)
	checkLatency(t, 9*second)
}

// These seeds send their audio in groups, and about 1 s late.
func TestDroppedVideoBacklogKeepsLateAudio(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{453, 707, 863, 1018, 1131} {
		checkDroppedBacklog(t, seed)
	}
}
