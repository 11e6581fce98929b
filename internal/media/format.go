package media

import "github.com/pocket-arena/sparecast/internal/protocols/wire"

// Code points of ITU-T H.273.
const (
	TransferPQ  = 16
	TransferHLG = 18
	// MatrixRGB replaces code point 0, which stands for an untagged stream in a Format.
	MatrixRGB = 255

	colorUnspecified = 2
)

// Format holds the properties of a source that change only at a discontinuity.
type Format struct {
	Width      int     `json:"width"`
	Height     int     `json:"height"`
	FrameRate  float64 `json:"frame_rate"`            // Nominal frames per second. Two fields are one frame.
	VideoCodec string  `json:"video_codec"`           // RFC 6381 name, such as avc1.64002a.
	AudioCodec string  `json:"audio_codec,omitempty"` // RFC 6381 name; empty without audio.

	// Interlaced is set if frames may consist of two fields, whether coded apart or together.
	Interlaced bool `json:"interlaced,omitempty"`
	FullRange  bool `json:"full_range,omitempty"`
	// ColorPrimaries, Transfer and Matrix are code points of ITU-T H.273, or 0 if the stream has no tag.
	ColorPrimaries uint8 `json:"color_primaries,omitempty"`
	Transfer       uint8 `json:"color_transfer,omitempty"`
	Matrix         uint8 `json:"color_matrix,omitempty"`

	// SampleRate, in Hz, and ChannelCount are those of the ADTS headers: for HE-AAC, of its core.
	SampleRate   int `json:"audio_sample_rate,omitempty"`
	ChannelCount int `json:"audio_channels,omitempty"`
}

// CodeFields implements wire.Message.
func (f *Format) CodeFields(c *wire.Codec) {
	wire.Int(c, &f.Width)
	wire.Int(c, &f.Height)
	wire.Float(c, &f.FrameRate)
	wire.Bytes(c, &f.VideoCodec)
	wire.Bytes(c, &f.AudioCodec)
	if c.Version() >= 2 {
		wire.Bool(c, &f.Interlaced)
		wire.Bool(c, &f.FullRange)
		wire.Int(c, &f.ColorPrimaries)
		wire.Int(c, &f.Transfer)
		wire.Int(c, &f.Matrix)
		wire.Int(c, &f.SampleRate)
		wire.Int(c, &f.ChannelCount)
	}
}

// SetColor takes the code points of a stream's color description.
func (f *Format) SetColor(primaries, transfer, matrix uint8) {
	if matrix == 0 {
		matrix = MatrixRGB
	}
	clearUnspecified := func(codePoint uint8) uint8 {
		if codePoint == colorUnspecified {
			return 0
		}
		return codePoint
	}
	f.ColorPrimaries, f.Transfer, f.Matrix = clearUnspecified(primaries), clearUnspecified(transfer), clearUnspecified(matrix)
}

// GetVideoRange returns the VIDEO-RANGE of HLS: SDR, PQ or HLG.
func (f Format) GetVideoRange() string {
	switch f.Transfer {
	case TransferPQ:
		return "PQ"
	case TransferHLG:
		return "HLG"
	}
	return "SDR"
}
