package media

import "slices"

// NamedLadder is a channel's variants besides its source.
type NamedLadder struct {
	Name  string `json:"name,omitempty"` // Empty for the configured ladder.
	Video Ladder `json:"video"`
	// AudioName is that of the variant with only the source's audio, or empty. It has no ladder index and no job.
	AudioName string `json:"audio,omitempty"`
}

// HasVariantsOf reports whether both ladders give a broadcast the same variants.
func (l *NamedLadder) HasVariantsOf(other *NamedLadder) bool {
	return l.AudioName == other.AudioName && slices.Equal(l.Video, other.Video)
}

// IsRenditionName reports whether name may be that of a video rendition or an audio-only variant. segments is a path element beside them.
func IsRenditionName(name string) bool {
	return renditionNamePattern.MatchString(name) && name != SourceName && name != "segments"
}

// GetPixelRate returns the most pixels per second that the rendition has.
func (r Rendition) GetPixelRate() float64 { return float64(r.Width) * float64(r.Height) * r.FrameRate }
