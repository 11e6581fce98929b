package routing

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/shard"
)

var readRecordings = procedure[recording.Query, recording.Reply]{
	"read-recordings", failoverTimeout,
	func(query recording.Query) channel.ID { return query.Channel },
	func(ctx context.Context, m *shard.Manager, query recording.Query) (recording.Reply, error) {
		confirmation, err := m.Confirm(ctx)
		if err != nil {
			return recording.Reply{}, err
		}
		return confirmation.ReadRecordings(query)
	},
}

// ReadRecordings returns a channel's unfinished recording and its recent segments. They are no older than the call.
func (r *Router) ReadRecordings(ctx context.Context, query recording.Query) (recording.Reply, error) {
	if version := r.manager.GetFormatVersion(); version < recording.MinVersion {
		return recording.Reply{}, fmt.Errorf("recordings and clips need format version %d, and the cluster has %d; upgrade every server first", recording.MinVersion, version)
	}
	return readRecordings.call(ctx, r, query)
}
