package mpegts

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"
)

// These streams use what ISO/IEC 13818-1 allows and FFmpeg's muxer never writes.

var testLayout = NewLayout(0, true)

// buildPacket returns a transport packet whose adaptation field fills what payload leaves.
func buildPacket(pid PID, counter byte, isStart bool, payload []byte) []byte {
	header := []byte{SyncByte, byte(pid.Number >> 8), byte(pid.Number), 0x10 | counter}
	if isStart {
		header[1] |= 0x40
	}
	return append(appendAdaptationField(header, nil, maxPayloadSize-len(payload)), payload...)
}

func buildAudioFrame(value byte) []byte {
	frame, _ := aac.DefaultAudioConfig.AppendFrame(nil, bytes.Repeat([]byte{value}, 20))
	return frame
}

func buildTestStream() Stream {
	picture := append([]byte{0, 0, 1, 0x65, 0x88}, bytes.Repeat([]byte{7}, 1000)...)
	return Stream{
		Layout: testLayout,
		Video:  []media.Sample{{PTS: 12_000, DTS: 9000, Data: picture, IsKeyframe: true}, {PTS: 15_000, DTS: 12_000, Data: picture, IsKeyframe: true}},
		Audio:  []media.Sample{{PTS: 9000, DTS: 9000, Data: buildAudioFrame(1)}, {PTS: 10_920, DTS: 10_920, Data: buildAudioFrame(2)}},
	}
}

func TestDuplicatePacketsAreDropped(t *testing.T) {
	expected := buildTestStream()
	var data []byte
	for packet := range slices.Chunk(Mux(nil, expected), PacketSize) {
		data = slices.Concat(data, packet, packet)
	}
	for _, writeSize := range []int{1, 100, PacketSize, 1000, len(data)} {
		collector := &frameCollector{}
		demuxer, buffer := NewDemuxer(collector), make([]byte, writeSize)
		collector.demuxer = demuxer
		for part := range slices.Chunk(data, writeSize) {
			_, err := demuxer.Write(buffer[:copy(buffer, part)])
			require.NoError(t, err)
			clear(buffer)
		}
		require.NoError(t, demuxer.Flush())
		require.Equal(t, expected.Video, collector.stream.Video, "write size %d", writeSize)
		require.Equal(t, expected.Audio, collector.stream.Audio, "write size %d", writeSize)
	}
}

func TestPESHeaderMaySpanPackets(t *testing.T) {
	frame := media.Sample{PTS: 12_000, DTS: 9000, Data: []byte{0, 0, 1, 0x65, 7}, IsKeyframe: true}
	pes := append(appendPESHeader(nil, videoStreamID, &frame, len(frame.Data)), frame.Data...)
	for split := 1; split < len(pes); split++ {
		stream, err := Demux(slices.Concat(
			Mux(nil, Stream{Layout: testLayout}), buildPacket(testLayout.Video, 0, true, pes[:split]), buildPacket(testLayout.Video, 1, false, pes[split:])))
		require.NoError(t, err)
		require.Equal(t, []media.Sample{frame}, stream.Video)
	}
}

func TestSectionsMaySharePackets(t *testing.T) {
	otherProgram := testLayout
	otherProgram.ProgramNumber, otherProgram.Video.Number = 2, 0x200
	pmt, otherPMT, privateSection := buildPMT(testLayout), buildPMT(otherProgram), []byte{0x80, 0x30, 2, 1, 2}
	secondPAT := buildPAT(otherProgram)
	secondPAT[6], secondPAT[7] = 1, 1 // section_number, last_section_number
	binary.BigEndian.PutUint32(secondPAT[len(secondPAT)-crcSize:], computeCRC(secondPAT[:len(secondPAT)-crcSize]))

	for name, payloads := range map[string][][]byte{
		"after other sections":        {slices.Concat([]byte{0}, privateSection, otherPMT, pmt)},
		"ending before pointer_field": {slices.Concat([]byte{0}, pmt[:10]), slices.Concat([]byte{byte(len(pmt) - 10)}, pmt[10:], otherPMT)},
	} {
		data := appendTable(appendTable(nil, testLayout.PAT, 0, buildPAT(testLayout)), testLayout.PAT, 1, secondPAT)
		for counter, payload := range payloads {
			data = append(data, buildPacket(testLayout.PMT, byte(counter), true, payload)...)
		}
		demuxer := NewDemuxer(nil)
		_, err := demuxer.Write(data)
		require.NoError(t, err, name)
		require.NoError(t, demuxer.Flush(), name)
		require.Equal(t, testLayout.Video.Number, demuxer.layout.Video.Number, name)
	}
}

func TestAudioStartsInsideAFrame(t *testing.T) {
	expected := buildTestStream()
	// The end of an earlier frame, which happens to contain a header, precedes both frames.
	data := slices.Concat([]byte{9}, buildAudioFrame(9)[:12], expected.Audio[0].Data, expected.Audio[1].Data)
	stream, err := Demux(Mux(nil, Stream{Layout: testLayout, Video: expected.Video, Audio: []media.Sample{{PTS: 9000, DTS: 9000, Data: data}}}))
	require.NoError(t, err)
	require.Equal(t, expected.Audio, stream.Audio)
}

func TestDVBAudioIsRefusedWithItsName(t *testing.T) {
	const ac3DescriptorTag = 0x6a
	body := []byte{0xe1, 0, 0xf0, 0, streamTypeH264, 0xe1, 0, 0xf0, 0, streamTypePrivate, 0xe1, 1, 0xf0, 3, ac3DescriptorTag, 1, 0}
	_, _, _, err := parsePMT(buildSection(tableIDPMT, 1, 0, body))
	require.ErrorContains(t, err, "audio codec AC-3")
}
