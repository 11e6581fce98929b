package media

import "fmt"

// UnsupportedCodecError refuses a stream because of one of its tracks.
type UnsupportedCodecError struct {
	Codec   string
	IsAudio bool
	Remedy  string // Replaces the advice to change the codec.
}

func (e *UnsupportedCodecError) Error() string {
	if e.Remedy != "" {
		return fmt.Sprintf("%s is not supported; %s", e.Codec, e.Remedy)
	}
	if e.IsAudio {
		return fmt.Sprintf("audio codec %s is not supported; send AAC (FFmpeg: -c:a aac)", e.Codec)
	}
	return fmt.Sprintf("video codec %s is not supported; send H.264 (FFmpeg: -c:v libx264 -pix_fmt yuv420p)", e.Codec)
}

// NoVideoError refuses a stream without a video track.
type NoVideoError struct {
	AudioCodec string // Empty if there is no audio either.
}

func (e *NoVideoError) Error() string {
	if e.AudioCodec == "" {
		return "stream has no H.264 video"
	}
	return fmt.Sprintf("audio only (%s) is not supported; add an H.264 video track", e.AudioCodec)
}
