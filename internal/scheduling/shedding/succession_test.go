package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// newSurvivorReport returns the report of a server whose jobs wait, because its controller and delegate has failed.
func newSurvivorReport() Report {
	return Report{
		Server: 2, Scheduler: Assignment{Server: 1, IsSole: true}, Load: scheduler.Load{Backlog: 10}, ChannelCount: 1, Demand: 3, Admitted: 3,
		Groups: []DemandGroup{{Rank: Rank{IsProtected: true}, Work: []float32{1, 2}}}, PixelRates: testRates,
	}
}

func TestLineIsHeldWhenTheDelegateWasTheController(t *testing.T) {
	c, err := NewController(Options{})
	require.NoError(t, err)
	for elapsed := time.Duration(0); elapsed <= failoverHold; elapsed += ReportInterval {
		require.Equal(t, elapsed == failoverHold, c.HandleReport(time.Hour+elapsed, newSurvivorReport()).Line.IsActive(), "after %v", elapsed)
	}
}

func TestLineOfAReturningControllerIsNotAdopted(t *testing.T) {
	c, err := NewController(Options{})
	require.NoError(t, err)
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += ReportInterval {
		c.HandleReport(time.Hour+elapsed, newSurvivorReport())
	}
	returning := Report{Server: 1, Condition: Condition{Draining: true}, Line: Line{Action: ActionShed, PixelRate: testRates[1], Rank: getTopRank(true)}}
	require.Zero(t, c.HandleReport(time.Hour+time.Second, returning).Line)
}

func TestLineIsHeldOnceWhenAllWorkersOfTheDelegateMissAHeartbeat(t *testing.T) {
	c, err := NewController(Options{})
	require.NoError(t, err)
	now, report := time.Hour, newSurvivorReport()
	report.Server, report.Load.WorkerCount = report.Scheduler.Server, 4
	reportCapacity := func(capacity float64, duration time.Duration) (isShedding bool) {
		report.Load.Capacity = capacity
		for end := now + duration; now < end; now += ReportInterval {
			report.Line = c.HandleReport(now, report).Line
		}
		return report.Line.IsActive()
	}
	require.False(t, reportCapacity(8, 2*time.Second))
	require.True(t, reportCapacity(2, ReportInterval), "three workers are silent")
	require.False(t, reportCapacity(0, failoverHold), "all workers are silent")
	require.True(t, reportCapacity(0, ReportInterval), "failoverHold has ended")
	reportCapacity(1, ReportInterval)
	require.True(t, reportCapacity(0, ReportInterval), "a second silence follows within timing.Session")
}
