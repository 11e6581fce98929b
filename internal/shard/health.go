package shard

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// ListPublishers returns the announced broadcasts of the owned shards, as of the latest round of commits.
// A pause or an outage since then is not their silence.
func (m *Manager) ListPublishers() (publishers []channel.Publisher) {
	now := time.Duration(m.commitRoundAt.Load())
	for _, s := range m.listShards() {
		publishers = s.appendPublishers(publishers, now)
	}
	return publishers
}

func (s *shard) appendPublishers(publishers []channel.Publisher, now time.Duration) []channel.Publisher {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ownerKey := formatKey(ownerPrefix, s.index)
	for id, state := range s.activeChannels {
		if health := state.log.MeasureHealth(now); health != nil && state.log.IsAnnounced() {
			publishers = append(publishers, channel.Publisher{
				ID: id, Name: state.name, Broadcast: state.log.GetAnnouncedBroadcast(), Health: *health, OwnerKey: ownerKey, Epoch: s.epoch,
			})
		}
	}
	return publishers
}
