package rtmp

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const (
	avcRecord = "\x01\x64\x00\x0b\xff\xe1\x00\x02\x67\x64\x01\x00\x02\x68\xef"
	idrUnit   = "\x00\x00\x00\x02\x65\x88"
)

func newTestConn(input []byte) (*Conn, *bytes.Buffer) {
	var output bytes.Buffer
	return newConn(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(input), &output}), &output
}

func encodeMessage(messageType byte, body string) []byte {
	return encodeChunks(4, message{messageType: messageType, body: []byte(body)})
}

func encodeCommand(t testing.TB, values ...any) []byte {
	body, err := amf0.Data(values).Marshal()
	require.NoError(t, err)
	return encodeMessage(typeCommandAMF0, string(body))
}

func encodeSession(t testing.TB, tags ...[]byte) []byte {
	return slices.Concat(
		encodeCommand(t, "connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}), encodeCommand(t, "createStream", 2.0, nil),
		encodeCommand(t, "publish", 3.0, nil, "key?bandwidthtest=true", "live"), slices.Concat(tags...), encodeCommand(t, "FCUnpublish", 4.0, nil),
	)
}

func readSession(input []byte) (*Conn, *mpegtstest.Recorder, error) {
	conn, _ := newTestConn(input)
	recorder := &mpegtstest.Recorder{}
	err := conn.awaitPublish()
	if err == nil {
		err = conn.Start()
	}
	if err == nil {
		err = conn.ReadFrames(recorder)
	}
	return conn, recorder, err
}

func TestLegacyAndEnhancedTagsGiveTheSameFrames(t *testing.T) {
	for _, headers := range [][4]string{
		{"\x17\x00\x00\x00\x00", "\x17\x01\xff\xff\xfe", "\xaf\x00", "\xaf\x01"},
		{"\x90avc1", "\x91avc1\xff\xff\xfe", "\x90mp4a", "\x91mp4a"},
		{"\x96\x00avc1\x00", "\x96\x01avc1\x00\xff\xff\xfe", "\x90mp4a", "\x91mp4a"},                                 // Track 0 of a multitrack stream.
		{"\x90avc1", "\x97\x02\x00\x01\xf4\x01avc1\xff\xff\xfe", "\x90mp4a", "\x97\xff\x00\x02\x00\x01\xf4\x01mp4a"}, // With ModEx.
	} {
		conn, frames, err := readSession(encodeSession(t,
			encodeMessage(typeVideo, headers[0]+avcRecord), encodeMessage(typeVideo, headers[1]+idrUnit),
			encodeMessage(typeAudio, headers[2]+"\x11\x90"), encodeMessage(typeAudio, headers[3]+"\x00\x00"),
		))
		require.NoError(t, err)
		require.Equal(t, []string{"key?bandwidthtest=true", "live"}, []string{conn.StreamName, conn.App})
		require.Equal(t, []media.Sample{
			{Data: []byte("\x00\x00\x00\x01\x67\x64\x00\x00\x00\x01\x68\xef")},
			{PTS: -180, Data: []byte("\x00\x00\x00\x01\x65\x88"), IsKeyframe: true},
		}, frames.Video)
		require.Equal(t, []media.Sample{mpegtstest.NewAudioFrame(t, 0, 2)}, frames.Audio)
	}
}

func TestFramesBeforeTheSequenceHeaderFollowIt(t *testing.T) {
	video, audio := encodeMessage(typeVideo, "\x17\x01\x00\x00\x00"+idrUnit), encodeMessage(typeAudio, "\xaf\x01\x00\x00")
	_, frames, err := readSession(encodeSession(t,
		video, audio, encodeMessage(typeVideo, "\x17\x00\x00\x00\x00"+avcRecord), video, audio, encodeMessage(typeAudio, "\xaf\x00\x11\x90"), audio))
	require.NoError(t, err)
	require.Len(t, frames.Video, 3, "the parameter sets and both frames")
	require.Equal(t, []bool{false, true, true}, []bool{frames.Video[0].IsKeyframe, frames.Video[1].IsKeyframe, frames.Video[2].IsKeyframe})
	require.Equal(t, slices.Repeat([]media.Sample{mpegtstest.NewAudioFrame(t, 0, 2)}, 3), frames.Audio)
}

func TestOnlyAudioTrack0IsRead(t *testing.T) {
	_, frames, err := readSession(encodeSession(t,
		encodeMessage(typeAudio, "\x95\x00mp4a\x00\x11\x90"), encodeMessage(typeAudio, "\x95\x00Opus\x01\x07"),
		encodeMessage(typeAudio, "\x95\x01mp4a\x01\x07"), encodeMessage(typeAudio, "\x95\x01mp4a\x00\x00\x00"),
		encodeMessage(typeAudio, "\x95\x11mp4a\x01\x00\x00\x01\x07\x00\x00\x00\x02\x00\x00"),
		encodeMessage(typeAudio, "\x95\x21Opus\x01\x00\x00\x01\x07mp4a\x00\x00\x00\x02\x00\x00"),
	))
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]media.Sample{mpegtstest.NewAudioFrame(t, 0, 2)}, 3), frames.Audio)
	require.Equal(t, 2, frames.AudioTrackCount)
}

