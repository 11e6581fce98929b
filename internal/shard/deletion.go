package shard

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// EndDeletedBroadcast returns once a deleted channel has no live broadcast in the log, without waiting for the sweep.
func (m *Manager) EndDeletedBroadcast(ctx context.Context, id channel.ID) error {
	// This also updates the mirror, so that no later request of the channel is accepted.
	if isDeleted, err := m.options.Registry.IsDeleted(ctx, id); err != nil || !isDeleted {
		return err
	}
	confirmation, err := m.Confirm(ctx)
	for err == nil {
		var s *shard
		if s, err = confirmation.lockShard(id); err != nil {
			break
		}
		var end *request
		if end, err = s.enqueueEnd(id); end == nil {
			break
		}
		err = s.wait(ctx, end.done) // A request that was queued before it may have begun another broadcast.
	}
	return err
}

// enqueueEnd unlocks the shard. It returns nil unless the channel is live.
func (s *shard) enqueueEnd(id channel.ID) (*request, error) {
	defer s.mutex.Unlock()
	state := s.channels[id]
	if state == nil || !state.log.IsLive() {
		return nil, nil
	} else if len(s.requests) >= maxWaitingRequests {
		return nil, fmt.Errorf("shard %d has %d requests waiting for a commit", s.index, maxWaitingRequests)
	}
	end := &request{channel: channel.Channel{ID: id, Name: state.name}, closedBroadcast: state.log.GetBroadcast(), isDeletion: true, done: make(chan struct{})}
	s.requests = append(s.requests, end)
	return end, nil
}
