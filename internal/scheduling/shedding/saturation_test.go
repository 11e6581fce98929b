package shedding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

func TestLineFollowsOneSaturatedServerThatKeepsItsShards(t *testing.T) {
	c := newTestCluster(t, 6, 100)
	c.servers[3].maxWork = 1
	c.advance(localShedDuration)
	require.False(t, c.controller.line.IsActive())
	c.advance(2*time.Second - localShedDuration)
	require.True(t, c.servers[5].GetLine().IsActive())
	require.Equal(t, BottleneckCPU, c.controller.GetStatus().Bottleneck)
}

func TestSaturatedServerShedsAtOnceFromTheTopAndOnlyBriefly(t *testing.T) {
	tracker, protected := NewTracker(), channel.Channel{ID: 1, Protected: true}
	var counts []int
	for now := time.Duration(0); now < 2*saturationHold; now += ReportInterval {
		require.Equal(t, 4, tracker.SelectJobs(now, protected, testLadder, testInfo, testOutputs, false).Count)
		for id := 2; id < 100; id++ {
			countSelectedJobs(tracker, now, id, id)
		}
		condition := Condition{Saturation: Saturation{Bottleneck: BottleneckWrites}}
		if now == time.Second*3 { // The signal comes and goes.
			condition = Condition{}
		}
		require.Zero(t, tracker.BuildReport(now, 1, condition, newLoad(1e6, 0)).Line)
		tracker.ApplyDirective(Directive{})
		counts = append(counts, countSelectedJobs(tracker, now, 2, 2))
		require.Equal(t, counts[len(counts)-1], tracker.CountSelectedJobs(channel.Channel{ID: 2, Viewers: 2}, testLadder))
		require.Equal(t, 4, tracker.CountSelectedJobs(protected, testLadder))
	}
	require.Equal(t, []int{3, 2, 1, 4}, slices.Compact(slices.Clone(counts)))
	require.EqualValues(t, localShedDuration/ReportInterval, slices.Index(counts, 4))
}

func TestLadderReturnsWithin30SecondsOfEverySaturation(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	for _, recoveryTime := range []time.Duration{17 * time.Second, 25 * time.Second} {
		c.servers[0].maxWork, c.servers[1].maxWork = 1, 1
		c.advance(20 * time.Second)
		require.Less(t, c.getAdmittedShare(), 0.03)
		c.servers[0].maxWork, c.servers[1].maxWork = 0, 0
		c.advance(recoveryTime)
		require.False(t, c.controller.line.IsActive())
		require.Empty(t, c.controller.GetStatus().Bottleneck)
	}
}

func TestLineFollowsSaturatedServersButNotOneThatGivesShardsAway(t *testing.T) {
	const channelCount, carriedShare = 100, 0.4
	c := newTestCluster(t, 3, channelCount)
	c.servers[0].maxWork, c.servers[0].weight = carriedShare*channelWork*channelCount, 0.5
	c.advance(10 * time.Second)
	require.False(t, c.controller.line.IsActive())

	c.servers[1].maxWork = c.servers[0].maxWork
	c.advance(3 * time.Second)
	for range 60 {
		require.InDelta(t, carriedShare-0.05, c.getAdmittedShare(), 0.11)
		require.True(t, c.controller.saturation.isActive)
		c.advance(time.Second)
	}

	c.servers[1].maxWork = 0
	c.advance(saturationHold + saturationRecovery)
	require.False(t, c.controller.line.IsActive())
	require.False(t, c.controller.saturation.isActive)
}

func TestSaturationShedsWhileAFailedServerHoldsTheLine(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[2].isSilent = true
	c.advance(serverTimeout + ReportInterval)
	c.servers[0].maxWork = 1
	c.advance(time.Second)
	require.False(t, c.controller.line.IsActive())
	c.servers[1].maxWork = 1
	c.advance(time.Second)
	require.Less(t, c.getAdmittedShare(), 0.7)
}

