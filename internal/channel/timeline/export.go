package timeline

import "github.com/pocket-arena/sparecast/internal/media"

// These methods serve package recording, which follows the committed segments.

// GetCompleteSequence returns the first segment that some playlist does not list yet.
func (c *Channel) GetCompleteSequence() int64 {
	return c.firstSequence + int64(c.countCompleteSegments())
}

// GetSourceInfo describes a segment of the window.
func (c *Channel) GetSourceInfo(sequence int64) media.SegmentInfo {
	return c.findSegment(sequence).Info
}

// IsAudioOnly reports whether the variant is a result of DescribeAudio.
func (v Variant) IsAudioOnly() bool { return v.Format.Width == 0 && v.Format.AudioCodec != "" }

// IsCommitted reports whether a rendition's entry is final. GetListedEntry accepts it then, even before it is listed.
func (c *Channel) IsCommitted(sequence int64, rendition int) bool {
	return c.findSegment(sequence).entries[rendition].state == committed
}
