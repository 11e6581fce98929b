// Package health detects a server that is silent, slow or lossy, from probes between neighbors.
//
// A server accuses a peer whose probes are late while most of its other links are clean, or that
// answers none in time while those work. A faulty server sees all of its links as bad, and so does
// every server of an overloaded cluster: neither accuses anyone. Two accusers make a server slow.
// The verdict is a hint; only the time limits depend on it.
package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// MinAccuserCount is the number of accusers that make a server slow. With one, either end may be at fault.
const MinAccuserCount = 2

// Options configure a Monitor.
type Options struct {
	Self   cluster.ServerID
	Client *peer.StreamClient
	// ListPeers returns the peer URL of each server to probe. Those servers must probe this one too.
	ListPeers func() map[cluster.ServerID]string
	// ListRelayablePeers, if set, returns the peer URL of each further server for which IsLinkFailed must have an answer.
	ListRelayablePeers func() map[cluster.ServerID]string
	// IsSilent, if set, reports whether a server's heartbeats are missing. It is then accused too, because
	// without the metadata store only a probe can tell it that it has lost its work.
	IsSilent func(cluster.ServerID) bool
	// IsDown, if set, reports whether a registered server is not live. Its link then says nothing about this server.
	IsDown func(cluster.ServerID) bool
	// IsStarved, if set, reports whether this server's clients wait because the machine withholds CPU time.
	// Probes do not wait behind them, so the server fails the probes instead.
	IsStarved func() bool
	// OnReport receives the state after every tick.
	OnReport func(Report)
	Logger   *slog.Logger
}

// Report is what a server knows from its probes and from those that it has received.
type Report struct {
	// Accusations holds the accused servers by accuser, this server included. It is nil if there are none.
	Accusations map[cluster.ServerID][]cluster.ServerID
	// IsIsolated is set while nothing arrives from any of at least two peers.
	IsIsolated bool
	// IsSelfAtFault is set while most links of this server are bad, and most links of each peer are clean.
	// Accusations must cross the bad links, so two may not arrive together for seconds.
	IsSelfAtFault bool
	// IsEgressBlocked is set, with IsSelfAtFault, while the peers' probes arrive but no peer responds, not even late.
	IsEgressBlocked bool
	// IsAccusationConfirmed is set while most links of this server are bad, and one peer accuses it.
	IsAccusationConfirmed bool
	// IsAccused is set while MinAccuserCount peers accuse this server although most of its links are clean.
	IsAccused bool
}

// Monitor probes this server's peers and answers their probes. It implements cluster.Health.
type Monitor struct {
	options   Options
	processID uint64

	mutex        sync.Mutex
	now          tick
	links        map[cluster.ServerID]*link
	distantLinks map[cluster.ServerID]*distantLink
	avoidance    map[cluster.ServerID]hold // From ReportLate.
	report       Report
	hasLateLinks bool
	isStarved    bool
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
		m.updateReport()
		report, request := m.report, m.encodeProbe()
		for id, l := range m.links {
			if !l.isProbing {
				l.isProbing = true
				probes.Go(func() { m.sendProbe(ctx, id, peerURLs[id], l, request) })
			}
			if m.now%paddingTicks == 0 {
				probes.Go(func() { m.sendPadding(ctx, peerURLs[id]) })
				if report.IsSelfAtFault {
					probes.Go(func() { m.checkEgress(ctx, id, peerURLs[id]) })
				}
			}
		}
		isDistantProbeDue := m.now%distantProbeTicks == 0
		m.mutex.Unlock()
		m.options.OnReport(report)
		if isDistantProbeDue && m.options.ListRelayablePeers != nil {
			m.probeDistantPeers(ctx, &probes, m.options.ListRelayablePeers())
		}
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
	serverCount, cleanCount, workingCount, heardCount := 1, 1, 1, 0 // The first three include this server.
	for id, l := range m.links {
		if m.now-l.heardAt < silenceTicks {
			heardCount++
		}
		if m.options.IsDown != nil && m.options.IsDown(id) {
			continue
		}
		serverCount++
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
	report := Report{
		IsIsolated:            len(m.links) >= MinAccuserCount && heardCount == 0,
		IsAccusationConfirmed: m.workedAt < m.now && isRecent(m.accusedAt),
		IsSelfAtFault:         m.now-m.workedAt >= silenceTicks && !isRecent(m.peerHadLateLinksAt),
	}
	if report.IsIsolated {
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
		if l.countLateProbes(m.now) >= maxLateCount && (wasAccused || !m.hasLateLinks || l.isStalled(m.now) && workingCount >= majority) {
			l.accusation.extend(m.now, minAccusationTicks, maxAccusationTicks)
			if !wasAccused {
				m.options.Logger.Warn("probes of a peer are late", "peer", id, "timeout", probeTimeout)
			}
		}
		l.isFailed = l.accusation.isActive(m.now) && !isExplained && (l.isFailed || l.isStalled(m.now))
		if l.accusation.isActive(m.now) && workingCount >= majority || m.options.IsSilent != nil && m.options.IsSilent(id) {
			report.addAccusations(m.options.Self, id)
		}
		if m.now-l.heardAt < silenceTicks {
			report.addAccusations(id, l.accused...)
		}
	}
	slices.Sort(report.Accusations[m.options.Self])
	report.IsAccused = report.countAccusers(m.options.Self) >= MinAccuserCount && !m.hasLateLinks
	m.report = report
}

func (r *Report) addAccusations(accuser cluster.ServerID, accused ...cluster.ServerID) {
	for _, id := range accused {
		if r.Accusations == nil {
			r.Accusations = map[cluster.ServerID][]cluster.ServerID{}
		}
		r.Accusations[accuser] = append(r.Accusations[accuser], id)
	}
}

func (r *Report) countAccusers(id cluster.ServerID) (count int) {
	for _, accused := range r.Accusations {
		if slices.Contains(accused, id) {
			count++
		}
	}
	return count
}

// IsSlow reports whether enough neighbors accuse the server. Unlike the view, it needs no metadata store.
func (m *Monitor) IsSlow(id cluster.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.report.countAccusers(id) >= MinAccuserCount
}

// IsLinkFailed reports whether the link to the server has stalled, while neither end is at fault.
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
		avoidance.extend(m.now, minAvoidanceTicks, maxAvoidanceTicks)
		m.avoidance[id] = avoidance
	}
}
