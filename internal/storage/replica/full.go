package replica

// Every retry of a refused write is a new object. While the other disks are full, these would fill the last
// writable host, and prolong the outage. So that host gets its copy only after another has confirmed one.

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// isFullError compares the text, because a peer sends nothing else.
func isFullError(err error) bool {
	return err != nil && (strings.Contains(err.Error(), store.ErrFull.Error()) || strings.Contains(err.Error(), syscall.ENOSPC.Error()))
}

// listLastWritable returns the live servers that are not known to be full if they share one host, and otherwise nil.
func (s *targetSet) listLastWritable() (writable []*target) {
	var spread redundancy.Spread
	for _, t := range s.ordered {
		if t.IsLive() && !t.state.isFull.Load() {
			if spread = spread.Add(t.location); spread.GetLevel() >= redundancy.TwoHosts {
				return nil
			}
			writable = append(writable, t)
		}
	}
	return writable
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
