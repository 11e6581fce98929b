package timeline

import (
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
	KindDelete   RecordKind = 7 // The channel is deleted, or stored elsewhere. Its holder discards it instead of calling Apply.
	KindDue      RecordKind = 8 // Lists the committed and future entries of the segments before Sequence.
	KindRelease  RecordKind = 9 // Players may have the playlists that were held; see IsReady.

	KindOpenWindow RecordKind = 10 // The next source is the first of the window whose ID is Sequence.
	KindDropWindow RecordKind = 11 // Removes the ended window whose ID is Sequence.
	KindWithdraw   RecordKind = 12 // Removes all windows after a ban, with their open jobs.

	KindOpenSession RecordKind = 13 // Adds a standby.
	KindDropSession RecordKind = 14 // Closes a standby.

	KindPart        RecordKind = 15 // Opens the source segment at Sequence, or appends parts to it.
	KindVariantPart RecordKind = 16 // Commits one part of the segment at Sequence in every rendition.

	KindRefuse   RecordKind = 17 // The index Sequence got ErrPrerollExpired, and may be skipped. From format version 5.
	KindHandOver RecordKind = 18 // The publisher has ended the broadcast, and a standby will continue. From format version 5.
	KindListEnd  RecordKind = 19 // Lists a deferred end tag; see newest.go. From format version 5.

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
	case KindTrim, KindAnnounce, KindTimeout, KindClose, KindDelete, KindDue, KindRelease, KindDropWindow, KindWithdraw, KindRefuse, KindHandOver, KindListEnd:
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
	if codec.Version() >= 5 {
		wire.Int(codec, &s.PTSDelay)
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
