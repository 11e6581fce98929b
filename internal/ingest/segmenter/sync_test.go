package segmenter_test

import (
	"bytes"
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

const (
	modelTicks = 40 * second
	faultTicks = 15 * second
)

// modelFrame is a frame of a simulated publisher. Times are ticks of real time.
type modelFrame struct {
	isAudio, isKeyframe         bool
	captureTime, sendTime, step int64 // The timestamp is captureTime plus step.
	decodeLead                  int64 // PTS minus DTS.
}

// newModel returns the frames of a publisher with a random frame rate, and audio that is sent in groups
// and ahead of or behind the video. With delaysVideo, a frame arrives with the next, as in MPEG-TS.
func newModel(random *rand.Rand, isVariable bool) (frames []modelFrame) {
	frameRate, delaysVideo := []int64{10, 24, 25, 30, 50, 60}[random.IntN(6)], random.IntN(2) == 0
	for time, keyframeTime, stillEnd := int64(0), int64(-modelTicks), int64(0); time < modelTicks; {
		step := second / frameRate
		if isVariable && random.Int64N(3*frameRate) == 0 {
			stillEnd = time + random.Int64N(6*second)
		}
		if time < stillEnd {
			step += random.Int64N(2 * second)
		}
		frame := modelFrame{captureTime: time, sendTime: time, isKeyframe: time-keyframeTime >= 2*second}
		if frame.isKeyframe {
			keyframeTime = time
		}
		if delaysVideo {
			frame.sendTime += step
		}
		frames, time = append(frames, frame), time+step
	}
	groupTicks, delay := 1+random.Int64N(2)*random.Int64N(4*second/10), random.Int64N(second)-3*second/10
	for time := int64(0); time < modelTicks; time += mpegtstest.AudioFrameTicks {
		frames = append(frames, modelFrame{isAudio: true, captureTime: time, sendTime: (time/groupTicks+1)*groupTicks + delay})
	}
	return frames
}

// outputFrame is a frame of a segment. Its PTS is captureTime plus delay.
type outputFrame struct{ captureTime, delay int64 }

// isGenerated reports whether frame is silence or a repeated picture, and not a frame of mpegtstest of size 20.
func isGenerated(frame media.Sample) bool {
	return len(frame.Data) <= 20 || bytes.Contains(frame.Data, []byte{0, 0, 0, 1, 1})
}

// publishModel returns the frames that the segments hold, without silence.
func publishModel(t *testing.T, frames []modelFrame) (audio, video []outputFrame) {
	return sendModel(t, frames).listModelFrames()
}

// sendModel writes the frames in the order of their send times, with no time between them.
func sendModel(t *testing.T, frames []modelFrame) *checkedSegmenter {
	return newCheckedSegmenter(t).sendModel(t, frames, func(modelFrame) {})
}

func (c *checkedSegmenter) sendModel(t *testing.T, frames []modelFrame, beforeFrame func(modelFrame)) *checkedSegmenter {
	slices.SortStableFunc(frames, func(a, b modelFrame) int { return cmp.Compare(a.sendTime, b.sendTime) })
	c.DeclareAudio(aac.AudioConfig{}, 1)
	for _, frame := range frames {
		ticks := frame.captureTime + frame.step
		input, write := mpegtstest.NewVideoFrame(ticks, ticks-frame.decodeLead, frame.isKeyframe, 20), c.WriteVideo
		if frame.isAudio {
			input, write = mpegtstest.NewAudioFrame(t, ticks, 20), c.WriteAudio
		}
		// Each byte keeps 4 bits set, so that the capture time holds no start code.
		for index := range 8 {
			input.Data[len(input.Data)-8+index] = 0xf0 | byte(frame.captureTime>>(28-4*index))&0x0f
		}
		beforeFrame(frame)
		require.NoError(t, write(input))
	}
	require.NoError(t, c.Flush())
	return c
}

func (c *checkedSegmenter) listModelFrames() (audio, video []outputFrame) {
	appendFrames := func(output []outputFrame, track []media.Sample) []outputFrame {
		for _, frame := range track {
			if data := frame.Data[len(frame.Data)-8:]; !isGenerated(frame) {
				var captureTime int64
				for _, value := range data {
					captureTime = captureTime<<4 | int64(value&0x0f)
				}
				output = append(output, outputFrame{captureTime, frame.PTS - captureTime})
			}
		}
		return output
	}
	for _, stream := range c.streams {
		audio, video = appendFrames(audio, stream.Audio), appendFrames(video, stream.Video)
	}
	return audio, video
}

// measureSyncError returns how far the audio of the last seconds has moved against the video.
func measureSyncError(t *testing.T, frames []modelFrame) int64 {
	audio, video := publishModel(t, frames)
	getDelay := func(track []outputFrame) int64 {
		index := slices.IndexFunc(track, func(frame outputFrame) bool { return frame.captureTime >= modelTicks-5*second })
		require.NotEqual(t, -1, index, "a track has lost its last seconds")
		return track[index].delay
	}
	return getDelay(audio) - getDelay(video)
}

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomPublishersStayInSync")
	seedCount = flag.Uint64("seeds", 20, "publishers in each case of TestRandomPublishersStayInSync")
)

