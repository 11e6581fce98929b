package segmenter_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const (
	modelTicks = 40 * second
	faultTicks = 15 * second
)

// modelFrame is a frame of a simulated publisher. Times are ticks of real time.
type modelFrame struct {
	isAudio, isKeyframe         bool
	captureTime, sendTime, step int64 // The timestamp is captureTime plus step.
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

// measureSyncError returns how far the audio of the last seconds has moved against the video.
func measureSyncError(t *testing.T, frames []modelFrame) int64 {
	slices.SortStableFunc(frames, func(a, b modelFrame) int { return cmp.Compare(a.sendTime, b.sendTime) })
	checked := newCheckedSegmenter(t)
	for _, frame := range frames {
		ticks := frame.captureTime + frame.step
		input, write := mpegtstest.NewVideoFrame(ticks, ticks, frame.isKeyframe, 20), checked.WriteVideo
		if frame.isAudio {
			input, write = mpegtstest.NewAudioFrame(t, ticks, 20), checked.WriteAudio
		}
		// Each byte keeps 4 bits set, so that the capture time holds no start code.
		for index := range 8 {
			input.Data[len(input.Data)-8+index] = 0xf0 | byte(frame.captureTime>>(28-4*index))&0x0f
		}
		require.NoError(t, write(input))
	}
	require.NoError(t, checked.Flush())
	var audio, video []mpegts.Frame
	for _, stream := range checked.streams {
		audio, video = append(audio, stream.Audio...), append(video, stream.Video...)
	}
	getDelay := func(track []mpegts.Frame) int64 {
		for _, frame := range track {
			if data := frame.Data[len(frame.Data)-8:]; len(frame.Data) > 20 { // Silence is shorter.
				var captureTime int64
				for _, value := range data {
					captureTime = captureTime<<4 | int64(value&0x0f)
				}
				if captureTime >= modelTicks-5*second {
					return frame.PTS - captureTime
				}
			}
		}
		require.Fail(t, "a track has lost its last seconds")
		return 0
	}
	return getDelay(audio) - getDelay(video)
}

func TestRandomPublishersStayInSync(t *testing.T) {
	t.Parallel()
	const exact, oneFrame = 0, second / 10
	getJump := func(random *rand.Rand) int64 {
		return (random.Int64N(2)*2 - 1) * (3*second/2 + random.Int64N(second<<random.IntN(12)))
	}
	for name, c := range map[string]struct {
		isVariable bool
		// change returns false to drop a frame that was captured after faultTicks. pause is 0.1 to 3 s.
		change   func(frame *modelFrame, jump, pause int64) bool
		maxError int64
	}{
		"no fault":                           {false, func(*modelFrame, int64, int64) bool { return true }, exact},
		"variable frame rate":                {true, func(*modelFrame, int64, int64) bool { return true }, exact},
		"dropped video":                      {false, func(f *modelFrame, _, pause int64) bool { return f.isAudio || f.captureTime > faultTicks+pause }, exact},
		"stalled video":                      {false, func(f *modelFrame, _, pause int64) bool { return f.isAudio || f.captureTime > faultTicks+4*pause }, exact},
		"dropped audio":                      {false, func(f *modelFrame, _, pause int64) bool { return !f.isAudio || f.captureTime > faultTicks+3*pause }, exact},
		"dropped audio, variable frame rate": {true, func(f *modelFrame, _, pause int64) bool { return !f.isAudio || f.captureTime > faultTicks+3*pause }, exact},
		"both dropped":                       {false, func(f *modelFrame, _, pause int64) bool { return f.captureTime > faultTicks+pause }, exact},
		"both dropped, variable frame rate":  {true, func(f *modelFrame, _, pause int64) bool { return f.captureTime > faultTicks+pause }, exact},
		"both jump":                          {false, func(f *modelFrame, jump, _ int64) bool { f.step = jump; return true }, exact},
		"delayed audio": {false, func(f *modelFrame, _, pause int64) bool {
			if f.isAudio {
				f.sendTime = max(f.sendTime, faultTicks+2*pause)
			}
			return true
		}, exact},
		"audio jumps": {false, func(f *modelFrame, jump, _ int64) bool {
			if f.isAudio {
				f.step = jump
			}
			return true
		}, exact},
		"video jumps": {false, func(f *modelFrame, jump, _ int64) bool {
			if !f.isAudio {
				f.step = jump
			}
			return true
		}, oneFrame},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20) {
				random := rand.New(rand.NewPCG(seed, 9))
				frames, jump, pause := newModel(random, c.isVariable), getJump(random), second/10+random.Int64N(29*second/10)
				kept := frames[:0]
				for _, frame := range frames {
					if frame.captureTime < faultTicks || c.change(&frame, jump, pause) {
						kept = append(kept, frame)
					}
				}
				require.InDelta(t, 0, measureSyncError(t, kept), float64(c.maxError), "seed %d, jump %d, pause %d", seed, jump, pause)
			}
		})
	}
}
