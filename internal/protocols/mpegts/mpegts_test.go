package mpegts_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"

	"github.com/asticode/go-astits"
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	reference "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func encodeSegment(t *testing.T, options string) []byte {
	return mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=size=160x90:rate=30000/1001 -f lavfi -i sine=sample_rate=44100 "+
		"-t 4 -c:v libx264 -preset veryfast -g 60 -c:a aac "+options+" -f mpegts -")
}

// readWithLibrary returns the frames that mediacommon finds, with audio stripped of its ADTS headers.
func readWithLibrary(t testing.TB, data []byte) (video []media.Sample, audio [][]byte) {
	reader := &reference.Reader{R: bytes.NewReader(data)}
	require.NoError(t, reader.Initialize())
	reader.OnDecodeError(func(err error) { t.Error(err) })
	reader.OnDataH264(reader.Tracks()[0], func(pts, dts int64, units [][]byte) error {
		video = append(video, media.Sample{PTS: pts, DTS: dts, Data: units[len(units)-1], IsKeyframe: h264syntax.IsRandomAccess(units)})
		return nil
	})
	reader.OnDataMPEG4Audio(reader.Tracks()[1], func(_ int64, units [][]byte) error {
		audio = append(audio, units...)
		return nil
	})
	for {
		err := reader.Read()
		if errors.Is(err, io.EOF) || errors.Is(err, astits.ErrNoMorePackets) {
			return video, audio
		}
		require.NoError(t, err)
	}
}

func TestDemuxAndMuxAgreeWithOtherImplementations(t *testing.T) {
	source := encodeSegment(t, "-mpegts_start_pid 0x44 -mpegts_pmt_start_pid 0x33 -mpegts_service_id 7")
	stream, err := mpegts.Demux(source)
	require.NoError(t, err)
	require.Equal(t, []uint16{7, 0x33, 0x44, 0x45}, []uint16{stream.Layout.ProgramNumber, stream.Layout.PMT.Number, stream.Layout.Video.Number, stream.Layout.Audio.Number})
	require.EqualValues(t, 63000, stream.Layout.PCRDelay)

	remuxed := mpegts.Mux(nil, stream)
	for _, data := range [][]byte{source, remuxed} {
		video, audio := readWithLibrary(t, data)
		require.Len(t, video, len(stream.Video))
		require.Len(t, audio, len(stream.Audio))
		for index, frame := range stream.Video {
			require.True(t, bytes.HasSuffix(frame.Data, video[index].Data))
			frame.Data = video[index].Data
			require.Equal(t, video[index], frame)
		}
		for index, frame := range stream.Audio {
			require.Equal(t, audio[index], frame.Data[aac.ADTSHeaderSize:])
		}
	}
	require.Equal(t, 120, mpegtstest.CountDecodedFrames(t, remuxed))
	again, err := mpegts.Demux(remuxed)
	require.NoError(t, err)
	require.Equal(t, stream.Layout, again.Layout)
}

func TestProbeDescribesSegment(t *testing.T) {
	inspection, err := mpegts.Inspect(encodeSegment(t, "-output_ts_offset 95440"), 0) // It passes 2^33 ticks.
	require.NoError(t, err)
	require.InDelta(t, 95441.4*media.TicksPerSecond, inspection.Info.StartTicks, 10_000)
	require.InDelta(t, 75_000, inspection.Info.VideoSize, 25_000)
	inspection.Info.StartTicks, inspection.Info.VideoSize = 0, 0
	require.Equal(t, mpegts.Inspection{
		Info: media.SegmentInfo{
			Format:   media.Format{Width: 160, Height: 90, FrameRate: 29.97, VideoCodec: "avc1.64000b", AudioCodec: "mp4a.40.2", SampleRate: 44100, ChannelCount: 1},
			Duration: 4004 * time.Millisecond, FrameCount: 120, Keyframes: media.Keyframes{60},
		},
		Keyframes: mpegts.KeyframeSpans{Longest: 2002 * time.Millisecond, Last: 2002 * time.Millisecond}, PTSDelay: 2 * 3003, AudioTrackCount: 1,
	}, inspection)
}

func TestProbeNamesTheFault(t *testing.T) {
	valid := mpegtstest.NewSegment(t, 0, 300)
	stream, err := mpegts.Demux(valid)
	require.NoError(t, err)
	stream.Video = stream.Video[1:]
	corruptTable := bytes.Clone(valid)
	corruptTable[mpegts.PacketSize+15]++
	for expected, data := range map[string][]byte{
		"no PAT and PMT":             nil,
		"not MPEG-TS":                []byte("plain text"),
		"last packet has 88 of 188":  valid[:len(valid)-100],
		"last PES packet lacks":      valid[:len(valid)-mpegts.PacketSize],
		"no video frame":             valid[:2*mpegts.PacketSize],
		"wrong length or CRC":        corruptTable,
		"start each segment at a ke": mpegts.Mux(nil, stream),
		"DTS goes backward":          slices.Concat(valid, valid),
		"segment duration is 8s":     slices.Concat(valid, mpegtstest.NewSegment(t, 1, 300)),
	} {
		_, err := mpegts.Probe(data)
		require.ErrorContains(t, err, expected)
	}
}