// modelFault holds the random parameters of a fault.
type modelFault struct {
	jump      int64 // 1.5 s to 34 min, in either direction.
	smallJump int64 // 0.3 to 1.5 s, in either direction.
	pause     int64 // 0.1 to 3 s.
}

// modelChange alters a frame that was captured after faultTicks, and returns false to drop it.
type modelChange func(frame *modelFrame, fault modelFault) bool

const audioTrack, videoTrack, bothTracks = 1, 2, 3

func (f *modelFrame) isIn(tracks int) bool {
	return tracks == bothTracks || f.isAudio == (tracks == audioTrack)
}

func dropFrames(tracks int, pauseFactor int64) modelChange {
	return func(f *modelFrame, fault modelFault) bool {
		return !f.isIn(tracks) || f.captureTime > faultTicks+pauseFactor*fault.pause
	}
}

func shiftFrames(tracks int, getStep func(fault modelFault, elapsed int64) int64) modelChange {
	return func(f *modelFrame, fault modelFault) bool {
		if f.isIn(tracks) {
			f.step = getStep(fault, f.captureTime-faultTicks)
		}
		return true
	}
}

func delayFrames(tracks int, getDelay func(fault modelFault, elapsed int64) int64) modelChange {
	return func(f *modelFrame, fault modelFault) bool {
		if f.isIn(tracks) {
			f.sendTime += getDelay(fault, f.sendTime-faultTicks)
		}
		return true
	}
}

// addLaterDrop drops frames 8 s after the start of change.
func addLaterDrop(change modelChange, tracks int) modelChange {
	return func(f *modelFrame, fault modelFault) bool {
		elapsed := f.captureTime - faultTicks - 8*second
		return change(f, fault) && (!f.isIn(tracks) || elapsed < 0 || elapsed > fault.pause)
	}
}

// Lost frames give the same timestamps.
func TestForwardJumpDuringAStillScreenIsFollowed(t *testing.T) {
	t.Parallel()
	frames := newModel(rand.New(rand.NewPCG(10123, 9)), true)
	for index, frame := range frames {
		if frame.isAudio && frame.captureTime >= faultTicks {
			frames[index].step = 2 * second / 3
		}
	}
	assert.EqualValues(t, 2*second/3, measureSyncError(t, frames))
}

// listLastSteps returns the steps of the video and the audio at the time of measureSyncError.
func listLastSteps(frames []modelFrame) (video, audio int64) {
	for _, frame := range frames {
		if frame.captureTime < modelTicks-5*second && frame.isAudio {
			audio = frame.step
		} else if frame.captureTime < modelTicks-5*second {
			video = frame.step
		}
	}
	return video, audio
}

// getLastStepDifference returns the sync error if all timestamps are followed.
func getLastStepDifference(frames []modelFrame) int64 {
	video, audio := listLastSteps(frames)
	return audio - video
}

// getExpectedSyncError returns what the contract leaves: a forward step of up to 10 s in one track.
func getExpectedSyncError(frames []modelFrame) int64 {
	if video, audio := listLastSteps(frames); min(video, audio) < 0 || max(video, audio) > 10*second {
		return 0
	}
	return getLastStepDifference(frames)
}

// measureMaxAudioLag returns how far, by their timestamps, an audio frame has at most arrived behind the video.
// The frames are in the order of their send times.
func measureMaxAudioLag(frames []modelFrame) (maxLag int64) {
	var videoTicks int64
	for _, frame := range frames {
		if ticks := frame.captureTime + frame.step; frame.isAudio {
			maxLag = max(maxLag, videoTicks-ticks)
		} else {
			videoTicks = ticks
		}
	}
	return maxLag
}

func TestRandomPublishersStayInSync(t *testing.T) {
	t.Parallel()
	checkRandomPublishers(t, "", *firstSeed, *seedCount)
}

// If the video's clock alone jumps next to a gap, only the arrival dates that frame. It arrives the same way if it is
// late by the second gap, or ends a longer first one.
func TestVideoJumpNextToAGapKeepsTheSoundWithItsPicture(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "sync error", func(t *testing.T) { checkRandomPublishers(t, "video jumps, variable frame rate", 20, 80) })
}

