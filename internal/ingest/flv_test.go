package ingest_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const (
	flvAudio, flvVideo, flvMetadata = 8, 9, 18
	flvSequenceHeader, flvFrame     = 0, 1
	flvTagHeaderSize                = 11
)

// flvTag is an FLV tag, whose body is divided into the codec's header and the payload.
type flvTag struct {
	tagType         byte
	timestamp       []byte // 24 bits.
	header, payload []byte
}

func (t flvTag) hasType(tagType, packetType byte) bool {
	return t.tagType == tagType && t.header[1] == packetType
}

// encodeHeader returns the type, size and timestamp in the order of an FLV tag.
func (t flvTag) encodeHeader() (tagType, size, timestamp []byte) {
	return []byte{t.tagType}, binary.BigEndian.AppendUint32(nil, uint32(len(t.header)+len(t.payload)))[1:], t.timestamp
}

func parseFLV(data []byte) (tags []flvTag) {
	for data = data[13:]; len(data) > 0; {
		end := flvTagHeaderSize + int(binary.BigEndian.Uint32(data)&0xffffff)
		body, headerSize := data[flvTagHeaderSize:end], map[byte]int{flvAudio: 2, flvVideo: 5}[data[0]]
		tags, data = append(tags, flvTag{data[0], data[4:7], body[:headerSize], body[headerSize:]}), data[end+4:]
	}
	return tags
}

func encodeFLV(tags []flvTag) []byte {
	data := []byte("FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00")
	for _, tag := range tags {
		tagType, size, timestamp := tag.encodeHeader()
		encoded := slices.Concat(tagType, size, timestamp, make([]byte, 4), tag.header, tag.payload)
		data = binary.BigEndian.AppendUint32(append(data, encoded...), uint32(len(encoded)))
	}
	return data
}

// publishTags sends each tag unchanged as one RTMP message, and returns the saved segments.
func publishTags(t *testing.T, tags []flvTag) []byte {
	server := startServer(t)
	client, err := connectRTMP(t, server.rtmpAddress, streamKey)
	require.NoError(t, err)
	const chunkStreamID, clientChunkSize = 9, 65536
	for _, tag := range tags {
		require.Less(t, len(tag.header)+len(tag.payload), clientChunkSize)
		tagType, size, timestamp := tag.encodeHeader()
		_, _ = client.NetConn().Write(slices.Concat([]byte{chunkStreamID}, timestamp, size, tagType, []byte{1, 0, 0, 0}, tag.header, tag.payload))
	}
	endRTMP(client)
	server.waitForDisconnect(t, cleanEnd)
	return slices.Concat(server.getSegments()...)
}

// tagChange rewrites a stream.
type tagChange func(t *testing.T, tags []flvTag) []flvTag

func replacePayloads(tagType, packetType byte, replace func(t *testing.T, payload []byte) []byte) tagChange {
	return func(t *testing.T, tags []flvTag) []flvTag {
		for index, tag := range tags {
			if tag.hasType(tagType, packetType) {
				tags[index].payload = replace(t, tag.payload)
			}
		}
		return tags
	}
}

// replaceFrames rewrites the NAL units of each video message.
func replaceFrames(encode func(units [][]byte) []byte) tagChange {
	return replacePayloads(flvVideo, flvFrame, func(t *testing.T, payload []byte) []byte {
		var units h264syntax.AVCC
		require.NoError(t, units.Unmarshal(payload))
		return encode(units)
	})
}

func encodeAnnexB(startCode string) func([][]byte) []byte {
	return func(units [][]byte) []byte { return bytes.Join(append([][]byte{nil}, units...), []byte(startCode)) }
}

func encodePrefixed(lengthSize int) func([][]byte) []byte {
	return func(units [][]byte) (payload []byte) {
		for _, unit := range units {
			payload = slices.Concat(payload, binary.BigEndian.AppendUint32(nil, uint32(len(unit)))[4-lengthSize:], unit)
		}
		return payload
	}
}

// replaceRecord rewrites the video sequence header.
func replaceRecord(encode func(start, sps, pps []byte) []byte) tagChange {
	return replacePayloads(flvVideo, flvSequenceHeader, func(_ *testing.T, record []byte) []byte {
		spsEnd := 8 + int(binary.BigEndian.Uint16(record[6:]))
		return encode(record[:5], record[8:spsEnd], record[spsEnd+3:][:binary.BigEndian.Uint16(record[spsEnd+1:])])
	})
}

func encodeRecord(start, sps, pps []byte) []byte {
	return slices.Concat(start, []byte{0xe1}, encodePrefixed(2)([][]byte{sps}), []byte{1}, encodePrefixed(2)([][]byte{pps}))
}

func setLengthSize(size byte) tagChange {
	return replaceRecord(func(start, sps, pps []byte) []byte {
		return encodeRecord(slices.Concat(start[:4], []byte{0xfc | (size - 1)}), sps, pps)
	})
}

func removeHeader(tagType byte) tagChange {
	return func(_ *testing.T, tags []flvTag) []flvTag {
		return slices.DeleteFunc(tags, func(tag flvTag) bool { return tag.hasType(tagType, flvSequenceHeader) })
	}
}

