package mpegts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	tableIDPAT = 0
	tableIDPMT = 2

	streamTypeAAC     = 0x0f
	streamTypeH264    = 0x1b
	streamTypePrivate = 0x06

	sectionHeaderSize = 8
	crcSize           = 4
	pidMask           = 0x1fff
	lengthMask        = 0x0fff
)

var (
	unsupportedStreamTypes = map[byte]media.UnsupportedCodecError{
		0x01: {Codec: "MPEG-1 video"},
		0x02: {Codec: "MPEG-2 video"},
		0x10: {Codec: "MPEG-4 Part 2"},
		0x24: {Codec: "HEVC"},
		0x33: {Codec: "VVC"},
		0xea: {Codec: "VC-1"},
		0x03: {Codec: "MP2 or MP3", IsAudio: true},
		0x04: {Codec: "MP2 or MP3", IsAudio: true},
		0x11: {Codec: "AAC in LATM", IsAudio: true},
		0x81: {Codec: "AC-3", IsAudio: true},
		0x87: {Codec: "E-AC-3", IsAudio: true},
	}
	// unsupportedRegistrations is keyed by the registration descriptor of a private stream.
	unsupportedRegistrations = map[string]media.UnsupportedCodecError{
		"\x05\x04AV01": {Codec: "AV1"},
		"\x05\x04Opus": {Codec: "Opus", IsAudio: true},
		"\x05\x04AC-3": {Codec: "AC-3", IsAudio: true},
		"\x05\x04EAC3": {Codec: "E-AC-3", IsAudio: true},
	}
	// unsupportedDescriptorTags is keyed by the descriptor with which DVB marks a private stream.
	unsupportedDescriptorTags = map[byte]media.UnsupportedCodecError{
		0x6a: {Codec: "AC-3", IsAudio: true},
		0x7a: {Codec: "E-AC-3", IsAudio: true},
		0x7b: {Codec: "DTS", IsAudio: true},
	}
)

// parsePAT returns the first program.
func parsePAT(section []byte) (programNumber, pmtPID uint16, err error) {
	for entries := section[sectionHeaderSize : len(section)-crcSize]; len(entries) >= 4; entries = entries[4:] {
		if programNumber = binary.BigEndian.Uint16(entries); programNumber != 0 {
			return programNumber, binary.BigEndian.Uint16(entries[2:]) & pidMask, nil
		}
	}
	return 0, 0, errors.New("PAT lists no program")
}

// parsePMT returns the first H.264 and the first AAC track, and the number of audio tracks. Another
// codec is an error only if it would be the program's sole video or sole audio.
func parsePMT(section []byte) (videoPID, audioPID uint16, audioCount int, err error) {
	var otherVideo, otherAudio media.UnsupportedCodecError
	_, entries := cutDescriptors(section[sectionHeaderSize:len(section)-crcSize], 2)
	for len(entries) >= 5 {
		streamType, pid := entries[0], binary.BigEndian.Uint16(entries[1:])&pidMask
		var descriptors []byte
		descriptors, entries = cutDescriptors(entries, 3)
		switch other := identifyUnsupportedCodec(streamType, descriptors); {
		case streamType == streamTypeH264:
			videoPID = cmp.Or(videoPID, pid)
		case streamType == streamTypeAAC:
			audioPID, audioCount = cmp.Or(audioPID, pid), audioCount+1
		case other.IsAudio:
			otherAudio, audioCount = cmp.Or(otherAudio, other), audioCount+1
		default:
			otherVideo = cmp.Or(otherVideo, other)
		}
	}
	if videoPID == 0 && otherVideo.Codec == "" {
		if audioPID != 0 {
			return 0, 0, 0, &media.NoVideoError{AudioCodec: "AAC"}
		}
		return 0, 0, 0, &media.NoVideoError{AudioCodec: otherAudio.Codec}
	}
	isAudioUnsupported := audioPID == 0 && otherAudio.Codec != ""
	switch {
	case videoPID == 0 && isAudioUnsupported:
		return 0, 0, 0, fmt.Errorf("%w; %w", &otherVideo, &otherAudio)
	case videoPID == 0:
		return 0, 0, 0, &otherVideo
	case isAudioUnsupported:
		return 0, 0, 0, &otherAudio
	}
	return videoPID, audioPID, audioCount, nil
}

// cutDescriptors splits data after the descriptor loop whose length field is at offset.
func cutDescriptors(data []byte, offset int) (descriptors, rest []byte) {
	if len(data) < offset+2 {
		return nil, nil
	}
	rest = data[offset+2:]
	length := min(len(rest), int(binary.BigEndian.Uint16(data[offset:])&lengthMask))
	return rest[:length], rest[length:]
}

// identifyUnsupportedCodec returns the zero value for a track that is neither audio nor video.
func identifyUnsupportedCodec(streamType byte, descriptors []byte) media.UnsupportedCodecError {
	if streamType != streamTypePrivate {
		return unsupportedStreamTypes[streamType]
	}
	for len(descriptors) >= 2 {
		size := min(len(descriptors), 2+int(descriptors[1]))
		if codec := cmp.Or(unsupportedRegistrations[string(descriptors[:size])], unsupportedDescriptorTags[descriptors[0]]); codec.Codec != "" {
			return codec
		}
		descriptors = descriptors[size:]
	}
	return media.UnsupportedCodecError{}
}

func buildPAT(layout Layout) []byte {
	const transportStreamID = 1
	body := binary.BigEndian.AppendUint16(nil, layout.ProgramNumber)
	return buildSection(tableIDPAT, transportStreamID, 0, appendPID(body, layout.PMT))
}

func buildPMT(layout Layout) []byte {
	if layout.Video.Number == 0 { // The audio PID carries the PCR.
		body := append(appendPID(nil, layout.Audio), 0xf0, 0, streamTypeAAC)
		return buildSection(tableIDPMT, layout.ProgramNumber, 2, append(appendPID(body, layout.Audio), 0xf0, 0))
	}
	body := append(appendPID(nil, layout.Video), 0xf0, 0) // The video PID carries the PCR.
	body = append(appendPID(append(body, streamTypeH264), layout.Video), 0xf0, 0)
	if layout.Audio.Number == 0 {
		// A demuxer ignores a PMT whose version it has seen, so the two track lists differ in version.
		return buildSection(tableIDPMT, layout.ProgramNumber, 1, body)
	}
	body = append(appendPID(append(body, streamTypeAAC), layout.Audio), 0xf0, 0)
	return buildSection(tableIDPMT, layout.ProgramNumber, 0, body)
}

func appendPID(buffer []byte, pid PID) []byte {
	return binary.BigEndian.AppendUint16(buffer, 0xe000|pid.Number)
}

func buildSection(tableID byte, idExtension uint16, version byte, body []byte) []byte {
	length := sectionHeaderSize - 3 + len(body) + crcSize
	section := []byte{tableID, 0xb0, byte(length), byte(idExtension >> 8), byte(idExtension), 0xc1 | version<<1, 0, 0}
	section = append(section, body...)
	return binary.BigEndian.AppendUint32(section, computeCRC(section))
}

// computeCRC returns the CRC-32/MPEG-2 of data, which hash/crc32 lacks because it is not reflected.
func computeCRC(data []byte) uint32 {
	crc := ^uint32(0)
	for _, value := range data {
		crc ^= uint32(value) << 24
		for range 8 {
			crc = crc<<1 ^ 0x04c11db7*(crc>>31)
		}
	}
	return crc
}
