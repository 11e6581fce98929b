// Package recording is the state machine that says which segments of a channel belong to which recording, and how
// far each recording is archived. Like the timeline that it follows, it changes only by records of the shard's log.
// So a recording has each sequence number once, whichever servers upload it, and however often.
package recording

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// MaxLength is 48 hours of segments. After those, or maxPageCount pages, a recording continues in a new one.
	// That bounds its playlist, and lets the recordings of an endless broadcast expire.
	MaxLength    = 48 * MaxPageLength
	maxPageCount = 256
	// leadDuration is how far back a recording starts if the setting is turned on during a broadcast.
	leadDuration = 30 * time.Second
)

// Log holds one channel's unfinished recordings and evidence, and its history. The zero value has none.
type Log struct {
	recordings     []Recording // Oldest first.
	hasRecorded    bool
	recordedWindow timeline.WindowID // Of the newest recording, if hasRecorded is set.

	// The other fields are stored from HistoryVersion on. Only proposals depend on them, never the effect of a record.

	recordedSequence int64 // Follows the newest recording that has ended, or is 0.
	bannedSequence   int64 // Follows the segments of the newest ChangeBan.
	// window is the newest one, and firstWindow the one in which its first broadcast began. They differ if that has resumed.
	window, firstWindow timeline.WindowID
	history             history
}

// CodeFields codes the committed state, for snapshots.
func (l *Log) CodeFields(c *wire.Codec) {
	if c.Version() < HistoryVersion && !c.IsDecoding() {
		recordings := slices.DeleteFunc(slices.Clone(l.recordings), func(r Recording) bool { return r.IsEvidence })
		wire.Slice(c, &recordings, (*Recording).CodeFields)
	} else {
		wire.Slice(c, &l.recordings, (*Recording).CodeFields)
	}
	wire.Bool(c, &l.hasRecorded)
	wire.Int(c, &l.recordedWindow)
	if c.Version() >= HistoryVersion {
		wire.Int(c, &l.recordedSequence)
		wire.Int(c, &l.bannedSequence)
		wire.Int(c, &l.window)
		wire.Int(c, &l.firstWindow)
		l.history.codeFields(c)
	}
}

// EstimateSize returns about the number of bytes that CodeFields appends.
func (l *Log) EstimateSize() int {
	const pageSize = 32
	size := l.history.size
	for index := range l.recordings {
		size += l.recordings[index].EstimatePendingSize() + pageSize*len(l.recordings[index].Pages)
	}
	return size
}

// IsEmpty reports whether there is neither an unfinished recording nor a history.
func (l *Log) IsEmpty() bool { return len(l.recordings) == 0 && len(l.history.segments) == 0 }

// ListRecordings returns the unfinished recordings and evidence, oldest first. The result is valid until the next Apply, and its elements for ever.
func (l *Log) ListRecordings() []Recording { return l.recordings }

// FindRecording returns an unfinished recording, or nil. ID 0 selects the one that the next segment continues.
func (l *Log) FindRecording(id ID) *Recording {
	for index := range l.recordings {
		if r := &l.recordings[index]; r.ID == id || id == 0 && r.EndSequence == 0 {
			return r
		}
	}
	return nil
}

// isBlocked reports whether r must end, because it cannot drop its oldest pending segments, which are listed.
// It leaves half of the channel's limit to its successor.
func (l *Log) isBlocked(r *Recording) bool {
	return r.CountStored() > 0 && (l.isOverLimit(r) || r.EstimatePendingSize() > maxChannelPendingSize/2)
}

// isOverLimit reports whether r must drop pending segments.
func (l *Log) isOverLimit(r *Recording) bool {
	if !r.sharesLimit {
		return r.EstimatePendingSize() > MaxPendingSize
	}
	size := 0
	for index := range l.recordings {
		if !l.recordings[index].IsEvidence {
			size += l.recordings[index].EstimatePendingSize()
		}
	}
	return size > maxChannelPendingSize
}

// ProposeBoundaries returns the changes that must be committed together with the source at sequence, and after it.
func (l *Log) ProposeBoundaries(c *timeline.Channel, sequence int64, isRecorded bool, version byte, createID func() ID) (changes []Change) {
	start := Change{Kind: changeStart, Sequence: sequence}
	if version >= HistoryVersion {
		start.Kind = changeStartWithHistory
	}
	switch open := l.FindRecording(0); {
	case open == nil && isRecorded && !getPosition(c).IsEnded:
		l.addLead(c, &start)
	case open == nil:
	case isRecorded && sequence-open.FirstSequence < MaxLength && len(open.Pages) < maxPageCount && !l.isBlocked(open):
		return nil
	default: // Without an ID, it also ends the successor that a changeSplit of the same commit starts.
		changes = append(changes, Change{Kind: changeStop, Sequence: sequence})
	}
	if isRecorded {
		start.Recording = createID()
		changes = append(changes, start)
	}
	return changes
}

