package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyRisesWhileNothingCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter latencyMeter
		meter.beginOperation()
		meter.beginOperation()
		time.Sleep(time.Second)
		meter.endOperation()
		time.Sleep(time.Second)
		endedCount, totalTime := meter.getTotals()
		require.EqualValues(t, 1, endedCount)
		require.Equal(t, 3*time.Second, totalTime)
	})
}
