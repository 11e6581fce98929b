package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

func TestHedgeDelayFollowsAllServersButNotOne(t *testing.T) {
	var p hedgePolicy
	observe := func(latencies ...time.Duration) time.Duration {
		for index := range 20 * latencyWindow {
			p.observePut(0, latencies[index%len(latencies)])
		}
		return p.getDelay(0)
	}
	require.InEpsilon(t, 320*time.Millisecond, observe(80*time.Millisecond), 0.01)
	require.Equal(t, maxHedgeDelay, observe(time.Second))
	require.Equal(t, minHedgeDelay, observe(5*time.Millisecond, 5*time.Millisecond, 3*time.Second))
}

func TestCongestionRationsHedges(t *testing.T) {
	var p hedgePolicy
	countHedges := func(writeCount int) (count int) {
		for range writeCount {
			if p.countWrite(); p.allowHedge() {
				count++
			}
		}
		return count
	}
	require.Equal(t, 10_000, countHedges(10_000))
	p.meanLatency.Store(int64(2 * writelatency.SlowPut))
	require.InDelta(t, maxSavedHedges+1000, countHedges(10_000), 2)
	require.InDelta(t, 1000, countHedges(10_000), 2)
}
