package segmenter_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two files follow each other in one stream. The first has no audio, or none in its last seconds.
// See journal/bugs/silent-intro-moves-sound.md.
func TestClockThatRestartsAfterASilenceKeepsTheSound(t *testing.T) {
	t.Parallel()
	// In the first two, the audio's timestamps continue where they had stopped, and its frame precedes the video's step.
	seeds := []uint64{1111, 1203}
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 11))
		frames := newModel(random, false)
		keyframes := slices.DeleteFunc(slices.Clone(frames), func(frame modelFrame) bool { return !frame.isKeyframe })
		joinTime := keyframes[1+random.IntN(8)].captureTime
		// The audio is absent from silenceStart to silenceEnd, and both clocks step back at joinTime.
		silenceStart, silenceEnd, step := int64(0), joinTime+random.Int64N(2)*random.Int64N(5*second), -joinTime
		if seed%2 == 1 && joinTime > 4*second {
			silenceStart = random.Int64N(joinTime - 3*second)
			step = -2*second - random.Int64N(joinTime-2*second)
		}
		frames = slices.DeleteFunc(frames, func(frame modelFrame) bool {
			return frame.isAudio && frame.captureTime >= silenceStart && frame.captureTime < silenceEnd
		})
		expectedCount := 0
		for index, frame := range frames {
			if frame.captureTime >= joinTime {
				if frames[index].step = step; frame.isAudio {
					expectedCount++
				}
			}
		}
		audio, video := publishModel(t, frames)
		audio = slices.DeleteFunc(audio, func(frame outputFrame) bool { return frame.captureTime < joinTime })
		const format = "seed %d: silence from %d to %d, step of %d at %d"
		require.Equal(t, expectedCount, len(audio), format, seed, silenceStart, silenceEnd, step, joinTime)
		for _, frame := range audio {
			require.Equal(t, video[len(video)-1].delay, frame.delay, format, seed, silenceStart, silenceEnd, step, joinTime)
		}
	}
}
