package registry

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// minOutage is the shortest time without a confirmation of the mirror that counts as an outage.
const minOutage = timing.Failure

// IsInterruptedSince reports whether this server has been paused or cut off from the store since instant.
func (r *Registry) IsInterruptedSince(instant time.Time) bool {
	return r.pauses.HasResumedWithin(time.Since(instant)) || r.outages.HasResumedWithin(time.Since(instant))
}
