package timeline

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Arbitration decides which publisher may commit a first segment. Epochs give the order; timeouts only decide
// when a publisher has failed. None of this state is stored: a new owner gives every session a new silenceTimeout.
//
// A publisher claims the channel once it has a first segment, and has the turn when neither the incumbent nor
// an earlier standby delivers or drains. A silent incumbent is first asked to save what it has received.
// A takeover asks any incumbent, and waits for at most silenceTimeout. An incumbent whose server is being drained
// is asked as soon as a standby on another server delivers, unless it has a backlog: that may be a file whose client has left.

const (
	// ReportInterval is the period of a stream's Report.
	ReportInterval = timing.Report
	// reportJitter lets the Report that completes a silenceTimeout count, even if it arrives a little early.
	reportJitter = ReportInterval / 2
	// silenceTimeout without media or without a Report ends a stream's precedence.
	silenceTimeout = 2 * timing.Failure
	// segmentTimeout after a save, a publisher has missed a segment.
	segmentTimeout = media.TargetDuration + silenceTimeout
	// unreachableTimeout without a Report ends the precedence of a stream whose server is running. Within it, that
	// server has replaced a stalled connection, and viewers still have a buffer.
	unreachableTimeout = 2 * timing.Failover
	// maxUploadExtension bounds the time after segmentTimeout for which unsaved numbered segments keep the turn.
	maxUploadExtension = timing.Session
	// StandbyTimeout without a Report closes a standby. It outlasts the retries of its first segment.
	StandbyTimeout = 3 * timing.Session
	// MaxTakeoverDelay bounds the time from a takeover's first claim to VerdictPublish.
	MaxTakeoverDelay = silenceTimeout
)

// Activity is what a stream's server observes. The values are sent between servers. From ActivityEnded on they only rise.
type Activity uint8

// Activities.
const (
	ActivityIdle    Activity = iota // No media has arrived since the previous Report.
	ActivitySending                 // Media has arrived.
	ActivityBacklog                 // Segments wait to be saved, so the input may be unread, or may have ended. Also for numbered ones.
	ActivityEnded                   // The input has ended, and its rest is being saved.
	ActivityClosed                  // The server saves nothing more.
)

// Report describes a publisher to the owner of its channel.
type Report struct {
	Channel   channel.ID
	Broadcast string
	// Epoch is as in Source. It is 0 if a publisher without a session does not know it yet.
	Epoch      int64
	HasSession bool
	Activity   Activity
	// IsClaiming is set while a first segment waits for VerdictPublish, and IsTakeover if that may replace a live broadcast.
	IsClaiming, IsTakeover bool
	// IsLeaving is set while the stream's server is being drained.
	IsLeaving bool
}

// CodeFields implements wire.Message.
func (r *Report) CodeFields(codec *wire.Codec) {
	wire.Fixed(codec, &r.Channel)
	wire.Bytes(codec, &r.Broadcast)
	wire.Int(codec, &r.Epoch)
	wire.Bool(codec, &r.HasSession)
	wire.Int(codec, &r.Activity)
	wire.Bool(codec, &r.IsClaiming)
	wire.Bool(codec, &r.IsTakeover)
	wire.Bool(codec, &r.IsLeaving)
}

// Verdict answers a Report. The values are sent between servers.
type Verdict uint8

// Verdicts.
const (
	VerdictUnknown Verdict = iota // The server that was asked cannot tell.
	VerdictPublish                // The publisher may save segments.
	VerdictWait                   // Another publisher may be about to end, so all media must be kept.
	VerdictStandby                // Another publisher is live, so old media may be discarded.
	VerdictYield                  // The incumbent must disconnect its publisher and save what it has received.
	VerdictClosed                 // The session is closed.
)

// Ruling is a Verdict with the result of GetNewestEpoch.
type Ruling struct {
	Verdict     Verdict
	NewestEpoch int64
}

// CodeFields implements wire.Message.
func (r *Ruling) CodeFields(codec *wire.Codec) {
	wire.Int(codec, &r.Verdict)
	wire.Int(codec, &r.NewestEpoch)
}

// claim is a publisher's request for the turn. It lapses after silenceTimeout.
type claim struct {
	exists, isTakeover bool
	firstAt, latestAt  time.Duration
}

func (c *claim) isValid(now time.Duration) bool { return c.exists && now < c.latestAt+silenceTimeout }

func (c *claim) renew(isTakeover bool, now time.Duration) {
	if !c.isValid(now) || isTakeover && !c.isTakeover {
		*c = claim{exists: true, isTakeover: isTakeover, firstAt: now}
	}
	c.latestAt = now
}

// liveness says whether a session has precedence over later ones.
type liveness uint8

const (
	delivering liveness = iota // Media arrives. It has precedence.
	draining                   // Its server is saving a backlog or the end, or is running but unreachable. It has precedence.
	silent                     // It is connected without media, and its server may hold an unsaved end.
	absent                     // It has left, or its server cannot report or save.
)

