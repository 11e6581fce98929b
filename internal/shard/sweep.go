package shard

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const sweepInterval = timing.Failure

// runSweeps ends the broadcasts of disabled channels, withdraws their windows after the ban, and removes deleted channels from the logs.
func (m *Manager) runSweeps(ctx context.Context) {
	monotonic.Repeat(ctx, sweepInterval, func() {
		for _, s := range m.listShards() {
			for _, id := range m.sweepShard(s) {
				// The mirror also lacks a channel that was created a moment ago.
				if isDeleted, err := m.options.Registry.IsDeleted(ctx, id); err == nil && isDeleted {
					s.markDeleted(id)
				}
			}
		}
	})
}

// sweepShard returns the channels that the registry's mirror does not have.
func (m *Manager) sweepShard(s *shard) (missing []channel.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, state := range s.channels {
		settings, isKnown := m.getBanSettings(state)
		if !isKnown {
			missing = append(missing, id)
		} else if !state.log.PrepareWithdrawal(settings.BanEndRevision) && settings.Disabled && state.log.IsLive() && len(s.requests) < maxWaitingRequests {
			s.requests = append(s.requests, &request{channel: settings, closedBroadcast: state.log.GetBroadcast(), done: make(chan struct{})})
		}
	}
	return missing
}

func (s *shard) markDeleted(id channel.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.channels[id]; state != nil && !state.recordings.HasEvidence() { // A later sweep returns to it.
		state.isDeleted = true
		s.activateChannel(id)
	}
}
