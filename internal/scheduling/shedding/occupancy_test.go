package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleSlotsCorrectTheCreditedCapacity(t *testing.T) {
	for name, test := range map[string]struct{ busyCapacity, backlogRate, expected float64 }{
		"idle slots":      {busyCapacity: 90, expected: 100.0 / 90},
		"growing queue":   {busyCapacity: 100, backlogRate: 5, expected: 1},
		"too many unused": {busyCapacity: 20, expected: maxCorrection},
	} {
		meter := newOccupancyMeter()
		for now := time.Duration(0); now < time.Minute; now += ReportInterval {
			meter.addSample(now, totals{admitted: 100, capacity: 100, busyCapacity: test.busyCapacity, backlog: test.backlogRate * now.Seconds()})
		}
		require.InDelta(t, test.expected, meter.correction, 0.001, name)
	}
}

func TestOnlyLastingMissesLowerTheCreditedCapacity(t *testing.T) {
	meter := newOccupancyMeter()
	overloaded := totals{admitted: 100, capacity: 150, busyCapacity: 150, backlog: 300, missedWork: 25 * ReportInterval.Seconds()}
	for now := time.Minute; now < 2*time.Minute; now += ReportInterval {
		if meter.addSample(now, overloaded); now < time.Minute+settlingTime {
			require.Equal(t, 1.0, meter.correction)
		}
	}
	require.InDelta(t, 0.5, meter.correction, 0.01)
	meter.addSample(2*time.Minute, totals{admitted: 100, capacity: 300})
	require.Equal(t, 1.0, meter.correction, "new workers end the correction")
}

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

func TestMissesWithdrawTheCreditForIdleSlots(t *testing.T) {
	meter := newOccupancyMeter()
	meter.correction = 1.1
	meter.addSample(time.Minute, totals{capacity: 100, missedWork: 10})
	require.InDelta(t, 1.05, meter.correction, 0.001)
	meter.addSample(time.Minute+ReportInterval, totals{capacity: 100, missedWork: 100})
	require.Equal(t, 1.0, meter.correction)
}

func TestMissesOfChurnDoNotBlockTheCorrection(t *testing.T) {
	meter := newOccupancyMeter()
	for now := time.Duration(0); now < time.Minute; now += ReportInterval {
		meter.addSample(now, totals{admitted: 100, capacity: 100, busyCapacity: 90, missedWork: 0.02, abandonedWork: 0.02})
	}
	require.InDelta(t, 1.1, meter.correction, 0.02)
}

func TestLoweredCorrectionRecoversWhileCapacityGrows(t *testing.T) {
	meter := newOccupancyMeter()
	meter.correction = 0.8
	for now := time.Minute; now < time.Minute+settlingTime; now += ReportInterval {
		meter.addSample(now, totals{admitted: 80, capacity: 100 + 4*(now-time.Minute).Seconds(), busyCapacity: 80})
	}
	require.InDelta(t, 1, meter.correction, 0.01)
}
