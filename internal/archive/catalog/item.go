package catalog

import (
	"cmp"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Kind says what an item is. The values are stored.
type Kind string

// Kinds.
const (
	KindRecording Kind = "recording"
	KindClip      Kind = "clip"
	KindEvidence  Kind = "evidence" // The last minutes before a ban. Only admins can read it.
)

// State only increases. The values are stored.
type State uint8

// States.
const (
	// StateWriting items get files. A recording's pages are in the shard's log, and any other item is hidden.
	StateWriting State = iota
	StateReady
	// StatePurging items are hidden, and lose their files.
	StatePurging
)

// Item is a recording, a clip or evidence. Its files are in the archive under GetDirectory, and it exists before
// the first of them and after the last. A backup has the fields with a JSON name.
type Item struct {
	ID          recording.ID `json:"id"`
	Kind        Kind         `json:"kind"`
	ChannelName string       `json:"channel"`
	Channel     channel.ID   `json:"-"`
	State       State        `json:"-"`
	// Order is higher for the newer items of a channel. It is a revision, or negative after a restore.
	Order int64 `json:"-"`
	// Window is that of the newest segment, or -1 after a restore.
	Window timeline.WindowID `json:"-"`
	// Parent is the recording that a clip was cut from, or that has replaced a recording after a recovery, or 0.
	Parent        recording.ID        `json:"recording,omitempty"`
	FirstSequence int64               `json:"first_sequence"`
	Pages         []recording.PageRef `json:"pages"`
	HasMP4        bool                `json:"has_mp4,omitempty"`
	MP4Tag        uint64              `json:"mp4_tag,string,omitempty"` // Names the MP4 file, unless it is 0.
	// MP4ChunkedSize is the size of an MP4 file that is stored in chunks, or 0.
	MP4ChunkedSize int64 `json:"mp4_chunked_size,omitempty"`
	// IsDeletedByRequest tells deleted evidence from that of a deleted channel, which admins can still read.
	IsDeletedByRequest bool `json:"-"`
	// IsWithdrawn is set if a ban has hidden the item's broadcast for good.
	IsWithdrawn bool `json:"withdrawn,omitempty"`
	// IsBanUnverified is only in a backup, whose server could not learn whether a ban covers the item.
	IsBanUnverified bool `json:"ban_unverified,omitempty"`
	// IsSigned is set for a clip of media that needed a playback token, and for such an item from a backup. See NeedsToken.
	IsSigned bool `json:"signed,omitempty"`
	// FirstRevision is at most that of the first source, or 0. Revision is that of the item's last write, and is not stored.
	FirstRevision int64 `json:"-"`
	Revision      int64 `json:"-"`
	// Times are in Unix nanoseconds. Date is that of the first segment. Retention counts from WrittenAt, which
	// is the item's creation until it is ready. DeletedAt is 0 unless the item or its channel was deleted.
	Date      int64 `json:"date_ns,string"`
	WrittenAt int64 `json:"written_at_ns,string"`
	DeletedAt int64 `json:"-"`
}

// CodeFields implements wire.Message.
func (i *Item) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &i.ID)
	wire.Bytes(c, &i.Kind)
	wire.Bytes(c, &i.ChannelName)
	wire.Fixed(c, &i.Channel)
	wire.Int(c, &i.State)
	wire.Int(c, &i.Order)
	wire.Int(c, &i.Window)
	wire.Fixed(c, &i.Parent)
	wire.Int(c, &i.FirstSequence)
	wire.Slice(c, &i.Pages, (*recording.PageRef).CodeFields)
	wire.Bool(c, &i.HasMP4)
	wire.Bool(c, &i.IsWithdrawn)
	wire.Int(c, &i.Date)
	wire.Int(c, &i.WrittenAt)
	wire.Int(c, &i.DeletedAt)
	if c.Version() >= AccessVersion {
		wire.Bool(c, &i.IsSigned)
		wire.Int(c, &i.FirstRevision)
		wire.Fixed(c, &i.MP4Tag)
		wire.Int(c, &i.MP4ChunkedSize)
		wire.Bool(c, &i.IsDeletedByRequest)
	} else if c.IsDecoding() { // Version 4 does not store the cause of a deletion.
		i.IsDeletedByRequest = i.Kind == KindEvidence && i.DeletedAt != 0
	}
}

// GetDirectory returns the start of the keys of the item's files.
func (i *Item) GetDirectory() string { return i.ChannelName + "/" + i.ID.String() }

// IsListed reports whether the item has media for an admin.
func (i *Item) IsListed() bool {
	return i.DeletedAt == 0 && (i.State == StateReady || i.State == StateWriting && i.Kind == KindRecording)
}

// GetDate returns Date as a time.
func (i *Item) GetDate() time.Time { return time.Unix(0, i.Date).UTC() }

// Cursor is an item's position in the list of its channel. It stays valid when the item is purged.
type Cursor struct {
	Order, FirstSequence int64
	ID                   recording.ID
}

// GetCursor returns the item's position.
func (i *Item) GetCursor() Cursor { return Cursor{i.Order, i.FirstSequence, i.ID} }

func (i *Item) compareCursor(c Cursor) int {
	return cmp.Or(cmp.Compare(i.Order, c.Order), cmp.Compare(i.FirstSequence, c.FirstSequence), cmp.Compare(i.ID, c.ID))
}
