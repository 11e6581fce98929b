package aac

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ADTS has only the implicit signalling of HE-AAC: the header describes the AAC-LC core.
func TestEveryHEAACSignallingGivesTheCoreConfig(t *testing.T) {
	const rateIndex24000 = 6
	for name, testCase := range map[string]struct {
		audioSpecificConfig string
		channelConfig       byte
	}{
		"implicit":                     {"\x13\x10", 2},
		"hierarchical SBR":             {"\x2b\x11\x88\x00", 2},
		"hierarchical PS":              {"\xeb\x09\x88\x00", 1},
		"backward compatible SBR":      {"\x13\x10\x56\xe5\x98", 2},
		"backward compatible PS":       {"\x13\x08\x56\xe5\x9d\x48\x80", 1},
		"explicit sample rate":         {"\x17\x80\x2e\xe0\x10", 2},
		"padding after the last field": {"\x13\x10\x00\x00\x00", 2},
	} {
		config, err := ParseAudioConfig([]byte(testCase.audioSpecificConfig))
		require.NoError(t, err, name)
		require.Equal(t, AudioConfig{objectTypeLC, rateIndex24000, testCase.channelConfig}, config, name)
	}
}

func TestSampleRateIsInferredDespiteLostFramesAndBursts(t *testing.T) {
	for rateIndex, rate := range sampleRates {
		for name, selectTimeIndex := range map[string]func(int) int{
			"even":        func(index int) int { return index },
			"lost frames": func(index int) int { return index + index/20*7 },
			"bursts":      func(index int) int { return index / 4 * 4 },
		} {
			var frames []media.Sample
			for index := range 49 {
				milliseconds := int64(selectTimeIndex(index) * 1024 * 1000 / rate)
				frames = append(frames, media.Sample{PTS: milliseconds * media.TicksPerSecond / 1000, Data: getSilentBlocks()[1]})
			}
			require.Equal(t, AudioConfig{objectTypeLC, byte(rateIndex), 1}, InferAudioConfig(frames), "%s at %d Hz", name, rate)
		}
	}
}

func TestFrameOfSeveralBlocksIsKept(t *testing.T) {
	for _, data := range []string{"\xff\xf1\x4c\x80\x01\x7f\xfd\x21\x00\x21\x00", "\xff\xf0\x4c\x80\x01\x7f\xfd\x21\x00\x21\x00"} {
		frame, rest := CutADTSFrame([]byte(data+data), AudioConfig{})
		encoded, err := frame.AppendTo(nil)
		require.NoError(t, err)
		require.Equal(t, []string{data, data}, []string{string(encoded), string(rest)})
		require.Equal(t, 2048, frame.SampleCount)
	}
}
