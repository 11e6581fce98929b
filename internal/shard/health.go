package shard

import "github.com/pocket-arena/sparecast/internal/channel"

// ListPublishers returns the announced broadcasts of the owned shards.
func (m *Manager) ListPublishers() (publishers []channel.Publisher) {
	for _, s := range m.listShards() {
		s.mutex.Lock()
		for id, state := range s.channels {
			if health := state.log.MeasureHealth(m.options.Now()); health != nil && state.log.IsAnnounced() {
				publishers = append(publishers, channel.Publisher{ID: id, Name: state.name, Broadcast: state.log.GetAnnouncedBroadcast(), Health: *health})
			}
		}
		s.mutex.Unlock()
	}
	return publishers
}
