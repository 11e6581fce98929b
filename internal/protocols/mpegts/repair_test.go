package mpegts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// See journal/bugs/long-audio-frames-get-silence.md.
func TestAudioMayStartOneLongFrameAfterTheVideo(t *testing.T) {
	const second, audioFrameTicks = media.TicksPerSecond, 1024 * media.TicksPerSecond / 8000
	audioFrame := mpegtstest.NewAudioFrame(t, 0, 10).Data
	audioFrame[2] = audioFrame[2]&^0x3c | 11<<2 // The ADTS index of 8 kHz.
	require.EqualValues(t, audioFrameTicks, aac.GetAudioTicks(audioFrame))
	inspect := func(audioDelay int64) error {
		// The pictures follow their DTS by 0.8 s, as after a still screen among B-frames, and the audio ends with the DTS.
		stream := mpegts.Stream{Layout: mpegts.NewLayout(0, true)}
		for dts := int64(0); dts < 4*second; dts += second / 5 {
			stream.Video = append(stream.Video, mpegtstest.NewVideoFrame(dts+second*8/10, dts, dts == 0, 10))
		}
		for pts := stream.Video[0].PTS + audioDelay; pts < 4*second+audioFrameTicks; pts += audioFrameTicks {
			stream.Audio = append(stream.Audio, media.Sample{PTS: pts, DTS: pts, Data: audioFrame})
		}
		_, err := mpegts.InspectUpload(mpegts.Mux(nil, stream), 4*time.Second)
		return err
	}
	require.NoError(t, inspect(audioFrameTicks-1))
	require.ErrorIs(t, inspect(audioFrameTicks+aac.MaxAudioGap+1), mpegts.ErrIrregular)
}

// See journal/bugs/audio-step-at-a-reconnect.md.
func TestOnlyLostAudioFramesGetSilence(t *testing.T) {
	const second, frameTicks = media.TicksPerSecond, mpegtstest.AudioFrameTicks
	newStream := func() mpegts.Stream {
		stream := mpegts.Stream{Layout: mpegts.NewLayout(0, true)}
		for dts := int64(0); dts < 4*second; dts += second / 30 {
			stream.Video = append(stream.Video, mpegtstest.NewVideoFrame(dts, dts, dts == 0, 10))
		}
		for pts := int64(0); pts < 4*second; pts += frameTicks {
			stream.Audio = append(stream.Audio, mpegtstest.NewAudioFrame(t, pts, 10))
		}
		return stream
	}
	hasLostFrames := func(data []byte) bool {
		inspection, err := mpegts.InspectUpload(data, 4*time.Second)
		require.NoError(t, err)
		return inspection.HasLostAudioFrames
	}
	complete := newStream()
	require.False(t, hasLostFrames(mpegts.Mux(nil, complete)))
	for lostCount := 1; lostCount <= 4; lostCount++ {
		lossy := newStream()
		lossy.Audio = slices.Delete(lossy.Audio, 100, 100+lostCount)
		require.True(t, hasLostFrames(mpegts.Mux(nil, lossy)), "%d lost frames", lostCount)
		data, err := mpegts.FillLostAudioFrames(mpegts.Mux(nil, lossy))
		require.NoError(t, err)
		require.False(t, hasLostFrames(data))
		filled, err := mpegts.Demux(data)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(complete.Audio, filled.Audio, func(a, b media.Sample) bool { return a.PTS == b.PTS }), "PTS after %d lost frames", lostCount)
		require.Equal(t, lossy.Audio, slices.Delete(filled.Audio, 100, 100+lostCount))
	}

	jittered := newStream()
	jittered.Audio[100].PTS += frameTicks * 15 / 16
	jittered.Audio[100].DTS = jittered.Audio[100].PTS
	require.False(t, hasLostFrames(mpegts.Mux(nil, jittered)), "one late frame")

	for seed := range uint64(200) {
		random, stream := rand.New(rand.NewPCG(seed, 0)), newStream()
		for group := range slices.Chunk(stream.Audio, 1+int(seed%8)) {
			deviation := random.Int64N(second/50 + 1) // 10 ms around its mean.
			for index := range group {
				group[index].PTS, group[index].DTS = group[index].PTS+deviation, group[index].DTS+deviation
			}
		}
		require.False(t, hasLostFrames(mpegts.Mux(nil, stream)), "jitter with seed %d", seed)
	}
	for _, index := range []int{1, len(complete.Audio) - 2} {
		lossy := newStream()
		lossy.Audio = slices.Delete(lossy.Audio, index, index+1)
		require.True(t, hasLostFrames(mpegts.Mux(nil, lossy)), "lost frame %d", index)
	}
}

func TestRepairConvertsAudioInAnotherFormat(t *testing.T) {
	t.Parallel()
	encode := func(options string) mpegts.Stream {
		stream, err := mpegts.Demux(mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i color=s=64x64:d=4 -f lavfi -i sine=d=4 -c:v libx264 -c:a aac -aac_coder fast "+options+" -f mpegts -"))
		require.NoError(t, err)
		return stream
	}
	stream, later := encode("-ar 44100 -ac 1"), encode("-ar 48000 -ac 2").Audio
	changePTS := stream.Audio[0].PTS + 3*media.TicksPerSecond
	stream.Audio = slices.Concat(
		slices.DeleteFunc(stream.Audio, func(frame media.Sample) bool { return frame.PTS >= changePTS }),
		slices.DeleteFunc(later, func(frame media.Sample) bool { return frame.PTS < changePTS }))
	_, err := mpegts.InspectUpload(mpegts.Mux(nil, stream), 0)
	require.ErrorIs(t, err, mpegts.ErrIrregular)
	repaired, err := mpegts.Repair(mpegts.Mux(nil, stream), aac.AudioConfig{}, mpegts.LeadingGap{}, 0)
	require.NoError(t, err)
	_, err = mpegts.InspectUpload(repaired, 0)
	require.NoError(t, err)
	const rate = 8000
	samples := mpegtstest.RunFFmpeg(t, repaired, fmt.Sprint("-i - -ar ", rate, " -f u8 -"))
	require.InDelta(t, 4*rate, len(samples), rate/10)
	for start := rate / 10; start < rate*39/10; start += rate / 20 {
		require.Greater(t, slices.Max(samples[start:start+rate/20]), byte(134), "sample %d starts silence", start)
	}
}
