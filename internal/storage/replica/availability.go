package replica

// This file defines which servers are "responsive and writable" in the sense of package redundancy. Only
// those delay a write or a drain for the sake of a second zone. The others still get copies, which is
// how they become available again (journal/copy-placement.md).

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	// maxTimelyLatency bounds a timely put, without its transfer time. Writes that always took longer would count as congestion.
	maxTimelyLatency = writelatency.Congested
	// zoneTimeout is how long writes wait for a server that completes no timely put, while the view does
	// not show its fault. It covers a new connection at the longest round trip.
	zoneTimeout   = 2 * timing.Failure
	probeInterval = timing.Failure / 2
)

// availability is this server's verdict on a target.
type availability int

const (
	available  availability = iota
	ineligible              // By the view.
	// unresponsive has had no timely put for zoneTimeout while servers in another zone were faster: its disk or link is slow or hangs.
	unresponsive
	// unwritable has refused its latest put. A refusal takes no time, so each write finds that out anew.
	unwritable
)

// putHistory is what the puts to one process have shown.
type putHistory struct {
	// Repair has less of the space and the lowest priority, so its refusals say nothing about writes.
	isFull, refusesRepair atomic.Bool
	// overdueAt is zoneTimeout after the start of the first write that has waited for the
	// process since its latest timely put. It is a value of monotonic.Now, or 0.
	overdueAt      atomic.Int64
	isUnresponsive atomic.Bool
	// probedAt is when a write last left its put to the unresponsive process running. It is a value of monotonic.Now.
	probedAt atomic.Int64
}

// getAvailability returns the verdict for puts of the given level.
func (t *target) getAvailability(level priority.Level) availability {
	switch {
	case !t.IsEligible():
		return ineligible
	case t.state.isUnresponsive.Load():
		return unresponsive
	case level == repairLevel && t.state.refusesRepair.Load(), level != repairLevel && t.state.isFull.Load():
		return unwritable
	}
	return available
}

// recordPut takes the outcome of every put. latency excludes the transfer time.
func (h *putHistory) recordPut(level priority.Level, latency time.Duration, err error) {
	if level != repairLevel && (err == nil || isFullError(err)) {
		h.isFull.Store(err != nil)
	}
	// A repair is also fast if another put of the object is about to complete, so it only stands in for absent probes.
	if err == nil && latency <= maxTimelyLatency && (level != repairLevel || h.getProbeAge() > zoneTimeout) {
		h.recordTimelyPut()
	}
}

func (h *putHistory) getProbeAge() time.Duration {
	return monotonic.Now() - time.Duration(h.probedAt.Load())
}

// claimProbe reports whether a write that ends must not cancel its put, which may show that the process has recovered.
func (h *putHistory) claimProbe() bool {
	if !h.isUnresponsive.Load() || h.getProbeAge() < probeInterval {
		return false
	}
	h.probedAt.Store(int64(monotonic.Now()))
	return true
}

func (h *putHistory) recordTimelyPut() {
	if h.overdueAt.Load() != 0 || h.isUnresponsive.Load() {
		h.overdueAt.Store(0)
		h.isUnresponsive.Store(false)
	}
}

// beginWait returns when a write from start must call the process unresponsive, if its put is still incomplete.
// Until untimelyAt, that put can still be timely. Repeated calls for one put are harmless.
func (h *putHistory) beginWait(start, untimelyAt time.Duration) (deadline time.Duration) {
	h.overdueAt.CompareAndSwap(0, int64(start+zoneTimeout))
	overdueAt := time.Duration(h.overdueAt.Load())
	if overdueAt == 0 { // A timely put has just completed.
		return start + zoneTimeout
	}
	return min(start+zoneTimeout, max(overdueAt, untimelyAt))
}

// listUnavailable returns the eligible servers that are not available for puts of the given level.
func (s *targetSet) listUnavailable(level priority.Level) (targets []*target) {
	for _, t := range s.ordered {
		if verdict := t.getAvailability(level); verdict != available && verdict != ineligible {
			targets = append(targets, t)
		}
	}
	return targets
}

// canRepairFully reports whether a copy on an available server would raise spread to redundancy.Full.
func (s *targetSet) canRepairFully(spread redundancy.Spread) bool {
	return slices.ContainsFunc(s.ordered, func(t *target) bool {
		return t.getAvailability(repairLevel) == available && spread.Add(t.location).GetLevel() == redundancy.Full
	})
}

// listUnresponsive returns the servers that writes do not wait for.
func (s *targetSet) listUnresponsive() (targets []*target) {
	return slices.DeleteFunc(s.listUnavailable(priority.Highest), func(t *target) bool { return t.getAvailability(priority.Highest) != unresponsive })
}
