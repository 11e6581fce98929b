package ingest_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// repacketize divides the bytes of the video track among PES packets at the offsets that getSize implies.
// A packet has the timestamps of the first frame that starts in it, or none.
func repacketize(t *testing.T, data []byte, getSize func(frames []media.Sample, index int) int) (output []byte) {
	stream, err := mpegts.Demux(data)
	require.NoError(t, err)
	var track []byte
	var starts []int
	for _, frame := range stream.Video {
		starts, track = append(starts, len(track)), append(track, frame.Data...)
	}
	audio := stream.Audio
	for offset, count := 0, 0; offset < len(track); count++ {
		index, _ := slices.BinarySearch(starts, offset)
		end, frame := min(len(track), offset+getSize(stream.Video, count)), stream.Video[min(index, len(starts)-1)]
		frame.Data = track[offset:end]
		part := mpegts.Stream{Layout: mpegts.NewLayout(int64(count), true), Video: []media.Sample{frame}}
		for len(audio) > 0 && (audio[0].PTS < frame.DTS || end == len(track)) {
			part.Audio, audio = append(part.Audio, audio[0]), audio[1:]
		}
		packets := mpegts.Mux(nil, part)
		if index == len(starts) || starts[index] >= end {
			const flagsOffset = 7
			packets[bytes.Index(packets, []byte{0, 0, 1, 0xe0})+flagsOffset] = 0 // The timestamps become stuffing.
		}
		output, offset = append(output, packets...), end
	}
	return output
}

func insertJunk(data []byte, period int, junk []byte) (output []byte) {
	for packets := range slices.Chunk(data, period*mpegts.PacketSize) {
		output = append(append(output, junk...), packets...)
	}
	return output
}

func TestAnyFramingGivesIntactPictures(t *testing.T) {
	t.Parallel()
	shiftBoundaries := func(byteCount int) func(*testing.T, []byte) []byte {
		return func(t *testing.T, data []byte) []byte {
			return repacketize(t, data, func(frames []media.Sample, index int) int {
				if index == 0 {
					return len(frames[0].Data) + byteCount
				}
				return len(frames[min(index, len(frames)-1)].Data)
			})
		}
	}
	random := func(maxSize int) func(*testing.T, []byte) []byte {
		return func(t *testing.T, data []byte) []byte {
			source := rand.New(rand.NewPCG(7, 8))
			return repacketize(t, data, func([]media.Sample, int) int { return 1 + source.IntN(maxSize) })
		}
	}
	junk := func(period int, junk []byte) func(*testing.T, []byte) []byte {
		return func(_ *testing.T, data []byte) []byte { return insertJunk(data, period, junk) }
	}
	for name, c := range map[string]struct {
		options string
		change  func(*testing.T, []byte) []byte
	}{
		"frames end in the next PES packet":   {change: shiftBoundaries(-20)},
		"start codes span PES packets":        {change: shiftBoundaries(2)},
		"several PES packets in a frame":      {options: "-slices 3", change: random(150)},
		"several frames in a PES packet":      {change: random(3000)},
		"a stray byte":                        {change: junk(101, []byte{0})},
		"a stray sync byte":                   {change: junk(37, []byte{mpegts.SyncByte})},
		"an RTP header before each 7 packets": {change: junk(7, []byte("\x80\x21\x47\x00\x00\x00\x47\x00\x00\x00\x00\x01"))},
		"a long run of junk":                  {change: junk(200, bytes.Repeat([]byte{1, mpegts.SyncByte, 2}, 300))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeSignal(t, c.options)
			var segments [][]byte
			for _, segment := range publishOver(t, "http", input)["http"].getSegments() {
				segments = append(segments, c.change(t, segment))
			}
			servers, expected := publishOver(t, "http mpegts srt", c.change(t, input)), hashPictures(t, input)
			servers["numbered"] = startServer(t)
			uploadSegments(t, servers["numbered"], segments...)
			for protocol, server := range servers {
				require.Equal(t, expected, hashPictures(t, slices.Concat(server.getSegments()...)), protocol)
				requirePresentationOrder(t, input, server.getSegments())
			}
			requireSync(t, servers["mpegts"].getSegments(), signalSeconds)
			requireSync(t, servers["numbered"].getSegments(), signalSeconds)
		})
	}
}

