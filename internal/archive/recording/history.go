package recording

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// maxHistorySize bounds a history in a snapshot, in bytes. It holds 12 hours of usual segments, or half an hour at the highest rate.
const maxHistorySize = 1 << 20

// history has a channel's newest complete segments, recorded or not, for clips and bans. A snapshot has only their sources,
// and only of those that have left the window. A successor takes the others from the window.
type history struct {
	segments       []Segment // Consecutive.
	size           int       // The sum of their estimateSourceSize.
	nextSequence   int64
	listedSequence int64 // The window's first.
}

func (h *history) codeFields(c *wire.Codec) {
	unlisted := h.segments[:h.countBefore(h.listedSequence)]
	if codeSources(c, &unlisted); c.IsDecoding() {
		for _, segment := range unlisted {
			if len(segment.LiveNames) > 0 { // It has none after a decoding error.
				h.appendSegment(segment)
			}
		}
		h.listedSequence = h.nextSequence
	}
}

func (h *history) countBefore(sequence int64) int {
	return len(h.segments) - int(min(max(0, h.nextSequence-sequence), int64(len(h.segments))))
}

func (h *history) appendSegment(segment Segment) {
	h.segments, h.size, h.nextSequence = append(h.segments, segment), h.size+segment.estimateSourceSize(), segment.Sequence+1
	for h.size > maxHistorySize {
		h.removeBefore(h.segments[0].Sequence + 1)
	}
}

func (h *history) removeBefore(sequence int64) {
	count := h.countBefore(sequence)
	for index := range count {
		h.size -= h.segments[index].estimateSourceSize()
	}
	if h.segments = h.segments[count:]; len(h.segments) == 0 {
		h.segments = nil
	}
}

func (l *Log) describeRecentSegment(c *timeline.Channel, sequence int64) Segment {
	segment := describeSegment(c, sequence)
	if segment.firstWindow = segment.Window; segment.Window == l.window {
		segment.firstWindow = l.firstWindow
	}
	return segment
}

func (l *Log) collectHistory(c *timeline.Channel, nextSequence int64) {
	h := &l.history
	h.listedSequence = getPosition(c).FirstSequence
	for sequence := max(h.nextSequence, h.listedSequence); sequence < nextSequence; sequence++ {
		h.appendSegment(l.describeRecentSegment(c, sequence))
	}
}

// listRecentSegments returns a copy of the history from firstSequence on, followed by the window's later segments.
func (l *Log) listRecentSegments(c *timeline.Channel, firstSequence int64) []Segment {
	segments := slices.Clone(l.history.segments[l.history.countBefore(firstSequence):])
	for sequence := max(firstSequence, l.history.nextSequence, getPosition(c).FirstSequence); sequence < c.GetNextSequence(); sequence++ {
		segments = append(segments, l.describeRecentSegment(c, sequence))
	}
	return segments
}

// HasRecents reports whether a Reply could have Recents.
func (l *Log) HasRecents(c *timeline.Channel) bool {
	return len(l.history.segments) > 0 || !c.IsOffline()
}

// Cutoffs say which segments leave the history, by their Revision. A listed segment stays.
type Cutoffs struct {
	// A window leaves when its last segment is below WindowRevision, and any segment below SegmentRevision, which is no higher.
	WindowRevision, SegmentRevision int64
	IsExpired                       func(revision int64) bool
}

// ForgetSegments applies cutoffs to the history. If a window leaves it, the returned change must be committed, or else a
// successor that replays the log would have that window again, and a later ban would include it.
func (l *Log) ForgetSegments(c *timeline.Channel, cutoffs Cutoffs) (change Change, hasChange bool) {
	segments, firstListed := l.history.segments, getPosition(c).FirstSequence
	change.Kind = changeForget
	for index := range segments {
		s := &segments[index]
		if s.Sequence >= firstListed {
			break
		}
		isLast := s.Window != c.GetWindowID() || c.IsOffline()
		if index+1 < len(segments) {
			isLast = s.Window != segments[index+1].Window
		}
		if isExpired := cutoffs.IsExpired(s.Revision); !isExpired && s.Revision >= cutoffs.WindowRevision {
			break
		} else if isExpired || isLast || s.Revision < cutoffs.SegmentRevision {
			change.Sequence, hasChange = s.Sequence+1, hasChange || isLast
		}
	}
	l.history.removeBefore(change.Sequence)
	return change, hasChange
}
