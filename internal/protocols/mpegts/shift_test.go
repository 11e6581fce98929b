package mpegts_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestShiftedSegmentEqualsOneMuxedAtThatTime(t *testing.T) {
	muxSegment := func(startTicks int64) []byte {
		stream := mpegts.Stream{Layout: mpegts.NewLayout(0, true)}
		for index := range 400 {
			dts := startTicks + int64(index)*mpegtstest.AudioFrameTicks
			frame := mpegtstest.NewVideoFrame(0, 0, index%60 == 0, 1+index)
			frame.DTS, frame.PTS = dts, dts+int64(index%3)*3000
			stream.Video, stream.Audio = append(stream.Video, frame), append(stream.Audio, mpegtstest.NewAudioFrame(t, 0, 1+index%50))
			stream.Audio[index].DTS, stream.Audio[index].PTS = dts, dts
		}
		return mpegts.Mux(nil, stream)
	}
	for _, ticks := range []int64{0, 360_001, -200_000, 1<<33 - 200_000} {
		segment := muxSegment(90_000)
		mpegts.ShiftTimestamps(segment, ticks)
		require.True(t, bytes.Equal(muxSegment(90_000+ticks), segment), "shift by %d ticks", ticks)
	}
}
