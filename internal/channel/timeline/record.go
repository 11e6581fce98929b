package timeline

import (
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// RecordKind says what a record changes. The values are stored.
type RecordKind uint8

// Record kinds.
const (
	KindSource   RecordKind = 1 // Appends a source segment.
	KindEntry    RecordKind = 2 // Commits a result or a gap in one rendition.
	KindTrim     RecordKind = 3 // Removes the segments before Sequence from every playlist.
	KindAnnounce RecordKind = 4 // The channel has become playable.
	KindTimeout  RecordKind = 5 // The reconnect window has passed; the broadcast may still resume.
	KindClose    RecordKind = 6 // The publisher has ended the broadcast.
	KindDelete   RecordKind = 7 // The channel is deleted. Its holder discards it instead of calling Apply.
	KindDue      RecordKind = 8 // Lists the committed and future entries of the segments before Sequence.
	KindRelease  RecordKind = 9 // Players may have the playlists that were held; see IsReady.

	KindOpenWindow RecordKind = 10 // The next source is the first of the window whose ID is Sequence.
	KindDropWindow RecordKind = 11 // Removes the ended window whose ID is Sequence.
	KindWithdraw   RecordKind = 12 // Removes all windows after a ban, with their open jobs.

	KindOpenSession RecordKind = 13 // Adds a standby.
	KindDropSession RecordKind = 14 // Closes a standby.

	KindPart        RecordKind = 15 // Opens the source segment at Sequence, or appends parts to it.
	KindVariantPart RecordKind = 16 // Commits one part of the segment at Sequence in every rendition.

	KindRecording RecordKind = 24 // Its Payload is for package recording, and changes no playlist.
)

// Record is one decision in a shard's log.
type Record struct {
	Kind          RecordKind
	Channel       channel.ID
	Sequence      int64  // For KindSource, KindPart, KindVariantPart, KindEntry, KindTrim and KindDue; a WindowID for KindOpenWindow and KindDropWindow.
	Rendition     int    // For KindEntry.
	Payload       []byte // For KindRecording.
	source        *sourceRecord
	decision      *decision
	session       *Session
	ladder        *media.NamedLadder // For KindOpenWindow.
	appliedLadder media.Ladder       // Not stored.
	part          *partRecord
	partIndex     int
	partDecisions []partDecision // By ladder index.
	isApplicable  bool           // For KindEntry; not stored.
}

// sourceRecord is a source segment with the decisions made when it was saved. Storing them makes
// the shed order of each segment survive a change of owner.
type sourceRecord struct {
	Source
	outputCount   int // The renditions below this index apply to the source's format.
	selectedCount int // The renditions below this index have a job; the other outputs are shed.
	// effort and isProtected are those of the job.Selection.
	effort      media.Effort
	isProtected bool
	// resultTimeout is the time from the save to the deadline. It is 0 in version 1, which has neither
	// KindDue nor KindRelease: such a segment's entries are listed at once.
	resultTimeout time.Duration
	// extension is job.Selection.Extension, by which the segment is listed later. Release 0.3.1 stored a
	// negative one in the first segment after one of version 1.
	extension time.Duration
	date      int64 // Of the segment's start, in Unix nanoseconds, or 0.
	// variants is set if the renditions have parts. A record only says so: Apply gives the segment its state.
	variants *variantParts
	obstacle job.StreamObstacle // Why they have none. It is not stored.
}

// CodeFields implements wire.Message.
func (r *Record) CodeFields(codec *wire.Codec) {
	wire.Int(codec, &r.Kind)
	wire.Fixed(codec, &r.Channel)
	wire.Int(codec, &r.Sequence)
	switch r.Kind {
	case KindSource:
		if codec.IsDecoding() {
			r.source = new(sourceRecord)
		}
		r.source.codeFields(codec)
	case KindEntry:
		if codec.IsDecoding() {
			r.decision = new(decision)
		}
		wire.Int(codec, &r.Rendition)
		r.decision.codeFields(codec)
	case KindPart:
		if codec.IsDecoding() {
			r.part = new(partRecord)
		}
		r.part.codeFields(codec)
	case KindVariantPart:
		wire.Int(codec, &r.partIndex)
		codePartDecisions(&r.partDecisions, codec)
	case KindRecording:
		wire.Bytes(codec, &r.Payload)
	case KindOpenSession, KindDropSession:
		if codec.IsDecoding() {
			r.session = new(Session)
		}
		r.session.codeFields(codec)
	case KindOpenWindow:
		codeJSON(codec, &r.ladder)
	case KindTrim, KindAnnounce, KindTimeout, KindClose, KindDelete, KindDue, KindRelease, KindDropWindow, KindWithdraw:
	default:
		codec.Fail("record kind %d is unknown", r.Kind)
	}
}

func (s *sourceRecord) codeFields(codec *wire.Codec) {
	wire.Bytes(codec, &s.Broadcast)
	wire.Int(codec, &s.Index)
	s.Object.CodeFields(codec)
	s.Info.CodeFields(codec)
	wire.Bool(codec, &s.Discontinuity)
	wire.Int(codec, &s.outputCount)
	wire.Int(codec, &s.selectedCount)
	if codec.Version() >= 2 {
		codeEffort(&s.effort, codec)
		wire.Bool(codec, &s.isProtected)
		wire.Int(codec, &s.resultTimeout)
		wire.Int(codec, &s.date)
		wire.Int(codec, &s.extension)
	}
	if codec.Version() >= 3 && s.Index == 0 {
		wire.Int(codec, &s.Epoch)
	}
	if codec.Version() >= 4 {
		wire.Slice(codec, &s.Parts, (*media.Part).CodeFields)
		if len(s.Parts) > 0 {
			codeOptional(codec, &s.variants, (*variantParts).codeFields)
		}
	}
}

// codeEffort stores media.EffortSlow as media.EffortFull before version 4.
func codeEffort(effort *media.Effort, codec *wire.Codec) {
	if codec.Version() >= 4 {
		wire.Int(codec, effort)
		return
	}
	isEconomy := *effort == media.EffortEconomy
	if wire.Bool(codec, &isEconomy); isEconomy && codec.IsDecoding() {
		*effort = media.EffortEconomy
	}
}

// GetJobID returns the entry that a KindEntry record decides.
func (r *Record) GetJobID() job.ID {
	return job.ID{Channel: r.Channel, Sequence: r.Sequence, Rendition: r.Rendition}
}

// GetGapReason returns the outcome of a KindEntry record that Propose has returned.
func (r *Record) GetGapReason() GapReason {
	if !r.isApplicable {
		return GapNotApplicable
	}
	return r.decision.gap
}

// GetFallback returns the ladder index, or SourceIndex, that stands in for the gap of a KindEntry record.
func (r *Record) GetFallback() int { return r.decision.fallback }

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
		if record.decision.gap == NoGap {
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
	case KindAnnounce:
		c.isAnnounced, c.sessions.announcedBroadcast = true, c.broadcast.name
	case KindOpenSession:
		c.applyOpenSession(*record.session, commit)
	case KindDropSession:
		c.removeStandby(record.session.Broadcast)
	case KindClose:
		c.closeBroadcast()
		fallthrough
	case KindTimeout:
		c.isEnded, c.isAnnounced, c.isClosing, c.activeAt = true, false, false, commit.ConfirmedAt
		c.endedRevision = commit.Revision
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
		entries := c.findSegment(sequence).entries
		for rendition := range entries {
			entries[rendition].listedAt = commit.ConfirmedAt
		}
	}
	c.nextDueSequence = nextSequence
}

func (c *Channel) applySource(source *sourceRecord, commit Commit) {
	c.applyIncumbent(&source.Source, commit)
	if source.Index == 0 || hasNewFormat(&c.broadcast.lastInfo, &source.Info) {
		clear(c.broadcast.peakBitrates)
	}
	c.broadcast.nextIndex, c.broadcast.lastInfo = source.Index+1, source.Info
	if c.isEnded, c.refusedIndex = false, 0; !c.isSealing { // A seal is no sign of the publisher.
		c.activeAt = commit.ConfirmedAt
	}
	c.advanceMediaClock(&source.Source, commit.SentAt)

	s := &segment{
		sourceRecord: *source, sequence: c.GetNextSequence(), savedRevision: commit.Revision,
		savedAt: commit.ConfirmedAt, entries: make([]entry, len(c.GetLadder())),
	}
	if c.isSealing && c.open.savedAt != 0 {
		s.sealDelay = s.savedAt - c.open.savedAt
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
		size, duration = size+s.getObject(rendition).Size, duration+s.Info.Duration
		if s.Discontinuity {
			break
		}
	}
	peak := &c.broadcast.peakBitrates[rendition+1]
	*peak = max(*peak, int(float64(size)*8/max(duration, minRunDuration).Seconds()))
}