// getLiveness is for a stream.
func (s *session) getLiveness(now time.Duration) liveness {
	isDraining := s.activity == ActivityBacklog || s.activity == ActivityEnded
	switch {
	case s.activity == ActivityClosed, now >= s.reportedAt+silenceTimeout, isDraining && now >= s.progressedAt+segmentTimeout:
		return absent
	case isDraining:
		return draining
	case now < s.progressedAt+silenceTimeout:
		return delivering
	}
	return silent
}

// getIncumbentLiveness returns the incumbent's liveness as challenger has to respect it. A claim without a session may be
// a delayed request whose client has left, so silence alone is not enough for it.
func (c *Channel) getIncumbentLiveness(challenger *session, now time.Duration) liveness {
	incumbent, hasRecentSegment := &c.sessions.incumbent, now < c.activeAt+segmentTimeout
	switch {
	case c.isEnded || incumbent.activity == ActivityClosed || c.isHandedOver():
		return absent
	case incumbent.IsStream && (challenger.IsStream || !hasRecentSegment || incumbent.getLiveness(now) == draining):
		return c.getStreamLiveness(incumbent, now)
	case hasRecentSegment || now < max(incumbent.progressedAt+silenceTimeout, incumbent.uploadingUntil):
		return delivering
	}
	return absent
}

// getStreamLiveness is getLiveness for a stream that precedes a challenger. Missing reports show only that two servers cannot talk, unless its server has failed.
func (c *Channel) getStreamLiveness(stream *session, now time.Duration) liveness {
	delay, isServerRunning := now-stream.reportedAt, c.settings.IsServerRunning
	isUnreported := stream.activity != ActivityClosed && delay >= silenceTimeout && delay < unreachableTimeout
	if isUnreported && isServerRunning != nil && isServerRunning(stream.Server, stream.Epoch) {
		return draining
	}
	return stream.getLiveness(now)
}

// getExpiry returns when a standby is closed. Once a later session has published, it must deliver without interruption:
// otherwise it may be a connection that its publisher had abandoned for that session, and its media would follow newer media.
func (c *Channel) getExpiry(standby *session) time.Duration {
	switch {
	case standby.activity == ActivityClosed:
		return 0
	case standby.Epoch >= c.broadcast.epoch:
		return standby.reportedAt + StandbyTimeout
	case standby.activity >= ActivityBacklog:
		return standby.reportedAt + silenceTimeout
	}
	return standby.progressedAt + silenceTimeout
}

// ReportSession records a publisher's state, and says what it has to do. The channel's log must include report.Epoch.
func (c *Channel) ReportSession(report Report, now time.Duration) Verdict {
	switch {
	case c.isClosed(report.Broadcast):
		return VerdictClosed
	case report.Broadcast == c.broadcast.name:
		return c.reportIncumbent(&report, now)
	case !report.HasSession:
		return c.reportClaimant(&report, now)
	}
	standby := c.findStandby(report.Broadcast)
	if standby == nil || standby.Epoch != report.Epoch {
		return VerdictClosed
	}
	if now >= c.getExpiry(standby) {
		report.Activity = ActivityClosed
	}
	standby.isLeaving = report.IsLeaving
	standby.hasLapsed = standby.hasLapsed || now >= standby.reportedAt+silenceTimeout
	if standby.recordActivity(report.Activity, now); standby.activity == ActivityClosed {
		c.wakeAt = 0
		return VerdictClosed
	}
	c.wakeAt = min(c.wakeAt, c.getExpiry(standby))
	if report.IsClaiming {
		standby.claim.renew(report.IsTakeover, now)
	}
	verdict := c.judgeChallenger(standby, now)
	if verdict != VerdictPublish && standby.activity >= ActivityBacklog {
		standby.progressedAt = now // It cannot save before its turn.
	}
	return verdict
}

func (s *session) recordActivity(activity Activity, now time.Duration) {
	if s.activity >= ActivityEnded {
		activity = max(activity, s.activity)
	}
	if activity == ActivitySending || activity > s.activity {
		s.progressedAt = now
	}
	if activity == ActivitySending {
		s.sendingUntil = now + silenceTimeout
	}
	s.activity, s.reportedAt = activity, now
}

func (c *Channel) reportIncumbent(report *Report, now time.Duration) Verdict {
	if !report.HasSession {
		if report.Activity == ActivityBacklog {
			c.sessions.incumbent.uploadingUntil = min(now+timing.Failover, c.activeAt+segmentTimeout+maxUploadExtension)
		}
		return VerdictPublish
	}
	c.sessions.incumbent.recordActivity(report.Activity, now)
	mustYieldTo := func(challenger session) bool {
		if !challenger.claim.isValid(now) || challenger.activity == ActivityClosed {
			return false
		}
		if report.IsLeaving && report.Activity != ActivityBacklog && challenger.canOutlast(&c.sessions.incumbent, now) {
			return true
		}
		return c.isTakeover(&challenger) || report.Activity == ActivityEnded || c.getIncumbentLiveness(&challenger, now+reportJitter) == silent
	}
	if mustYieldTo(c.sessions.claimant) || slices.ContainsFunc(c.sessions.standbys, mustYieldTo) {
		return VerdictYield
	}
	return VerdictPublish
}

