package segmenter_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// cutShortBroadcast returns the audio of 30 frames whose PTS follow their DTS by delay. Their input audio starts
// audioStart after the first picture, and ends audioEnd after the last.
func cutShortBroadcast(t *testing.T, previous *segmenter.Previous, delay, audioStart, audioEnd int64) (audio []media.Sample, end segmenter.Previous) {
	const frameCount = 30
	s, err := segmenter.New(segmenter.Options{
		FindPrevious: func() (segmenter.Previous, bool) {
			if previous == nil {
				return segmenter.Previous{}, false
			}
			return *previous, true
		},
		OnSegment: func(segment segmenter.Segment) error {
			stream, err := mpegts.Demux(segment.Data)
			audio = append(audio, stream.Audio...)
			end = segmenter.Previous{EndTicks: segment.Info.StartTicks + media.ConvertToTicks(segment.Info.Duration), PTSDelay: segment.PTSDelay}
			return err
		},
	})
	require.NoError(t, err)
	audioPTS := second + delay + audioStart
	writeAudioUntil := func(pts int64) {
		for ; audioPTS < min(pts, second+delay+frameCount*frameTicks+audioEnd); audioPTS += mpegtstest.AudioFrameTicks {
			require.NoError(t, s.WriteAudio(mpegtstest.NewAudioFrame(t, audioPTS, 20)))
		}
	}
	for index := range int64(frameCount) {
		dts := second + index*frameTicks
		require.NoError(t, s.WriteVideo(mpegtstest.NewVideoFrame(dts+delay, dts, index == 0, 20)))
		writeAudioUntil(dts)
	}
	writeAudioUntil(3 * second)
	require.NoError(t, s.FlushInterrupted())
	return audio, end
}

// Chromium discards the video up to the next keyframe if an audio frame starts before its predecessor, or over two frames after it.
// See journal/bugs/audio-step-at-a-reconnect.md.
func TestAudioHasNoStepAtAReconnect(t *testing.T) {
	const step = mpegtstest.AudioFrameTicks * 2 / 7
	for _, test := range []struct {
		delay, nextDelay int64
		isDelayKnown     bool
	}{{0, 0, false}, {2 * frameTicks, 2 * frameTicks, false}, {0, 0, true}, {2 * frameTicks, 2 * frameTicks, true}, {0, 2 * frameTicks, true}, {2 * frameTicks, 0, true}, {frameTicks, 0, true}} {
		for audioEnd := int64(-12 * step); audioEnd <= 4*step; audioEnd += step {
			for audioStart := int64(-12 * step); audioStart <= 12*step; audioStart += step {
				before, end := cutShortBroadcast(t, nil, test.delay, audioEnd/3, audioEnd)
				if !test.isDelayKnown {
					end.PTSDelay = 0
				}
				after, nextEnd := cutShortBroadcast(t, &end, test.nextDelay, audioStart, 0)
				require.GreaterOrEqual(t, nextEnd.PTSDelay, end.PTSDelay, "pictures overlap with %+v", test)
				joined := slices.Concat(before, after)
				for index, frame := range joined[1:] {
					distance := frame.PTS - joined[index].PTS
					require.True(t, distance > 0 && distance <= 2*mpegtstest.AudioFrameTicks,
						"audio frame %d of %d is %d ticks after its predecessor, with %+v, audioEnd %d and audioStart %d", index+1, len(before), distance, test, audioEnd, audioStart)
				}
			}
		}
	}
}

func TestLostAudioFramesLeaveNoStep(t *testing.T) {
	const frameCount = 270
	for lostCount := int64(1); lostCount <= 6; lostCount++ {
		for firstLost := int64(180); firstLost < 195; firstLost++ { // The first segment ends at 188.
			checked, audioIndex := newCheckedSegmenter(t), int64(0)
			for index := range int64(frameCount) {
				require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(index*frameTicks, index*frameTicks, index%60 == 0, 20)))
				for ; audioIndex*mpegtstest.AudioFrameTicks < (index+1)*frameTicks; audioIndex++ {
					if pts := audioIndex * mpegtstest.AudioFrameTicks / 90 * 90; audioIndex < firstLost || audioIndex >= firstLost+lostCount {
						require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, pts, 20)))
					}
				}
			}
			require.NoError(t, checked.Flush())
			var audio []media.Sample
			for _, stream := range checked.streams {
				audio = append(audio, stream.Audio...)
			}
			require.Len(t, audio, int(audioIndex), "frames after the loss of %d from index %d", lostCount, firstLost)
			for index, frame := range audio[1:] {
				require.InDelta(t, mpegtstest.AudioFrameTicks, frame.PTS-audio[index].PTS, mpegtstest.AudioFrameTicks/2)
			}
		}
	}
}

// GStreamer's flvmux replaces the negative DTS of the first frames by 0, so those have a shorter delay than the later ones.
func TestClampedFirstDTSAddNoDelayAtAReconnect(t *testing.T) {
	const delayCount = 2
	for name, onPart := range map[string]func(segmenter.Segment){"whole segments": nil, "parts": func(segmenter.Segment) {}} {
		var end segmenter.Previous
		for index := range 6 {
			var segments []segmenter.Segment
			s, err := segmenter.New(segmenter.Options{
				FindPrevious: func() (segmenter.Previous, bool) { return end, index > 0 }, OnPart: onPart,
				OnSegment: func(segment segmenter.Segment) error { segments = append(segments, segment); return nil },
			})
			require.NoError(t, err)
			for frame := range int64(360) {
				require.NoError(t, s.WriteVideo(mpegtstest.NewVideoFrame(frame*frameTicks, max(0, frame-delayCount)*frameTicks, frame%60 == 0, 20)))
			}
			require.NoError(t, s.Flush())
			last := segments[len(segments)-1]
			if index > 0 {
				require.Equal(t, []int64{end.PTSDelay, end.PTSDelay}, []int64{segments[0].PTSDelay, last.PTSDelay}, "%s: first and last delay after reconnect %d", name, index)
			}
			end = segmenter.Previous{EndTicks: last.Info.StartTicks + media.ConvertToTicks(last.Info.Duration), PTSDelay: last.PTSDelay}
		}
	}
}
