package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkerReturnsToItsProvenSpeedAfterASaturation(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	f.runJob(2*time.Second, 10*time.Millisecond) // The report is false.
	for range 4 {
		f.runJob(10*time.Second, 2*time.Second)
	}
	require.True(t, f.workers[0].isPenalized)
	require.Less(t, f.GetLoad(f.time).Capacity, 0.5*unitSpeed)
	f.ResetSaturatedEstimates(f.time)
	require.False(t, f.workers[0].isPenalized)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.05)
}
