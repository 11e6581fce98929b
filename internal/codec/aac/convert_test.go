package aac_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// encodeFrames returns 1 s in which each channel has its own tone, with a shared tone, clicks and noise, so that the encoder uses all its tools.
func encodeFrames(t testing.TB, rate, channelCount int, options string) (frames []media.Sample) {
	signal, layout := "", map[int]string{1: "mono", 2: "stereo", 3: "3.0", 4: "4.0", 5: "5.0", 6: "5.1", 8: "7.1"}[channelCount]
	for channel := range channelCount {
		signal += fmt.Sprintf("|0.1*sin(t*%d)+0.1*sin(t*t*9000)+0.5*sin(t*%d)*exp(-mod(t\\,0.17)*300)+0.02*random(0)", 300+channel*100, rate)
	}
	data := mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i aevalsrc=%s:s=%d:c=%s:d=1 -c:a aac -aac_coder fast %s -f adts -", signal[1:], rate, layout, options))
	for pts := int64(0); len(data) > 0; {
		header, isValid := aac.ParseADTSHeader(data)
		require.True(t, isValid)
		frames, data = append(frames, media.Sample{PTS: pts, Data: data[:header.FrameSize]}), data[header.FrameSize:]
		pts = header.ConvertSamples(len(frames) * aac.BlockSize)
	}
	return frames
}

func decodeBlocks(t testing.TB, blocks []aac.Block, options string) []float32 {
	var data []byte
	for _, block := range blocks {
		var err error
		data, err = block.Config.AppendFrame(data, block.Data)
		require.NoError(t, err)
	}
	output := mpegtstest.RunFFmpeg(t, data, "-f aac -i - "+options+" -f f32le -")
	samples := make([]float32, len(output)/4)
	_, err := binary.Decode(output, binary.LittleEndian, samples)
	require.NoError(t, err)
	return samples
}

// convertBlocks returns blocks in the configuration of format.
func convertBlocks(blocks []aac.Block, rate, channelCount int) ([]aac.Block, []aac.AudioConfig) {
	target := newConfig(rate, channelCount)
	converted, failedConfigs := aac.UnifyBlocks(append([]aac.Block{{Config: target}}, blocks...))
	return converted[1:], failedConfigs
}

// measureSNR returns the ratio of signal to noise in dB.
func measureSNR(t *testing.T, expected, actual []float32) float64 {
	var signal, noise float64
	for index := range min(len(expected), len(actual)) {
		signal, noise = signal+math.Pow(float64(expected[index]), 2), noise+math.Pow(float64(expected[index]-actual[index]), 2)
	}
	t.Logf("signal to noise: %.1f dB", 10*math.Log10(signal/noise))
	return 10 * math.Log10(signal/noise)
}

func TestConvertedBlocksSoundLikeTheOriginals(t *testing.T) {
	for _, c := range []struct {
		rate, channelCount, targetRate, targetChannelCount int
		options, mapping                                   string
	}{
		{44100, 2, 48000, 2, "", ""},
		{48000, 1, 48000, 2, "", "-af pan=stereo|c0=c0|c1=c0"},
		{32000, 2, 44100, 2, "-b:a 48k -aac_ms 1", ""},
		{24000, 2, 48000, 6, "-b:a 24k -aac_is 1", "-af pan=5.1|c0=c0|c1=c1"},
		{8000, 1, 16000, 3, "", "-af pan=FL+FR+FC|FC=0.999*c0"},
		{16000, 4, 22050, 5, "", "-af pan=5.0|c0=c0|c1=c1|c2=c2|c3=c3|c4=c3"},
		{64000, 6, 96000, 8, "", "-af pan=7.1|c0=c0|c1=c1|c2=c2|c3=c3|c6=c4|c7=c5"},
		{88200, 1, 96000, 1, "-b:a 256k", ""},
	} {
		t.Run(fmt.Sprint(c.rate, "x", c.channelCount), func(t *testing.T) {
			t.Parallel()
			blocks := aac.SplitBlocks(encodeFrames(t, c.rate, c.channelCount, "-aac_pns 0 "+c.options))
			converted, failedConfigs := convertBlocks(blocks, c.targetRate, c.targetChannelCount)
			require.Empty(t, failedConfigs)
			expected, actual := decodeBlocks(t, blocks, fmt.Sprint(c.mapping, " -ar ", c.targetRate)), decodeBlocks(t, converted, "")
			require.InDelta(t, len(expected), len(actual), float64(aac.BlockSize*c.targetChannelCount/2+64))
			require.Greater(t, measureSNR(t, expected[aac.BlockSize*c.targetChannelCount:], actual[aac.BlockSize*c.targetChannelCount:]), 26.0)
			if c.channelCount <= 2 { // FFmpeg orders more channels differently.
				require.Greater(t, measureSNR(t, decodeBlocks(t, blocks, ""), aac.DecodeBlocks(blocks)), 90.0, "decoder")
			}
		})
	}
}