// canOutlast reports whether a standby delivers through another server than incumbent, which is not being drained.
func (s *session) canOutlast(incumbent *session, now time.Duration) bool {
	return s.IsStream && s.Server != incumbent.Server && !s.isLeaving && s.getLiveness(now) == delivering
}

// reportClaimant judges a publisher without a session. Nothing shows that it has been waiting, so it cannot follow a later one.
func (c *Channel) reportClaimant(report *Report, now time.Duration) Verdict {
	if report.Epoch == 0 {
		report.Epoch = c.GetNewestEpoch()
	}
	if report.Epoch < c.getPublishedEpoch() {
		return VerdictClosed
	}
	claimant := &c.sessions.claimant
	if !report.IsClaiming { // Its segment is not validated yet, so it must make nobody yield.
		claimant = new(session)
	}
	if claimant.Broadcast != report.Broadcast {
		if claimant.claim.isValid(now) && c.isTakeover(claimant) && !report.IsTakeover {
			return VerdictStandby
		}
		*claimant = session{Session: Session{Broadcast: report.Broadcast}}
	}
	claimant.Epoch = report.Epoch
	claimant.claim.renew(report.IsTakeover, now)
	return c.judgeChallenger(claimant, now)
}

// isTakeover reports whether challenger may replace a live incumbent. It never replaces a later session.
func (c *Channel) isTakeover(challenger *session) bool {
	return challenger.claim.isTakeover && !challenger.hasLapsed && challenger.Epoch >= c.getPublishedEpoch()
}

func (c *Channel) judgeChallenger(challenger *session, now time.Duration) Verdict {
	isTakeover, incumbent := c.isTakeover(challenger), &c.sessions.incumbent
	if isTakeover && now >= challenger.claim.firstAt+MaxTakeoverDelay {
		return VerdictPublish
	}
	switch liveness := c.getIncumbentLiveness(challenger, now); {
	case liveness == absent:
	case isTakeover:
		if incumbent.IsStream && c.getStreamLiveness(incumbent, now) != absent {
			return VerdictWait
		}
	case liveness == delivering && (!challenger.IsStream || incumbent.progressedAt > challenger.claim.firstAt && (!incumbent.IsStream || now < incumbent.sendingUntil)):
		return VerdictStandby
	default:
		return VerdictWait
	}
	for index := range c.sessions.standbys {
		other := &c.sessions.standbys[index]
		if challenger.IsStream && other.Epoch >= challenger.Epoch {
			break
		}
		if liveness := c.getStreamLiveness(other, now); liveness == draining || liveness == delivering && !isTakeover {
			return VerdictWait
		}
	}
	if !isTakeover && challenger.IsStream && challenger.activity < ActivityEnded && c.hasTakeoverClaim(now) {
		return VerdictWait // The incumbent has yielded to that takeover, which would replace this stream too.
	}
	return VerdictPublish
}

// hasTakeoverClaim reports whether a takeover is about to save its first segment.
func (c *Channel) hasTakeoverClaim(now time.Duration) bool {
	isClaiming := func(s session) bool { return s.claim.isValid(now) && s.activity != ActivityClosed && c.isTakeover(&s) }
	return isClaiming(c.sessions.claimant) || slices.ContainsFunc(c.sessions.standbys, isClaiming)
}

// recordPacing notes that the rate limit, and not the publisher, delays a broadcast's next segment.
func (c *Channel) recordPacing(broadcast string, now time.Duration) {
	if standby := c.findStandby(broadcast); standby != nil {
		standby.progressedAt = now
	} else if broadcast == c.broadcast.name {
		c.sessions.incumbent.progressedAt = now
	}
}

// restartTimeouts follows a period in which publishers could not reach the owner.
func (s *sessions) restartTimeouts(now time.Duration) {
	s.incumbent.reportedAt, s.incumbent.progressedAt = now, now
	for index := range s.standbys {
		s.standbys[index].reportedAt, s.standbys[index].progressedAt = now, now
	}
}

// RecordServerFailure follows Recover after a failover. A stream on the failed owner has been unreported since
// the failure, so the time of the takeover counts toward its silenceTimeout.
func (c *Channel) RecordServerFailure(server uint32, now time.Duration) {
	recordFailure := func(stream *session) {
		if stream.IsStream && stream.Server == server {
			stream.reportedAt = now - silenceTimeout + timing.Failure
		}
	}
	recordFailure(&c.sessions.incumbent)
	for index := range c.sessions.standbys {
		recordFailure(&c.sessions.standbys[index])
	}
}

// findConnectedUntil returns until when a standby counts as connected, also through a failover of its server's calls.
func (s *sessions) findConnectedUntil() (instant time.Duration) {
	for _, standby := range s.standbys {
		if standby.activity != ActivityClosed {
			instant = max(instant, standby.reportedAt+timing.Failover)
		}
	}
	return instant
}
