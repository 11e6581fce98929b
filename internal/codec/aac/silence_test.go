package aac_test

import (
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestSilenceDecodesInEveryChannelConfiguration(t *testing.T) {
	for _, channelCount := range []int{1, 2, 3, 4, 5, 6, 8} {
		config := aac.FindAudioConfig(media.Format{AudioCodec: aac.DefaultAudioCodec, SampleRate: 32000, ChannelCount: channelCount})
		var data []byte
		for _, frame := range aac.FillAudio(nil, config, 0, media.TicksPerSecond).Frames {
			data = append(data, frame.Data...)
		}
		require.Equal(t, make([]byte, 31*1024*2*channelCount), mpegtstest.RunFFmpeg(t, data, "-f aac -i - -f s16le -"))
	}
}
