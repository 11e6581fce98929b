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

// GetCurrentEntry returns a rendition's entry once that is committed, even before it is listed. Until then it returns a gap
// whose fallback is the source, with its preroll.
func (c *Channel) GetCurrentEntry(sequence int64, rendition int) ListedEntry {
	s := c.findSegment(sequence)
	if s.entries[rendition].state == committed {
		return c.GetListedEntry(sequence, rendition)
	}
	listed := c.GetListedEntry(sequence, SourceIndex)
	listed.Gap, listed.Preroll = GapDeadline, c.listFallbackPreroll(s)
	listed.NeedsIDR = c.windowID != 0 && (len(listed.Preroll) > 0 || s.Info.Recovers)
	return listed
}

// FindFirstRevision returns the lowest Key.Revision of a segment's source and of the preroll that its fallback contains.
func (c *Channel) FindFirstRevision(sequence int64) int64 {
	return c.findFirstRevision(c.findSegment(sequence))
}

// PredictFirstRevision is FindFirstRevision for a proposed record of KindSource.
func (c *Channel) PredictFirstRevision(r *Record) int64 {
	if len(c.segments) == 0 {
		return r.source.Object.Revision
	}
	return c.findFirstRevision(&segment{sourceRecord: *r.source, sequence: c.GetNextSequence()})
}

func (c *Channel) findFirstRevision(s *segment) int64 {
	revision := s.Object.Revision
	for _, ref := range c.listFallbackPreroll(s) {
		revision = min(revision, ref.Revision)
	}
	return revision
}
