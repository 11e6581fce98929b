package segmenter_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// Only the first frame of a packet has a timestamp. An RTMP message holds one frame, and a PES packet several.
func TestAudioBurstsAreSpreadWithAnyPacketSize(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 23))
		packetTicks := []int64{1, 1, 2, 4, 8, 16}[random.IntN(6)] * mpegtstest.AudioFrameTicks
		burstTicks := max(2*packetTicks, (4+random.Int64N(44))*mpegtstest.AudioFrameTicks)
		divisor, frames := []int64{4, 10, 1000}[random.IntN(3)], newStalledModel(30, 0, random.IntN(2) == 0, false)
		for index := range frames {
			frame := &frames[index]
			if packetTime := frame.captureTime / packetTicks * packetTicks; frame.isAudio && packetTime/burstTicks < 2*faultTicks/burstTicks {
				frame.step = -(packetTime % burstTicks) * (divisor - 1) / divisor
				frame.sendTime = packetTime + frame.step
			}
		}
		checkStalledStream(t, frames, 0, fmt.Sprintf("seed %d, packets of %d ticks, bursts of %d, divisor %d", seed, packetTicks, burstTicks, divisor))
	}
}

// The sound card delivers 1% more samples than the wall clock, from which the timestamps are read, has time for.
func TestJitterOfAFastAudioClockIsNoBurst(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 25))
		packetTicks, frames := (1+random.Int64N(16))*mpegtstest.AudioFrameTicks, newStalledModel(30, 0, false, false)
		var step int64
		for index := range frames {
			if frame := &frames[index]; frame.isAudio {
				if frame.captureTime%packetTicks == 0 {
					step = random.Int64N(second/25) - second/50 - frame.captureTime/100
				}
				frame.step, frame.sendTime = step, frame.captureTime*99/100
			}
		}
		assert.InDelta(t, -(modelTicks-5*second)/100, measureSyncError(t, frames), second/15, "seed %d", seed)
	}
}

// The timestamps come from a clock that is 1.5% slow and is read every 0.11 s, so they are up to that much too early.
func TestCoarseDriftingAudioClockKeepsSync(t *testing.T) {
	t.Parallel()
	const periodTicks = 11 * second / 100
	frames := newStalledModel(30, 0, false, false)
	for index := range frames {
		if frame := &frames[index]; frame.isAudio {
			frame.sendTime = frame.captureTime * 985 / 1000
			frame.step = frame.sendTime/periodTicks*periodTicks + frame.sendTime%periodTicks/20 - frame.captureTime
		}
	}
	audio, video := publishModel(t, frames)
	for _, frame := range audio {
		assert.InDelta(t, -frame.captureTime*15/1000, frame.delay-video[0].delay, periodTicks, "capture time %d", frame.captureTime)
	}
}

// Each burst is dated at its end, so the second one's forward step follows the first one's overlaps.
func TestTwoAudioBurstsShiftNoLaterAudio(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 27))
		packetTicks, frames := []int64{1, 1, 2, 4, 8}[random.IntN(5)]*mpegtstest.AudioFrameTicks, newStalledModel(30, 0, false, false)
		start := int64(faultTicks)
		for range 2 {
			end := start + second/5 + random.Int64N(second/2)
			for index := range frames {
				frame := &frames[index]
				if packetTime := frame.captureTime / packetTicks * packetTicks; frame.isAudio && packetTime >= start && packetTime < end {
					frame.step, frame.sendTime = end+(packetTime-start)/100-packetTime, end
				}
			}
			start = end + second/10 + random.Int64N(4*second/10)
		}
		assert.Zero(t, measureSyncError(t, frames), "seed %d", seed)
		if packetTicks == mpegtstest.AudioFrameTicks {
			audio, _ := publishModel(t, frames)
			assert.EqualValues(t, 1+(audio[len(audio)-1].captureTime-audio[0].captureTime)/packetTicks, len(audio), "audio frame count, seed %d", seed)
		}
	}
}

// The packets that were captured during a stall are all dated at its end, so they overlap after the forward step.
// A loss before a burst gives the same timestamps, so the frames are not moved into the gap.
func TestAudioBurstAfterACaptureStallIsKeptAtItsTimestamps(t *testing.T) {
	t.Parallel()
	const packetTicks, end = 4 * mpegtstest.AudioFrameTicks, faultTicks + second/2
	frames, audioCount := newStalledModel(30, 0, false, false), 0
	for index := range frames {
		frame := &frames[index]
		if packetTime := frame.captureTime / packetTicks * packetTicks; frame.isAudio && packetTime >= faultTicks && packetTime < end {
			frame.step, frame.sendTime = end+(packetTime-faultTicks)/100-packetTime, end
		}
		if frame.isAudio {
			audioCount++
		}
	}
	checked := sendModel(t, frames)
	assert.True(t, checked.segments[len(checked.segments)-1].HasAudioOverlap)
	audio, video := checked.listModelFrames()
	assert.Len(t, audio, audioCount)
	for _, frame := range audio {
		if delay := frame.delay - video[0].delay; frame.captureTime < faultTicks || frame.captureTime > end+2*second {
			assert.Zero(t, delay, "capture time %d", frame.captureTime)
		} else {
			assert.True(t, delay >= 0 && delay <= second/2, "delay of %d ticks at capture time %d", delay, frame.captureTime)
		}
	}
}
