package mpegts_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func encodeNoisyAudio(t *testing.T) []byte {
	return mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i color=size=32x32:rate=5:d=10 -f lavfi -i anoisesrc=seed=1:d=10 -threads 1 -c:v libx264 -c:a aac -aac_coder fast -b:a 96k -f mpegts -")
}

// Each loss is one or two SRT messages of seven transport packets.
func TestLostPacketsLeaveOnlyIntactAudioFramesAtTheirTime(t *testing.T) {
	t.Parallel()
	input, expectedPTS, random := encodeNoisyAudio(t), map[string]int64{}, rand.New(rand.NewPCG(1, 2))
	for _, frame := range mpegtstest.ReadFrames(t, input).Audio {
		expectedPTS[string(frame.Data)] = frame.PTS
	}
	var damagedCount, movedCount, maxLostCount int
	for range 2000 {
		start := 10 + random.IntN(len(input)/mpegts.PacketSize-100)
		end := start + 7*(1+random.IntN(2))
		audio := mpegtstest.ReadFrames(t, slices.Concat(input[:start*mpegts.PacketSize], input[end*mpegts.PacketSize:])).Audio
		maxLostCount = max(maxLostCount, len(expectedPTS)-len(audio))
		for _, frame := range audio {
			if pts, exists := expectedPTS[string(frame.Data)]; !exists {
				damagedCount++
			} else if pts != frame.PTS {
				movedCount++
			}
		}
	}
	assert.Zero(t, damagedCount, "damaged frames")
	assert.Zero(t, movedCount, "moved frames")
	assert.Less(t, maxLostCount, 35, "at most two PES packets of 0.35 s are affected")
}

func TestWrongContinuityCountersLoseNoAudio(t *testing.T) {
	t.Parallel()
	input := encodeNoisyAudio(t)
	expected := mpegtstest.ReadFrames(t, input).Audio
	for packet := range slices.Chunk(input, mpegts.PacketSize) {
		packet[3] = packet[3]&0xf0 | packet[3]*3&0x0f
	}
	require.Equal(t, expected, mpegtstest.ReadFrames(t, input).Audio)
}
