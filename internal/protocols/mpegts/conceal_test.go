package mpegts_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

var lossSeedCount = flag.Uint64("loss-seeds", 3, "the number of loss patterns for each encoder setting")

func readLiveVideo(t testing.TB, data []byte) []media.Sample {
	var recorder mpegtstest.Recorder
	demuxer := mpegts.NewLiveDemuxer(&recorder)
	_, err := demuxer.Write(data)
	require.NoError(t, err)
	require.NoError(t, demuxer.Flush())
	return recorder.Video
}

// Each loss is 7 transport packets, as in SRT. See journal/bugs/lost-packets-stop-browsers.md.
func TestLiveVideoDecodesStrictlyAfterLostPackets(t *testing.T) {
	const frameCount, gopLength = 144, 24
	for _, options := range []string{
		"-preset veryfast", "-preset medium -refs 5 -b_strategy 0", "-bf 0 -profile:v baseline", "-coder 0 -b_strategy 0", "-tune zerolatency -slices 3",
		"-bf 2 -b-pyramid none -refs 1", "-flags +ildct", "-x264-params open-gop=1:b-adapt=0", "-bf 0 -intra-refresh 1",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			input := mpegtstest.RunFFmpeg(t, nil, fmt.Sprint("-f lavfi -i testsrc2=r=30:s=160x96 -frames:v ", frameCount, " -c:v libx264 -threads 1 -crf 14 -sc_threshold 0 -g ", gopLength, " ", options, " -f mpegts -"))
			require.Equal(t, mpegtstest.ReadFrames(t, input).Video, readLiveVideo(t, input), "a stream without a loss")
			expected, packets := mpegtstest.DecodePictures(t, input, "-i -"), slices.Collect(slices.Chunk(input, mpegts.PacketSize))
			for seed := range *lossSeedCount {
				random, data := rand.New(rand.NewPCG(seed, 1)), []byte(nil)
				for index, start := 0, 0; start < len(packets); index, start = index+1, start+7 {
					// The first frame and the second half have no loss, and none is long enough for the counter to wrap.
					if index%2 == 0 || start < len(packets)/20 || start > len(packets)/2 || random.IntN(2+int(seed%3)*6) > 0 {
						data = append(data, bytes.Join(packets[start:min(len(packets), start+7)], nil)...)
					}
				}
				video := readLiveVideo(t, data)
				require.Len(t, video, len(mpegtstest.ReadFrames(t, data).Video), "seed %d", seed)
				output := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
				actual := mpegtstest.DecodePictures(t, output, "-err_detect explode -i -")
				require.GreaterOrEqual(t, len(actual), len(video)*19/20, "seed %d", seed)
				require.Equal(t, expected[frameCount-gopLength:], actual[len(actual)-gopLength:], "seed %d", seed)
			}
		})
	}
}

func TestLiveDemuxerSurvivesLossesWithWrongBytes(t *testing.T) {
	t.Parallel()
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=64x64:d=2 -c:v libx264 -threads 1 -g 20 -f mpegts -")
	for seed := range 300 * *lossSeedCount {
		random, data := rand.New(rand.NewPCG(seed, 2)), []byte(nil)
		for index, packet := range slices.Collect(slices.Chunk(input, mpegts.PacketSize)) {
			if index < 12 || random.IntN(20) > 0 {
				data = append(data, packet...)
			}
			if index >= 12 && random.IntN(3) == 0 { // Mostly in a slice header or a parameter set.
				data[len(data)-mpegts.PacketSize+24+random.IntN(50)] = byte(random.Uint32())
			}
		}
		var plain, live mpegtstest.Recorder
		_, plainErr := mpegts.NewDemuxer(&plain).Write(data)
		_, liveErr := mpegts.NewLiveDemuxer(&live).Write(data)
		require.Equal(t, plainErr, liveErr, "seed %d", seed)
		require.Len(t, live.Video, len(plain.Video), "seed %d", seed)
	}
}

