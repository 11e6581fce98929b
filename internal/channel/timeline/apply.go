package timeline

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Commit says when a record was committed.
type Commit struct {
	Revision int64
	// SentAt is no later than the commit, and ConfirmedAt no earlier. Both are ignored before Recover.
	SentAt, ConfirmedAt time.Duration
}

// Apply makes a committed record visible. It fails only if the record does not continue the
// channel's log, which means that the log is corrupt. After a KindSource record, GetJobs returns new jobs.
func (c *Channel) Apply(record *Record, commit Commit) error {
	record.appliedLadder = c.GetLadder()
	switch record.Kind {
	case KindSource:
		if record.Sequence != c.GetNextSequence() {
			return fmt.Errorf("channel %s: source has sequence %d, expected %d", c.id, record.Sequence, c.GetNextSequence())
		}
		c.applySource(record.source, commit)
	case KindPart:
		if err := c.applyPart(record, commit); err != nil {
			return err
		}
	case KindVariantPart:
		if err := c.applyVariantPart(record); err != nil {
			return err
		}
	case KindEntry:
		if record.Rendition < 0 || record.Rendition >= len(c.GetLadder()) || c.findSegment(record.Sequence) == nil ||
			record.Sequence != c.firstSequence+int64(c.countCommittedEntries(record.Rendition)) {
			return fmt.Errorf("entry %s is not the next one of its playlist", record.GetJobID())
		}
		s := c.findSegment(record.Sequence)
		s.entries[record.Rendition] = entry{decision: *record.decision, state: committed, listedAt: commit.ConfirmedAt}
		if s.recordListing(commit); record.decision.gap == NoGap {
			c.recordBitrate(record.Rendition, s)
		}
	case KindTrim:
		c.applyTrim(record.Sequence)
	case KindOpenWindow:
		c.applyOpenWindow(WindowID(record.Sequence), *record.ladder)
	case KindDropWindow:
		c.applyDropWindow(WindowID(record.Sequence))
	case KindWithdraw:
		c.applyWithdrawal()
	case KindDue:
		if record.Sequence < c.nextDueSequence || record.Sequence > c.GetNextSequence() {
			return fmt.Errorf("channel %s: due sequence is %d, expected %d to %d", c.id, record.Sequence, c.nextDueSequence, c.GetNextSequence())
		}
		c.applyDue(record.Sequence, commit)
	case KindRelease:
		c.isHeld = false
		for _, s := range c.segments {
			if s.sequence >= c.heldSequence {
				s.recordListing(commit)
			}
		}
	case KindAnnounce:
		c.isAnnounced, c.sessions.announcedBroadcast = true, c.broadcast.name
	case KindOpenSession:
		c.applyOpenSession(*record.session, commit)
	case KindDropSession:
		c.removeStandby(record.session.Broadcast)
	case KindRefuse:
		c.refusedIndex = record.Sequence
	case KindHandOver:
		c.closeByPublisher()
	case KindClose:
		c.closeByPublisher()
		fallthrough
	case KindTimeout:
		c.isEnded, c.isAnnounced, c.isClosing, c.activeAt = true, false, false, commit.ConfirmedAt
		c.endedRevision, c.isEndDeferred = commit.Revision, c.isEndDeferred || record.Sequence == endTagDeferred
	case KindListEnd:
		c.isEndDeferred = false
	}
	c.scheduleAlignedEntries(commit.ConfirmedAt)
	c.listingVersion, c.wakeAt = c.listingVersion+1, 0
	return nil
}

func (c *Channel) applyTrim(firstSequence int64) {
	if first := c.findSegment(firstSequence); first != nil {
		c.firstPreroll = c.listFallbackPreroll(first)
	} else {
		c.firstPreroll = nil
	}
	for len(c.segments) > 0 && c.firstSequence < firstSequence {
		if c.segments[0].Discontinuity {
			c.discontinuitySequence++
		}
		c.segments[0] = nil
		c.segments, c.firstSequence = c.segments[1:], c.firstSequence+1
	}
	if c.IsOffline() {
		c.limitClosedBroadcasts(maxClosedBroadcastsOffline)
	}
}

