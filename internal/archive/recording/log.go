// Package recording is the state machine that says which segments of a channel belong to which recording, and how
// far each recording is archived. Like the timeline that it follows, it changes only by records of the shard's log.
// So a recording has each sequence number once, whichever servers upload it, and however often.
package recording

import (
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// MaxLength is 48 hours of segments. After those, or maxPageCount pages, a recording continues in a new one.
	// That bounds its playlist, and lets the recordings of an endless broadcast expire.
	MaxLength    = 48 * MaxPageLength
	maxPageCount = 256
	// maxRecentCount bounds the segments that are remembered for clips and bans.
	maxRecentCount = 150
)

// ChangeKind says what a Change does. The values are stored.
type ChangeKind uint8

// Change kinds.
const (
	changeStart  ChangeKind = 1 // Starts a recording at Sequence.
	changeStop   ChangeKind = 2 // Ends a recording before Sequence.
	ChangePage   ChangeKind = 3 // Commits the Page that starts at Sequence. It and its files are durable.
	ChangeFinish ChangeKind = 4 // Removes an indexed recording, which the catalog has as ready.
	ChangeCut    ChangeKind = 5 // Ends a recording after the newest saved segment. The next one starts another.
	ChangeStored ChangeKind = 6 // Says that every file of the pending segments before Sequence is durable.
)

// Change is the payload of a record of timeline.KindRecording.
type Change struct {
	Kind      ChangeKind
	Recording ID
	Sequence  int64
	Page      PageRef
	// IsAnnounced makes ChangeFinish emit an event. It is not stored.
	IsAnnounced bool
}

// CodeFields implements wire.Message.
func (c *Change) CodeFields(codec *wire.Codec) {
	wire.Int(codec, &c.Kind)
	wire.Fixed(codec, &c.Recording)
	wire.Int(codec, &c.Sequence)
	if c.Kind == ChangePage {
		c.Page.CodeFields(codec)
	}
}

// NewRecord returns the record that commits the change.
func (c Change) NewRecord(id channel.ID) timeline.Record {
	return timeline.Record{Kind: timeline.KindRecording, Channel: id, Payload: wire.Append(nil, MinVersion, &c)}
}

// Log holds one channel's unfinished recordings. The zero value has none.
type Log struct {
	// Committed state.
	recordings     []Recording // Oldest first.
	hasRecorded    bool
	recordedWindow timeline.WindowID // Of the newest recording, if hasRecorded is set.

	// recent has the newest complete segments, recorded or not. It is not stored: a successor has
	// those of the last snapshot's window and the later ones.
	recent             []Segment
	nextRecentSequence int64
}

// CodeFields codes the committed state, for snapshots.
func (l *Log) CodeFields(c *wire.Codec) {
	wire.Slice(c, &l.recordings, (*Recording).CodeFields)
	wire.Bool(c, &l.hasRecorded)
	wire.Int(c, &l.recordedWindow)
}

// ListRecordings returns the unfinished recordings, oldest first. The result is valid until the next Apply, and its elements for ever.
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

// ProposeBoundaries returns the changes that must be committed together with the source at sequence, and after it.
//
// A window's first recording also gets the segments that are still listed. Otherwise a broadcast would lose its start
// if it reached the owner before the setting did.
func (l *Log) ProposeBoundaries(c *timeline.Channel, sequence int64, isRecorded bool, createID func() ID) (changes []Change) {
	open := l.FindRecording(0)
	if open != nil && (!isRecorded || sequence-open.FirstSequence >= MaxLength || len(open.Pages) >= maxPageCount || open.EstimatePendingSize() > MaxPendingSize) {
		changes, open = append(changes, Change{Kind: changeStop, Recording: open.ID, Sequence: sequence}), nil
	}
	if open == nil && isRecorded {
		if position := getPosition(c); !position.IsEnded && (!l.hasRecorded || l.recordedWindow != c.GetWindowID()) {
			sequence = position.FirstSequence
		}
		changes = append(changes, Change{Kind: changeStart, Recording: createID(), Sequence: sequence})
	}
	return changes
}

func getPosition(c *timeline.Channel) timeline.Position {
	return c.GetPosition(timeline.SourceIndex, timeline.ViewGaps)
}

// Apply passes a committed record to the channel's timeline, and follows its effect.
func (l *Log) Apply(c *timeline.Channel, record *timeline.Record, commit timeline.Commit) error {
	switch record.Kind {
	case timeline.KindRecording:
		var change Change
		if err := wire.Decode(record.Payload, MinVersion, &change); err != nil {
			return fmt.Errorf("channel %s: change of a recording: %w", record.Channel, err)
		}
		l.applyChange(c, change)
	case timeline.KindWithdraw: // It also removes incomplete segments.
		l.collectSegments(c, c.GetNextSequence(), true)
		return c.Apply(record, commit)
	default:
		l.collectRecentSegments(c, c.GetCompleteSequence()) // The window of a snapshot, before a trim.
		if err := c.Apply(record, commit); err != nil {
			return err
		}
	}
	l.collectSegments(c, c.GetCompleteSequence(), getPosition(c).IsEnded)
	return nil
}

func (l *Log) applyChange(c *timeline.Channel, change Change) {
	switch r := l.FindRecording(change.Recording); {
	case change.Kind == changeStart && !c.IsOffline():
		first := max(change.Sequence, getPosition(c).FirstSequence) // The same commit may have trimmed the window.
		started := Recording{
			ID: change.Recording, Window: c.GetWindowID(), Broadcast: c.GetBroadcast(), FirstSequence: first,
			Date: c.GetListedEntry(first, timeline.SourceIndex).Date, Variants: listVariants(c),
		}
		l.recordings, l.hasRecorded, l.recordedWindow = append(l.recordings, started), true, started.Window
	case r == nil:
	case change.Kind == changeStop && r.EndSequence == 0:
		r.EndSequence = change.Sequence
	case change.Kind == ChangeCut && r.EndSequence == 0:
		r.EndSequence = c.GetNextSequence()
	case change.Kind == ChangePage:
		r.applyPage(change.Sequence, change.Page)
	case change.Kind == ChangeStored:
		r.StoredSequence = max(r.StoredSequence, min(change.Sequence, r.GetNextSequence()))
	case change.Kind == ChangeFinish && r.IsIndexed():
		l.recordings = slices.DeleteFunc(l.recordings, func(r Recording) bool { return r.ID == change.Recording })
	}
}

// collectSegments takes the window's segments before nextSequence. isEnd says that the window gets no others.
func (l *Log) collectSegments(c *timeline.Channel, nextSequence int64, isEnd bool) {
	l.collectRecentSegments(c, nextSequence)
	for index := range l.recordings {
		r := &l.recordings[index]
		if isEnd && r.EndSequence == 0 {
			r.EndSequence = nextSequence
		}
		r.collectSegments(c, nextSequence)
	}
}
