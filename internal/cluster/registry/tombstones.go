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

func (m *mirror) mapTombstoneIDs() (idsByName map[string]string) {
	for record := range m.channels.iterate() {
		if !record.exists() {
			if idsByName == nil {
				idsByName = map[string]string{}
			}
			idsByName[record.Name] = record.ID.String()
		}
	}
	return idsByName
}

// restoreDeletion repeats a deletion that a recovery of the metadata store has lost. A restored or revived
// channel has another ID, so the backup of a copy deletes nothing in the original.
func (s *restoration) restoreDeletion(name, id string) {
	switch existing := s.channels.getDrafted(s.draft, name); {
	case !existing.exists() || existing.ID.String() != id:
	case s.OnConflict == ConflictOverwrite:
		s.result.Overwritten++
		s.putTombstone(existing, "")
	default:
		s.recordConflict("channel " + name + " was deleted before the backup, and a recovery has revived it; overwrite deletes it again")
	}
}
