package recording

import (
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// ChangeKind says what a Change does. The values are stored.
type ChangeKind uint8

// Change kinds.
const (
	changeStart  ChangeKind = 1 // Starts a recording at Sequence, below HistoryVersion.
	changeStop   ChangeKind = 2 // Ends a recording before Sequence.
	ChangePage   ChangeKind = 3 // Commits the Page that starts at Sequence. It and its files are durable.
	ChangeFinish ChangeKind = 4 // Removes an indexed recording, which the catalog has as ready.
	ChangeCut    ChangeKind = 5 // Ends a recording after the newest saved segment. The next one starts another.
	ChangeStored ChangeKind = 6 // Says that every file of the pending segments before Sequence is durable.

	// These need HistoryVersion.

	changeStartWithHistory ChangeKind = 7  // Starts a recording at Sequence, with segments as its first ones.
	ChangeBan              ChangeKind = 8  // Bans windows, and starts the evidence that consists of segments.
	ChangeLost             ChangeKind = 9  // Turns the pending segments before Sequence into a run of lost ones.
	changeForget           ChangeKind = 10 // Removes the segments before Sequence from the history.
	changeSplit            ChangeKind = 11 // Ends a recording after its complete segments. The recording nextID gets its others, unless completeRecording applies.
)

// Change is the payload of a record of timeline.KindRecording. It holds whatever it takes from the history, because
// that is not the same on all servers.
type Change struct {
	Kind      ChangeKind
	Recording ID
	Sequence  int64
	Page      PageRef
	// IsAnnounced makes ChangeFinish emit an event. It is not stored.
	IsAnnounced bool

	segments []Segment
	windows  WindowRange
	nextID   ID
}

// CodeFields implements wire.Message.
func (c *Change) CodeFields(codec *wire.Codec) {
	wire.Int(codec, &c.Kind)
	wire.Fixed(codec, &c.Recording)
	wire.Int(codec, &c.Sequence)
	switch c.Kind {
	case ChangePage:
		c.Page.CodeFields(codec)
	case changeStartWithHistory:
		wire.Slice(codec, &c.segments, (*Segment).CodeFields)
	case ChangeBan:
		c.windows.codeFields(codec)
		codeSources(codec, &c.segments)
	case changeSplit:
		wire.Fixed(codec, &c.nextID)
	}
}

// NewRecord returns the record that commits the change.
func (c Change) NewRecord(id channel.ID) timeline.Record {
	version := byte(MinVersion)
	if c.Kind >= changeStartWithHistory {
		version = HistoryVersion
	}
	return timeline.Record{Kind: timeline.KindRecording, Channel: id, Payload: wire.Append(nil, version, &c)}
}
