package checker

import (
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// recoveryLimit is how long after its reversal a fault may keep its own server from answering.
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

// extendListingLimit moves limit to the end of any takeover that has begun by then. A takeover that
// lasted longer than promiseLimit would make sources late.
func (f faultList) extendListingLimit(limit time.Duration) time.Duration {
	for _, fault := range f {
		if fault.IsFailure() && fault.Time <= limit {
			limit = max(limit, fault.Time+promiseLimit)
		}
	}
	return limit
}

// hasFailure reports whether any server was failed or recovering between start and end.
func (f faultList) hasFailure(start, end time.Duration) bool {
	return slices.ContainsFunc(f, func(fault history.ServerFault) bool {
		return fault.IsFailure() && !f.isHealthy(fault.Server, start, end)
	})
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
