package host

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runGovernor returns each change of a worker with four cores, as "TIME:SLOTS".
func runGovernor(duration time.Duration, getSample func(now time.Duration, slots int) loadSample) (changes []string) {
	g := governor{budget: Budget{Slots: 4, CoresPerSlot: 1}, cores: 4, slots: 4}
	for now := sampleInterval; now <= duration; now += sampleInterval {
		if previous := g.slots; g.addSample(getSample(now, g.slots)) != previous {
			changes = append(changes, fmt.Sprintf("%v:%d", now, g.slots))
		}
	}
	return changes
}

// runBesideUnhinderedHost is runGovernor for a host whose threads never wait.
func runBesideUnhinderedHost(duration time.Duration, getUsedCores func(now time.Duration) float64) []string {
	return runGovernor(duration, func(now time.Duration, _ int) loadSample {
		usedCores := getUsedCores(now)
		return loadSample{spareCores: 4 - usedCores, runnableCount: usedCores}
	})
}

func TestGovernorReducesAtOnceAndRestoresAfterHold(t *testing.T) {
	changes := runBesideUnhinderedHost(time.Minute, func(now time.Duration) float64 {
		if now > 5*time.Second && now <= 20*time.Second {
			return 4
		}
		return 0
	})
	require.Equal(t, []string{"5.5s:2", "6s:0", "28.5s:1", "29.5s:2", "30.5s:3", "31.5s:4"}, changes)
}

func TestGovernorDoesNotFlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, getUsedCores := range map[string]func(time.Duration) float64{
		"noise around a threshold": func(time.Duration) float64 { return 1.65 + 0.3*random.NormFloat64() },
		"bursts every 8 s":         func(now time.Duration) float64 { return 2 * float64(now/(4*time.Second)%2) },
	} {
		changes := runBesideUnhinderedHost(10*time.Minute, getUsedCores)
		require.LessOrEqual(t, len(changes), 2, "%s: %v", name, changes)
	}
}

func TestGovernorKeepsItsSlotsThroughSmallBursts(t *testing.T) {
	require.Empty(t, runBesideUnhinderedHost(time.Minute, func(now time.Duration) float64 {
		if now > 4*time.Second && now%(5*time.Second) < time.Second {
			return 1.5
		}
		return 0.2
	}))
}

func TestGovernorLeavesExactlyWhatTheHostNeeds(t *testing.T) {
	for threadCount := 1; threadCount <= 4; threadCount++ {
		// The worker's slots get whole cores, but leave one to the host.
		changes := runGovernor(time.Minute, func(_ time.Duration, slots int) loadSample {
			return loadSample{spareCores: float64(max(4-threadCount, min(slots, 3))), runnableCount: float64(threadCount)}
		})
		require.Regexp(t, fmt.Sprintf(":%d$", 4-threadCount), changes[len(changes)-1])
	}
}
