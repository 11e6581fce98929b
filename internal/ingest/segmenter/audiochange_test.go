package segmenter_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// measureLossAtAudioChange sends 16 s whose audio changes from stereo to mono at changeTime, and returns the ticks of audio that are not copied.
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

// encodeTone returns toneSeconds of a tone whose phase depends only on the PTS.
func encodeTone(t *testing.T, rate, channelCount int) (frames []media.Sample) {
	signal := fmt.Sprint("0.5*sin(", toneFrequency, "*(t+1024/s))+0.01*random(0)") // The encoder delays its input by a frame, and distorts a tone without noise.
	data := mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i aevalsrc=%s:s=%d:c=%dc:d=%d -c:a aac -aac_coder fast -aac_pns 0 -f adts -", signal, rate, channelCount, toneSeconds))
	for len(data) > 0 {
		header, _ := aac.ParseADTSHeader(data)
		frames, data = append(frames, media.Sample{PTS: header.ConvertSamples(len(frames) * aac.BlockSize), Data: data[:header.FrameSize]}), data[header.FrameSize:]
	}
	for _, time := range listWrongTimes(t, frames, 0) {
		require.True(t, time < second/10 || time > toneSeconds*second-second/10, "input at %d Hz is wrong at tick %d", rate, time)
	}
	return frames
}

const toneSeconds, toneFrequency = 9, 600 // In radians per second.

// listWrongTimes decodes frames, and returns the PTS of each whose samples are not the tone at its PTS minus offset.
func listWrongTimes(t *testing.T, frames []media.Sample, offset int64) (times []int64) {
	var data []byte
	for _, frame := range frames {
		data = append(data, frame.Data...)
	}
	output, rate := mpegtstest.RunFFmpeg(t, data, "-f aac -i - -af pan=mono|c0=c0 -f f32le -"), float64(aac.GetAudioConfig(data).GetSampleRate())
	samples := make([]float32, len(frames)*aac.BlockSize)
	_, err := binary.Decode(output, binary.LittleEndian, samples)
	require.NoError(t, err)
	for index, frame := range frames {
		for position, sample := range samples[index*aac.BlockSize:][:aac.BlockSize] {
			if math.Abs(float64(sample)-0.5*math.Sin(toneFrequency*(float64(frame.PTS-offset)/second+float64(position)/rate))) > 0.05 {
				times = append(times, frame.PTS-offset)
				break
			}
		}
	}
	return times
}

func TestAudioChangeInsideAGOPLosesNoSound(t *testing.T) {
	t.Parallel()
	stereo := encodeTone(t, 48000, 2)
	for _, other := range [][]media.Sample{encodeTone(t, 48000, 1), encodeTone(t, 44100, 2), encodeTone(t, 16000, 1)} {
		for index, changeTime := range []int64{46 * second / 10, 54 * second / 10} {
			earlier, later := stereo, other
			if index == 1 {
				earlier, later = other, stereo
			}
			isLater := func(frame media.Sample) bool { return frame.PTS >= changeTime }
			count := slices.IndexFunc(earlier, isLater)
			changeTime = earlier[count].PTS
			audio, checked := slices.Concat(earlier[:count], later[slices.IndexFunc(later, isLater):]), newCheckedSegmenter(t)
			for frameIndex := range int64(toneSeconds * 30) {
				require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(frameIndex*frameTicks, frameIndex*frameTicks, frameIndex%60 == 0, 20)))
				for ; audio[0].PTS < (frameIndex+1)*frameTicks; audio = audio[1:] {
					require.NoError(t, checked.WriteAudio(audio[0]))
				}
			}
			require.NoError(t, checked.Flush())
			var tracks [][]media.Sample // One for each discontinuity.
			for segmentIndex, segment := range checked.segments {
				require.Zero(t, segment.Silence, "segment %d", segmentIndex)
				if segmentIndex == 0 || segment.Discontinuity {
					tracks = append(tracks, nil)
				}
				tracks[len(tracks)-1] = append(tracks[len(tracks)-1], checked.streams[segmentIndex].Audio...)
			}
			require.Len(t, tracks, 2)
			offset := checked.streams[0].Video[0].PTS
			for _, track := range tracks {
				for _, time := range listWrongTimes(t, track, offset) {
					// A decoder's first frame lacks its overlap, and the input's change is no clean splice.
					isAtStart, isAtChange := time < track[0].PTS-offset+second/10, time > changeTime-second/10 && time < changeTime+second/5
					require.True(t, isAtStart || isAtChange, "sound at tick %d is wrong after a change at %d", time, changeTime)
				}
			}
		}
	}
}

func TestPartsLoseNoSoundAtAnAudioChangeInsideAGOP(t *testing.T) {
	TestAudioChangeInsideAGOPLosesNoSound(t)
}
