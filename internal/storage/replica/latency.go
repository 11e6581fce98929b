package replica

import (
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// latencyMeter integrates the number of operations in progress over time. By Little's law that,
// divided by the completions, is their mean latency, and it rises at once when none completes.
type latencyMeter struct {
	mutex                   sync.Mutex
	activeCount, endedCount int64
	totalTime, updatedAt    time.Duration
}

func (m *latencyMeter) beginOperation() { m.addCounts(1, 0) }
func (m *latencyMeter) endOperation()   { m.addCounts(-1, 1) }

// failOperation counts no completion, so that quick refusals do not make a full queue look short.
func (m *latencyMeter) failOperation() { m.addCounts(-1, 0) }

// beginOperationAfter leaves the first delay of an operation unmeasured. The caller calls beginNow before it ends the operation.
func (m *latencyMeter) beginOperationAfter(delay time.Duration) (beginNow func()) {
	if delay == 0 {
		m.beginOperation()
		return func() {}
	}
	begin := sync.OnceFunc(m.beginOperation)
	timer := time.AfterFunc(delay, begin)
	return func() {
		timer.Stop()
		begin()
	}
}

func (m *latencyMeter) getTotals() (endedCount int64, totalTime time.Duration) {
	return m.addCounts(0, 0)
}

func (m *latencyMeter) addCounts(activeChange, endedChange int64) (endedCount int64, totalTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := monotonic.Now()
	m.totalTime += time.Duration(m.activeCount) * (now - m.updatedAt)
	m.updatedAt, m.activeCount, m.endedCount = now, m.activeCount+activeChange, m.endedCount+endedChange
	return m.endedCount, m.totalTime
}
