package segmenter_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// measureLossAtAudioChange sends 16 s whose audio changes from stereo to mono at changeTime, and returns the ticks of audio that are missing.
func measureLossAtAudioChange(t *testing.T, gopLength, changeTime int64) int64 {
	const frameSize = 20
	checked, mono := newCheckedSegmenter(t), aac.FindAudioConfig(media.Format{AudioCodec: aac.DefaultAudioCodec, SampleRate: 48000, ChannelCount: 1})
	var audioPTS int64
	for index := range int64(16 * 30) {
		require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(index*frameTicks, index*frameTicks, index%gopLength == 0, 20)))
		for ; audioPTS < (index+1)*frameTicks; audioPTS += mpegtstest.AudioFrameTicks {
			frame := mpegtstest.NewAudioFrame(t, audioPTS, frameSize)
			if audioPTS >= changeTime {
				var err error
				frame.Data, err = mono.AppendFrame(nil, frame.Data[aac.ADTSHeaderSize:])
				require.NoError(t, err)
			}
			require.NoError(t, checked.WriteAudio(frame))
		}
	}
	require.NoError(t, checked.Flush())
	for index, stream := range checked.streams {
		hasChanged := index > 0 && checked.segments[index].Info.ChannelCount != checked.segments[index-1].Info.ChannelCount
		require.Equal(t, hasChanged, checked.segments[index].Discontinuity, "segment %d", index)
		for _, frame := range stream.Audio {
			if len(frame.Data) == aac.ADTSHeaderSize+frameSize {
				audioPTS -= mpegtstest.AudioFrameTicks
			}
		}
	}
	return audioPTS
}

// See journal/bugs/audio-change-inside-a-gop.md.
func TestAudioChangeLosesOnlyTheSoundUpToTheNearestKeyframe(t *testing.T) {
	for _, gopLength := range []int64{20, 30, 60, 120} {
		for changeTime := int64(4 * second); changeTime < 8*second; changeTime += second / 5 {
			gopTicks := gopLength * frameTicks
			offset := changeTime % gopTicks
			require.LessOrEqual(t, measureLossAtAudioChange(t, gopLength, changeTime), min(offset, gopTicks-offset)+mpegtstest.AudioFrameTicks, "GOP of %d, change at %d", gopLength, changeTime)
		}
	}
}

// An emitted part cannot change, so the loss may last to the next keyframe.
func TestPartsLoseNoSoundAfterTheKeyframeThatFollowsAnAudioChange(t *testing.T) {
	for _, gopLength := range []int64{20, 30, 60, 120} {
		for changeTime := int64(second); changeTime < 8*second; changeTime += second / 5 {
			t.Run(fmt.Sprint("GOP of ", gopLength, ", change at ", changeTime), func(t *testing.T) {
				gopTicks := gopLength * frameTicks
				require.LessOrEqual(t, measureLossAtAudioChange(t, gopLength, changeTime), (gopTicks-changeTime%gopTicks)%gopTicks+mpegtstest.AudioFrameTicks)
			})
		}
	}
}

func TestAudioChangeInsideAGOPLosesNoSound(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "ticks of audio are missing", func(t *testing.T) {
		require.Zero(t, measureLossAtAudioChange(t, 60, 5*second), "ticks of audio are missing")
	})
}
