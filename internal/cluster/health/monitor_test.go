package health

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Package test/virtual tests the monitors of whole clusters.

const self, faulty, healthy cluster.ServerID = 1, 2, 3

func newTestMonitor() *Monitor {
	m := New(Options{Self: self, Format: new(wire.Format), Logger: slog.New(slog.DiscardHandler)})
	m.updateLinks(map[cluster.ServerID]string{faulty: "", healthy: ""})
	return m
}

// runTicks reports whether the faulty server is accused after count ticks.
func (m *Monitor) runTicks(count tick, isLate bool) bool {
	for range count {
		m.now++
		m.links[faulty].heardAt, m.links[healthy].heardAt = m.now, m.now
		if isLate {
			m.links[faulty].addLateProbe(m.now)
		} else {
			m.links[faulty].addTimelyProbe()
		}
		m.updateReport()
	}
	return len(m.report.Accusations[self]) > 0
}

func TestAccusationBeginsOnlyWhileTheOtherLinksAreClean(t *testing.T) {
	m := newTestMonitor()
	m.runTicks(1, false)
	m.links[healthy].addLateProbe(m.now)
	for range cleanTicks - 1 { // The link is lossy, but not stalled.
		m.links[faulty].addTimelyProbe()
		require.False(t, m.runTicks(1, true))
	}
	m.links[faulty].addTimelyProbe()
	require.True(t, m.runTicks(1, true))
	m.links[healthy].addLateProbe(m.now)
	require.True(t, m.runTicks(10*minAccusationTicks, true))
}

func TestStalledLinkIsAccusedWhileTheOthersWork(t *testing.T) {
	m := newTestMonitor()
	m.runTicks(1, false)
	m.links[healthy].addLateProbe(m.now)
	require.False(t, m.runTicks(stallTicks, true))
	require.True(t, m.runTicks(1, true))
}

func TestSilentPeerIsAccusedBeforeItsLinkHasStalled(t *testing.T) {
	m := newTestMonitor()
	m.runTicks(1, false)
	m.links[healthy].addLateProbe(m.now)
	for count := range failureTicks {
		require.Empty(t, m.report.Accusations, "after %d ticks", count)
		m.now++
		m.links[faulty].addLateProbe(m.now)
		m.updateReport()
	}
	require.Equal(t, []cluster.ServerID{faulty}, m.report.Accusations[self])
}

func TestCrashedPeerIsAccusedAlthoughTheOtherLinkIsLate(t *testing.T) {
	m := newTestMonitor()
	m.runTicks(1, false)
	m.links[faulty].isRefused = true
	for count := range maxLateCount {
		require.Empty(t, m.report.Accusations, "after %d ticks", count)
		m.now++
		m.links[faulty].addLateProbe(m.now)
		m.links[healthy].addLateProbe(m.now)
		m.links[healthy].heardAt = m.now
		m.updateReport()
	}
	require.Equal(t, []cluster.ServerID{faulty}, m.report.Accusations[self])
}

func TestOneAccusationIsNotConfirmedWhileAllServersLackCPUTime(t *testing.T) {
	for peersLackCPUTime, expected := range map[bool]bool{true: false, false: true} {
		m := newTestMonitor()
		m.options.LacksCPUTime = func() bool { return m.now == 1 } // One sample outlasts a quiet one.
		for range stallTicks {
			m.now++
			for _, l := range m.links {
				l.addLateProbe(m.now)
				l.heardAt, l.traffic.lacksCPUTime = m.now, peersLackCPUTime
			}
			m.accusedAt = m.now
			m.updateTraffic(0)
			m.updateReport()
		}
		require.Equal(t, expected, m.report.IsAccusationConfirmed)
	}
}

func TestPeersAreLostTogetherOnlyAtOneTimeAndInOneWay(t *testing.T) {
	for _, test := range []struct {
		earlierTicks        tick
		isRefused, expected bool
	}{{0, false, true}, {probeTimeoutTicks, false, true}, {failureTicks, false, false}, {0, true, false}} {
		m := newTestMonitor()
		m.runTicks(cleanTicks, false)
		m.links[faulty].heardAt, m.links[faulty].isRefused = m.now-test.earlierTicks, test.isRefused
		m.now += silenceTicks
		m.updateReport()
		require.True(t, m.report.IsIsolated)
		require.Equal(t, test.expected, m.report.HasLostPeersTogether, "%+v", test)
	}
}

