package registry

import "github.com/pocket-arena/sparecast/internal/channel"

// FindDeletedChannel returns, from memory, the ID that a name had until its deletion within tombstoneLifetime.
func (r *Registry) FindDeletedChannel(name string) (id channel.ID, isFound bool) {
	if record := r.mirror.channels.get(name); record != nil && !record.exists() {
		return record.ID, true
	}
	return 0, false
}

// IsDeletedDuringBan reports, from memory, whether a channel was disabled when it was deleted.
func (r *Registry) IsDeletedDuringBan(name string, id channel.ID) bool {
	record := r.mirror.channels.get(name)
	return record != nil && record.ID == id && !record.exists() && record.Disabled
}