// addLead moves a start back by leadDuration, and at least to the first listed segment, but not into an earlier recording.
// Without the listed ones, a broadcast would lose its start if it reached the owner before the setting did.
func (l *Log) addLead(c *timeline.Channel, start *Change) {
	firstListed, isRecordedWindow := getPosition(c).FirstSequence, l.hasRecorded && l.recordedWindow == c.GetWindowID()
	if start.Kind == changeStart || isRecordedWindow && l.recordedSequence == 0 {
		if !isRecordedWindow {
			start.Sequence = firstListed
		}
		return
	}
	segments := l.listRecentSegments(c, l.recordedSequence)
	first, duration := len(segments), time.Duration(0)
	for ; first > 0 && segments[first-1].Window == c.GetWindowID(); first-- {
		if duration >= leadDuration && segments[first].Sequence <= firstListed && !segments[first].NeedsPreroll {
			break
		}
		start.Sequence, duration = segments[first-1].Sequence, duration+segments[first-1].Duration
	}
	start.segments = slices.DeleteFunc(segments[first:], func(s Segment) bool { return s.Sequence >= c.GetCompleteSequence() })
}

// ProposeSplits returns the changes that must precede every other record after a recovery of the metadata store. That may
// have dropped records by which the archive has files for the next sequence numbers, so those must get other keys.
func (l *Log) ProposeSplits(createID func() ID) (changes []Change) {
	for _, r := range l.recordings {
		if !r.IsComplete() {
			changes = append(changes, Change{Kind: changeSplit, Recording: r.ID, nextID: createID()})
		}
	}
	return changes
}

func getPosition(c *timeline.Channel) timeline.Position {
	return c.GetPosition(timeline.SourceIndex, timeline.ViewGaps)
}

// Apply passes a committed record to the channel's timeline, and follows its effect.
func (l *Log) Apply(c *timeline.Channel, record *timeline.Record, commit timeline.Commit) (err error) {
	switch record.Kind {
	case timeline.KindRecording:
		var change Change
		if err := wire.Decode(record.Payload, wire.LatestVersion, &change); err != nil {
			return fmt.Errorf("channel %s: change of a recording: %w", record.Channel, err)
		}
		l.applyChange(c, change)
	case timeline.KindWithdraw: // It also removes incomplete segments.
		l.collectSegments(c, c.GetNextSequence(), true)
		err = c.Apply(record, commit)
	default:
		l.collectHistory(c, c.GetCompleteSequence()) // The window of a snapshot, before a trim.
		previousBroadcast := c.GetBroadcast()
		err = c.Apply(record, commit)
		if window := c.GetWindowID(); window != l.window && (record.Kind == timeline.KindSource || record.Kind == timeline.KindPart) {
			if l.window == 0 || c.GetBroadcast() != previousBroadcast {
				l.firstWindow = window
			}
			l.window = window
		}
	}
	if err == nil {
		l.collectSegments(c, c.GetCompleteSequence(), getPosition(c).IsEnded)
	}
	return err
}

func (l *Log) applyChange(c *timeline.Channel, change Change) {
	switch r := l.FindRecording(change.Recording); {
	case change.Kind == changeStart, change.Kind == changeStartWithHistory:
		l.startRecording(c, change)
	case change.Kind == ChangeBan:
		l.ApplyBan(change)
	case change.Kind == changeForget:
		l.history.removeBefore(change.Sequence)
	case r == nil:
	case change.Kind == changeStop && r.EndSequence == 0:
		r.EndSequence = change.Sequence
	case change.Kind == ChangeCut && r.EndSequence == 0:
		r.EndSequence = c.GetNextSequence()
	case change.Kind == changeSplit:
		l.splitRecording(c, r, change.nextID)
	case change.Kind == ChangePage:
		r.applyPage(change.Sequence, change.Page)
	case change.Kind == ChangeStored:
		r.StoredSequence = max(r.StoredSequence, min(change.Sequence, r.GetNextSequence()))
	case change.Kind == ChangeLost:
		for len(r.Pending) > 0 && r.Pending[0].Sequence < change.Sequence && r.CountStored() == 0 {
			r.dropOldestPending()
		}
	case change.Kind == ChangeFinish && r.IsIndexed():
		l.recordings = slices.DeleteFunc(l.recordings, func(r Recording) bool { return r.ID == change.Recording })
	}
}

