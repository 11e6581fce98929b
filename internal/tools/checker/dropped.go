package checker

import (
	"slices"
	"time"
)

// A part's result gets no answer, so only its time can show that it should have been listed. A saturated server or
// network may delay it rightly, and a history does not show that. So a dropped part is counted, and is no violation.

const (
	// A part's deadline is partTimeout after the save of its source, or lookaheadTimeout after that of the next part,
	// which may extend it by maxSourceStall.
	partTimeout, lookaheadTimeout, maxSourceStall = 1500 * time.Millisecond, time.Second, 2500 * time.Millisecond
	// basePartHoldBack is the PART-HOLD-BACK of deadlines that are not extended for slow workers.
	basePartHoldBack = 3250 * time.Millisecond
	// storageAllowance is how long a server may take to store a result and to offer it to the owner.
	storageAllowance = 500 * time.Millisecond
)

// isPartDropped reports whether a worker has sent, in time and undisturbed, a result for the gap at partIndex of one rendition's parts.
func (ch *channel) isPartDropped(s *segment, index int, parts []variantPart, partIndex int, uploaded *uploadedParts) bool {
	events := s.entries[index].workerEvents
	// An attempt that has missed the previous part is closed, and an event does not name its attempt.
	if slices.ContainsFunc(events, func(e workerEvent) bool {
		return partIndex > 0 && e.partCount == partIndex && (parts[partIndex-1].supplier != index || parts[partIndex-1].object.hash != e.hash)
	}) {
		return false
	}
	deadline := uploaded.firstStarts[partIndex] + partTimeout
	if partIndex+1 < len(parts) {
		deadline = min(max(deadline, uploaded.firstStarts[partIndex+1]+lookaheadTimeout), deadline+maxSourceStall)
	}
	deadline += max(0, ch.playlists[index].minPartHoldBack-basePartHoldBack)
	return slices.ContainsFunc(events, func(e workerEvent) bool {
		return e.partCount == partIndex+1 && !e.isLinkImpaired && e.start+storageAllowance <= deadline &&
			!ch.checker.faults.getFaults().hasFailure(e.start, deadline)
	})
}
