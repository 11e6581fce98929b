package shedding

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// cpuModel gives all servers of a testCluster a fluid queue for their cores. A full ladder needs 1 core.
type cpuModel struct {
	*testCluster
	// cores is what a server gets, and assumedCores what it divides its usage by.
	cores, assumedCores float64
	backlog             float64   // Seconds of one core.
	shares, usages      []float64 // Of the sheddable load and in cores, per report.
	congestedCount      int       // Consecutive reports.
}

func computeRecentMean(values []float64, duration time.Duration) (mean float64) {
	values = values[max(0, len(values)-int(duration/ReportInterval)):]
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// run returns the mean share of the sheddable load, and the transitions per minute of an average rendition of a channel.
func (m *cpuModel) run(duration time.Duration) (meanShare, transitionRate float64) {
	const sheddableCores, segmentLength = 0.5, int(media.TargetDuration / ReportInterval)
	for range duration / ReportInterval {
		share := m.controller.collectDemand().buildLoadCurve().findShare(m.controller.GetStatus().Admitted)
		m.shares = append(m.shares, share)
		meanShare += share / float64(duration/ReportInterval)
		transitionRate += math.Abs(share-m.shares[max(0, len(m.shares)-1-segmentLength)]) / float64(segmentLength) / duration.Minutes()

		demand := 1 - sheddableCores + sheddableCores*computeRecentMean(m.shares, media.TargetDuration) + m.backlog/ReportInterval.Seconds()
		m.usages = append(m.usages, min(demand, m.cores))
		m.backlog = max(0, demand-m.cores) * ReportInterval.Seconds()
		delay := time.Duration(m.backlog / m.cores * float64(time.Second))
		if m.congestedCount++; delay < baseDelay {
			m.congestedCount = 0
		}
		for _, server := range m.servers {
			server.maxWork, server.delay, server.cpuShare = 0, delay, computeRecentMean(m.usages, 2*time.Second)/m.assumedCores
			if m.congestedCount >= 3 {
				server.maxWork = math.SmallestNonzeroFloat64
			}
		}
		m.advance(ReportInterval)
	}
	return meanShare, transitionRate
}

// See journal/bugs/constant-cpu-shortage-flaps-ladder.md.
func TestConstantCPUShortageDoesNotFlapTheLine(t *testing.T) {
	for _, test := range []struct {
		cores, assumedCores         float64
		minShare, maxTransitionRate float64
		maxRestoreTime              time.Duration
	}{
		{0.6, 0.6, 0.1, 2, 4 * time.Second},
		{0.7, 0.7, 0.25, 2.5, 4 * time.Second},
		{0.8, 0.8, 0.4, 3, 4 * time.Second},
		{0.8, 0.92, 0.4, 3, 4 * time.Second},
		{0.7, 2, 0.2, 4.5, 25 * time.Second}, // Other processes leave less than the servers assume, so only the probe can find the limit.
	} {
		t.Run(fmt.Sprintf("%v of %v cores", test.cores, test.assumedCores), func(t *testing.T) {
			t.Parallel()
			m := &cpuModel{testCluster: newTestCluster(t, 3, 100), cores: test.cores, assumedCores: test.assumedCores}
			meanShare, transitionRate := m.run(3 * time.Minute)
			t.Logf("mean share %.2f, %.1f transitions per minute", meanShare, transitionRate)
			require.Less(t, transitionRate, test.maxTransitionRate)
			require.Greater(t, meanShare, test.minShare)
			m.cores, m.assumedCores = 2, 2
			m.run(test.maxRestoreTime)
			require.False(t, m.controller.line.IsActive())
		})
	}
}

func TestLadderReturnsWithin30SecondsWhileViewersKeepTheCoresBusy(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	for range 3 {
		for _, server := range c.servers {
			server.maxWork, server.cpuShare = 1, 1
		}
		c.advance(5 * time.Second)
		for _, server := range c.servers {
			server.maxWork = 0
		}
		c.advance(25 * time.Second)
		require.False(t, c.controller.line.IsActive())
	}
}

// The cores carry 60% of the sheddable load. See journal/bugs/constant-cpu-shortage-flaps-ladder.md.
func TestConstantCPUShortageKeepsHalfOfWhatFits(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `only [\d.]+ of the sheddable load is admitted`, func(t *testing.T) {
		m := &cpuModel{testCluster: newTestCluster(t, 3, 100), cores: 0.8, assumedCores: 0.8}
		m.run(time.Minute)
		m.shares = m.shares[len(m.shares)-int(media.TargetDuration/ReportInterval):]
		m.run(2 * time.Minute)
		minShare := slices.Min(m.shares)
		require.GreaterOrEqual(t, minShare, 0.3, "only %.2f of the sheddable load is admitted", minShare)
	})
}
