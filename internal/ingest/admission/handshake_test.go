package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const floorHandshakeRate, handshakeBurstCount = 200, maxBurst / handshakeTokens

// runHandshakes starts count handshakes at once, and returns how many of them may proceed.
func runHandshakes(t *testing.T, p *Pacer, count int, isAbandoned bool) int64 {
	var completed atomic.Int64
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			if p.WaitForHandshake(t.Context(), func() bool { return isAbandoned }) == nil {
				completed.Add(1)
			}
		})
	}
	group.Wait()
	return completed.Load()
}

func newSaturatedPacer(t *testing.T) *Pacer {
	time.Sleep(time.Hour - monotonic.Now()) // A bubble's clock begins long before this process did.
	p := NewPacer(1)
	require.EqualValues(t, 1000, runHandshakes(t, p, 1000, false))
	p.AddSample(time.Second, 0.9)
	require.EqualValues(t, floorHandshakeRate+1, runHandshakes(t, p, floorHandshakeRate+1, false))
	p.AddSample(time.Second, 1)
	return p
}

func TestSaturatedServerPacesHandshakesAndServesTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, floodCount := newSaturatedPacer(t), make(chan int64)
		start := time.Now()
		go func() { floodCount <- runHandshakes(t, p, 5000, false) }()
		time.Sleep(time.Second)
		require.EqualValues(t, 1, runHandshakes(t, p, 1, false))
		require.LessOrEqual(t, time.Since(start), time.Second+2*time.Second/floorHandshakeRate)
		require.NoError(t, p.Wait(t.Context(), 0))
		require.False(t, p.IsActive())

		require.InDelta(t, handshakeBurstCount+floorHandshakeRate*maxHandshakeWait.Seconds(), <-floodCount, 3)
		require.InDelta(t, maxHandshakeWait, time.Since(start), float64(2*time.Second/floorHandshakeRate))
	})
}

func TestAbandonedHandshakesTakeNothingFromTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newSaturatedPacer(t)
		start := time.Now()
		require.Zero(t, runHandshakes(t, p, 1000, true))
		require.EqualValues(t, handshakeBurstCount, runHandshakes(t, p, handshakeBurstCount, false))
		require.Zero(t, time.Since(start))
	})
}
