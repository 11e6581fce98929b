package monotonic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarliestArrivalPrecedesConsecutivePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		detector.RecordTick()
		pausedAt := time.Now()
		for range 2 {
			time.Sleep(time.Minute)
			require.Equal(t, pausedAt, detector.GetEarliestArrival(), "before the next tick")
			detector.RecordTick()
			require.Equal(t, pausedAt, detector.GetEarliestArrival())
		}
		ctx, cancel := context.WithTimeout(t.Context(), BacklogDuration)
		defer cancel()
		detector.Run(ctx)
		require.Equal(t, time.Now(), detector.GetEarliestArrival())
	})
}