func TestFieldPairsAreFrames(t *testing.T) {
	t.Parallel()
	const fieldCount = 60
	input := mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: mpegtstest.NewFieldPictures(fieldCount)})
	servers := publishOver(t, "http mpegts rtmp srt", input)
	servers["numbered"] = startServer(t)
	uploadSegments(t, servers["numbered"], input)
	for protocol, server := range servers {
		info := server.getState().saved[0].Info
		require.Equal(t, []any{true, 25.0, fieldCount / 2, 1.2}, []any{info.Interlaced, info.FrameRate, info.FrameCount, info.Duration.Seconds()}, protocol)
		lumas := mpegtstest.RunFFmpeg(t, server.getSegments()[0], "-i - -vf extractplanes=y,crop=1:2:0:0 -f rawvideo -")
		require.Len(t, lumas, fieldCount)
		for index, luma := range lumas {
			require.Equal(t, mpegtstest.GetFieldLuma(index), luma, protocol)
		}
	}
}

func TestSecondAudioTrackGivesAWarning(t *testing.T) {
	t.Parallel()
	input := encodeClips(t, clip{seconds: 1, options: "-map 0 -map 1 -map 1"})
	servers := publishOver(t, "http mpegts srt", input)
	servers["numbered"] = startServer(t)
	uploadSegments(t, servers["numbered"], input)
	for protocol, server := range servers {
		require.Contains(t, strings.Join(server.getState().status.Warnings, "\n"), "more than one audio track", protocol)
	}
}

func TestCustomChannelLayoutIsRefusedInASegment(t *testing.T) {
	t.Parallel()
	input := encodeClips(t, clip{seconds: 1, options: "-af aformat=channel_layouts=5.1(side)"})
	require.Regexp(t, "^415 .*-ac 2", startServer(t).request(t, "PUT", "arena/a/0", streamKey, "", input))
}

func TestFramesThatShareAnRTMPMessageAreSeparated(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "-bf 0"} {
		input, server := encodeClips(t, clip{seconds: 3, options: "-an " + options}), startServer(t)
		client, err := connectRTMP(t, server.rtmpAddress, streamKey)
		require.NoError(t, err)
		writer := &rtmpWriter{t: t, client: client}
		for frames := range slices.Chunk(mpegtstest.ReadFrames(t, input).Video, 10) {
			frames[8].Data = slices.Concat(frames[8].Data, frames[9].Data)
			for _, frame := range frames[:9] {
				require.NoError(t, writer.WriteVideo(frame))
			}
		}
		endRTMP(client)
		server.waitForDisconnect(t, cleanEnd)
		requirePresentationOrder(t, input, server.getSegments())
		require.Equal(t, hashPictures(t, input), hashPictures(t, slices.Concat(server.getSegments()...)))
		checkRenditions(t, server)
	}
}

func TestSEIAtTheEndOfANumberedSegmentStaysWithItsFrame(t *testing.T) {
	t.Parallel()
	const sei = "\x00\x00\x01\x06\x05\x100123456789abcdef\x80"
	input, server := encodeNoise(t, 10, 2, "-an -g 10"), startServer(t)
	var segments [][]byte
	for frames := range slices.Chunk(mpegtstest.ReadFrames(t, input).Video, 10) {
		frames[9].Data = slices.Concat(frames[9].Data, []byte(sei))
		segments = append(segments, mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(int64(len(segments)), false), Video: frames}))
	}
	uploadSegments(t, server, segments...)
	output := slices.Concat(server.getSegments()...)
	require.Contains(t, string(mpegtstest.ReadFrames(t, output).Video[9].Data), sei, "frame 9 ends inside its segment")
	require.Equal(t, hashPictures(t, input), hashPictures(t, output))
}