func TestSubstitutedNoiseKeepsItsLevel(t *testing.T) {
	blocks := aac.SplitBlocks(encodeFrames(t, 44100, 1, "-b:a 24k -cutoff 16000 -aac_coder twoloop"))
	converted, _ := convertBlocks(blocks, 48000, 1)
	measureEnergy := func(blocks []aac.Block) (energy float64) {
		for _, value := range decodeBlocks(t, blocks, "-af aresample=48000,highpass=10000,highpass=10000,highpass=10000") {
			energy += float64(value * value)
		}
		return energy
	}
	require.InEpsilon(t, measureEnergy(blocks), measureEnergy(converted), 0.15)
}

func TestDamagedBlocksBecomeValidOnes(t *testing.T) {
	frames, random := encodeFrames(t, 44100, 2, ""), rand.New(rand.NewPCG(1, 1))
	var blocks []aac.Block
	for range 20 {
		for _, block := range aac.SplitBlocks(frames) {
			block.Data = slices.Clone(block.Data)
			block.Data[random.IntN(1+random.IntN(len(block.Data)))] = byte(random.Uint32())
			blocks = append(blocks, block)
		}
	}
	converted, failedConfigs := convertBlocks(blocks, 48000, 2)
	require.Len(t, failedConfigs, 1)
	require.Len(t, decodeBlocks(t, converted, ""), len(converted)*aac.BlockSize*2)
}

func TestFramesWithCRCsOrSeveralBlocksAreSplit(t *testing.T) {
	expected := aac.SplitBlocks(encodeFrames(t, 48000, 2, ""))[:12]
	for _, crc := range []string{"", "\x12\x34"} {
		for blockCount := 1; blockCount <= 4; blockCount++ {
			var frames []media.Sample
			for blocks := range slices.Chunk(expected, blockCount) {
				payload := slices.Repeat([]byte(crc), blockCount)
				for _, block := range blocks {
					if payload = append(payload, block.Data...); blockCount > 1 {
						payload = append(payload, crc...)
					}
				}
				data, err := blocks[0].Config.AppendFrame(nil, payload)
				require.NoError(t, err)
				data[1], data[6] = data[1]-byte(len(crc)/2), data[6]|byte(blockCount-1)
				frames = append(frames, media.Sample{PTS: blocks[0].PTS, Data: data})
			}
			require.Equal(t, expected, aac.SplitBlocks(frames), "%d blocks, CRC %q", blockCount, crc)
		}
	}
}

func FuzzUnifyBlocks(f *testing.F) {
	f.Add(encodeFrames(f, 44100, 2, "")[8].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, isValid := aac.ParseADTSHeader(data); isValid && !header.Config.HasCustomLayout() {
			blocks := aac.SplitBlocks([]media.Sample{{Data: data}})
			converted, _ := convertBlocks(blocks, 96000, 8)
			require.GreaterOrEqual(t, len(converted), len(blocks))
		}
	})
}

// BenchmarkUnifyBlocks converts 1 s of stereo.
func BenchmarkUnifyBlocks(b *testing.B) {
	blocks := aac.SplitBlocks(encodeFrames(b, 44100, 2, ""))
	for b.Loop() {
		convertBlocks(blocks, 48000, 2)
	}
}

