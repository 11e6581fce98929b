package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleWorkersCountAsCapacity(t *testing.T) {
	const idleWindow = 12 * time.Second
	meter, now := newOccupancyMeter(), time.Duration(0)
	observe := func(interval time.Duration, total totals) (capacity float64) {
		for end := now + interval; now < end; now += ReportInterval {
			meter.addSample(now, total)
			capacity = meter.estimateFromIdleWorkers(now)
		}
		return capacity
	}
	idle := totals{admitted: 100, workerCount: 5, busyWorkerCount: 1}
	require.Zero(t, observe(idleWindow/2, idle))
	require.InDelta(t, 500, observe(idleWindow, idle), 1)
	require.InDelta(t, 200, observe(ReportInterval, totals{admitted: 100, workerCount: 2, busyWorkerCount: 1}), 1, "a loss counts at once")
	require.Zero(t, observe(ReportInterval, totals{admitted: 100, workerCount: 5, busyWorkerCount: 1, abandonedWork: 1}))
	require.Zero(t, observe(2*idleWindow, totals{admitted: 100, workerCount: 5, busyWorkerCount: 4}))
}
