package shedding

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// One channel's renditions need 2, 9, 16 and 73 units of work per second.
const channelWork = 100

var (
	testLadder  = media.NewDefaultLadder()
	testRates   = ListPixelRates(testLadder)
	testInfo    = media.SegmentInfo{Duration: media.TargetDuration, FrameCount: 4}
	testOutputs = []media.Output{
		{Width: 2, Height: 1, FrameDivisor: 1}, {Width: 9, Height: 1, FrameDivisor: 1},
		{Width: 16, Height: 1, FrameDivisor: 1}, {Width: 73, Height: 1, FrameDivisor: 1},
	}
)

func newLoad(capacity, backlog float64) scheduler.Load {
	return scheduler.Load{Capacity: capacity, Backlog: backlog, WorkerCount: 1000, UsableSlotCount: 1000, Costs: scheduler.NewPixelCosts()}
}

func countSelectedJobs(tracker *Tracker, now time.Duration, id, viewers int) int {
	return tracker.SelectJobs(now, channel.Channel{ID: channel.ID(id) << 32, Viewers: viewers}, testLadder, testInfo, testOutputs, false).Count
}

func TestPriorityOutranksViewers(t *testing.T) {
	tracker := NewTracker()
	tracker.ApplyDirective(Directive{Line: Line{Action: ActionShed, PixelRate: testRates[2], Rank: Rank{Viewers: 100}}})
	require.Equal(t, 2, countSelectedJobs(tracker, 0, 1, 99))
	require.Equal(t, 3, countSelectedJobs(tracker, 0, 2, 101))
	require.Equal(t, 3, tracker.SelectJobs(0, channel.Channel{ID: 3, Priority: 1}, testLadder, testInfo, testOutputs, false).Count)
	require.Equal(t, 2, tracker.SelectJobs(0, channel.Channel{ID: 4, Priority: -1, Viewers: 1e6}, testLadder, testInfo, testOutputs, false).Count)
	require.Equal(t, 1, tracker.SelectJobs(0, channel.Channel{ID: 5, Priority: 1}, testLadder, testInfo, testOutputs[:1], false).Count)
}

func TestViewerChangesDoNotFlapAChannel(t *testing.T) {
	tracker := NewTracker()
	tracker.ApplyDirective(Directive{Line: Line{Action: ActionShed, PixelRate: testRates[3], Rank: Rank{Viewers: 100}}})
	for index := range 20 {
		require.Equal(t, 3, countSelectedJobs(tracker, time.Duration(index)*4*time.Second, 1, 92+index%2*16))
	}
	require.Equal(t, 4, countSelectedJobs(tracker, 80*time.Second, 1, 500), "a large change applies at once")
	require.Equal(t, 4, countSelectedJobs(tracker, 84*time.Second, 1, 5))
	require.Equal(t, 3, countSelectedJobs(tracker, 80*time.Second+rankHold, 1, 5))
}

func TestChannelThatTheDelegateHasSuspendedIsNoDemand(t *testing.T) {
	controller, err := NewController(Options{})
	require.NoError(t, err)
	tracker, delegateLoad := NewTracker(), scheduler.Load{WorkerCount: 1, SuspendedChannels: []channel.ID{2 << 32}}
	countSelectedJobs(tracker, 0, 1, 0)
	countSelectedJobs(tracker, 0, 2, 0)
	var report Report
	for now := time.Duration(0); now < 2*time.Second; now += ReportInterval {
		controller.HandleReport(now, Report{Server: 2, Load: delegateLoad})
		report = tracker.BuildReport(now, 1, Condition{}, scheduler.Load{Costs: scheduler.NewPixelCosts()})
		tracker.ApplyDirective(controller.HandleReport(now, report))
	}
	require.InDelta(t, channelWork, report.Demand, 0.01)
}