func TestAccusationLastsLongerAfterEachRelapse(t *testing.T) {
	m := newTestMonitor()
	measureAccusation := func() (duration tick) {
		require.True(t, m.runTicks(maxLateCount, true))
		for m.runTicks(1, false) {
			duration++
		}
		return duration - windowTicks
	}
	for _, factor := range []tick{1, 2, 4, 8, 16, 32, 32} {
		require.InDelta(t, int64(factor*minAccusationTicks), int64(measureAccusation()), 2*maxLateCount)
	}
	m.runTicks(2*maxAccusationTicks+relapseTicks, false)
	require.InDelta(t, int64(minAccusationTicks), int64(measureAccusation()), 2*maxLateCount)
}

func TestLateRequestMakesAServerSuspectButNotAccused(t *testing.T) {
	m := newTestMonitor()
	m.ReportLate(faulty)
	require.False(t, m.runTicks(minAvoidanceTicks-1, false))
	require.True(t, m.IsSuspect(faulty))
	require.False(t, m.IsSuspect(healthy))
	m.runTicks(1, false)
	require.False(t, m.IsSuspect(faulty))
}

func TestServerFindsItselfAtFaultUnlessAPeerHasLateLinksToo(t *testing.T) {
	m := newTestMonitor()
	isAtFaultAfter := func(count tick) bool {
		for range count {
			m.links[healthy].addLateProbe(m.now + 1)
			m.runTicks(1, true)
		}
		return m.report.IsSelfAtFault || m.report.IsAccusationConfirmed
	}
	require.False(t, isAtFaultAfter(silenceTicks))
	require.True(t, isAtFaultAfter(maxLateCount))
	_, err := m.receiveProbe(t.Context(), wire.Append(nil, wire.LatestVersion, &probe{sender: healthy, hasLateLinks: true}))
	require.NoError(t, err)
	require.False(t, isAtFaultAfter(windowTicks-1))
	require.True(t, isAtFaultAfter(1))

	for _, received := range []probe{{sender: faulty, accused: []cluster.ServerID{self}, hasLateLinks: true}, {sender: healthy, hasLateLinks: true}} {
		_, err = m.receiveProbe(t.Context(), wire.Append(nil, wire.LatestVersion, &received))
		require.NoError(t, err)
	}
	require.True(t, isAtFaultAfter(windowTicks-1), "one accuser outweighs the peers' late links")
}

func TestBusyPeerIsAccusedOnlyOnceItIsSilent(t *testing.T) {
	m := newTestMonitor()
	m.links[faulty].traffic.isBusy = true
	require.False(t, m.runTicks(10*stallTicks, true))
	for range failureTicks {
		m.now++
		m.links[faulty].addLateProbe(m.now)
		m.updateReport()
	}
	require.Equal(t, []cluster.ServerID{faulty}, m.report.Accusations[self])
}

func TestServerIsBusyIfItSendsItsShareAndMostPeersSeeQueues(t *testing.T) {
	for name, test := range map[string]struct {
		sentByteCount  int64
		confirmingIDs  []cluster.ServerID
		expectedIsBusy bool
	}{
		"equal share":   {sentByteCount: 1000, confirmingIDs: []cluster.ServerID{faulty, healthy}, expectedIsBusy: true},
		"weak link":     {sentByteCount: 500, confirmingIDs: []cluster.ServerID{faulty, healthy}},
		"idle cluster":  {sentByteCount: 1000},
		"one busy peer": {sentByteCount: 1000, confirmingIDs: []cluster.ServerID{faulty}},
	} {
		m := newTestMonitor()
		for id, l := range m.links {
			l.traffic = traffic{sentByteCount: 1000, seesQueues: slices.Contains(test.confirmingIDs, id)}
		}
		m.updateTraffic(test.sentByteCount)
		require.Equal(t, test.expectedIsBusy, m.IsBusy(), name)
		require.Equal(t, test.expectedIsBusy, m.AreLinksBusy(), name)
	}
}

func TestDistanceIsNoQueue(t *testing.T) {
	var distant, queued queueMeter
	for index := range 4 * queueWindow {
		distant.addRoundTrip(100 * time.Millisecond)
		queued.addRoundTrip(time.Duration(1+index%4*15) * time.Millisecond)
	}
	require.Less(t, distant.queuedShare, minQueuedShare)
	require.Greater(t, queued.queuedShare, minQueuedShare)
}
