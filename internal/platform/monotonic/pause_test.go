package monotonic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsReportedFromItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		runFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			detector.Run(ctx)
		}
		require.False(t, detector.HasResumedWithin(time.Hour))
		runFor(time.Minute)
		time.Sleep(minPause / 2)
		runFor(time.Second)
		require.False(t, detector.HasResumedWithin(time.Hour))

		time.Sleep(minPause)
		require.True(t, detector.HasResumedWithin(0), "before the next tick")
		runFor(time.Second)
		require.True(t, detector.HasResumedWithin(time.Second))
		runFor(time.Second)
		require.False(t, detector.HasResumedWithin(time.Second))
	})
}