func delayHeader(tagType byte) tagChange {
	return func(_ *testing.T, tags []flvTag) []flvTag {
		const newIndex = 20
		index := slices.IndexFunc(tags, func(tag flvTag) bool { return tag.hasType(tagType, flvSequenceHeader) })
		header := tags[index]
		return slices.Insert(slices.Delete(tags, index, index+1), newIndex, header)
	}
}

// addADTSHeaders gives each audio frame a header, and then applies edit to it.
func addADTSHeaders(edit func(frame []byte) []byte) tagChange {
	return replacePayloads(flvAudio, flvFrame, func(t *testing.T, payload []byte) []byte {
		frame, err := aac.DefaultAudioConfig.AppendFrame(nil, payload)
		require.NoError(t, err)
		return edit(frame)
	})
}

func joinAudioFrames(_ *testing.T, tags []flvTag) (joined []flvTag) {
	firstIndex, frameCount := 0, 0
	for _, tag := range tags {
		if tag.hasType(flvAudio, flvFrame) {
			if frameCount++; frameCount%3 != 1 {
				joined[firstIndex].payload = slices.Concat(joined[firstIndex].payload, tag.payload)
				continue
			}
			firstIndex = len(joined)
		}
		joined = append(joined, tag)
	}
	return joined
}

func addCRC(frame []byte) []byte {
	frame, _ = aac.DefaultAudioConfig.AppendFrame(nil, slices.Concat([]byte{0x12, 0x34}, frame[aac.ADTSHeaderSize:]))
	frame[1] &^= 1
	return frame
}

// framingCase is a variant of a valid FLV stream. FFmpeg decodes it, unless it is marked.
type framingCase struct {
	options         string // For the encoders.
	changes         []tagChange
	mayFailInFFmpeg bool
}

const (
	longStartCode, shortStartCode = "\x00\x00\x00\x01", "\x00\x00\x01"
	inBandParameterSets           = "-x264-params repeat-headers=1 -bsf:v dump_extra=freq=k"
)

var annexBHeader = replaceRecord(func(_, sps, pps []byte) []byte { return encodeAnnexB(longStartCode)([][]byte{sps, pps}) })

var framingCases = map[string]framingCase{
	"Annex B frames":                {changes: []tagChange{replaceFrames(encodeAnnexB(longStartCode))}},
	"Annex B frames and header":     {options: "-slices 3", changes: []tagChange{replaceFrames(encodeAnnexB(longStartCode)), annexBHeader}},
	"Annex B with short start code": {changes: []tagChange{replaceFrames(encodeAnnexB(shortStartCode)), annexBHeader}},
	"Annex B without a header":      {options: inBandParameterSets, changes: []tagChange{replaceFrames(encodeAnnexB(longStartCode)), removeHeader(flvVideo)}},
	"Annex B only in the header":    {changes: []tagChange{annexBHeader}, mayFailInFFmpeg: true},
	"Annex B only in keyframes": {changes: []tagChange{replaceFrames(func(units [][]byte) []byte {
		if getUnitType(units[len(units)-1]) == h264syntax.NALUTypeIDR {
			return encodeAnnexB(longStartCode)(units)
		}
		return encodePrefixed(4)(units)
	})}},
	"Annex B inside one length": {options: "-slices 3", changes: []tagChange{replaceFrames(func(units [][]byte) []byte {
		return encodePrefixed(4)([][]byte{encodeAnnexB(longStartCode)(units)[len(longStartCode):]})
	})}},
	"start code after each length": {changes: []tagChange{replaceFrames(func(units [][]byte) []byte {
		return encodePrefixed(4)([][]byte{encodeAnnexB(longStartCode)(units)})
	})}},
	"start codes inside the record": {changes: []tagChange{replaceRecord(func(start, sps, pps []byte) []byte {
		return encodeRecord(start, slices.Concat([]byte(longStartCode), sps), slices.Concat([]byte(longStartCode), pps))
	})}},
	"SPS without emulation prevention": {changes: []tagChange{replaceRecord(func(start, sps, pps []byte) []byte {
		return encodeRecord(start, h264syntax.EmulationPreventionRemove(sps), pps)
	})}},
	"2-byte lengths":        {changes: []tagChange{replaceFrames(encodePrefixed(2)), setLengthSize(2)}},
	"3-byte lengths":        {changes: []tagChange{replaceFrames(encodePrefixed(3)), setLengthSize(3)}},
	"1-byte lengths":        {options: "-x264-params slice-max-size=200 -bsf:v filter_units=remove_types=6", changes: []tagChange{replaceFrames(encodePrefixed(1)), setLengthSize(1)}},
	"bytes after the units": {changes: []tagChange{replaceFrames(func(units [][]byte) []byte { return append(encodePrefixed(4)(units), 7, 7) })}},
	"record without parameter sets": {options: inBandParameterSets, changes: []tagChange{replaceRecord(func(start, _, _ []byte) []byte {
		return slices.Concat(start, []byte{0xe0, 0})
	})}},
	"lengths without a header": {options: inBandParameterSets, changes: []tagChange{removeHeader(flvVideo)}, mayFailInFFmpeg: true},
	"record in a frame message": {mayFailInFFmpeg: true, changes: []tagChange{func(_ *testing.T, tags []flvTag) []flvTag {
		tags[slices.IndexFunc(tags, func(tag flvTag) bool { return tag.hasType(flvVideo, flvSequenceHeader) })].header = []byte{0x17, flvFrame, 0, 0, 0}
		return tags
	}}},
	"late video header": {changes: []tagChange{delayHeader(flvVideo)}, mayFailInFFmpeg: true},
	"metadata without video": {changes: []tagChange{func(t *testing.T, tags []flvTag) []flvTag {
		body, err := amf0.Data{"onMetaData", amf0.ECMAArray{{Key: "audiocodecid", Value: 10.0}}}.Marshal()
		require.NoError(t, err)
		tags[slices.IndexFunc(tags, func(tag flvTag) bool { return tag.tagType == flvMetadata })].payload = body
		return tags
	}}},

	"ADTS":                  {changes: []tagChange{addADTSHeaders(slices.Clone)}},
	"ADTS without a header": {changes: []tagChange{addADTSHeaders(slices.Clone), removeHeader(flvAudio)}},
	"ADTS with CRC":         {changes: []tagChange{addADTSHeaders(addCRC)}},
	"ADTS of MPEG-2":        {changes: []tagChange{addADTSHeaders(func(frame []byte) []byte { frame[1] |= 8; return frame })}},
	"ADTS without a size":   {changes: []tagChange{addADTSHeaders(func(frame []byte) []byte { frame[3], frame[4] = frame[3]|3, 0xff; return frame })}},
	"ADTS without channels": {changes: []tagChange{addADTSHeaders(func(frame []byte) []byte { frame[3] &= 0x3f; return frame })}},
	"joined ADTS frames":    {changes: []tagChange{addADTSHeaders(addCRC), joinAudioFrames}},
	"ADTS with a wrong header": {changes: []tagChange{
		addADTSHeaders(slices.Clone), replacePayloads(flvAudio, flvSequenceHeader, func(*testing.T, []byte) []byte { return []byte{0x12, 0x08} }),
	}},
	"late audio header":              {changes: []tagChange{delayHeader(flvAudio)}},
	"no audio header":                {changes: []tagChange{removeHeader(flvAudio)}},
	"no audio header, 44.1 kHz mono": {options: "-ar 44100 -ac 1", changes: []tagChange{removeHeader(flvAudio)}},
	"no audio header, 22.05 kHz":     {options: "-ar 22050", changes: []tagChange{removeHeader(flvAudio)}},
	"stereo as a program config":     {options: "-aac_pce 1"},
	"mono as a program config":       {options: "-aac_pce 1 -ac 1"},
}

