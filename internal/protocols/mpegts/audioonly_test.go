package mpegts_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestExtractAudioLeavesOnlyContinuousAudioPackets(t *testing.T) {
	var extracts [][]byte
	for index := range int64(3) {
		segment := mpegtstest.NewSegment(t, index, 6000)
		audio, err := mpegts.ExtractAudio(segment)
		require.NoError(t, err)
		require.Less(t, len(audio), len(segment)/20)
		for packet := range slices.Chunk(audio, mpegts.PacketSize) {
			require.Contains(t, []int{0, 0x1000, 0x101}, int(packet[1]&0x1f)<<8|int(packet[2]))
		}
		extracts = append(extracts, audio)
	}
	mpegtstest.RequireContinuousCounters(t, extracts...)
	_, err := mpegts.ExtractAudio(bytes.Repeat([]byte("synthetic"), 1000))
	require.Error(t, err)
}

func TestExtractedAudioHasTheSourcesSamplesAndTimestamps(t *testing.T) {
	source := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=64x64 -f lavfi -i sine=r=48000 -t 2 -c:v libx264 -c:a aac -f mpegts -")
	audio, err := mpegts.ExtractAudio(source)
	require.NoError(t, err)
	expected := mpegtstest.RunFFmpeg(t, source, "-copyts -f mpegts -i - -map 0:a -f framecrc -")
	require.Equal(t, string(expected), string(mpegtstest.RunFFmpeg(t, audio, "-copyts -f mpegts -i - -map 0 -f framecrc -")))
}

func BenchmarkExtractAudio(b *testing.B) {
	segment := mpegtstest.NewSegment(b, 0, 12_000)
	for b.Loop() {
		_, err := mpegts.ExtractAudio(segment)
		require.NoError(b, err)
	}
}

// This muxer repeats its tables inside frames.
func TestPartAudioLosesNoFrameAtRepeatedTables(t *testing.T) {
	source := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180 -f lavfi -i sine=r=48000 -t 2 -c:v libx264 -c:a aac -pat_period 0.01 -muxrate 2M -f mpegts -")
	audio, err := mpegts.ExtractPartAudio(source)
	require.NoError(t, err)
	expected := mpegtstest.RunFFmpeg(t, source, "-copyts -f mpegts -i - -map 0:a -f framecrc -")
	require.Equal(t, string(expected), string(mpegtstest.RunFFmpeg(t, audio, "-copyts -f mpegts -i - -map 0 -f framecrc -")))
}
