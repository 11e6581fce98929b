package monotonic

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottledLoopSleepsAsLongAsItWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount, stepDuration = 100_000, time.Microsecond
		var throttle Throttle
		start := time.Now()
		for range stepCount {
			time.Sleep(stepDuration)
			throttle.CountStep()
		}
		require.InEpsilon(t, 2*stepCount*stepDuration, time.Since(start), 0.05)
	})
}
