package mp4

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

var lossSeedCount = flag.Uint64("loss-seeds", 3, "the number of loss patterns for each encoder setting")

// receiveSegment returns the segment that ingest stores for data, which arrives as a stream or as a numbered segment.
func receiveSegment(t *testing.T, data []byte, isNumbered bool) Segment {
	var err error
	if !isNumbered {
		data = mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: mpegtstest.ReadFrames(t, data).Video})
	} else if _, err = mpegts.InspectUpload(data, 0); err != nil {
		require.ErrorIs(t, err, mpegts.ErrIrregular)
		data, err = mpegts.Repair(data, aac.AudioConfig{}, mpegts.LeadingGap{}, 0)
	}
	require.NoError(t, err)
	stream, err := mpegts.Demux(data)
	require.NoError(t, err)
	return Segment{Stream: stream}
}

// Each loss is 7 transport packets, as in SRT. See journal/bugs/mp4-after-lost-frames.md.
func TestFileDecodesStrictlyAfterLostTransportPackets(t *testing.T) {
	const frameCount, gopLength, frameTicks = 120, 24, 3000
	for _, options := range []string{
		"-preset veryfast", "-preset medium -refs 5 -b_strategy 0", "-bf 0 -profile:v baseline", "-tune zerolatency -slices 3", "-bf 2 -b-pyramid none -refs 1",
		"-flags +ildct", "-x264-params open-gop=1:b-adapt=0", "-bf 0 -intra-refresh 1",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			input := mpegtstest.RunFFmpeg(t, nil, fmt.Sprint("-f lavfi -i testsrc2=r=30:s=160x96 -frames:v ", frameCount, " -c:v libx264 -threads 1 -crf 14 -sc_threshold 0 -g ", gopLength, " ", options, " -f mpegts -"))
			expected, packets := mpegtstest.DecodePictures(t, input, "-i -"), slices.Collect(slices.Chunk(input, mpegts.PacketSize))
			for seed := range *lossSeedCount {
				random, data := rand.New(rand.NewPCG(seed, 1)), []byte(nil)
				for index, start := 0, 0; start < len(packets); index, start = index+1, start+7 {
					// The second half has no loss, and no loss is long enough for the counter to wrap.
					if index%2 == 0 || start < 8 || start > len(packets)/2 || random.IntN(2+int(seed%3)*4) > 0 {
						data = append(data, bytes.Join(packets[start:min(len(packets), start+7)], nil)...)
					}
				}
				isNumbered := seed%2 == 1
				segment := receiveSegment(t, data, isNumbered)
				intactCount := len(slices.DeleteFunc(slices.Clone(segment.Video), func(frame media.Sample) bool { return h264.IsDamaged(frame.Data) }))
				offset := expected[0].PTS - segment.Video[0].PTS
				path, _ := saveFile(t, segment)
				actual := decodeStrictly(t, path, 0)
				require.True(t, slices.IsSortedFunc(actual, func(a, b mpegtstest.Picture) int { return int(a.PTS - b.PTS) }), "seed %d: %v", seed, actual)
				require.GreaterOrEqual(t, len(actual), intactCount*9/10, "seed %d", seed)
				for distance := 1; distance <= gopLength/2; distance++ {
					index := frameCount - distance
					require.Equal(t, mpegtstest.Picture{PTS: int64(index)*frameTicks + offset, Hash: expected[index].Hash}, actual[len(actual)-distance], "seed %d", seed)
				}
				var written bytes.Buffer
				require.NoError(t, Write(&written, 1, func(int) (Segment, error) { return receiveSegment(t, data, isNumbered), nil }))
				joined, err := os.ReadFile(path)
				require.NoError(t, err)
				require.True(t, bytes.Equal(joined, written.Bytes()), "seed %d: Write differs from Join", seed)
			}
		})
	}
}

func TestCountersThatShowNoLossMarkNoFrame(t *testing.T) {
	t.Parallel()
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=160x96:d=1 -c:v libx264 -threads 1 -crf 14 -f mpegts -")
	expected := mpegtstest.ReadFrames(t, input).Video
	require.Equal(t, slices.Concat(expected, expected), mpegtstest.ReadFrames(t, slices.Concat(input, input)).Video, "two files in one stream")
	for packet := range slices.Chunk(input, mpegts.PacketSize) {
		packet[3] &^= 0x0f
	}
	require.Equal(t, expected, mpegtstest.ReadFrames(t, input).Video, "a muxer that does not count")
}

// The continuity counter has 4 bits, so only a decoder of the slices could find this loss.
func TestFileDecodesStrictlyAfterALossOf16Packets(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "(?i)error while decoding", func(t *testing.T) {
		input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=320x180:d=1 -c:v libx264 -threads 1 -crf 10 -f mpegts -")
		path, _ := saveFile(t, receiveSegment(t, slices.Delete(input, 20*mpegts.PacketSize, 36*mpegts.PacketSize), false))
		require.NotEmpty(t, decodeStrictly(t, path, 0))
	})
}

// Release 0.4.0 stored damaged frames without marks.
func TestFileDecodesStrictlyAfterUnmarkedLosses(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "(?i)error while decoding", func(t *testing.T) {
		var data []byte
		for index, packet := range slices.Collect(slices.Chunk(mpegts.Mux(nil, encodeSegment(t, "-an -crf 10 -threads 1").Stream), mpegts.PacketSize)) {
			if index%100 < 93 {
				data = append(data, packet...)
			}
		}
		stream, err := mpegts.Demux(data)
		require.NoError(t, err)
		path, _ := saveFile(t, Segment{Stream: stream})
		require.NotEmpty(t, decodeStrictly(t, path, 0))
	})
}
