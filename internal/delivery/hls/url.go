package hls

import "github.com/pocket-arena/sparecast/internal/channel/timeline"

const (
	// SegmentDirectory is the path element between a channel's name and an object token in a segment URI.
	SegmentDirectory = "segments"
	// PrerollSeparator follows each preroll token in the URI of a dependent source segment that
	// stands in for a rendition. The origin joins the objects into one self-contained segment.
	PrerollSeparator = "~"
)

// GetFileName returns the last path element of a media playlist in a view.
func GetFileName(view timeline.View) string {
	return [...]string{"index.m3u8", "filled.m3u8", "aligned.m3u8", "start.m3u8"}[view]
}
