package shard

import (
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// failureDelay is how long a server waits before it claims a shard again that it could not load or commit.
const failureDelay = timing.Failure

// failure is an error that repeating the operation does not remove.
type failure struct {
	err error
	at  time.Duration
}

// recordOutcome records or clears a shard's failure. An unavailable store says nothing about the shard.
func (m *Manager) recordOutcome(index int, err error) {
	switch {
	case err == nil:
		m.failures[index].Store(nil)
	case !errors.Is(err, kv.ErrUnavailable):
		if m.failures[index].Swap(&failure{err, m.options.Now()}) == nil {
			m.options.Logger.Error("shard has failed; its channels are stopped", "shard", index, "error", err)
		}
	}
}

func (m *Manager) hasRecentFailure(index int) bool {
	f := m.failures[index].Load()
	return f != nil && m.options.Now()-f.at < failureDelay
}

// ListFailures returns, by index, why this server cannot serve a shard that it has claimed.
func (m *Manager) ListFailures() map[int]string {
	view, _ := m.options.Membership.GetView()
	failures := map[int]string{}
	for index, ownership := range *m.directory.owners.Load() {
		if f := m.failures[index].Load(); f != nil && ownership.server == view.Self {
			failures[index] = f.err.Error()
		}
	}
	return failures
}
