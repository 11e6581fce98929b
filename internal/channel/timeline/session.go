package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Every broadcast belongs to one publish session, which passes through three committed states:
//
//	standby    KindOpenSession is committed, and no segment. Only a stream stays here: it is accepted after
//	           that commit. A publisher of numbered segments opens its session with its first segment.
//	incumbent  Its first segment is committed, which closes the previous incumbent. There is at most one.
//	closed     By KindClose, KindHandOver, KindDropSession or the next incumbent. It never saves a segment again.
//
// So nothing but committed media replaces a broadcast. arbitration.go decides when that may be proposed.

// SessionVersion is the first format version that stores sessions. Below it, a later broadcast replaces a live one.
const SessionVersion = 4

// maxStandbyCount bounds a channel's state and its share of ingest. One more session may open for a takeover.
const maxStandbyCount = 3

// Session is the stored part of a publish session. It is JSON, so it can gain fields without a new format version.
type Session struct {
	Broadcast string `json:"broadcast"`
	// Epoch orders the sessions of a channel. That of a stream is the revision that committed its session.
	Epoch    int64 `json:"epoch,omitempty"`
	IsStream bool  `json:"stream,omitempty"`
	// Server is the ID of the server that receives a stream.
	Server uint32 `json:"server,omitempty"`
	// LatencyMode applies to the whole broadcast. The zero value is channel.LatencyStandard.
	LatencyMode channel.LatencyMode `json:"latency_mode,omitempty"`
}

// session adds what this owner has heard about the publisher, which is not stored.
type session struct {
	Session
	activity Activity
	// reportedAt is the instant of the latest Report, and progressedAt that of the latest evidence of new media.
	reportedAt, progressedAt time.Duration
	// sendingUntil is when the latest ActivitySending lapses. A save does not extend it, since its media may be old.
	sendingUntil time.Duration
	// uploadingUntil is when the latest Report of an unsaved numbered segment lapses.
	uploadingUntil time.Duration
	// hasLapsed is set if a standby went unreported for silenceTimeout. Its publisher may have left meanwhile.
	hasLapsed bool
	// isLeaving is as in the latest Report.
	isLeaving bool
	claim     claim
}

// sessions is a channel's committed state about its publishers, apart from claimant.
type sessions struct {
	// incumbent is the session of Channel.broadcast. It is zero if that began below SessionVersion.
	incumbent session
	standbys  []session // By ascending Epoch.
	// announcedBroadcast is the name in EventStarted. It is empty after a snapshot below SessionVersion.
	announcedBroadcast string
	// claimant is the latest publisher that has claimed the channel without a session.
	claimant session
}

func (s *Session) codeFields(codec *wire.Codec) { codeJSON(codec, s) }

func (s *sessions) codeFields(codec *wire.Codec) {
	s.incumbent.codeFields(codec)
	wire.Slice(codec, &s.standbys, (*session).codeFields)
	wire.Bytes(codec, &s.announcedBroadcast)
}

func (c *Channel) hasSessions() bool { return c.settings.Format.GetVersion() >= SessionVersion }

func (c *Channel) findStandby(broadcast string) *session {
	if index := slices.IndexFunc(c.sessions.standbys, func(s session) bool { return s.Broadcast == broadcast }); index >= 0 {
		return &c.sessions.standbys[index]
	}
	return nil
}

// GetEpoch returns the epoch of the named broadcast's session, or 0 if that is not open.
func (c *Channel) GetEpoch(broadcast string) int64 {
	if standby := c.findStandby(broadcast); standby != nil {
		return standby.Epoch
	} else if broadcast == c.broadcast.name {
		return c.broadcast.epoch
	}
	return 0
}

// getPublishedEpoch returns the highest epoch that has saved a segment.
func (c *Channel) getPublishedEpoch() int64 { return max(c.broadcast.epoch, c.replacedEpoch) }

// GetNewestEpoch returns the highest epoch of an open session, or of a broadcast.
func (c *Channel) GetNewestEpoch() int64 {
	epoch := c.getPublishedEpoch()
	for _, standby := range c.sessions.standbys {
		epoch = max(epoch, standby.Epoch)
	}
	return epoch
}

// GetAnnouncedBroadcast returns the name that EventStarted had, and so the one for EventEnded.
func (c *Channel) GetAnnouncedBroadcast() string {
	return cmp.Or(c.sessions.announcedBroadcast, c.broadcast.name)
}