func TestRefusalsNameTheCause(t *testing.T) {
	for expected, tag := range map[string][]byte{
		"video codec HEVC is not supported":  encodeMessage(typeVideo, "\x90hvc1\x01"),
		"video codec HEVC":                   encodeMessage(typeVideo, "\x1c\x00\x00\x00\x00"),
		"video codec AV1":                    encodeMessage(typeVideo, "\x90av01\x81"),
		`video codec "\x1b[2J"`:              encodeMessage(typeVideo, "\x90\x1b[2J"),
		"audio codec Opus":                   encodeMessage(typeAudio, "\x90Opus"),
		"multitrack":                         encodeMessage(typeVideo, "\x96\x00avc1"),
		"multitrack video":                   encodeMessage(typeVideo, "\x96\x00avc1\x01"+avcRecord),
		"channel configuration 0":            encodeMessage(typeAudio, "\xaf\x00\x11\x80\x04\xc8"),
		"ends inside a track":                encodeMessage(typeAudio, "\x95\x11mp4a\x00\x00\x00\x09\x00"),
		"declares 2 bytes":                   encodeMessage(typeVideo, "\x17\x00\x00\x00\x00"+avcRecord[:9]),
		"chunk size is 0":                    encodeMessage(typeSetChunkSize, "\x00\x00\x00\x00"),
		"starts with header format 3":        {0xc9},
		"exceeds the buffer limit of 167772": {5, 0, 0, 0, 0xff, 0xff, 0xff, typeVideo, 0, 0, 0, 0},
	} {
		_, _, err := readSession(encodeSession(t, tag))
		require.ErrorContains(t, err, expected)
	}
}

func TestMemoryBeforeAuthenticationIsBounded(t *testing.T) {
	_, _, err := readSession([]byte{3, 0, 0, 0, 1, 0, 1, typeCommandAMF0, 0, 0, 0, 0})
	require.ErrorContains(t, err, "exceeds the buffer limit of 65536")
}

func TestChunkHeaderFormats(t *testing.T) {
	const extended = "\x01\x00\x00\x00"
	half := string(bytes.Repeat([]byte{'v'}, defaultChunkSize))
	conn, _ := newTestConn([]byte("" +
		// A two-chunk message on chunk stream 70 with an extended timestamp, around one on stream 4.
		"\x00\x06\xff\xff\xff\x00\x01\x00\x09\x01\x00\x00\x00" + extended + half +
		"\x04\x00\x00\x0a\x00\x00\x01\x08\x01\x00\x00\x00a" +
		"\xc0\x06" + extended + half +
		// Format 3 after format 0 takes the timestamp as the delta. Then formats 2, 3 and 1.
		"\xc4b" + "\x84\x00\x00\x05c" + "\xc4d" + "\x44\x00\x00\x01\x00\x00\x02\x08ef" +
		// A continuation that omits the extended timestamp.
		"\x00\x06\xff\xff\xff\x00\x01\x00\x09\x01\x00\x00\x00" + extended + half + "\xc0\x06" + half))
	for _, expected := range []struct {
		timestamp uint32
		body      string
	}{{10, "a"}, {1 << 24, half + half}, {20, "b"}, {25, "c"}, {30, "d"}, {31, "ef"}, {1 << 24, half + half}} {
		m, err := conn.readMessage()
		require.NoError(t, err)
		require.Equal(t, expected.timestamp, m.timestamp)
		require.Equal(t, expected.body, string(m.body))
	}
}

// FFmpeg chooses format 3 for a new message whenever both deltas need the extended field.
func TestFormat3MayCarryANewExtendedDelta(t *testing.T) {
	conn, _ := newTestConn([]byte("\x04\xff\xff\xff\x00\x00\x01\x08\x01\x00\x00\x00\x01\x00\x00\x00a" + "\xc4\x02\x00\x00\x00b"))
	for _, expected := range []message{{typeAudio, 1, 1 << 24, []byte("a")}, {typeAudio, 1, 3 << 24, []byte("b")}} {
		m, err := conn.readMessage()
		require.NoError(t, err)
		require.Equal(t, expected, m)
	}
}

// Section 5.3.1.2.4 only recommends format 3 for the later chunks of a message.
func TestLaterChunksMayRepeatTheHeader(t *testing.T) {
	const header = "\x04\x00\x00\x0a\x00\x01\x01\x09\x01\x00\x00\x00"
	part := string(bytes.Repeat([]byte{'v'}, defaultChunkSize))
	conn, _ := newTestConn([]byte(header + part + header + part + "\x84\x00\x00\x00v" + header + part + "\x44\x00\x00\x00\x00\x00\x01\x09v"))
	m, err := conn.readMessage()
	require.NoError(t, err)
	require.Equal(t, message{typeVideo, 1, 10, []byte(part + part + "v")}, m)
	_, err = conn.readMessage()
	require.ErrorContains(t, err, "interrupts a message after 128 of 257 bytes")
}

