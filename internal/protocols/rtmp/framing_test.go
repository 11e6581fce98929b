package rtmp

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestAmbiguousFrameFollowsTheEarlierFraming(t *testing.T) {
	const length = 0x141 // With 00 00 01 as a start code, 0x41 is the header of a slice.
	ambiguous := slices.Concat([]byte{0, 0, 1, 0x41}, bytes.Repeat([]byte{0x21}, length))
	for earlierFrame, expectedUnit := range map[string][]byte{
		"\x00\x00\x01\x65\x88":                 ambiguous[3:],
		"\x00\x00\x00\x02\x65\x88":             ambiguous[4:],
		"\x00\x00\x00\x01\x65\x88\x88\x88\x88": ambiguous[4:], // Some publishers send only keyframes in Annex B.
	} {
		var framing unitFraming
		_, err := framing.splitFrame([]byte(earlierFrame))
		require.NoError(t, err)
		units, err := framing.splitFrame(ambiguous)
		require.NoError(t, err)
		require.Equal(t, [][]byte{expectedUnit}, slices.Collect(units))
	}
}

func TestTinyAnnexBFrameIsNoPrefixedUnit(t *testing.T) {
	units, err := new(unitFraming).splitFrame([]byte("\x00\x00\x00\x01\x41\x9a\x20"))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("\x41\x9a\x20")}, slices.Collect(units))
}

func TestFramesWithoutParameterSetsAreBoundedAndRefused(t *testing.T) {
	tags := tagReader{writer: &mpegtstest.Recorder{}}
	frame := message{messageType: typeVideo, body: slices.Concat([]byte("\x17\x01\x00\x00\x00"+idrUnit), make([]byte, 1<<20))}
	for ; frame.timestamp <= 10_000; frame.timestamp += 500 {
		require.NoError(t, tags.readTag(frame))
		require.LessOrEqual(t, len(tags.earlyVideo.samples)<<20, mpegts.MaxFrameSize)
	}
	require.ErrorContains(t, tags.readTag(frame), "without an AVC sequence header")
}

func TestMetadataWithoutVideoIsRefusedOnceAudioConfirmsIt(t *testing.T) {
	metadata, err := amf0.Data{"onMetaData", amf0.ECMAArray{{Key: "audiocodecid", Value: 10.0}}}.Marshal()
	require.NoError(t, err)
	const frameCount = 200 // 4.3 s.
	_, _, err = readSession(encodeSession(t,
		encodeMessage(typeDataAMF0, string(metadata)), encodeMessage(typeAudio, "\xaf\x00\x11\x90"), bytes.Repeat(encodeMessage(typeAudio, "\xaf\x01\x21"), frameCount)))
	require.ErrorContains(t, err, "audio only (AAC)")
}
