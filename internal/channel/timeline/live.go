package timeline

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// GetLiveState describes the start of the newest broadcast when KindAnnounce is proposed.
func (c *Channel) GetLiveState() (state channel.LiveState) {
	for _, s := range c.segments {
		if s.Broadcast == c.broadcast.name {
			if state.FirstSequence = s.sequence; s.date != 0 {
				state.StartedAt = time.Unix(0, s.date).UTC().Truncate(time.Millisecond)
			}
			break
		}
	}
	return state
}
