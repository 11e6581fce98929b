package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

func TestLineIsHeldOnlyWhileTheOtherServersKeepTheirWorkers(t *testing.T) {
	c, err := NewController(Options{})
	require.NoError(t, err)
	now, trackers := time.Hour, []*Tracker{NewTracker(), NewTracker(), NewTracker()}
	reportCapacities := func(duration time.Duration, capacities ...float64) {
		for end := now + duration; now < end; now += ReportInterval {
			for index, tracker := range trackers {
				countSelectedJobs(tracker, now, index+1, 0)
				load := newLoad(capacities[index], max(0, channelWork-capacities[index]))
				tracker.ApplyDirective(c.HandleReport(now, tracker.BuildReport(now, cluster.ServerID(index+1), Condition{}, load)))
			}
		}
	}
	reportCapacities(2*time.Second, 110, 110, 120)
	reportCapacities(time.Second, 0, 110, 120)
	require.False(t, trackers[0].GetLine().IsActive())
	require.EqualValues(t, 3, trackers[0].GetScheduler().Server)

	reportCapacities(2*ReportInterval, 0, 50, 50)
	require.True(t, trackers[0].GetLine().IsActive())

	reportCapacities(time.Second, 5, 160, 160)
	require.EqualValues(t, 3, trackers[0].GetScheduler().Server, "one worker has returned")
	reportCapacities(time.Second, 100, 110, 120)
	require.Zero(t, trackers[0].GetScheduler().Server)
}