func TestDemandIgnoresBurstsAndEndsWithTheChannel(t *testing.T) {
	tracker := NewTracker()
	for range 50 {
		countSelectedJobs(tracker, 0, 1, 0)
	}
	countSelectedJobs(tracker, 0, 2, 0)
	require.InDelta(t, 2*channelWork, tracker.BuildReport(0, 1, Condition{}, newLoad(0, 0)).Demand, 0.01)
	tracker.RemoveChannel(2 << 32)
	require.InDelta(t, channelWork, tracker.BuildReport(0, 1, Condition{}, newLoad(0, 0)).Demand, 0.01)
	require.Zero(t, tracker.BuildReport(demandTimeout+1, 1, Condition{}, newLoad(0, 0)).Demand)
}

func TestMovedChannelCountsUntilItsNextSegment(t *testing.T) {
	tracker := NewTracker()
	countSelectedJobs(tracker, 0, 1, 0)
	tracker.ReleaseChannel(1 << 32)
	require.InDelta(t, channelWork, tracker.BuildReport(testInfo.Duration, 1, Condition{}, newLoad(0, 0)).Demand, 0.01)
	require.Zero(t, tracker.BuildReport(testInfo.Duration+1, 1, Condition{}, newLoad(0, 0)).Demand)
}

func TestFirstPartCountsAsItsWholeSegment(t *testing.T) {
	tracker, part := NewTracker(), testInfo
	part.Duration, part.FrameCount = testInfo.Duration/4, testInfo.FrameCount/4
	tracker.SelectJobs(0, channel.Channel{ID: 1 << 32}, testLadder, part, testOutputs, true)
	tracker.ReleaseChannel(1 << 32)
	require.InDelta(t, channelWork, tracker.BuildReport(testInfo.Duration, 1, Condition{}, newLoad(0, 0)).Demand, 0.01)
}

func TestMoveDoesNotReviveAnEndedChannel(t *testing.T) {
	tracker := NewTracker()
	countSelectedJobs(tracker, 0, 1, 0)
	tracker.RemoveChannel(1 << 32)
	tracker.ReleaseChannel(1 << 32)
	require.Zero(t, tracker.BuildReport(0, 1, Condition{}, newLoad(0, 0)).Demand)
}

func TestReportIsSmallAndSurvivesJSON(t *testing.T) {
	tracker := NewTracker()
	for id := range 10_000 {
		countSelectedJobs(tracker, 0, id, id)
	}
	report := tracker.BuildReport(0, 1, Condition{}, newLoad(1, 0))
	data, err := json.Marshal(report)
	require.NoError(t, err)
	require.Less(t, len(data), 8<<10)
	var decoded Report
	require.NoError(t, json.Unmarshal(data, &decoded))
	require.Equal(t, report, decoded)
}

func TestLocalSheddingStaysWithinOneRendition(t *testing.T) {
	tracker := NewTracker()
	for now := time.Duration(0); now < 3*controllerTimeout; now += ReportInterval {
		selectedCount := countSelectedJobs(tracker, now, 1, 0)
		if now <= controllerTimeout {
			require.Equal(t, 4, selectedCount)
		} else {
			require.Equal(t, 3, selectedCount)
		}
		tracker.BuildReport(now, 1, Condition{}, newLoad(1, 1000))
	}
}

func TestOnlySlowWorkersExtendTheDeadline(t *testing.T) {
	info := media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: media.TargetDuration, FrameCount: 240}
	outputs, load := media.NewDefaultLadder().Fit(info.Format), scheduler.Load{Costs: scheduler.NewPixelCosts()}
	for ladderSeconds, expected := range map[float64]time.Duration{5: 0, 6.6: 500 * time.Millisecond, 20: job.MaxExtension} {
		tracker := NewTracker()
		load.SlotSpeed = sumWork(load.Costs.EstimateWork(nil, info, outputs)) / ladderSeconds
		tracker.BuildReport(0, 1, Condition{}, load)
		require.InDelta(t, expected, tracker.SelectJobs(0, channel.Channel{ID: 1}, testLadder, info, outputs, false).Extension, float64(time.Millisecond))
	}
}
