// Package timeline is the state machine behind one channel's playlists.
//
// A channel changes in two steps. The Propose methods decide and return records; the caller commits
// them to the shard's log and then passes them to Apply. Only applied records are visible, and a
// successor that applies the same records has the same playlists. The caller must apply all
// proposed records, or discard the Channel, before it proposes again.
//
// Instants are offsets on the owner's monotonic clock and are never stored.
package timeline

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// SourceIndex stands for the source where a ladder index is expected.
const SourceIndex = -1

// Bounds on the names that a channel remembers. A numbered segment carries no epoch, so only its broadcast's
// name shows that it is a delayed one. At the highest segment rate, maxClosedBroadcasts broadcasts take minutes,
// which is longer than any request lasts.
const (
	maxClosedBroadcasts        = 1024
	maxClosedBroadcastsOffline = 32
	// maxEndedBroadcasts covers the streams that can wait behind one whose end is repeated.
	maxEndedBroadcasts = 1 + maxStandbyCount + 1
)

// Settings are shared by all channels.
type Settings struct {
	Ladder media.Ladder // The configured one.
	// GetReconnectWindow returns how long a silent broadcast stays live.
	GetReconnectWindow func() time.Duration
	// ListFailureInstants, if set, returns when servers have failed.
	ListFailureInstants func() []time.Duration
	// IsServerRunning, if set, reports whether a server still commits heartbeats, in a process that started before revision.
	IsServerRunning func(server uint32, revision int64) bool
	// Timing is NewDefaultTiming if it is zero.
	Timing Timing
	// GetDate reads the wall clock for EXT-X-PROGRAM-DATE-TIME, and for nothing else. If it is nil, segments have no date.
	GetDate func() time.Time
	// Format says which fields a commit stores. A record must leave the others zero, or a successor would replay a different log.
	Format *wire.Format
}

// Channel is the log of one channel: a window of source segments, each with one entry per rendition.
type Channel struct {
	settings *Settings
	id       channel.ID

	// Committed state; see CodeFields.
	firstSequence         int64 // Sequence number of segments[0], or of the next segment.
	discontinuitySequence int64 // Discontinuities that have left the window.
	segments              []*segment
	open                  *openSegment // Nil between segments, and without parts; see parts.go.
	broadcast             broadcast
	sessions              sessions
	closedBroadcasts      []uint64 // Hashes of names, oldest first.
	endedBroadcasts       []uint64 // The newest of those that their publishers have ended.
	isEnded               bool
	isEndDeferred         bool // See newest.go.
	isOnlyContinued       bool // An ended window is no longer listed under its ID.
	isAnnounced           bool // EventStarted was emitted, and EventEnded has not followed.
	// nextDueSequence is the first segment whose entries are not listed, even if they are committed.
	nextDueSequence int64
	// isHeld is set from heldSequence, a broadcast's first segment, until KindRelease. See IsReady.
	isHeld       bool
	heldSequence int64
	// endedRevision committed the end of the broadcast. It is 0 after a snapshot of a version below 3.
	endedRevision int64
	// replacedEpoch is the highest epoch of the earlier broadcasts. A standby can follow a later session.
	replacedEpoch int64
	// activeRevision committed the publisher's last segment or part. It is 0 after a snapshot of a version below 5.
	activeRevision int64
	// refusedIndex is the highest index since the last source that got ErrPrerollExpired, or 0. Those may be skipped.
	refusedIndex int64
	windowID     WindowID
	hadParts     bool              // A segment of the window has had parts.
	ladder       media.NamedLadder // Zero if windowID is; see ladder.go.
	firstPreroll []object.Ref      // The result of listFallbackPreroll for segments[0].
	endedWindows []*Channel        // Oldest first; see ended.go.

	rank job.Rank // Of the latest job.Selection.
	// activeAt is when the last source was saved or the broadcast ended, or when commits resumed.
	activeAt time.Duration
	wakeAt   time.Duration
	// mediaClock is when a real-time publisher would have sent the newest segment.
	mediaClock time.Duration
	// initialLead is how far mediaClock was ahead at the start of the broadcast.
	initialLead time.Duration
	// trimmableAt is the end of the reloadGrace.
	trimmableAt time.Duration
	// isClosing is set from PrepareClose until the broadcast ends.
	isClosing bool
	// isWithdrawing is set from PrepareWithdrawal until KindWithdraw.
	isWithdrawing bool
	// isSealing is set from a request or timeout that needs the open segment complete, until that changes.
	isSealing bool
	// sealingKey is the object of a first segment for which the incumbent's open segment is sealed, until the next save.
	// That segment keeps the turn that it had, since the incumbent would repeat the sealed frames.
	sealingKey object.Key
	// hasRequestRecord is set from ProposeSource or ProposeClose until the next Propose.
	hasRequestRecord bool
	pacing           alignedPacing
	listingVersion   uint64 // See GetListingVersion.
}

