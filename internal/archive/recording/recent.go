package recording

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Query asks a channel's owner for a Reply.
type Query struct {
	Channel      channel.ID
	Recording    ID // As for FindRecording.
	NeedsRecents bool
}

// CodeFields implements wire.Message.
func (q *Query) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &q.Channel)
	wire.Fixed(c, &q.Recording)
	wire.Bool(c, &q.NeedsRecents)
}

// Reply is the committed state that a Query selects.
type Reply struct {
	Recording Recording // Its ID is 0 if the log has no such recording.
	// Recents has consecutive segments up to the newest saved one, of any window. The oldest may have expired.
	Recents   []Segment
	Variants  []timeline.Variant // Of the newest window.
	IsOffline bool
}

// CodeFields implements wire.Message.
func (r *Reply) CodeFields(c *wire.Codec) {
	r.Recording.CodeFields(c)
	wire.Slice(c, &r.Recents, (*Segment).CodeFields)
	codeVariants(c, &r.Variants)
	wire.Bool(c, &r.IsOffline)
}

// AnswerQuery returns a reply that later changes leave as it is.
func (l *Log) AnswerQuery(c *timeline.Channel, query Query) Reply {
	reply := Reply{IsOffline: c.IsOffline()}
	if r := l.FindRecording(query.Recording); r != nil {
		reply.Recording = *r
	}
	if query.NeedsRecents {
		reply.Recents = slices.Clone(l.recent)
		for sequence := max(l.nextRecentSequence, getPosition(c).FirstSequence); sequence < c.GetNextSequence(); sequence++ {
			reply.Recents = append(reply.Recents, describeSegment(c, sequence))
		}
		if len(reply.Recents) > 0 {
			reply.Variants = listVariants(c)
		}
	}
	return reply
}

func (l *Log) collectRecentSegments(c *timeline.Channel, nextSequence int64) {
	if l.nextRecentSequence >= nextSequence {
		return
	}
	for sequence := max(l.nextRecentSequence, getPosition(c).FirstSequence); sequence < nextSequence; sequence++ {
		l.recent = append(l.recent[max(0, len(l.recent)+1-maxRecentCount):], describeSegment(c, sequence))
	}
	l.nextRecentSequence = nextSequence
}

// ForgetExpired frees the recent segments whose Revision has expired.
func (l *Log) ForgetExpired(isExpired func(revision int64) bool) {
	for len(l.recent) > 0 && isExpired(l.recent[0].Revision) {
		l.recent = l.recent[1:]
	}
	if len(l.recent) == 0 {
		l.recent = nil
	}
}

// HasRecents reports whether a Reply could have Recents.
func (l *Log) HasRecents(c *timeline.Channel) bool { return len(l.recent) > 0 || !c.IsOffline() }

// FindBannedWindow returns the newest window of which a recent segment precedes a ban. A ban that still lasts
// counts once it has ended the broadcast.
func (l *Log) FindBannedWindow(c *timeline.Channel, settings *channel.Channel) (window timeline.WindowID, isFound bool) {
	isBanned := settings.Disabled && !c.IsLive()
	switch {
	case !isBanned && settings.BanEndRevision == 0:
		return 0, false
	case isBanned && !c.IsOffline(), c.HasObjectBelow(settings.BanEndRevision):
		return c.GetWindowID(), true
	}
	for _, segment := range slices.Backward(l.recent) {
		if isBanned || segment.Revision < settings.BanEndRevision {
			return segment.Window, true
		}
	}
	return 0, false
}
