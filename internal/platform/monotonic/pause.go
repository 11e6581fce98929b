package monotonic

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// minPause is the shortest time without running that counts as a pause.
	minPause          = timing.Failure / 2
	pauseTickInterval = minPause / 5
	// BacklogDuration is how long after a pause or outage the requests that waited in sockets may take to be read.
	BacklogDuration = 2 * timing.Failure
)

// PauseDetector notices that this process did not run. Its zero value reports no pause.
type PauseDetector struct {
	// MinPause, if set, replaces minPause for a user that calls RecordTick instead of Run.
	MinPause time.Duration

	mutex     sync.Mutex
	tickedAt  time.Time
	pausedAt  time.Time // The start of the pauses whose backlog remained at resumedAt.
	resumedAt time.Time // The end of the last pause.
}

// Run watches for pauses until ctx ends.
func (d *PauseDetector) Run(ctx context.Context) { Repeat(ctx, pauseTickInterval, d.RecordTick) }

// HasResumedWithin reports whether a pause ended less than duration ago. It is right from the
// instant at which the pause ends, before Run has been scheduled again.
func (d *PauseDetector) HasResumedWithin(duration time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isTickOverdueLocked() || time.Since(d.resumedAt) < duration
}

// GetEarliestArrival returns the earliest instant at which a request that is read now may have arrived.
func (d *PauseDetector) GetEarliestArrival() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getEarliestArrivalLocked()
}

func (d *PauseDetector) getEarliestArrivalLocked() time.Time {
	switch isPaused := d.isTickOverdueLocked(); {
	case time.Since(d.resumedAt) < BacklogDuration, isPaused && d.tickedAt.Sub(d.resumedAt) < BacklogDuration:
		return d.pausedAt
	case isPaused:
		return d.tickedAt
	}
	return time.Now()
}

// RecordTick notes that the process is running.
func (d *PauseDetector) RecordTick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isTickOverdueLocked() {
		d.pausedAt, d.resumedAt = d.getEarliestArrivalLocked(), time.Now()
	}
	d.tickedAt = time.Now()
}

func (d *PauseDetector) isTickOverdueLocked() bool {
	return !d.tickedAt.IsZero() && time.Since(d.tickedAt) >= cmp.Or(d.MinPause, minPause)
}