func TestEveryFLVFramingKeepsPicturesAndSound(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc2=size=160x90:rate=30:duration=5 -f lavfi -i sine=sample_rate=48000:duration=5 -c:v libx264 -preset veryfast -g 60 -c:a aac -aac_coder fast -ac 2 "
	decodeAudio := func(t *testing.T, data []byte) []byte { return mpegtstest.RunFFmpeg(t, data, "-i - -vn -f s16le -") }
	hashVideo := func(t *testing.T, data []byte) string {
		return string(mpegtstest.RunFFmpeg(t, data, "-v fatal -threads 1 -i - -an -vf setpts=N/TB -fps_mode passthrough -f md5 -"))
	}
	for name, testCase := range framingCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := mpegtstest.RunFFmpeg(t, nil, source+testCase.options+" -flvflags no_duration_filesize -f flv -")
			tags := parseFLV(original)
			for _, change := range testCase.changes {
				tags = change(t, tags)
			}
			pictures, sound := hashVideo(t, original), decodeAudio(t, original)
			if input := encodeFLV(tags); !testCase.mayFailInFFmpeg {
				require.Equal(t, pictures, hashVideo(t, input), "FFmpeg decodes the input")
			}
			output := publishTags(t, tags)
			require.Equal(t, pictures, hashVideo(t, output))
			require.True(t, bytes.Contains(decodeAudio(t, output), sound), "the output has every audio sample")
		})
	}
}

// FLV allows one raw frame in a message, but FFmpeg decodes more.
func TestJoinedRawAACFramesAreSeparated(t *testing.T) {
	t.Parallel()
	tags := parseFLV(mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=size=160x90:duration=1 -f lavfi -i sine=sample_rate=48000:duration=1 -c:v libx264 -c:a aac -flvflags no_duration_filesize -f flv -"))
	expected := mpegtstest.ReadFrames(t, publishTags(t, tags)).Audio
	actual := mpegtstest.ReadFrames(t, publishTags(t, joinAudioFrames(t, tags))).Audio
	require.Len(t, actual, len(expected), "each frame has its own ADTS header")
	for index, frame := range actual {
		require.Equal(t, expected[index].Data, frame.Data, "frame %d", index)
		require.InDelta(t, expected[index].PTS, frame.PTS, 90, "frame %d", index) // FLV has milliseconds.
	}
}