// ProposeSession opens the session of a stream. GetEpoch is valid once the records are committed; a retry has none.
func (c *Channel) ProposeSession(opened Session, isTakeover bool, now time.Duration) (records []Record, err error) {
	opened.IsStream = true
	switch {
	case c.isClosed(opened.Broadcast):
		return nil, fmt.Errorf("broadcast %q: %w", opened.Broadcast, ErrBroadcastClosed)
	case c.GetEpoch(opened.Broadcast) != 0:
		return nil, nil
	}
	excessCount := len(c.sessions.standbys) + 1 - maxStandbyCount
	if isTakeover {
		excessCount--
	}
	for _, standby := range c.sessions.standbys {
		if len(records) < excessCount && c.getStreamLiveness(&standby, now) == absent {
			records = append(records, c.newDropRecord(&standby))
		}
	}
	if len(records) < excessCount {
		return nil, fmt.Errorf("%w: the limit is %d", ErrTooManyStandbys, maxStandbyCount)
	}
	return append(records, c.newOpenRecord(opened)), nil
}

// proposeImplicitSession returns the record that must precede source, if its broadcast has no session yet.
func (c *Channel) proposeImplicitSession(source *Source) []Record {
	if !c.hasSessions() || source.Broadcast == c.sessions.incumbent.Broadcast || c.findStandby(source.Broadcast) != nil {
		return nil
	}
	return []Record{c.newOpenRecord(Session{
		Broadcast: source.Broadcast, Epoch: cmp.Or(c.GetEpoch(source.Broadcast), source.getEpoch()), LatencyMode: source.LatencyMode,
	})}
}

func (c *Channel) newOpenRecord(opened Session) Record {
	if c.needsParts() {
		opened.LatencyMode = channel.LatencyLow
	}
	return Record{Kind: KindOpenSession, Channel: c.id, session: &opened}
}

func (c *Channel) newDropRecord(standby *session) Record {
	return Record{Kind: KindDropSession, Channel: c.id, session: &Session{Broadcast: standby.Broadcast}}
}

// ProposeHandover is ProposeClose for a publisher's own end. While a live standby is about to continue the playlists,
// it closes the named broadcast, but the channel stays live. A retry has no effect.
func (c *Channel) ProposeHandover(name string, now time.Duration) ([]Record, error) {
	if name == c.broadcast.name && c.isHandedOver() {
		return nil, nil
	}
	isReady := func(s session) bool { return s.claim.isValid(now) && s.getLiveness(now) == delivering }
	if c.settings.Format.GetVersion() < 5 || c.isEnded || name != c.broadcast.name || !slices.ContainsFunc(c.sessions.standbys, isReady) {
		return c.ProposeClose(name)
	}
	c.hasRequestRecord, c.wakeAt = true, 0
	return []Record{{Kind: KindHandOver, Channel: c.id}}, nil
}

// proposeSessionDrops closes the standbys whose publishers have left.
func (c *Channel) proposeSessionDrops(records []Record, now time.Duration) []Record {
	for index := range c.sessions.standbys {
		if standby := &c.sessions.standbys[index]; c.hasReached(c.getExpiry(standby), now) {
			records = append(records, c.newDropRecord(standby))
		}
	}
	return records
}

func (c *Channel) applyOpenSession(opened Session, commit Commit) {
	if opened.IsStream {
		opened.Epoch = commit.Revision
	}
	c.sessions.standbys = append(c.sessions.standbys, session{Session: opened, reportedAt: commit.ConfirmedAt, progressedAt: commit.ConfirmedAt})
}

func (c *Channel) removeStandby(broadcast string) {
	c.sessions.standbys = slices.DeleteFunc(c.sessions.standbys, func(s session) bool { return s.Broadcast == broadcast })
}

// applyIncumbent precedes the other effects of a source.
func (c *Channel) applyIncumbent(source *Source) {
	if source.Broadcast != c.broadcast.name {
		c.closeBroadcast()
		c.replacedEpoch = c.getPublishedEpoch()
		c.broadcast.name, c.broadcast.epoch, c.sessions.incumbent = source.Broadcast, source.getEpoch(), session{}
	}
	if standby := c.findStandby(source.Broadcast); standby != nil {
		c.sessions.incumbent, c.broadcast.epoch = *standby, standby.Epoch
		c.removeStandby(source.Broadcast)
	}
	if c.sessions.claimant.Broadcast == source.Broadcast {
		c.sessions.claimant = session{}
	}
}
