package membership

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// recordFailureLocked takes a server's last record before a silence or before its next process.
func (t *Tracker) recordFailureLocked(last record) {
	if last.revision != 0 && !last.hasLeft && !last.endsSilence {
		t.failureRevisions[last.server.ID] = last.revision
	}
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
		addFailure(t.failureRevisions[stored.server.ID])
		if !stored.hasLeft && stored.revision < t.horizon {
			addFailure(stored.revision)
		}
	}
	return instants
}
