package membership

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// SetHealth takes the latest result of the probes. The heartbeats carry this server's accusations to
// the servers that are not its neighbors.
func (t *Tracker) SetHealth(report health.Report) {
	t.update(func() {
		t.health = report
		if accused := report.Accusations[t.view.Self]; !slices.Equal(accused, t.self.accused) {
			t.self.accused = accused
			notify.Send(t.wake)
		}
		// An election also delays heartbeats, but it leaves the other servers audible.
		if report.IsIsolated && time.Since(t.confirmedAt) > isolationTimeout {
			t.hasQuorum = false
		}
	})
}

// countAccusersLocked returns the number of accusers by server. Only those count that are live and do
// not drain, so at least two servers stay eligible to hold each object.
func (t *Tracker) countAccusersLocked() (counts map[cluster.ServerID]int) {
	for _, stored := range t.records {
		// A probe needs no commit, so it is the first to bring an accusation.
		accused := t.health.Accusations[stored.server.ID]
		if accused == nil {
			accused = stored.accused
		}
		if len(accused) == 0 || !t.isLiveLocked(stored) || stored.server.Draining {
			continue
		}
		if counts == nil {
			counts = map[cluster.ServerID]int{}
		}
		for _, id := range accused {
			counts[id]++
		}
	}
	return counts
}
