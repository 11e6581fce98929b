package checker

import (
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// recoveryLimit is how long after a fault, or its reversal, listings may be delayed by it.
const recoveryLimit = 8 * time.Second

// faultList holds faults in the order of their times.
type faultList []history.ServerFault

type faultLog struct {
	mutex  sync.RWMutex
	faults faultList // Replaced, never modified.
}

func (l *faultLog) add(fault history.ServerFault) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := len(l.faults)
	for index > 0 && l.faults[index-1].Time > fault.Time {
		index--
	}
	l.faults = slices.Insert(slices.Clone(l.faults), index, fault)
}

func (l *faultLog) getFaults() faultList {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.faults
}

// computeListingLimit returns the time by which an entry that was decided at decidedAt is listed.
func (f faultList) computeListingLimit(decidedAt time.Duration) time.Duration {
	for _, fault := range f {
		if fault.Time <= decidedAt+listingAllowance {
			decidedAt = max(decidedAt, fault.Time+recoveryLimit)
		}
	}
	return decidedAt + listingAllowance
}

// isHealthy reports whether the server was neither failed nor recovering from start to end.
func (f faultList) isHealthy(server string, start, end time.Duration) bool {
	activeCount := 0
	for _, fault := range f {
		switch {
		case fault.Time > end || (fault.Server != server && fault.Server != ""):
		case !fault.IsRecovery:
			activeCount++
		case fault.Time+recoveryLimit <= start:
			activeCount--
		}
	}
	return activeCount <= 0
}
