package registry

import "github.com/pocket-arena/sparecast/internal/channel"

// channelMarks is what a channel's record would lose when a server of release 0.3 rewrites it. It has its own key, which
// changes only in a commit that also writes the record: at a recreation, and at each lift of a ban.
type channelMarks struct {
	ID channel.ID `json:"id"` // Release 0.3 leaves the marks of a deleted channel behind.
	// IsRecreated says that the channel replaced a tombstone, so a delayed deletion may mean its predecessor.
	IsRecreated bool `json:"is_recreated,omitempty"`
	// PredecessorID is that of the tombstone. Release 0.4 stores none.
	PredecessorID channel.ID `json:"predecessor_id,omitempty"`
	// PredecessorDeletedAt is in Unix seconds.
	PredecessorDeletedAt int64 `json:"predecessor_deleted_at,omitempty"`
	// BannedPredecessorID is that of the newest predecessor that was deleted during a ban, whose evidence may not have begun.
	BannedPredecessorID channel.ID `json:"banned_predecessor_id,omitempty"`
	// EndsBan makes the key's revision the banEndRevision, because a commit cannot contain its own revision.
	EndsBan bool `json:"ends_ban,omitempty"`

	banEndRevision int64 // As in channel.Channel.
}

func (m *channelMarks) setRevision(revision int64) {
	if m.EndsBan {
		m.banEndRevision = revision
	}
}

// attachMarks completes a record before the mirror publishes it.
func (m *mirror) attachMarks(record *channelRecord) {
	if marks := m.marks.get(record.Name); marks != nil && marks.ID == record.ID && record.exists() {
		record.marks = *marks
	}
}

// putMarks stores the marks of record, which the caller stores too.
func (d *draft) putMarks(record *channelRecord) {
	record.marks.ID = record.ID
	d.marks.putDrafted(d, record.Name, record.marks)
}