// broadcast is the newest broadcast of a channel.
type broadcast struct {
	name         string
	nextIndex    int64
	epoch        int64             // Of its session.
	lastInfo     media.SegmentInfo // Of the newest segment.
	peakBitrates []int             // By ladder index + 1, since the last change of format.
}

type segment struct {
	sourceRecord
	sequence      int64
	savedRevision int64
	entries       []entry // By ladder index.
	// lastPartRevision committed the last part of a sealed segment. It is 0 for others, and after a snapshot of a version below 5.
	lastPartRevision int64
	// listedRevision last added the segment to a playlist. It is 0 after a snapshot of a version below 5.
	listedRevision int64

	// listedAt is when listedRevision was committed. A successor's value is no earlier.
	listedAt time.Duration
	// savedAt is when the owner listed the source. A successor's value is no later.
	savedAt time.Duration
	// openedAt is when its first part was saved, or 0. It is not stored.
	openedAt time.Duration
	// savedAtError is by how much a successor's savedAt may be too early.
	savedAtError time.Duration
	// sealDelay is how long before savedAt a sealed segment got its last part. It is not stored.
	sealDelay time.Duration
	// minResultTimeout postpones the deadline after a failover. It is not stored.
	minResultTimeout time.Duration
	// elapsedHold is the longest of the source's holds that this owner has reached after savedAt. It is not stored.
	elapsedHold time.Duration
	// alignedAt is when ViewAligned lists the segment, or 0 if it does so once that is complete. It is not stored.
	alignedAt time.Duration
}

// NewChannel returns a channel without history.
func NewChannel(settings *Settings, id channel.ID) *Channel {
	c := &Channel{settings: settings, id: id, isEnded: true, wakeAt: never}
	c.broadcast.peakBitrates = make([]int, len(settings.Ladder)+1)
	return c
}

// CodeFields codes the committed state, for snapshots. Call Recover after decoding.
func (c *Channel) CodeFields(codec *wire.Codec) {
	wire.Int(codec, &c.firstSequence)
	wire.Int(codec, &c.discontinuitySequence)
	wire.Bytes(codec, &c.broadcast.name)
	wire.Int(codec, &c.broadcast.nextIndex)
	wire.Int(codec, &c.broadcast.epoch)
	c.broadcast.lastInfo.CodeFields(codec)
	wire.Slice(codec, &c.broadcast.peakBitrates, func(rate *int, codec *wire.Codec) { wire.Int(codec, rate) })
	wire.Slice(codec, &c.closedBroadcasts, func(hash *uint64, codec *wire.Codec) { wire.Fixed(codec, hash) })
	wire.Bool(codec, &c.isEnded)
	wire.Bool(codec, &c.isAnnounced)
	wire.Slice(codec, &c.segments, func(s **segment, codec *wire.Codec) {
		if codec.IsDecoding() {
			*s = new(segment)
		}
		(*s).codeFields(codec)
	})
	if codec.Version() >= 2 {
		wire.Int(codec, &c.nextDueSequence)
		wire.Bool(codec, &c.isHeld)
		wire.Int(codec, &c.heldSequence)
	} else if codec.IsDecoding() {
		c.nextDueSequence = c.GetNextSequence()
	}
	if codec.Version() >= 3 {
		wire.Int(codec, &c.endedRevision)
	}
	if codec.Version() >= 4 {
		c.codeWindows(codec)
		c.sessions.codeFields(codec)
		codeOptional(codec, &c.open, (*openSegment).codeFields)
	}
	if codec.Version() >= 5 {
		wire.Int(codec, &c.activeRevision)
		wire.Int(codec, &c.refusedIndex)
		wire.Int(codec, &c.replacedEpoch)
		wire.Bool(codec, &c.isEndDeferred)
		wire.Bool(codec, &c.isOnlyContinued)
		wire.Slice(codec, &c.endedBroadcasts, func(hash *uint64, codec *wire.Codec) { wire.Fixed(codec, hash) })
	}
	if count := len(c.broadcast.peakBitrates) - 1; codec.IsDecoding() && count != len(c.GetLadder()) {
		codec.Fail("channel %s has %d renditions, but the ladder has %d", c.id, count, len(c.GetLadder()))
	}
}

