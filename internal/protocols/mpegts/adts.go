package mpegts

import (
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

const (
	// ADTSHeaderSize is the size of an ADTS header without a CRC.
	ADTSHeaderSize = 7
	// DefaultAudioCodec is the RFC 6381 name of AAC-LC. ADTS signals HE-AAC as AAC-LC too.
	DefaultAudioCodec = "mp4a.40.2"

	maxADTSFrameSize = 1<<13 - 1
)

var sampleRates = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// adtsHeader holds the fields of an ADTS header that framing and timing need.
type adtsHeader struct {
	frameSize   int // Header included.
	sampleRate  int
	sampleCount int
}

func parseADTSHeader(data []byte) (header adtsHeader, isValid bool) {
	if len(data) < ADTSHeaderSize || data[0] != 0xff || data[1]&0xf6 != 0xf0 {
		return adtsHeader{}, false
	}
	rateIndex := int(data[2] >> 2 & 0x0f)
	frameSize := int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5)
	if rateIndex >= len(sampleRates) || frameSize <= ADTSHeaderSize {
		return adtsHeader{}, false
	}
	return adtsHeader{frameSize, sampleRates[rateIndex], mpeg4audio.SamplesPerAccessUnit * int(data[6]&3+1)}, true
}

// skipPartialADTSFrame returns data from its first frame on, because a PES packet may start inside one.
// Frame data can resemble a header, so another header or the end of data must follow a candidate.
func skipPartialADTSFrame(data []byte) []byte {
	if _, isValid := parseADTSHeader(data); isValid {
		return data
	}
	for rest := data; len(rest) > ADTSHeaderSize; rest = rest[1:] {
		if header, isValid := parseADTSHeader(rest); isValid && header.frameSize <= len(rest) {
			if _, isFollowed := parseADTSHeader(rest[header.frameSize:]); isFollowed || header.frameSize == len(rest) {
				return rest
			}
		}
	}
	return data
}

// convertSamples returns the duration of sampleCount samples in ticks.
func (h adtsHeader) convertSamples(sampleCount int) int64 {
	return (int64(sampleCount)*TicksPerSecond + int64(h.sampleRate)/2) / int64(h.sampleRate)
}

// GetAudioCodec returns the RFC 6381 name of an ADTS frame's codec.
func GetAudioCodec(frame []byte) string { return fmt.Sprintf("mp4a.40.%d", frame[2]>>6+1) }

// ADTSWrapper turns raw AAC frames into ADTS frames.
type ADTSWrapper struct {
	rateIndex, channelConfig byte
}

// NewADTSWrapper returns the wrapper for an AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1).
func NewADTSWrapper(audioSpecificConfig []byte) (*ADTSWrapper, error) {
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(audioSpecificConfig); err != nil {
		return nil, fmt.Errorf("AAC configuration %.8x is not AAC-LC or HE-AAC: %w", audioSpecificConfig, err)
	}
	rateIndex := slices.Index(sampleRates, config.SampleRate)
	if rateIndex < 0 || config.ChannelConfig == 0 || config.FrameLengthFlag {
		return nil, fmt.Errorf("AAC configuration %.8x has no ADTS form; send mono, stereo or 5.1 at 44.1 or 48 kHz", audioSpecificConfig)
	}
	return &ADTSWrapper{rateIndex: byte(rateIndex), channelConfig: config.ChannelConfig}, nil
}

// AppendFrame appends an ADTS header and the raw frame to buffer.
func (w *ADTSWrapper) AppendFrame(buffer, rawFrame []byte) ([]byte, error) {
	const profileLC = 1
	size := ADTSHeaderSize + len(rawFrame)
	if size > maxADTSFrameSize {
		return nil, fmt.Errorf("AAC frame has %d bytes; the limit is %d", len(rawFrame), maxADTSFrameSize-ADTSHeaderSize)
	}
	buffer = append(buffer, 0xff, 0xf1, profileLC<<6|w.rateIndex<<2|w.channelConfig>>2,
		w.channelConfig<<6|byte(size>>11), byte(size>>3), byte(size<<5)|0x1f, 0xfc)
	return append(buffer, rawFrame...), nil
}