func TestRandomStreamsSurviveMuxAndAnySplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newPID := func(number uint16) mpegts.PID {
		return mpegts.PID{Number: number, FirstCounter: uint8(random.IntN(16)), NextCounter: uint8(random.IntN(16))}
	}
	for range 300 {
		stream := mpegts.Stream{Layout: mpegts.Layout{ProgramNumber: 3, PAT: newPID(0), PMT: newPID(32), Video: newPID(8190), Audio: newPID(33), PCRDelay: random.Int64N(90_000)}}
		start := random.Int64N(media.TimestampMask - 1e6)
		for index := range int64(2 + random.IntN(20)) {
			dts := start + 3000*index
			stream.Video = append(stream.Video, mpegtstest.NewVideoFrame(dts+3000*random.Int64N(3), dts, index == 0, random.IntN(1<<random.IntN(18))))
			stream.Audio = append(stream.Audio, mpegtstest.NewAudioFrame(t, start+mpegtstest.AudioFrameTicks*(index+index/7), 4+random.IntN(400)))
		}
		data := mpegts.Mux(nil, stream)
		mpegtstest.RequireContinuousCounters(t, data)
		demuxed, err := mpegts.Demux(data)
		require.NoError(t, err)
		require.Equal(t, stream, demuxed)

		var recorder mpegtstest.Recorder
		demuxer := mpegts.NewDemuxer(&recorder)
		for piece := range slices.Chunk(data, 1+random.IntN(500)) {
			_, err := demuxer.Write(piece)
			require.NoError(t, err)
		}
		require.NoError(t, demuxer.Flush())
		require.Equal(t, mpegtstest.Recorder{Video: stream.Video, Audio: stream.Audio, AudioTrackCount: 1}, recorder)
	}
}

// SRT skips a payload that is too late, and a payload need not hold whole packets.
func TestStreamResumesAtATransportPacketAfterALoss(t *testing.T) {
	segment := mpegtstest.NewSegment(t, 0, 3000)
	for _, payloadSize := range []int{7 * mpegts.PacketSize, 1456} {
		var received []byte
		for index, payload := range slices.Collect(slices.Chunk(segment, payloadSize)) {
			if index%50 != 20 {
				received = append(received, payload...)
			}
		}
		require.InDelta(t, 240, len(mpegtstest.ReadFrames(t, received).Video), 12)
	}
}

func TestAudioFrameMaySpanPESPackets(t *testing.T) {
	first, second := mpegtstest.NewAudioFrame(t, 9000, 50), mpegtstest.NewAudioFrame(t, 90_000, 50)
	for split := 1; split < len(first.Data); split++ {
		stream, err := mpegts.Demux(mpegts.Mux(nil, mpegts.Stream{
			Layout: mpegts.NewLayout(0, true), Video: []media.Sample{mpegtstest.NewVideoFrame(9000, 9000, true, 10)},
			Audio: []media.Sample{
				{PTS: first.PTS, DTS: first.PTS, Data: first.Data[:split]},
				{PTS: second.PTS, DTS: second.PTS, Data: slices.Concat(first.Data[split:], second.Data)},
			},
		}))
		require.NoError(t, err)
		require.Equal(t, []media.Sample{first, second}, stream.Audio)
	}
}

func FuzzProbeAndRemux(f *testing.F) {
	f.Add(mpegts.Mux(nil, mpegts.Stream{
		Layout: mpegts.NewLayout(0, true), Audio: []media.Sample{mpegtstest.NewAudioFrame(f, 9000, 9), mpegtstest.NewAudioFrame(f, 10_920, 9)},
		Video: []media.Sample{mpegtstest.NewVideoFrame(12_000, 9000, true, 9), mpegtstest.NewVideoFrame(15_000, 12_000, false, 9)},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		info, err := mpegts.Probe(data)
		if err != nil {
			return
		}
		require.True(t, info.Duration > 0 && info.Duration <= media.MaxSegmentDuration && info.FrameRate > 0, "%+v", info)
		stream, err := mpegts.Demux(data)
		require.NoError(t, err)
		require.Len(t, stream.Video, info.FrameCount)
		require.Zero(t, len(mpegts.Mux(nil, stream))%mpegts.PacketSize)
	})
}

func BenchmarkSegment(b *testing.B) {
	data := mpegtstest.NewSegment(b, 0, 12_000)
	stream, err := mpegts.Demux(data)
	require.NoError(b, err)
	var buffer []byte
	for name, operation := range map[string]func(){
		"Probe":        func() { _, err = mpegts.Probe(data) },
		"Demux":        func() { _, err = mpegts.Demux(data) },
		"Mux":          func() { buffer = mpegts.Mux(buffer[:0], stream) },
		"LibraryDemux": func() { readWithLibrary(b, data) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				operation()
			}
			require.NoError(b, err)
		})
	}
}
