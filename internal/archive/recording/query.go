package recording

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// maxRecentDuration is twice the longest clip, which may start earlier for its keyframe.
const maxRecentDuration = 4 * time.Minute

// Query asks a channel's owner for a Reply.
type Query struct {
	Channel      channel.ID
	Recording    ID // As for FindRecording.
	NeedsRecents bool
	NeedsBans    bool
}

// CodeFields implements wire.Message.
func (q *Query) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &q.Channel)
	wire.Fixed(c, &q.Recording)
	wire.Bool(c, &q.NeedsRecents)
	if c.Version() >= HistoryVersion {
		wire.Bool(c, &q.NeedsBans)
	}
}

// Reply is the committed state that a Query selects.
type Reply struct {
	Recording Recording // Its ID is 0 if the log has no such recording.
	// Recents has consecutive segments up to the newest saved one, of any window. The oldest may have expired.
	Recents   []Segment
	Variants  []timeline.Variant // Of the newest window.
	IsOffline bool
	// Bans has, if HasBans is set, every banned window of which the catalog may have an item that is not marked as withdrawn.
	Bans    []WindowRange
	HasBans bool
}

// CodeFields implements wire.Message.
func (r *Reply) CodeFields(c *wire.Codec) {
	r.Recording.CodeFields(c)
	wire.Slice(c, &r.Recents, (*Segment).CodeFields)
	codeVariants(c, &r.Variants)
	wire.Bool(c, &r.IsOffline)
	if c.Version() >= HistoryVersion {
		wire.Slice(c, &r.Bans, (*WindowRange).codeFields)
		wire.Bool(c, &r.HasBans)
	}
}

// AnswerQuery returns a reply that later changes leave as it is. For NeedsBans, settings must be current.
func (l *Log) AnswerQuery(c *timeline.Channel, settings *channel.Channel, query Query) Reply {
	reply := Reply{IsOffline: c.IsOffline(), HasBans: query.NeedsBans}
	if r := l.FindRecording(query.Recording); r != nil {
		reply.Recording = *r
	}
	if query.NeedsRecents {
		segments := l.listRecentSegments(c, 0)
		first := len(segments)
		for duration := time.Duration(0); first > 0 && duration < maxRecentDuration; duration += segments[first].Duration {
			first--
		}
		if reply.Recents = segments[first:]; len(reply.Recents) > 0 {
			reply.Variants = listVariants(c)
		}
	}
	if query.NeedsBans {
		reply.Bans = l.listBans(c, settings)
	}
	return reply
}
