package shard

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const floorPublicationInterval = 2 * timing.Failure

// PublishFloors tells the local store, until ctx ends, below which Key.Revision it may delete
// each shard's objects. A published floor never exceeds the shard's committed floor, which is what keeps
// listed objects. The local clock only delays it: by the time that HLS grants a segment after it
// has left the playlist, and until objects have reached the age retention.
func (m *Manager) PublishFloors(ctx context.Context, retention time.Duration, publish func(floors []int64)) {
	type observation struct {
		at     time.Duration
		floors []int64
	}
	var observations []observation
	monotonic.Repeat(ctx, floorPublicationInterval, func() {
		if floors, err := m.readFloors(ctx); err == nil {
			observations = append(observations, observation{m.options.Now(), floors})
		} else if ctx.Err() == nil {
			m.options.Logger.Warn("reading the shards' floors failed", "error", err)
		}
		var deletionFloors []int64
		for len(observations) > 0 && m.options.Now()-observations[0].at >= playlist.RemovalGrace {
			deletionFloors, observations = observations[0].floors, observations[1:]
		}
		if deletionFloors != nil {
			limit := m.options.Membership.GetRevisionAt(retention)
			for index := range deletionFloors {
				deletionFloors[index] = min(deletionFloors[index], limit)
			}
			publish(deletionFloors)
		}
	})
}

func (m *Manager) readFloors(ctx context.Context) ([]int64, error) {
	entries, _, err := m.options.Store.List(ctx, headPrefix)
	if err != nil {
		return nil, err
	}
	floors := make([]int64, len(m.shards))
	for _, entry := range entries {
		var head headRecord
		index, err := decodeEntry(entry, headPrefix, len(floors), &head)
		if err != nil {
			return nil, err
		}
		floors[index] = head.floor
	}
	return floors, nil
}
