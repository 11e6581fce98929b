package replica

// Every retry of a refused write is a new object. While the other disks are full, these would fill the last
// writable one, and prolong the outage. So that server gets its copy only after another has confirmed one.

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// isFullError compares the text, because a peer sends nothing else.
func isFullError(err error) bool {
	return err != nil && (strings.Contains(err.Error(), store.ErrFull.Error()) || strings.Contains(err.Error(), syscall.ENOSPC.Error()))
}

// findOnlyWritable returns the live server that is not known to be full, or nil unless there is exactly one.
func (s *targetSet) findOnlyWritable() (only *target) {
	for _, t := range s.ordered {
		if t.Live && !t.isFull.Load() {
			if only != nil {
				return nil
			}
			only = t
		}
	}
	return only
}

func (w *replication) isPostponed(t *target) bool {
	return w.onlyWritable != nil && t.ID == w.onlyWritable.ID && len(w.durable) == 0
}

// recordRefusal takes the failures of a write that has run out of servers. Each publisher writes once per TargetDuration.
func (r *Replica) recordRefusal(failures []error) {
	if slices.ContainsFunc(failures, isFullError) {
		r.lacksSpaceUntil.Store(int64(monotonic.Now() + media.TargetDuration))
	}
}

func (r *Replica) lacksSpace() bool {
	deadline := time.Duration(r.lacksSpaceUntil.Load())
	return deadline != 0 && monotonic.Now() < deadline
}
