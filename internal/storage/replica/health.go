package replica

import (
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const minSuspicion, maxSuspicion = time.Second, 4 * time.Second

// health remembers the servers that were late or failed. They are avoided for a while, and for longer
// if that repeats, so only a few operations wait for them.
type health struct {
	mutex      sync.Mutex
	suspicions map[cluster.ServerID]suspicion
}

type suspicion struct{ end, duration time.Duration }

// ReportLate starts a suspicion unless one is in effect.
func (h *health) ReportLate(id cluster.ServerID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, previous, duration := monotonic.Now(), h.suspicions[id], minSuspicion
	if now < previous.end {
		return
	} else if now < previous.end+previous.duration {
		duration = min(2*previous.duration, maxSuspicion)
	}
	h.suspicions[id] = suspicion{now + duration, duration}
}

// IsSuspect reports whether the server should be avoided.
func (h *health) IsSuspect(id cluster.ServerID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s, isKnown := h.suspicions[id]
	return isKnown && monotonic.Now() < s.end
}