func (c *Channel) applyDue(nextSequence int64, commit Commit) {
	for sequence := max(c.nextDueSequence, c.firstSequence); sequence < nextSequence; sequence++ {
		s := c.findSegment(sequence)
		s.recordListing(commit)
		for rendition := range s.entries {
			s.entries[rendition].listedAt = commit.ConfirmedAt
		}
	}
	c.nextDueSequence = nextSequence
}

func (c *Channel) applySource(source *sourceRecord, commit Commit) {
	c.applyIncumbent(&source.Source)
	if source.Index == 0 || hasNewFormat(&c.broadcast.lastInfo, &source.Info) {
		clear(c.broadcast.peakBitrates)
	}
	c.broadcast.nextIndex, c.broadcast.lastInfo = source.Index+1, source.Info
	isSeal := c.open != nil && c.open.Object.Key == source.Object.Key
	if c.isEnded, c.isEndDeferred, c.refusedIndex = false, false, 0; !isSeal { // A seal is no sign of the publisher.
		c.recordSave(commit)
	}
	c.advanceMediaClock(&source.Source, commit.SentAt)

	s := &segment{
		sourceRecord: *source, sequence: c.GetNextSequence(), savedRevision: commit.Revision,
		savedAt: commit.ConfirmedAt, entries: make([]entry, len(c.GetLadder())),
	}
	if s.recordListing(commit); c.open != nil {
		s.openedAt = c.open.openedAt
	}
	if isSeal {
		s.lastPartRevision, s.sealDelay = c.activeRevision, s.savedAt-cmp.Or(c.open.savedAt, s.savedAt)
	}
	c.applyVariants(&s.sourceRecord, commit)
	c.open, c.isSealing, c.hadParts = nil, false, c.hadParts || len(s.Parts) > 0
	switch {
	case source.resultTimeout == 0:
		c.nextDueSequence = s.sequence + 1
	case c.IsOffline() || (source.Index == 0 && !c.isHeld):
		c.isHeld, c.heldSequence = true, s.sequence
	}
	c.segments = append(c.segments, s)
	c.recordBitrate(SourceIndex, s)
}

func (s *segment) recordListing(commit Commit) {
	s.listedRevision, s.listedAt = commit.Revision, commit.ConfirmedAt
}

// recordSave restarts the publisher's timeouts.
func (c *Channel) recordSave(commit Commit) {
	c.activeRevision, c.activeAt, c.sessions.incumbent.progressedAt = commit.Revision, commit.ConfirmedAt, commit.ConfirmedAt
}

// recordBitrate tracks the peak segment bit rate, which RFC 8216, 4.1 measures over runs of segments
// that last at least half of the target duration. last ends such a run.
func (c *Channel) recordBitrate(rendition int, last *segment) {
	const minRunDuration = media.TargetDuration / 2
	var size int
	var duration time.Duration
	for s := last; s != nil && duration < minRunDuration; s = c.findSegment(s.sequence - 1) {
		if rendition != SourceIndex && s.entries[rendition].gap != NoGap {
			break
		}
		size, duration = size+s.computeSize(rendition), duration+s.Info.Duration
		if s.Discontinuity {
			break
		}
	}
	peak := &c.broadcast.peakBitrates[rendition+1]
	*peak = max(*peak, int(float64(size)*8/max(duration, minRunDuration).Seconds()))
}

// computeSize returns the bytes of an entry that is no gap. With parts, its object holds only those of the last attempt.
func (s *segment) computeSize(rendition int) (size int) {
	if rendition == SourceIndex || s.variants == nil {
		return s.getObject(rendition).Size
	}
	for _, run := range s.variants.renditions[rendition].runs {
		for _, partSize := range run.Sizes {
			size += partSize
		}
	}
	return size
}
