// Package health detects a server that is silent, slow or lossy, from probes between neighbors.
//
// A server accuses a peer whose probes are late while most of its other links are clean, or that
// answers none in time while those work. A faulty server sees all of its links as bad, and so does
// every server of an overloaded cluster: neither accuses anyone. Two accusers make a server slow.
// Package membership limits the number of verdicts, and package peer relays around a failed link.
// A verdict is a hint; only the time limits depend on it.
package health

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// MinAccuserCount is the number of accusers that make a server slow. With one, either end may be at fault.
const MinAccuserCount = 2

// Options configure a Monitor.
type Options struct {
	Self   cluster.ServerID
	Client *peer.StreamClient
	// Members are the servers that run etcd.
	Members []cluster.ServerID
	// ListPeers returns the peer URL of each server to probe. Those servers must probe this one too.
	ListPeers func() map[cluster.ServerID]string
	// FindDistantPeer, if set, returns the peer URL for VerifyLink. It is empty if a fault of either server explains a silence.
	FindDistantPeer func(cluster.ServerID) string
	// CanConnect, if set, reports whether a new connection to peerURL succeeds.
	CanConnect func(ctx context.Context, peerURL string) bool
	// IsSilent, if set, reports whether a server's heartbeats are missing. It is then accused too, because
	// without the metadata store only a probe can tell it that it has lost its work.
	IsSilent func(cluster.ServerID) bool
	// IsDown, if set, reports whether a registered server is not live. Its link then says nothing about this server.
	IsDown func(cluster.ServerID) bool
	// IsStarved, if set, reports whether this server's clients wait because the machine withholds CPU time.
	// Probes do not wait behind them, so the server fails the probes instead.
	IsStarved func() bool
	// LacksCPUTime, if set, reports whether requests queue for this server's cores, for any reason. It must not block.
	LacksCPUTime func() bool
	// CountSentBytes, if set, returns what this server has sent since its start.
	CountSentBytes func() int64
	Format         *wire.Format
	// OnReport receives the state after every tick.
	OnReport func(Report)
	Logger   *slog.Logger
}

// Monitor probes this server's peers and answers their probes. It implements cluster.Health.
type Monitor struct {
	options       Options
	processID     uint64
	areLinksBusy  atomic.Bool
	hasLongQueues atomic.Bool

	mutex           sync.Mutex
	now             tick
	links           map[cluster.ServerID]*link
	distantLinks    map[cluster.ServerID]*distantLink
	avoidance       map[cluster.ServerID]hold // From ReportLate.
	report          Report
	hasLateLinks    bool
	isStarved       bool
	areCoresBusy    bool // IsBusy for the cores alone.
	cpuShortageEnd  tick
	traffic         traffic
	totalByteCounts [windowTicks]int64 // By tick, as a ring.
	// The latest ticks at which most links of this server worked, at which a peer had late links, and at which one accused this server.
	workedAt, peerHadLateLinksAt, accusedAt tick
	// The latest ticks at which a peer responded, and at which no peer was heard.
	respondedAt, isolatedAt tick
}

// New returns a monitor that suspects no server.
func New(options Options) *Monitor {
	return &Monitor{
		options: options, processID: rand.Uint64(),
		links: map[cluster.ServerID]*link{}, distantLinks: map[cluster.ServerID]*distantLink{}, avoidance: map[cluster.ServerID]hold{},
	}
}

// Run probes until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	monotonic.Repeat(ctx, timing.Tick, func() {
		peerURLs := m.options.ListPeers()
		isStarved := m.options.IsStarved != nil && m.options.IsStarved()
		m.mutex.Lock()
		m.now++
		m.isStarved = isStarved
		m.updateLinks(peerURLs)
		if m.options.CountSentBytes != nil {
			m.updateTraffic(m.options.CountSentBytes())
		}
		m.updateReport()
		report, request := m.report, m.encodeProbe()
		for id, l := range m.links {
			if !l.isProbing {
				l.isProbing = true
				probes.Go(func() { m.sendProbe(ctx, id, peerURLs[id], l, request) })
			}
			if m.now%paddingTicks == 0 {
				probes.Go(func() { m.sendPadding(ctx, peerURLs[id]) })
				probes.Go(func() { m.checkDial(ctx, peerURLs[id], &l.dials, func(start tick) bool { return l.missedAt < start }) })
				if report.IsSelfAtFault && !l.dials.isBlocked() {
					probes.Go(func() { m.checkEgress(ctx, id, peerURLs[id]) })
				}
			}
		}
		m.probeDistantPeers(ctx, &probes)
		m.mutex.Unlock()
		m.options.OnReport(report)
	})
}

func (m *Monitor) updateLinks(peerURLs map[cluster.ServerID]string) {
	for id := range m.links {
		if _, isPeer := peerURLs[id]; !isPeer {
			delete(m.links, id)
		}
	}
	for id := range peerURLs {
		if m.links[id] == nil {
			m.links[id] = &link{heardAt: m.now}
		}
	}
}

