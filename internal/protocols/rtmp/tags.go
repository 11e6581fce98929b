package rtmp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Values of FLV tag headers (FLV specification 10.1, annex E.4, and Enhanced RTMP v2).
const (
	videoCodecH263     = 2
	videoCodecH264     = 7
	videoEnhancedFlag  = 0x80
	videoFrameCommand  = 5
	audioCodecMP3      = 2
	audioCodecEnhanced = 9
	audioCodecAAC      = 10

	packetSequenceStart      = 0
	packetCodedFrames        = 1
	packetSequenceEnd        = 2
	packetCodedFramesX       = 3 // Enhanced video without a composition time.
	packetVideoMultitrack    = 6
	packetAudioMultitrack    = 5
	packetModifier           = 7 // ModEx.
	multitrackOneTrack       = 0
	multitrackManyCodecs     = 2
	fourCCSize               = 4
	enhancedHeaderSize       = 5
	ticksPerMillisecond      = media.TicksPerSecond / 1000
	compositionTimeFieldSize = 3
)

var (
	videoCodecNames = map[byte]string{videoCodecH263: "Sorenson H.263 (flv1)", 3: "Screen Video", 4: "VP6", 5: "VP6", 6: "Screen Video 2", 9: "MPEG-4 Part 2", 12: "HEVC", 13: "AV1"}
	audioCodecNames = map[byte]string{
		0: "PCM", 1: "ADPCM", audioCodecMP3: "MP3", 3: "PCM", 4: "Nellymoser", 5: "Nellymoser", 6: "Nellymoser",
		7: "G.711", 8: "G.711", audioCodecAAC: "AAC", 11: "Speex", 14: "MP3",
	}
	fourCCNames = map[string]string{
		"hvc1": "HEVC", "av01": "AV1", "vp08": "VP8", "vp09": "VP9", "vvc1": "VVC",
		"Opus": "Opus", "fLaC": "FLAC", "ac-3": "AC-3", "ec-3": "E-AC-3", ".mp3": "MP3",
	}
	startCode = []byte{0, 0, 0, 1}

	errMultitrack = errors.New("multitrack video is not supported; send one H.264 track (OBS: turn off Enhanced Broadcasting)")
)

// tagReader turns the bodies of audio and video messages into frames.
type tagReader struct {
	writer media.SampleWriter
	time   int64  // Unwrapped milliseconds of the latest frame.
	buffer []byte // Reused memory.

	framing        unitFraming
	hasSPS         bool         // A sequence header or a frame has brought one.
	earlyVideo     earlySamples // Before hasSPS.
	pendingSEI     []byte       // Annex B units that had messages of their own, and belong to the next picture.
	hasVideo       bool         // A video message has arrived.
	audioOnlyError error        // Set by metadata that describes no video.

	audioConfig     aac.AudioConfig // Zero until a sequence header, an ADTS header or earlyAudio gives it.
	blockCutter     aac.BlockCutter
	earlyAudio      earlySamples // Before audioConfig.
	audioTrackCount int
	audioTicks      int64 // The duration of the frames while audioOnlyError may be true.
}

// earlySamples holds the payloads that precede their track's sequence header.
type earlySamples struct {
	samples    []media.Sample
	size       int
	hasStarted bool
	firstDTS   int64
}

// add copies sample, and returns the time since the first one. At mpegts.MaxFrameSize bytes, it drops the earlier ones.
func (e *earlySamples) add(sample media.Sample) time.Duration {
	const sampleOverhead = 64
	if !e.hasStarted {
		e.hasStarted, e.firstDTS = true, sample.DTS
	}
	if e.size += sampleOverhead + len(sample.Data); e.size > mpegts.MaxFrameSize {
		e.samples, e.size = nil, sampleOverhead+len(sample.Data)
	}
	sample.Data = bytes.Clone(sample.Data)
	e.samples = append(e.samples, sample)
	return media.ConvertToDuration(sample.DTS - e.firstDTS)
}

// removeAll returns the samples.
func (e *earlySamples) removeAll() []media.Sample {
	samples := e.samples
	*e = earlySamples{}
	return samples
}