func (s *segment) codeFields(codec *wire.Codec) {
	s.sourceRecord.codeFields(codec)
	wire.Int(codec, &s.sequence)
	wire.Int(codec, &s.savedRevision)
	wire.Slice(codec, &s.entries, func(e *entry, codec *wire.Codec) {
		isCommitted := e.state == committed
		if wire.Bool(codec, &isCommitted); isCommitted {
			e.state = committed
			e.codeFields(codec)
		}
	})
	if codec.Version() >= 5 {
		wire.Int(codec, &s.lastPartRevision)
		wire.Int(codec, &s.listedRevision)
	}
}

// GetBroadcast returns the name of the newest broadcast.
func (c *Channel) GetBroadcast() string { return c.broadcast.name }

// IsLive reports whether a broadcast has started and not ended.
func (c *Channel) IsLive() bool { return !c.isEnded }

// IsIdle reports whether the channel lists nothing, and gets no record before a publisher's next request.
func (c *Channel) IsIdle() bool {
	return c.isEnded && c.IsOffline() && c.open == nil && len(c.endedWindows) == 0 && len(c.sessions.standbys) == 0 && !c.isWithdrawing
}

// IsAnnounced reports whether the channel is between its started and ended events.
func (c *Channel) IsAnnounced() bool { return c.isAnnounced }

// GetNextSequence returns the sequence number of the next source segment.
func (c *Channel) GetNextSequence() int64 { return c.firstSequence + int64(len(c.segments)) }

// FindOldestRevision returns the lowest Key.Revision among the objects that the channel lists or is
// about to list, or limit if that is lower.
func (c *Channel) FindOldestRevision(limit int64) int64 {
	for _, ended := range c.endedWindows {
		limit = ended.FindOldestRevision(limit)
	}
	if c.open != nil {
		limit = c.open.variants.findOldestRevision(min(limit, c.open.Object.Revision))
	}
	for _, ref := range c.firstPreroll {
		limit = min(limit, ref.Revision)
	}
	for _, s := range c.segments {
		limit = s.variants.findOldestRevision(min(limit, s.Object.Revision))
		for index := range s.entries {
			if e := &s.entries[index]; e.hasResult() {
				limit = min(limit, e.object.Revision)
			}
		}
	}
	return limit
}

func (c *Channel) findSegment(sequence int64) *segment {
	if sequence < c.firstSequence || sequence >= c.GetNextSequence() {
		return nil
	}
	return c.segments[sequence-c.firstSequence]
}

// countCommittedEntries returns how many segments have a committed entry in a rendition.
func (c *Channel) countCommittedEntries(rendition int) int {
	count := len(c.segments)
	for count > 0 && c.segments[count-1].entries[rendition].state != committed {
		count--
	}
	return count
}

// countCompleteSegments returns how many segments are listed in every playlist.
func (c *Channel) countCompleteSegments() int {
	count := int(c.nextDueSequence - c.firstSequence)
	for count > 0 && slices.ContainsFunc(c.segments[count-1].entries, func(e entry) bool { return e.state != committed }) {
		count--
	}
	return count
}

// getObject returns the object that a playlist lists for the segment: for a gap, its fallback.
func (s *segment) getObject(rendition int) *object.Ref {
	if rendition != SourceIndex && s.entries[rendition].gap != NoGap {
		rendition = s.entries[rendition].fallback
	}
	if rendition == SourceIndex {
		return &s.Object
	}
	return &s.entries[rendition].object
}
