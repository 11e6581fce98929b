package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// oldCheckpointCount is the number of checkpoints that cover the retention, beyond timeline.RemovalGrace.
const oldCheckpointCount = 128

// checkpoint records that the store had reached revision, and every shard minFloor, by the instant at.
type checkpoint struct {
	at                 time.Duration
	revision, minFloor int64
}

// history dates revisions and floors across restarts, because the controller stores it under historyKey.
// It is stored as ages, so time in which no server ran counts as none, and no wall clock is involved.
type history struct {
	mutex       sync.Mutex
	checkpoints []checkpoint // Oldest first.
}

// findCheckpoint returns the newest checkpoint that is no later than instant, or the zero checkpoint.
func (h *history) findCheckpoint(instant time.Duration) checkpoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range slices.Backward(h.checkpoints) {
		if c.at <= instant {
			return c
		}
	}
	return checkpoint{}
}

// findOldestCheckpoint returns the zero checkpoint for an empty history.
func (h *history) findOldestCheckpoint() (oldest checkpoint, exists bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.checkpoints) == 0 {
		return checkpoint{}, false
	}
	return h.checkpoints[0], true
}

// addCheckpoint also thins out the checkpoints that are older than timeline.RemovalGrace.
func (h *history) addCheckpoint(newest checkpoint, retention time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checkpoints = append(h.checkpoints, newest)
	all := h.checkpoints
	for len(all) > 1 && newest.at-all[1].at >= max(retention, timeline.RemovalGrace) {
		all = all[1:]
	}
	h.checkpoints = all[:1]
	for _, c := range all[1:] {
		if newest.at-c.at <= timeline.RemovalGrace || c.at-h.checkpoints[len(h.checkpoints)-1].at >= retention/oldCheckpointCount {
			h.checkpoints = append(h.checkpoints, c)
		}
	}
}

// datedHistory is the stored form of a history. The ages in it count from now.
type datedHistory struct {
	*history
	now time.Duration
}

func (h datedHistory) CodeFields(c *wire.Codec) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	wire.Slice(c, &h.checkpoints, func(point *checkpoint, c *wire.Codec) {
		age := h.now - point.at
		wire.Int(c, &age)
		wire.Int(c, &point.revision)
		wire.Int(c, &point.minFloor)
		point.at = h.now - age
	})
}