// checkRandomPublishers runs the case with the name caseName, or all if that is empty.
func checkRandomPublishers(t *testing.T, caseName string, firstSeed, seedCount uint64) {
	const exact, twoFrames = 0, 2 * second / 10 // At the lowest frame rate.
	const oneGap = 21 * second / 10             // No timestamp says how much of a step in a still period is a jump.
	keepFrames := func(*modelFrame, modelFault) bool { return true }
	getJump := func(fault modelFault, _ int64) int64 { return fault.jump }
	getSmallJump := func(fault modelFault, _ int64) int64 { return fault.smallJump }
	getRepeatedJump := func(fault modelFault, elapsed int64) int64 { return fault.smallJump * min(3, 1+elapsed/(5*second)) }
	getDrift := func(fault modelFault, elapsed int64) int64 {
		const driftTicks = 15 * second
		return fault.smallJump * (min(elapsed, driftTicks) % driftTicks) / driftTicks
	}
	for name, c := range map[string]struct {
		isVariable bool
		change     modelChange
		maxError   int64
	}{
		"no fault":                           {false, keepFrames, exact},
		"variable frame rate":                {true, keepFrames, exact},
		"dropped video":                      {false, dropFrames(videoTrack, 1), exact},
		"stalled video":                      {false, dropFrames(videoTrack, 4), exact},
		"dropped audio":                      {false, dropFrames(audioTrack, 3), exact},
		"dropped audio, variable frame rate": {true, dropFrames(audioTrack, 3), exact},
		"both dropped":                       {false, dropFrames(bothTracks, 1), exact},
		"both dropped, variable frame rate":  {true, dropFrames(bothTracks, 1), exact},
		"repeated losses": {false, func(f *modelFrame, fault modelFault) bool {
			period := fault.pause
			if f.isAudio {
				period = max(fault.smallJump, -fault.smallJump)
			}
			return f.isKeyframe || f.captureTime > 2*faultTicks || f.captureTime%period > period/3
		}, exact},
		"delayed audio":       {false, delayFrames(audioTrack, func(fault modelFault, elapsed int64) int64 { return max(0, 2*fault.pause-elapsed) }), exact},
		"audio latency rises": {false, delayFrames(audioTrack, func(fault modelFault, _ int64) int64 { return fault.pause / 3 }), exact},
		"video latency rises": {false, delayFrames(videoTrack, func(fault modelFault, _ int64) int64 { return fault.pause / 3 }), exact},

		"both jump":                                {false, shiftFrames(bothTracks, getJump), exact},
		"audio jumps":                              {false, shiftFrames(audioTrack, getJump), exact},
		"video jumps":                              {false, shiftFrames(videoTrack, getJump), exact},
		"both jump, variable frame rate":           {true, shiftFrames(bothTracks, getJump), exact},
		"audio jumps, variable frame rate":         {true, shiftFrames(audioTrack, getJump), twoFrames},
		"video jumps, variable frame rate":         {true, shiftFrames(videoTrack, getJump), oneGap},
		"small jump in both":                       {false, shiftFrames(bothTracks, getSmallJump), exact},
		"small jump in audio":                      {false, shiftFrames(audioTrack, getSmallJump), exact},
		"small jump in video":                      {false, shiftFrames(videoTrack, getSmallJump), exact},
		"small jump in both, variable frame rate":  {true, shiftFrames(bothTracks, getSmallJump), exact},
		"small jump in audio, variable frame rate": {true, shiftFrames(audioTrack, getSmallJump), twoFrames},
		"small jump in video, variable frame rate": {true, shiftFrames(videoTrack, getSmallJump), oneGap},
		"repeated jumps in audio":                  {false, shiftFrames(audioTrack, getRepeatedJump), exact},
		"repeated jumps in video":                  {false, shiftFrames(videoTrack, getRepeatedJump), exact},
		"audio jumps, then is dropped":             {false, addLaterDrop(shiftFrames(audioTrack, getSmallJump), audioTrack), exact},
		"video jumps, then both are dropped":       {false, addLaterDrop(shiftFrames(videoTrack, getSmallJump), bothTracks), exact},
		"audio drifts and steps back":              {false, shiftFrames(audioTrack, getDrift), exact},
	} {
		if caseName != "" && name != caseName {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
				random := rand.New(rand.NewPCG(seed, 9))
				frames := newModel(random, c.isVariable)
				fault := modelFault{
					jump:      (random.Int64N(2)*2 - 1) * (3*second/2 + random.Int64N(second<<random.IntN(12))),
					pause:     second/10 + random.Int64N(29*second/10),
					smallJump: (random.Int64N(2)*2 - 1) * (3*second/10 + random.Int64N(12*second/10)),
				}
				kept := frames[:0]
				for _, frame := range frames {
					if frame.captureTime < faultTicks || c.change(&frame, fault) {
						kept = append(kept, frame)
					}
				}
				expected, actual := getExpectedSyncError(kept), measureSyncError(t, kept)
				followed, margin := getLastStepDifference(kept), min(c.maxError, twoFrames)
				// The audio's latency can take a followed jump beyond maxTrackSkew. That audio is dated by its arrival.
				if lag := measureMaxAudioLag(kept); expected < 0 && lag > maxTrackSkew && actual >= 0 {
					assert.LessOrEqual(t, actual, lag+expected+twoFrames, "seed %d, %+v", seed, fault)
					continue
				}
				assert.True(t, actual >= min(expected, followed)-margin && actual <= max(expected, followed)+margin,
					"sync error %d is not between %d and %d; seed %d, %+v", actual, expected, followed, seed, fault)
				// A gap in the video hides whether that track has stepped back, so the timestamps may be followed.
				if c.isVariable && max(followed, -followed) <= 10*second && max(actual-followed, followed-actual) <= c.maxError {
					continue
				}
				assert.InDelta(t, expected, actual, float64(c.maxError), "seed %d, %+v", seed, fault)
			}
		})
	}
}