func TestWrongCountersChangeNoLiveFrame(t *testing.T) {
	t.Parallel()
	const videoPID = 0x100
	for name, test := range map[string]struct {
		options    string
		getCounter func(previous byte, index int, isStart bool) byte
	}{
		"constant": {"", func(byte, int, bool) byte { return 5 }},
		"from 0 in each PES packet": {"", func(previous byte, _ int, isStart bool) byte {
			if isStart {
				return 0
			}
			return previous + 1
		}},
		"skips, with correct lengths": {"-omit_video_pes_length 0", func(previous byte, index int, _ bool) byte { return previous + 1 + byte(index%37/36) }},
	} {
		input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=60:s=160x96:d=10 -c:v libx264 -preset veryfast -threads 1 -crf 12 "+test.options+" -f mpegts -")
		expected, counter := mpegtstest.ReadFrames(t, input).Video, byte(0)
		for index, packet := range slices.Collect(slices.Chunk(input, mpegts.PacketSize)) {
			if int(packet[1]&0x1f)<<8|int(packet[2]) == videoPID {
				counter = test.getCounter(counter, index, packet[1]&0x40 != 0) & 0x0f
				packet[3] = packet[3]&0xf0 | counter
			}
		}
		require.True(t, reflect.DeepEqual(expected, readLiveVideo(t, input)), name)
	}
}

type discardingWriter struct{}

func (discardingWriter) WriteVideo(media.Sample) error { return nil }
func (discardingWriter) WriteAudio(media.Sample) error { return nil }

// BenchmarkLiveDemuxer reads 1 s of 60 fps without a loss.
func BenchmarkLiveDemuxer(b *testing.B) {
	input := mpegtstest.RunFFmpeg(b, nil, "-f lavfi -i testsrc2=r=60:s=640x360:d=1 -c:v libx264 -preset veryfast -b:v 6M -f mpegts -")
	for name, newDemuxer := range map[string]func(media.SampleWriter) *mpegts.Demuxer{"plain": mpegts.NewDemuxer, "live": mpegts.NewLiveDemuxer} {
		b.Run(name, func(b *testing.B) {
			for demuxer := newDemuxer(discardingWriter{}); b.Loop(); {
				_, err := demuxer.Write(input)
				require.NoError(b, err)
			}
		})
	}
}

// See journal/bugs/joined-files-lose-intact-frames.md.
func TestJoinedFilesChangeNoLiveFrame(t *testing.T) {
	t.Parallel()
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=64x64:d=40 -c:v libx264 -threads 1 -bf 0 -g 5 -sc_threshold 0 -crf 30 -f mpegts -")
	for name, test := range map[string]struct {
		options  string
		fileStep int
	}{
		"a file for each frame": {"-f segment -segment_time 0.01 -break_non_keyframes 1 DIRECTORY/%04d.ts", 1},
		"every second GOP":      {"-f hls -hls_time 0.1 -hls_segment_filename DIRECTORY/%04d.ts DIRECTORY/index.m3u8", 2},
		"a file for each GOP":   {"-f segment -segment_time 0.01 DIRECTORY/%04d.ts", 1},
		"files of four frames":  {"-f segment -segment_time 0.133 -break_non_keyframes 1 DIRECTORY/%04d.ts", 1},
	} {
		directory := t.TempDir()
		mpegtstest.RunFFmpeg(t, input, "-i - -c copy "+strings.ReplaceAll(test.options, "DIRECTORY", directory))
		paths, err := filepath.Glob(filepath.Join(directory, "*.ts"))
		require.NoError(t, err)
		require.Greater(t, len(paths), 200, name)
		var joined []byte
		for index := 0; index < len(paths); index += test.fileStep {
			data, err := os.ReadFile(paths[index])
			require.NoError(t, err)
			joined = append(joined, data...)
		}
		require.True(t, reflect.DeepEqual(mpegtstest.ReadFrames(t, joined).Video, readLiveVideo(t, joined)), name)
	}
}

