package health

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const distantProbeTicks = tick(timing.Heartbeat / timing.Tick)

// distantLink is the state of a peer that is not a neighbor. It decides only IsLinkFailed. Only silence
// counts, not lateness, because this server does not receive the accusations that would explain a late probe.
type distantLink struct {
	isProbing   bool
	silentSince tick // Of the first probe after the latest response; 0 for none.
	failure     hold
}

// probeDistantPeers skips the neighbors in peerURLs.
func (m *Monitor) probeDistantPeers(ctx context.Context, probes *sync.WaitGroup, peerURLs map[cluster.ServerID]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.distantLinks, func(id cluster.ServerID, _ *distantLink) bool { return peerURLs[id] == "" || m.links[id] != nil })
	for id, peerURL := range peerURLs {
		if m.links[id] != nil {
			continue
		}
		l := m.distantLinks[id]
		if l == nil {
			l = new(distantLink)
			m.distantLinks[id] = l
		}
		if m.workedAt < m.now { // The fault is at this end, or the cluster is overloaded.
			l.silentSince = 0
		}
		if l.silentSince > 0 && m.now-l.silentSince >= stallTicks {
			l.failure.extend(m.now, minAccusationTicks, maxAccusationTicks)
		}
		if m.now%paddingTicks == 0 {
			probes.Go(func() { m.sendPadding(ctx, peerURL) })
		}
		if l.silentSince = cmp.Or(l.silentSince, m.now); !l.isProbing {
			l.isProbing = true
			probes.Go(func() { m.sendDistantProbe(ctx, id, peerURL, l) })
		}
	}
}

// sendDistantProbe needs no timeout, because a silent stream fails.
func (m *Monitor) sendDistantProbe(ctx context.Context, id cluster.ServerID, peerURL string, l *distantLink) {
	err := m.callProbe(ctx, id, peerURL, encodeEmptyProbe())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l.isProbing = false; err == nil {
		l.silentSince = 0
	}
}
