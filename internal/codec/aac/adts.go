// Package aac reads and writes the ADTS framing and the configuration of AAC, and generates silence.
package aac

import (
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// ADTSHeaderSize is the size of an ADTS header without a CRC.
	ADTSHeaderSize = 7
	// DefaultAudioCodec is the RFC 6381 name of AAC-LC. ADTS signals HE-AAC as AAC-LC too.
	DefaultAudioCodec = "mp4a.40.2"

	// MaxADTSFrameSize includes the header.
	MaxADTSFrameSize = 1<<13 - 1
	objectTypeLC     = 2
)

var sampleRates = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// ADTSHeader holds the fields of an ADTS header that framing and timing need.
type ADTSHeader struct {
	Config      AudioConfig
	FrameSize   int // Header included.
	SampleCount int
}

// ParseADTSHeader reads the header at the start of data.
func ParseADTSHeader(data []byte) (header ADTSHeader, isValid bool) {
	if header, isValid = parseADTSFields(data); header.FrameSize <= ADTSHeaderSize {
		return ADTSHeader{}, false
	}
	return header, isValid
}

// parseADTSFields is ParseADTSHeader without the check of FrameSize.
func parseADTSFields(data []byte) (header ADTSHeader, isValid bool) {
	if len(data) < ADTSHeaderSize || data[0] != 0xff || data[1]&0xf6 != 0xf0 {
		return ADTSHeader{}, false
	}
	rateIndex := int(data[2] >> 2 & 0x0f)
	frameSize := int(data[3]&3)<<11 | int(data[4])<<3 | int(data[5]>>5)
	if rateIndex >= len(sampleRates) {
		return ADTSHeader{}, false
	}
	config := AudioConfig{objectType: data[2]>>6 + 1, rateIndex: byte(rateIndex), channelConfig: data[2]&1<<2 | data[3]>>6}
	return ADTSHeader{config, frameSize, mpeg4audio.SamplesPerAccessUnit * int(data[6]&3+1)}, true
}

// SkipPartialADTSFrame returns data from its first frame on, because a PES packet may start inside one.
// Frame data can resemble a header, so another header or the end of data must follow a candidate.
func SkipPartialADTSFrame(data []byte) []byte {
	if _, isValid := ParseADTSHeader(data); isValid {
		return data
	}
	for rest := data; len(rest) > ADTSHeaderSize; rest = rest[1:] {
		if header, isValid := ParseADTSHeader(rest); isValid && header.FrameSize <= len(rest) {
			if _, isFollowed := ParseADTSHeader(rest[header.FrameSize:]); isFollowed || header.FrameSize == len(rest) {
				return rest
			}
		}
	}
	return data
}

// ConvertSamples returns the duration of sampleCount samples in ticks.
func (h ADTSHeader) ConvertSamples(sampleCount int) int64 {
	rate := int64(sampleRates[h.Config.rateIndex])
	return (int64(sampleCount)*media.TicksPerSecond + rate/2) / rate
}

// GetAudioTicks returns the duration of an ADTS frame, or 0 if its header is invalid.
func GetAudioTicks(frame []byte) int64 {
	header, _ := ParseADTSHeader(frame)
	return header.ConvertSamples(header.SampleCount)
}

// AudioConfig holds the fields of an ADTS header that are constant in a track. The zero value stands
// for no audio.
type AudioConfig struct {
	objectType, rateIndex, channelConfig byte
}

// DefaultAudioConfig is AAC-LC in stereo at 48 kHz.
var DefaultAudioConfig = AudioConfig{objectType: objectTypeLC, rateIndex: 3, channelConfig: 2}

var (
	// channelCounts is indexed by the channel configuration.
	channelCounts = []int{0, 1, 2, 3, 4, 5, 6, 8}

	// ErrChannelLayout refuses channel configuration 0, whose layout is sent once and not in each frame. Browsers refuse that.
	ErrChannelLayout = &media.UnsupportedCodecError{
		Codec: "AAC with a custom channel layout (channel configuration 0, as for 5.1(side), 2.1 or 6.1)", IsAudio: true,
		Remedy: "send stereo (FFmpeg: -ac 2) or standard 5.1 (FFmpeg: -af aformat=channel_layouts=5.1)",
	}
)