func (m *Monitor) updateReport() {
	hasSilentLink := false
	serverCount, cleanCount, workingCount, runningCount, heardCount := 1, 1, 1, 1, 0 // The first four include this server.
	for id, l := range m.links {
		if m.now-l.heardAt < silenceTicks {
			heardCount++
		}
		if m.options.IsDown != nil && m.options.IsDown(id) {
			continue
		}
		serverCount++
		hasSilentLink = hasSilentLink || m.now-l.heardAt >= silenceTicks
		if m.now-l.heardAt < silenceTicks && !l.isRefused {
			runningCount++
		}
		if l.isClean(m.now) {
			cleanCount++
		}
		if l.countLateProbes(m.now) < maxLateCount {
			workingCount++
		}
	}
	majority := serverCount/2 + 1
	m.hasLateLinks = cleanCount < majority || m.isStarved // Beside two starved servers, the third must not blame itself.
	if workingCount >= majority || len(m.links) < MinAccuserCount {
		m.workedAt = m.now
	}
	isRecent := func(at tick) bool { return at > 0 && m.now-at < windowTicks }
	report := Report{OwnLinks: OwnLinks{
		HasSilentLink:         hasSilentLink,
		IsIsolated:            len(m.links) >= MinAccuserCount && heardCount == 0,
		IsAccusationConfirmed: !m.areCoresBusy && m.workedAt < m.now && isRecent(m.accusedAt),
		IsSelfAtFault:         !m.traffic.isBusy && m.now-m.workedAt >= silenceTicks && !isRecent(m.peerHadLateLinksAt),
	}}
	if report.IsIsolated {
		report.HasLostPeersTogether = m.hasLostPeersTogether()
		m.isolatedAt = m.now // After a partition, the connections of one direction may recover first.
	}
	report.IsEgressBlocked = report.IsSelfAtFault && !isRecent(m.respondedAt) && !isRecent(m.isolatedAt)
	isAccused := m.report.countAccusers(m.options.Self) >= MinAccuserCount
	for id, l := range m.links {
		wasAccused := l.accusation.isActive(m.now)
		isExplained := isAccused || m.report.countAccusers(id) >= MinAccuserCount
		if isExplained {
			l.explainedAt = m.now
		}
		hasCrashed := l.hasCrashed(m.now) && runningCount >= majority // Its clients may already delay the other links' probes.
		if l.countLateProbes(m.now) >= maxLateCount && (hasCrashed || !l.isExcused(m.now)) &&
			(wasAccused || hasCrashed || !m.hasLateLinks || (l.isStalled(m.now) || l.isUnanswered(m.now)) && workingCount >= majority) {
			l.accusation.extend(m.now, accusationPolicy)
			if !wasAccused {
				m.options.Logger.Warn("probes of a peer are late", "peer", id, "timeout", probeTimeout)
			}
		}
		// A silent link fails even with an accused end, because the limit on slow servers may keep that end serving.
		l.isFailed = l.accusation.isActive(m.now) && (l.isFailed || l.isStalled(m.now)) && (!isExplained || l.isUnanswered(m.now))
		if l.accusation.isActive(m.now) && (workingCount >= majority || hasCrashed) || m.options.IsSilent != nil && m.options.IsSilent(id) {
			report.addAccusations(m.options.Self, id)
		}
		if m.now-l.heardAt < silenceTicks {
			report.addAccusations(id, l.accused...)
		}
	}
	slices.Sort(report.Accusations[m.options.Self])
	report.IsAccused = report.countAccusers(m.options.Self) >= MinAccuserCount && !m.hasLateLinks
	report.HearsMembers = report.countAccusers(m.options.Self) == 0 && m.hearsMostMembers()
	m.report = report
}

// hasLostPeersTogether reports whether another link has failed with the one that was heard last.
func (m *Monitor) hasLostPeersTogether() bool {
	links := slices.SortedFunc(maps.Values(m.links), func(a, b *link) int { return cmp.Compare(b.heardAt, a.heardAt) })
	return slices.ContainsFunc(links[1:], links[0].hasFailedWith)
}

func (m *Monitor) hearsMostMembers() bool {
	count := 0
	for _, id := range m.options.Members {
		if l := m.links[id]; id == m.options.Self || l != nil && m.now-l.heardAt < stallTicks {
			count++
		}
	}
	return 2*count > len(m.options.Members)
}

// IsSlow reports whether enough neighbors accuse the server. Unlike the view, it needs no metadata store.
func (m *Monitor) IsSlow(id cluster.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.report.countAccusers(id) >= MinAccuserCount
}

// IsLinkFailed reports whether the direct link to the server has stalled.
func (m *Monitor) IsLinkFailed(id cluster.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l := m.links[id]; l != nil {
		return l.isFailed
	}
	l := m.distantLinks[id]
	return l != nil && l.failure.isActive(m.now)
}

// IsSuspect implements cluster.Health.
func (m *Monitor) IsSuspect(id cluster.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.avoidance[id].isActive(m.now) || m.hasLateProbes(id)
}

// HasLateProbes implements cluster.Health.
func (m *Monitor) HasLateProbes(id cluster.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasLateProbes(id)
}

func (m *Monitor) hasLateProbes(id cluster.ServerID) bool {
	l := m.links[id]
	return l != nil && l.countLateProbes(m.now) > 0
}

// ReportLate implements cluster.Health.
func (m *Monitor) ReportLate(id cluster.ServerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if avoidance := m.avoidance[id]; !avoidance.isActive(m.now) {
		avoidance.extend(m.now, avoidancePolicy)
		m.avoidance[id] = avoidance
		m.verifyLink(id, true)
	}
}