// requireFullFramesAreKept starts a file after frames that fill their last packet, so no stuffing shows that they are complete.
func requireFullFramesAreKept(t *testing.T, options string, getCounter func(next byte) byte) {
	const videoPID, adaptationFlag = 0x100, 0x20
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=96x64:d=120 -c:v libx264 -threads 1 -preset veryfast -bf 0 -sc_threshold 0 -crf 15 -pat_period 0.001 "+options+" -f mpegts -")
	expected := mpegtstest.ReadFrames(t, input).Video
	counters, isFull, frameCount, joinCount := map[int]byte{}, false, 0, 0
	for packet := range slices.Chunk(input, mpegts.PacketSize) {
		pid := int(packet[1]&0x1f)<<8 | int(packet[2])
		if pid == 0 && isFull && frameCount%2 == 0 {
			for other, next := range counters {
				counters[other] = getCounter(next)
			}
			joinCount++
		}
		if pid == videoPID && packet[1]&0x40 != 0 {
			frameCount++
		}
		isFull = pid == videoPID && packet[3]&adaptationFlag == 0
		packet[3], counters[pid] = packet[3]&0xf0|counters[pid]&0x0f, counters[pid]+1
	}
	require.Positive(t, joinCount, options)
	require.True(t, reflect.DeepEqual(expected, readLiveVideo(t, input)), "frames have changed after %d joins, with %s", joinCount, options)
}

func skipCounter(next byte) byte { return next + 5 }

func TestFrameThatFillsItsLastPacketIsKeptAtAJoin(t *testing.T) {
	t.Parallel()
	requireFullFramesAreKept(t, "-g 250", func(byte) byte { return 0 })
	requireFullFramesAreKept(t, "-g 2", skipCounter)
}

// See journal/bugs/joined-files-lose-intact-frames.md.
func TestFrameThatFillsItsLastPacketIsKeptAtAJoinInsideAGOP(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "frames have changed", func(t *testing.T) { requireFullFramesAreKept(t, "-g 250", skipCounter) })
}

// damageKeyframes returns 18 s of input at 10 fps, its live video after a loss in each keyframe of damagedIndexes, and the seconds of the keyframes in that.
func damageKeyframes(t *testing.T, options string, damagedIndexes ...int) (input []byte, video []media.Sample, keyframeTimes []int) {
	input = mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=10:s=320x180:d=18 -c:v libx264 -threads 1 -preset veryfast -crf 10 -sc_threshold 0 "+options+" -f mpegts -")
	var lossy []byte
	keyframeIndex, packetIndex := -1, 0
	for packet := range slices.Chunk(input, mpegts.PacketSize) {
		if packetIndex++; bytes.Contains(packet, []byte("\x00\x00\x01\x67")) {
			keyframeIndex, packetIndex = keyframeIndex+1, 0
		}
		if !slices.Contains(damagedIndexes, keyframeIndex) || packetIndex < 4 || packetIndex >= 11 {
			lossy = append(lossy, packet...)
		}
	}
	video = readLiveVideo(t, lossy)
	for index, frame := range video {
		if frame.IsKeyframe {
			keyframeTimes = append(keyframeTimes, index/10)
		}
	}
	return input, video, keyframeTimes
}

// Ingest disconnects a stream after 15 s without a keyframe. See journal/bugs/concealed-keyframe-joins-gops.md.
func TestDamagedIDRPictureBeforeALongGOPStaysAKeyframe(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the GOPs were joined", func(t *testing.T) {
		_, _, keyframeTimes := damageKeyframes(t, "-g 140 -force_key_frames 2", 1)
		require.Subset(t, keyframeTimes, []int{0, 16})
		require.Contains(t, keyframeTimes, 2, "the GOPs were joined")
	})
}

// See journal/bugs/concealed-keyframe-joins-gops.md.
func TestDamagedIDRPictureMakesNoGOPLongerThanASegment(t *testing.T) {
	for name, test := range map[string]struct {
		options                       string
		damagedIndexes, keyframeTimes []int
	}{
		"GOPs of 4 s":            {"-g 40", []int{2}, []int{0, 4, 8, 12, 16}},
		"a scene cut":            {"-g 100 -force_key_frames 6", []int{1}, []int{0, 6, 16}},
		"two successive GOPs":    {"-g 20", []int{2, 3}, []int{0, 2, 6, 8, 10, 12, 14, 16}},
		"slices and no B-frames": {"-g 40 -slices 3 -bf 0", []int{1, 2}, []int{0, 4, 8, 12, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input, video, keyframeTimes := damageKeyframes(t, test.options, test.damagedIndexes...)
			require.Equal(t, test.keyframeTimes, keyframeTimes)
			output := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
			expected, actual := mpegtstest.DecodePictures(t, input, "-i -"), mpegtstest.DecodePictures(t, output, "-err_detect explode -i -")
			require.Len(t, actual, len(expected))
			require.Equal(t, expected[160:], actual[160:])
		})
	}
}
