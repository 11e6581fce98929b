package health

import (
	"cmp"
	"context"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	distantProbeTicks = tick(timing.Heartbeat / timing.Tick)
	// distantIdleTicks is how long an unused stream stays open, so that each check does not cost a handshake.
	distantIdleTicks = tick(timing.Session / timing.Tick)
)

// distantLink is the state of a peer that is not a neighbor. It is probed only from a sign of trouble in other
// traffic until its next response, so healthy links cost nothing. Only silence counts, not lateness, because
// this server does not receive the accusations that would explain a late probe.
type distantLink struct {
	requestedAt   tick // Of the latest VerifyLink.
	thoroughUntil tick // Until then, the link must also pass padding and new connections.
	answeredAt    tick // At which the latest answered probe was sent.
	streamURL     string
	isProbing     bool
	silentSince   tick // Of the first probe after the latest response; 0 for none.
	dials         dialFailures
	failure       hold
}

// VerifyLink probes a server from which a response is overdue. isThorough adds padding and new connections.
func (m *Monitor) VerifyLink(id cluster.ServerID, isThorough bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.verifyLink(id, isThorough)
}

func (m *Monitor) verifyLink(id cluster.ServerID, isThorough bool) {
	if m.links[id] != nil || id == m.options.Self || m.options.FindDistantPeer == nil {
		return
	}
	if m.distantLinks[id] == nil {
		m.distantLinks[id] = new(distantLink)
	}
	l := m.distantLinks[id]
	if l.requestedAt = m.now; isThorough {
		l.thoroughUntil = m.now + 2*paddingTicks // The probes after the first padding must pass too.
	}
}

// probeDistantPeers requires the mutex.
func (m *Monitor) probeDistantPeers(ctx context.Context, probes *sync.WaitGroup) {
	for id, l := range m.distantLinks {
		peerURL := m.options.FindDistantPeer(id)
		if l.failure.isActive(m.now) || l.dials > 0 {
			l.thoroughUntil = m.now + 1
		}
		isThorough := m.now < l.thoroughUntil
		isDue := isThorough || l.requestedAt >= l.answeredAt || l.silentSince > 0
		isObsolete := peerURL == "" || m.links[id] != nil
		if l.streamURL != "" && m.links[id] == nil && (isObsolete || !isDue && m.now-l.answeredAt >= distantIdleTicks) {
			m.options.Client.CloseStream(l.streamURL + probePath)
			l.streamURL = ""
		}
		if isObsolete || !isDue && l.streamURL == "" && !l.failure.isRecent(m.now, relapseTicks) {
			delete(m.distantLinks, id)
			continue
		}
		if !isDue {
			continue
		}
		if m.workedAt < m.now { // The fault is at this end, or the cluster is overloaded.
			l.silentSince = 0
		}
		maxSilence := stallTicks
		if m.HasLongQueues() { // A full queue drops packets, and their retransmissions back off.
			maxSilence = minAccusationTicks
		}
		if l.silentSince > 0 && m.now-l.silentSince >= maxSilence || l.dials.isBlocked() && !m.hasLateLinks {
			l.failure.extend(m.now, accusationPolicy)
		}
		if isThorough && m.now%paddingTicks == 0 {
			probes.Go(func() { m.sendPadding(ctx, peerURL) })
			probes.Go(func() { m.checkDial(ctx, peerURL, &l.dials, func(start tick) bool { return l.answeredAt > start }) })
		}
		if !l.isProbing && (l.silentSince == 0 && l.requestedAt >= l.answeredAt || m.now%distantProbeTicks == 0) {
			sentAt := m.now
			l.isProbing, l.streamURL, l.silentSince = true, peerURL, cmp.Or(l.silentSince, m.now)
			probes.Go(func() { m.sendDistantProbe(ctx, id, peerURL, l, sentAt) })
		}
	}
}

// sendDistantProbe needs no timeout, because a silent stream fails.
func (m *Monitor) sendDistantProbe(ctx context.Context, id cluster.ServerID, peerURL string, l *distantLink, sentAt tick) {
	err := m.callProbe(ctx, id, peerURL, encodeEmptyProbe())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l.isProbing = false; err == nil {
		l.silentSince, l.answeredAt = 0, sentAt
	}
}
