package monotonic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testInterval = 200 * time.Millisecond

func TestAlignedStepsFollowTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(37 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 3*testInterval)
		defer cancel()
		var phases []time.Duration
		RepeatAligned(ctx, func() time.Duration { return testInterval }, func() { phases = append(phases, getPhase(testInterval)) })
		require.Equal(t, []time.Duration{0, 0, 0}, phases)
	})
}

func TestAlignedDelaysConvergeInSmallSteps(t *testing.T) {
	for _, phase := range []time.Duration{0, 3 * time.Millisecond, testInterval / 2, testInterval - time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(phase)
			for range 10 {
				delay := AlignDelay(testInterval)
				require.InDelta(t, testInterval, delay, float64(testInterval/20))
				time.Sleep(delay)
			}
			require.Zero(t, getPhase(testInterval))
		})
	}
}