func TestWindowIsAcknowledged(t *testing.T) {
	input := slices.Concat(encodeMessage(typeWindowAckSize, "\x00\x00\x00\x64"), encodeMessage(typeDataAMF0, string(make([]byte, 100))))
	conn, output := newTestConn(input)
	require.ErrorIs(t, conn.ReadFrames(nil), io.EOF)
	acknowledgement := message{messageType: typeAcknowledgement, body: binary.BigEndian.AppendUint32(nil, uint32(len(input)))}
	require.Equal(t, encodeChunks(controlChunkStreamID, acknowledgement), output.Bytes())
}

func FuzzSession(f *testing.F) {
	f.Add(encodeSession(f,
		encodeMessage(typeVideo, "\x17\x00\x00\x00\x00"+avcRecord), encodeMessage(typeVideo, "\x91avc1\x00\x00\x01"+idrUnit),
		encodeMessage(typeAudio, "\xaf\x00\x11\x90"), encodeMessage(typeAudio, "\xaf\x01\x00"), encodeMessage(typeSetChunkSize, "\x00\x00\x10\x00"),
		encodeMessage(typeDataAMF0, "\x08\x00\x00\x00\x01\x00\x05width\x05\x00\x00\x09"),
	))
	f.Add(encodeSession(f,
		encodeMessage(typeVideo, "\x17\x01\x00\x00\x00\x00\x00\x01\x67\x64\x00\x00\x01\x65\x88"), encodeMessage(typeAudio, "\xaf\x01\x21\x00"),
		encodeMessage(typeAudio, "\xaf\x01\xff\xf0\x4c\x80\x01\x5f\xfc\x00\x00\x21\xff\xf1\x4c\x80\x01\x1f\xfc\x21"),
	))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, frames, _ := readSession(input)
		for _, frame := range frames.Video {
			require.True(t, len(frame.Data) == 0 || bytes.HasPrefix(frame.Data, startCode))
		}
		for _, frame := range frames.Audio {
			require.Greater(t, len(frame.Data), aac.ADTSHeaderSize)
		}
	})
}

func TestAggregateMessageIsSplitAndShifted(t *testing.T) {
	encodeTag := func(milliseconds byte, body string) string {
		return string([]byte{typeVideo, 0, 0, byte(len(body)), 0, 0, milliseconds, 1, 0, 0, 1}) + body + "\x00\x00\x00\x00"
	}
	const frame = "\x17\x01\x00\x00\x00" + idrUnit
	body := encodeTag(100, "\x17\x00\x00\x00\x00"+avcRecord) + encodeTag(100, frame) + encodeTag(140, frame)
	_, frames, err := readSession(encodeSession(t, encodeMessage(typeAggregate, body)))
	require.NoError(t, err)
	require.Len(t, frames.Video, 3)
	require.Equal(t, []int64{0, 40 * ticksPerMillisecond}, []int64{frames.Video[1].DTS, frames.Video[2].DTS})
	_, _, err = readSession(encodeSession(t, encodeMessage(typeAggregate, body[:len(body)-5])))
	require.ErrorContains(t, err, "ends inside a tag")
}

func TestStartSendsStreamBegin(t *testing.T) {
	conn, output := newTestConn(nil)
	require.NoError(t, conn.Start())
	client, _ := newTestConn(output.Bytes())
	first, err := client.readMessage()
	require.NoError(t, err)
	require.Equal(t, message{messageType: typeUserControl, body: []byte{0, 0, 0, 0, 0, publishStreamID}}, first)
}

func TestFCPublishAndReleaseStreamAreAnswered(t *testing.T) {
	conn, output := newTestConn(slices.Concat(
		encodeCommand(t, "releaseStream", 2.0, nil, "key"), encodeCommand(t, "FCPublish", 3.0, nil, "key"), encodeCommand(t, "FCPublish", 0.0, nil, "key")))
	require.ErrorIs(t, conn.awaitPublish(), io.EOF)
	client, _ := newTestConn(output.Bytes())
	for _, expected := range []command{{name: "_result", transactionID: 2}, {name: "onFCPublish"}, {name: "_result", transactionID: 3}, {name: "onFCPublish"}} {
		m, err := client.readMessage()
		require.NoError(t, err)
		answer, err := parseCommand(m)
		require.NoError(t, err)
		require.Equal(t, expected, command{name: answer.name, transactionID: answer.transactionID})
	}
	_, err := client.readMessage()
	require.ErrorIs(t, err, io.EOF)
}
