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
	if record := r.mirror.channels.get(name); record != nil && record.ID == id {
		return !record.exists() && record.Disabled
	}
	marks := r.mirror.marks.get(name) // The mirror has them before the successor's record.
	return marks != nil && marks.BannedPredecessorID == id
}