func newConfig(rate, channelCount int) aac.AudioConfig {
	return aac.FindAudioConfig(media.Format{AudioCodec: aac.DefaultAudioCodec, SampleRate: rate, ChannelCount: channelCount})
}

func TestConversionInPartsEqualsOneConversion(t *testing.T) {
	t.Parallel()
	for _, rates := range [][2]int{{48000, 48000}, {44100, 48000}, {48000, 44100}, {8000, 48000}, {48000, 8000}} {
		frames, target := encodeFrames(t, rates[0], 2, ""), newConfig(rates[1], 1)
		expected, silenceTicks := new(aac.Converter).ConvertFrames(frames, nil, target)
		require.Zero(t, silenceTicks)
		lookaheadCount := int((aac.GetLookaheadTicks(newConfig(rates[0], 2), target)-1)/aac.GetAudioTicks(frames[0].Data)) + 1
		var converter aac.Converter
		var actual []media.Sample
		for count := 1; len(frames) > 0; count = min(count%5+1, len(frames)) {
			converted, _ := converter.ConvertFrames(frames[:count], frames[count:min(len(frames), count+lookaheadCount)], target)
			actual, frames = append(actual, converted...), frames[count:]
		}
		require.Equal(t, expected, actual, "rates %v", rates)
	}
}

func TestConversionToFewerSamplesSoundsLikeThatOfFFmpeg(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount, rate, channelCount int
		filter                          string
	}{
		"lower rate":     {2, 44100, 2, "anull"},
		"much lower":     {1, 8000, 1, "anull"},
		"stereo to mono": {2, 48000, 1, "pan=mono|c0=0.5*FL+0.5*FR"},
		"5.1 to stereo":  {6, 32000, 2, "pan=stereo|c0=FL+0.707*FC+0.707*BL|c1=FR+0.707*FC+0.707*BR"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frames := encodeFrames(t, 48000, test.sourceCount, "-aac_pns 0")
			converted, _ := new(aac.Converter).ConvertFrames(frames, nil, newConfig(test.rate, test.channelCount))
			skippedCount := aac.BlockSize * test.channelCount // A first block lacks its overlap.
			expected := decodeBlocks(t, aac.SplitBlocks(frames), fmt.Sprint("-af ", test.filter, ",aresample=", test.rate, ":cutoff=1"))
			require.Greater(t, measureSNR(t, expected[skippedCount:], decodeBlocks(t, aac.SplitBlocks(converted), "")[skippedCount:]), 25.0)
		})
	}
}

func TestRawBlocksAreCutOnlyWhereTheyWereJoined(t *testing.T) {
	t.Parallel()
	for _, format := range [][2]int{{48000, 2}, {44100, 1}, {8000, 2}, {48000, 6}} {
		config, blocks := newConfig(format[0], format[1]), aac.SplitBlocks(encodeFrames(t, format[0], format[1], ""))
		var joined []byte
		var cutter aac.BlockCutter
		for _, block := range blocks {
			joined = append(joined, block.Data...)
			for _, data := range [][]byte{block.Data, slices.Concat(block.Data, make([]byte, 9)), slices.Concat(block.Data, []byte{0xff, 0xff})} {
				_, rest := new(aac.BlockCutter).CutBlock(data, config)
				require.Empty(t, rest)
			}
		}
		for index, block := range blocks {
			var actual []byte
			actual, joined = cutter.CutBlock(joined, config)
			require.Equal(t, block.Data, actual, "format %v, block %d", format, index)
		}
	}
}

// BenchmarkCutBlock takes 1 s of stereo with one block in each message.
func BenchmarkCutBlock(b *testing.B) {
	blocks := aac.SplitBlocks(encodeFrames(b, 48000, 2, "-b:a 160k"))
	for b.Loop() {
		for _, block := range blocks {
			new(aac.BlockCutter).CutBlock(block.Data, block.Config)
		}
	}
}