// startRecording returns nil if the window has no segment to start with.
func (l *Log) startRecording(c *timeline.Channel, change Change) *Recording {
	started := Recording{
		ID: change.Recording, Window: c.GetWindowID(), Broadcast: c.GetBroadcast(), FirstSequence: change.Sequence,
		Pending: change.segments, sharesLimit: change.Kind != changeStart,
	}
	switch {
	case c.IsOffline() || change.Sequence >= c.GetNextSequence():
		return nil
	case len(change.segments) > 0:
		// A window's ID is the revision of its first object, and so covers any preroll.
		started.Date, started.FirstRevision = change.segments[0].Date, cmp.Or(FindFirstRevision(change.segments[:1]), int64(started.Window))
	default:
		started.FirstSequence = max(change.Sequence, getPosition(c).FirstSequence) // The same commit may have trimmed the window.
		first := c.GetListedEntry(started.FirstSequence, timeline.SourceIndex)
		started.Date, started.FirstRevision = first.Date, c.FindFirstRevision(started.FirstSequence)
	}
	started.Variants = listVariants(c)
	l.recordings, l.hasRecorded, l.recordedWindow = append(l.recordings, started), true, started.Window
	return &l.recordings[len(l.recordings)-1]
}

func (l *Log) splitRecording(c *timeline.Channel, r *Recording, nextID ID) {
	id, sequence, endSequence, ban := r.ID, r.GetNextSequence(), r.EndSequence, r.Ban
	if sequence == r.FirstSequence {
		r.ID, r.FormerIDs = nextID, append(slices.Clip(r.FormerIDs), id)
		return
	} else if !c.IsLive() && !hasDependentSegment(c, sequence) {
		completeRecording(c, r)
		return
	}
	r.EndSequence = sequence
	if next := l.startRecording(c, Change{Kind: changeSplit, Recording: nextID, Sequence: sequence}); next != nil {
		if next.EndSequence, next.Ban = endSequence, ban; endSequence != 0 {
			next.FormerIDs = []ID{id}
		}
	}
}

// hasDependentSegment reports whether the source cannot stand in for a rendition in some segment from firstSequence on.
func hasDependentSegment(c *timeline.Channel, firstSequence int64) bool {
	for sequence := firstSequence; sequence < c.GetNextSequence(); sequence++ {
		if info := c.GetSourceInfo(sequence); info.Dependent || info.Recovers {
			return true
		}
	}
	return false
}

// completeRecording gives r the incomplete segments of an ended broadcast, without the files that the log does not
// determine yet. The dropped records may have given those other bytes.
func completeRecording(c *timeline.Channel, r *Recording) {
	r.EndSequence, r.Variants = cmp.Or(r.EndSequence, c.GetNextSequence()), mergeVariants(r.Variants, listVariants(c))
	for sequence := r.GetNextSequence(); sequence < r.EndSequence; sequence++ {
		segment := describeSegment(c, sequence)
		for index, track := range segment.Tracks {
			if segment.Tracks[segment.FindTrack(track.Supplier)].Gap != timeline.NoGap {
				segment.Tracks[index].Supplier, segment.LiveNames[index] = media.SourceName, ""
			}
		}
		r.Pending = append(r.Pending, segment)
	}
}

// collectSegments takes the window's segments before nextSequence. isEnd says that the window gets no others.
func (l *Log) collectSegments(c *timeline.Channel, nextSequence int64, isEnd bool) {
	l.collectHistory(c, nextSequence)
	for index := range l.recordings {
		r := &l.recordings[index]
		if isEnd && r.EndSequence == 0 {
			r.EndSequence = nextSequence
		}
		if !r.IsEvidence {
			l.recordedSequence = max(l.recordedSequence, r.EndSequence)
		}
		for sequence := r.GetNextSequence(); sequence < nextSequence && !r.IsComplete(); sequence++ {
			r.Pending = append(r.Pending, describeSegment(c, sequence))
			r.Variants = mergeVariants(r.Variants, listVariants(c))
			for len(r.Pending) > 0 && r.CountStored() == 0 && l.isOverLimit(r) {
				r.dropOldestPending()
			}
		}
	}
}
