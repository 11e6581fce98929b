package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// SetHealth takes the latest result of the probes. The heartbeats carry this server's accusations to
// the servers that are not its neighbors, and its verdict on itself to all.
func (t *Tracker) SetHealth(report health.Report) {
	t.update(func() {
		t.health = report
		accused := report.Accusations[t.view.Self]
		if t.isSelfAtFaultLocked() {
			accused = append(slices.Clip(accused), t.view.Self)
		}
		if !slices.Equal(accused, t.self.accused) {
			t.self.accused = accused
			notify.Send(t.wake)
		}
		// An election also delays heartbeats, but it leaves the other servers audible.
		if report.IsIsolated && time.Since(t.confirmedAt) > isolationTimeout {
			t.hasQuorum = false
		}
	})
}

// IsIsolated reports whether this server lacks a quorum because of its own links (it hears no other server, most
// links are bad and a peer accuses it, or peers accuse it of missing heartbeats), or cannot connect to any server
// while they are healthy, or hears none and is called slow by them. An election is none of these.
func (t *Tracker) IsIsolated() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return (t.health.IsIsolated || t.health.IsAccusationConfirmed || t.health.IsAccused) && !t.hasQuorum || t.health.IsEgressBlocked ||
		t.health.IsIsolated && t.view.GetSelf().IsSlow()
}

func (t *Tracker) isSelfAtFaultLocked() bool {
	// Only a neighbor of all servers can tell a fault from a busy cluster; see countSlowAccusersLocked.
	return t.health.IsSelfAtFault || t.health.IsAccusationConfirmed && len(t.records) <= 1+cluster.MaxNeighborCount
}

// isSlowLocked takes a server's word that it is at fault, because it has then given up its workers and
// viewers, while the others' probes may succeed. Some server must remain to take over its shards.
func (t *Tracker) isSlowLocked(stored record, accuserCounts map[cluster.ServerID]int) bool {
	if accuserCounts[stored.server.ID] < health.MinAccuserCount && !stored.accusesItself() {
		return false
	}
	for _, other := range t.records {
		if t.isLiveLocked(other) && !other.isDraining && !other.accusesItself() && accuserCounts[other.server.ID] < health.MinAccuserCount {
			return t.isLiveLocked(stored)
		}
	}
	return false
}

// countAccusersLocked returns the number of accusers by server. Only live ones count, so at least two
// other servers remain to hold each object.
func (t *Tracker) countAccusersLocked() (counts map[cluster.ServerID]int) {
	for _, stored := range t.records {
		// A probe needs no commit, so it is the first to bring an accusation.
		accused := t.health.Accusations[stored.server.ID]
		if accused == nil {
			accused = stored.accused
		}
		if len(accused) == 0 || !t.isLiveLocked(stored) {
			continue
		}
		if counts == nil {
			counts = map[cluster.ServerID]int{}
		}
		for _, id := range accused {
			if id != stored.server.ID {
				counts[id]++
			}
		}
	}
	return counts
}

// countSlowAccusersLocked is countAccusersLocked, but returns nil if two servers have been accused within
// timing.Session. The cause is then the cluster's load: each server that drained would add its channels,
// workers and repairs to that of the others, and make the next one slow. In a cluster whose servers are
// all neighbors, the accusers know that themselves.
func (t *Tracker) countSlowAccusersLocked() map[cluster.ServerID]int {
	counts := t.countAccusersLocked()
	if counts == nil || len(t.records) <= 1+cluster.MaxNeighborCount {
		return counts
	}
	now := time.Now()
	for _, stored := range t.records {
		if counts[stored.server.ID] >= health.MinAccuserCount && t.isLiveLocked(stored) {
			t.accusedAt[stored.server.ID] = now
		}
	}
	maps.DeleteFunc(t.accusedAt, func(_ cluster.ServerID, at time.Time) bool { return now.Sub(at) >= timing.Session })
	if len(t.accusedAt) > 1 {
		return nil
	}
	return counts
}