func TestSaturationLimitSurvivesAChangeOfController(t *testing.T) {
	const channelCount, carriedShare = 100, 0.4
	c := newTestCluster(t, 3, channelCount)
	for _, server := range c.servers {
		server.maxWork = carriedShare * channelWork * channelCount
	}
	c.advance(5 * time.Second)
	var err error
	c.controller, err = NewController(Options{IsSaturated: true, Bottleneck: BottleneckCPU})
	require.NoError(t, err)
	for range time.Minute / ReportInterval {
		c.advance(ReportInterval)
		require.InDelta(t, carriedShare-0.05, c.getAdmittedShare(), 0.11)
		require.NotEqual(t, BottleneckWrites, c.controller.GetStatus().Bottleneck)
	}
	for _, server := range c.servers {
		server.maxWork = 0
	}
	c.advance(saturationHold + saturationRecovery)
	require.False(t, c.controller.line.IsActive())
}

func TestLineReachesTheLowestRenditionWithinTwoSecondsOfSaturation(t *testing.T) {
	for delay, duration := range map[time.Duration]time.Duration{time.Second / 2: 7 * ReportInterval, time.Second: 4 * ReportInterval} {
		c := newTestCluster(t, 3, 100)
		c.servers[0].maxWork, c.servers[1].maxWork, c.servers[0].delay = 1, 1, delay
		c.advance(duration + ReportInterval)
		require.Less(t, c.getAdmittedShare(), 0.03, delay)
	}
}

func TestStepsForLinksFollowTheShareOfSaturatedServers(t *testing.T) {
	for _, test := range []struct {
		bottleneck                  Bottleneck
		serverCount, saturatedCount int
		minShare, maxShare          float64 // Of the work that is admitted after 3 s.
	}{
		{BottleneckWrites, 20, 1, 0.8, 0.97},
		{BottleneckWrites, 20, 10, 0.1, 0.6},
		{BottleneckWrites, 20, 15, 0, 0.03},
		{BottleneckWrites, 3, 2, 0, 0.03},
		{BottleneckCPU, 20, 1, 0, 0.03},
	} {
		c := newTestCluster(t, test.serverCount, 20)
		for _, server := range c.servers[:test.saturatedCount] {
			server.maxWork, server.bottleneck, server.delay = 1e-9, test.bottleneck, time.Second
		}
		c.advance(3 * time.Second)
		require.GreaterOrEqual(t, c.getAdmittedShare(), test.minShare, test)
		require.LessOrEqual(t, c.getAdmittedShare(), test.maxShare, test)
		c.advance(9 * time.Second)
		require.Less(t, c.getAdmittedShare(), 0.03, test)
	}
}

func TestLineFollowsAServerWhoseSaturationComesAndGoes(t *testing.T) {
	c := newTestCluster(t, 6, 100)
	for _, maxWork := range []float64{1, 0, 1} {
		c.servers[3].maxWork = maxWork
		c.advance(time.Second)
	}
	require.True(t, c.controller.line.IsActive())
}

func TestSpareCPUTimeRestoresTheLadderWithoutAHold(t *testing.T) {
	for cpuShare, expected := range map[float64]bool{0.4: true, 0.95: false, 0: false} {
		c := newTestCluster(t, 3, 100)
		for _, server := range c.servers {
			server.maxWork, server.cpuShare = 1, 0.4
		}
		c.advance(3 * time.Second)
		for _, server := range c.servers {
			server.maxWork = 0
		}
		c.servers[2].cpuShare = cpuShare
		c.advance(4 * time.Second)
		require.Equal(t, expected, !c.controller.line.IsActive(), cpuShare)
	}
}

func TestSaturationLimitKeepsTheRestoreDelay(t *testing.T) {
	limit := saturationLimit{isActive: true, limit: 1}
	require.Equal(t, time.Second, limit.limitBudget(budgetRange{restoreDelay: time.Second}).restoreDelay)
}

// Every 10 s another of 48 servers is saturated for 2 s. See journal/bugs/brief-saturations-shed-the-whole-cluster.md.
func TestBriefSaturationsOfSingleServersKeepHalfOfTheWork(t *testing.T) {
	c := newTestCluster(t, 48, 21)
	for index, server := range c.servers[:6] {
		server.maxWork, server.bottleneck, server.delay = 1, BottleneckWrites, 300*time.Millisecond
		c.advance(2 * time.Second)
		server.maxWork = 0
		c.advance(8 * time.Second)
		share := c.getAdmittedShare()
		require.GreaterOrEqual(t, share, 0.5, "admitted share is %.2f after %d saturations", share, index+1)
	}
}