// GetAudioConfig returns the configuration of an ADTS frame, or zero if its header is invalid.
func GetAudioConfig(frame []byte) AudioConfig {
	header, _ := ParseADTSHeader(frame)
	return header.Config
}

// ParseAudioConfig reads an AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1).
func ParseAudioConfig(audioSpecificConfig []byte) (AudioConfig, error) {
	if len(audioSpecificConfig) >= 2 && audioSpecificConfig[0]>>3 == objectTypeLC && !hasExplicitRate(audioSpecificConfig) && audioSpecificConfig[1]>>3&0x0f == 0 {
		channelConfig := findChannelConfig(audioSpecificConfig[2:])
		if channelConfig == 0 {
			return AudioConfig{}, ErrChannelLayout
		}
		audioSpecificConfig = []byte{audioSpecificConfig[0], audioSpecificConfig[1] | channelConfig<<3}
	}
	var config mpeg4audio.AudioSpecificConfig
	err := config.Unmarshal(audioSpecificConfig)
	rateIndex := slices.Index(sampleRates, config.SampleRate)
	if err != nil || rateIndex < 0 || config.ChannelConfig == 0 || int(config.ChannelConfig) >= len(channelCounts) || config.FrameLengthFlag {
		return AudioConfig{}, &media.UnsupportedCodecError{
			Codec: fmt.Sprintf("AAC configuration %.8x", audioSpecificConfig), IsAudio: true,
			Remedy: "send AAC-LC or HE-AAC in mono, stereo or 5.1 (FFmpeg: -c:a aac -profile:a aac_low -ar 48000 -ac 2)",
		}
	}
	return AudioConfig{objectType: objectTypeLC, rateIndex: byte(rateIndex), channelConfig: config.ChannelConfig}, nil
}

// hasExplicitRate reports whether the sample rate's index is 15, after which 24 bits state the rate.
func hasExplicitRate(audioSpecificConfig []byte) bool {
	return audioSpecificConfig[0]&7<<1|audioSpecificConfig[1]>>7 == 15
}

// FindAudioConfig returns the configuration that continues the audio of a format, or zero if it has none.
func FindAudioConfig(format media.Format) AudioConfig {
	rateIndex, channelConfig := slices.Index(sampleRates, format.SampleRate), slices.Index(channelCounts, format.ChannelCount)
	switch {
	case format.AudioCodec == "":
		return AudioConfig{}
	case rateIndex < 0 || channelConfig <= 0:
		return DefaultAudioConfig
	}
	return AudioConfig{objectType: objectTypeLC, rateIndex: byte(rateIndex), channelConfig: byte(channelConfig)}
}

// Describe sets the audio fields of format.
func (c AudioConfig) Describe(format *media.Format) {
	if format.AudioCodec, format.SampleRate, format.ChannelCount = "", 0, 0; c != (AudioConfig{}) {
		format.AudioCodec = fmt.Sprintf("mp4a.40.%d", c.objectType)
		format.SampleRate, format.ChannelCount = sampleRates[c.rateIndex], channelCounts[c.channelConfig]
	}
}

// AppendFrame appends an ADTS header and the raw frame to buffer.
func (c AudioConfig) AppendFrame(buffer, rawFrame []byte) ([]byte, error) {
	size := ADTSHeaderSize + len(rawFrame)
	if size > MaxADTSFrameSize {
		return nil, fmt.Errorf("AAC frame has %d bytes; the limit is %d", len(rawFrame), MaxADTSFrameSize-ADTSHeaderSize)
	}
	buffer = append(buffer, 0xff, 0xf1, (c.objectType-1)<<6|c.rateIndex<<2|c.channelConfig>>2,
		c.channelConfig<<6|byte(size>>11), byte(size>>3), byte(size<<5)|0x1f, 0xfc)
	return append(buffer, rawFrame...), nil
}

// HasCustomLayout reports whether the channel configuration is 0; see ErrChannelLayout.
func (c AudioConfig) HasCustomLayout() bool { return c.channelConfig == 0 }
