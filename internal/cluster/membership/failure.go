package membership

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// storeRecordLocked replaces the record under key.
func (t *Tracker) storeRecordLocked(key string, stored record) {
	if previous := t.records[key]; stored.failureRevision != previous.failureRevision {
		t.earlierFailures[stored.server.ID] = previous.failureRevision
	}
	t.records[key] = stored
}

// ListFailureInstants returns the monotonic instants by which servers had stopped their heartbeats without
// leaving: for each server, that of its current silence and of the latest one from which it has returned.
func (t *Tracker) ListFailureInstants() (instants []time.Duration) {
	addFailure := func(revision int64) {
		// The clock errs by up to one interval, and the failure precedes the end of the next.
		if instant, isKnown := t.GetInstantBefore(revision); isKnown {
			instants = append(instants, instant+2*timing.Heartbeat)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stored := range t.records {
		addFailure(stored.failureRevision)
		if stored.isSilent {
			addFailure(t.earlierFailures[stored.server.ID])
		}
	}
	return instants
}
