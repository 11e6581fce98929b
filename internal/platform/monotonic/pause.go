package monotonic

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// minPause is the shortest time without running that counts as a pause.
	minPause          = timing.Failure / 2
	pauseTickInterval = minPause / 5
)

// PauseDetector notices that this process did not run. Its zero value reports no pause.
type PauseDetector struct {
	mutex     sync.Mutex
	tickedAt  time.Time
	resumedAt time.Time // The end of the last pause.
}

// Run watches for pauses until ctx ends.
func (d *PauseDetector) Run(ctx context.Context) { Repeat(ctx, pauseTickInterval, d.recordTick) }

// HasResumedWithin reports whether a pause ended less than duration ago. It is right from the
// instant at which the pause ends, before Run has been scheduled again.
func (d *PauseDetector) HasResumedWithin(duration time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isTickOverdueLocked() || time.Since(d.resumedAt) < duration
}

func (d *PauseDetector) recordTick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isTickOverdueLocked() {
		d.resumedAt = time.Now()
	}
	d.tickedAt = time.Now()
}

func (d *PauseDetector) isTickOverdueLocked() bool {
	return !d.tickedAt.IsZero() && time.Since(d.tickedAt) >= minPause
}
