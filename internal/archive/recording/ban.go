package recording

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A ban covers the windows of the history that precede it, and the earlier windows of their resumed broadcasts. That is
// known as soon as the registry has the ban, however short it is: the history keeps them until ChangeBan has fixed the
// range. The evidence then carries the range until the catalog has marked its items. So listBans never misses one.

// WindowRange is the half-open interval [First, End) of a channel's windows.
type WindowRange struct {
	First, End timeline.WindowID
}

// Contains reports whether window is in the range.
func (r WindowRange) Contains(window timeline.WindowID) bool {
	return r.First <= window && window < r.End
}

func (r *WindowRange) codeFields(c *wire.Codec) {
	wire.Int(c, &r.First)
	wire.Int(c, &r.End)
}

// HasPendingBan reports whether a recent segment precedes a ban, and is in no ChangeBan yet.
func (l *Log) HasPendingBan(c *timeline.Channel, settings *channel.Channel) bool {
	if !settings.Disabled && settings.BanEndRevision == 0 {
		return false
	}
	if unbanned := l.history.segments[l.history.countBefore(l.bannedSequence):]; len(unbanned) > 0 {
		return settings.Disabled || unbanned[0].Revision < settings.BanEndRevision
	}
	return !c.IsOffline() && l.bannedSequence < c.GetNextSequence() && (settings.Disabled || c.HasObjectBelow(settings.BanEndRevision))
}

// describePendingBan returns a ChangeBan without its ID.
func (l *Log) describePendingBan(c *timeline.Channel, settings *channel.Channel) (change Change, isPending bool) {
	if !l.HasPendingBan(c, settings) {
		return change, false
	}
	segments := l.listRecentSegments(c, l.bannedSequence)
	change = Change{Kind: ChangeBan, windows: WindowRange{segments[0].firstWindow, segments[0].Window + 1}}
	for index, s := range segments {
		if settings.Disabled || s.Revision < settings.BanEndRevision {
			change.windows.End = s.Window + 1
		}
		if change.windows.Contains(s.Window) {
			s.Tracks, s.LiveNames = sourceTracks, s.LiveNames[:1]
			segments[index], change.segments = s, segments[:index+1]
		}
	}
	return change, true
}

// ProposeBan returns the change for a pending ban, once its last window gets no further segment. createID receives that window.
func (l *Log) ProposeBan(c *timeline.Channel, settings *channel.Channel, createID func(timeline.WindowID) ID) (change Change, isDue bool) {
	change, isPending := l.describePendingBan(c, settings)
	if !isPending || change.windows.Contains(c.GetWindowID()) && !c.IsOffline() && (c.IsLive() || !settings.Disabled) {
		return change, false
	}
	change.Recording = createID(change.windows.End - 1)
	return change, true
}

// FindPendingBanWindow returns the last window of a pending ban.
func (l *Log) FindPendingBanWindow(c *timeline.Channel, settings *channel.Channel) (window timeline.WindowID, isPending bool) {
	change, isPending := l.describePendingBan(c, settings)
	return change.windows.End - 1, isPending
}

// KeepLastSegment reduces a ChangeBan to its last segment and the window of that.
func (c *Change) KeepLastSegment() {
	c.windows.First = c.windows.End - 1
	c.segments = c.segments[len(c.segments)-1:]
}

// ApplyBan applies a result of ProposeBan. Below HistoryVersion the log cannot hold that, so each owner calls it instead.
func (l *Log) ApplyBan(change Change) {
	for index := range l.recordings {
		if r := &l.recordings[index]; !r.IsEvidence && change.windows.Contains(r.Window) {
			r.Ban = change.windows
		}
	}
	// The segments before the first decoding start have no picture.
	segments := change.segments[max(0, slices.IndexFunc(change.segments, func(s Segment) bool { return !s.NeedsPreroll })):]
	last := segments[len(segments)-1]
	l.bannedSequence = last.Sequence + 1
	l.recordings = append(l.recordings, Recording{
		ID: change.Recording, Window: last.Window, Date: segments[0].Date, FirstSequence: segments[0].Sequence, EndSequence: last.Sequence + 1,
		Pending: segments, IsEvidence: true, Ban: change.windows, sharesLimit: true,
	})
}

// HasEvidence reports whether evidence is unfinished.
func (l *Log) HasEvidence() bool {
	return slices.ContainsFunc(l.recordings, func(r Recording) bool { return r.IsEvidence })
}

func (l *Log) listBans(c *timeline.Channel, settings *channel.Channel) (bans []WindowRange) {
	for _, r := range l.recordings {
		if r.Ban.End != 0 && !slices.Contains(bans, r.Ban) {
			bans = append(bans, r.Ban)
		}
	}
	if change, isPending := l.describePendingBan(c, settings); isPending {
		bans = append(bans, change.windows)
	}
	return bans
}