// unwrapTime returns a timestamp in ticks. Encoders wrap at 2^32 ms, at 2^31 ms (FFmpeg) or, lacking
// extended timestamps, at 2^24 ms. Taking each step modulo 2^24 unwraps all three.
func (r *tagReader) unwrapTime(timestamp uint32) int64 {
	r.time += (int64(timestamp) - r.time) << 40 >> 40
	return r.time * ticksPerMillisecond
}

func (r *tagReader) readTag(m message) error {
	switch m.messageType {
	case typeVideo:
		return r.readVideo(m)
	case typeAudio:
		return r.readAudio(m)
	case typeDataAMF0:
		return r.readMetadata(m.body)
	}
	return nil
}

// readAggregate reads a sequence of FLV tags, whose timestamps are shifted so that the first equals
// the aggregate's (RTMP specification 1.0, section 7.1.6).
func (r *tagReader) readAggregate(m message) error {
	const headerSize, backPointerSize = 11, 4
	var offset uint32
	for rest := m.body; len(rest) > 0; {
		if len(rest) < headerSize || len(rest) < headerSize+int(parseUint24(rest[1:])) {
			return fmt.Errorf("RTMP aggregate message of %d bytes ends inside a tag", len(m.body))
		}
		end, timestamp := headerSize+int(parseUint24(rest[1:])), parseUint24(rest[4:])|uint32(rest[7])<<24
		if len(rest) == len(m.body) {
			offset = m.timestamp - timestamp
		}
		if err := r.readTag(message{messageType: rest[0], timestamp: timestamp + offset, body: rest[headerSize:end]}); err != nil {
			return err
		}
		rest = rest[min(len(rest), end+backPointerSize):]
	}
	return nil
}

func parseEnhancedHeader(body []byte, expectedFourCC string, multitrackType byte) (packetType byte, payload []byte, err error) {
	for body[0]&0x0f == packetModifier {
		if body = skipModifier(body[1:]); len(body) == 0 {
			return 0, nil, errors.New("enhanced RTMP message ends inside a ModEx field")
		}
	}
	if packetType = body[0] & 0x0f; packetType == multitrackType {
		return 0, body[1:], errMultitrack
	}
	if len(body) < enhancedHeaderSize {
		return 0, nil, fmt.Errorf("enhanced RTMP message has only %d bytes", len(body))
	}
	return packetType, body[enhancedHeaderSize:], checkFourCC(body[1:enhancedHeaderSize], expectedFourCC)
}

func checkFourCC(fourCC []byte, expected string) error {
	if string(fourCC) == expected {
		return nil
	}
	return &media.UnsupportedCodecError{Codec: cmp.Or(fourCCNames[string(fourCC)], fmt.Sprintf("%+q", fourCC)), IsAudio: expected == "mp4a"}
}

// skipModifier returns what follows the size and data of a ModEx field, which starts with the next
// packet type. The only defined modifier refines a timestamp by less than a millisecond.
func skipModifier(field []byte) []byte {
	const extendedSize = 0xff
	switch {
	case len(field) < 3:
		return nil
	case field[0] == extendedSize:
		return field[min(len(field), 3+int(binary.BigEndian.Uint16(field[1:]))+1):]
	}
	return field[min(len(field), 1+int(field[0])+1):]
}

// readMetadata notes an onMetaData that describes audio and no video. It also names both
// codecs of FFmpeg's FLV defaults, where the first tag would reveal only one. Metadata is optional.
func (r *tagReader) readMetadata(body []byte) error {
	for _, value := range parseValues(body) {
		properties := getProperties(value)
		audioCodec, hasAudio := properties.GetFloat64("audiocodecid")
		videoCodec, hasVideoCodec := properties.Get("videocodecid")
		_, hasWidth := properties.Get("width")
		if hasAudio && !hasVideoCodec && !hasWidth {
			r.audioOnlyError = &media.NoVideoError{AudioCodec: getAudioCodecName(byte(audioCodec))}
		}
		if videoCodec == float64(videoCodecH263) && audioCodec == audioCodecMP3 {
			return fmt.Errorf("%w; %w", &media.UnsupportedCodecError{Codec: videoCodecNames[videoCodecH263]},
				&media.UnsupportedCodecError{Codec: audioCodecNames[audioCodecMP3], IsAudio: true})
		}
		if audioCodec == audioCodecAAC {
			r.declareAudio(1)
		}
	}
	return nil
}
