package shedding

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
)

// testCluster connects trackers to a controller. A server's backlog is a fluid queue.
type testCluster struct {
	t          *testing.T
	now        time.Duration
	controller *Controller
	servers    []*testServer
	lineMoves  int
}

type testServer struct {
	*Tracker
	id                   cluster.ServerID
	channelCount         int
	workerCount          int // 0 keeps that of newLoad.
	capacity, backlog    float64
	isSilent, isDraining bool
	// maxWork, if not 0, is the admitted work above which the server is saturated.
	maxWork    float64
	bottleneck Bottleneck // Empty means BottleneckCPU.
	delay      time.Duration
	cpuShare   float64
	weight     float64
	slotSpeed  float64
	moves      []Move
}

func newTestCluster(t *testing.T, serverCount, channelsPerServer int) *testCluster {
	c := &testCluster{t: t}
	c.replaceController()
	for index := range serverCount {
		c.servers = append(c.servers, &testServer{Tracker: NewTracker(), id: cluster.ServerID(index + 1), channelCount: channelsPerServer})
	}
	c.setCapacity(1.25)
	c.advance(10 * time.Second)
	require.False(t, c.controller.line.IsActive())
	return c
}

func (c *testCluster) replaceController() {
	var err error
	c.controller, err = NewController(Options{})
	require.NoError(c.t, err)
}

// setCapacity takes a share of each server's demand.
func (c *testCluster) setCapacity(share float64) {
	for _, server := range c.servers {
		server.capacity = share * channelWork * float64(server.channelCount)
	}
}

func (c *testCluster) advance(interval time.Duration) {
	for end := c.now + interval; c.now < end; c.now += ReportInterval {
		previous := c.servers[0].GetLine()
		for serverIndex, server := range c.servers {
			now := c.now + ReportInterval*time.Duration(serverIndex)/time.Duration(len(c.servers))
			for index := 0; index < server.channelCount && c.now%(4*time.Second) == 0; index++ {
				id := index*len(c.servers) + serverIndex
				countSelectedJobs(server.Tracker, now, id, id)
			}
			load := newLoad(server.capacity, server.backlog)
			load.SlotSpeed = cmp.Or(server.slotSpeed, load.SlotSpeed)
			report := server.BuildReport(now, server.id, Condition{Draining: server.isDraining, Weight: server.weight}, load)
			report.Load.WorkerCount = cmp.Or(server.workerCount, report.Load.WorkerCount)
			if server.maxWork > 0 && report.Admitted > server.maxWork {
				report.Bottleneck, report.Delay = cmp.Or(server.bottleneck, BottleneckCPU), server.delay
			}
			report.CPUShare = server.cpuShare
			server.backlog = min(max(0, server.backlog+(report.Admitted+report.SlowWork-server.capacity)*ReportInterval.Seconds()), 3*server.capacity)
			if !server.isSilent {
				directive := c.controller.HandleReport(now, report)
				server.ApplyDirective(directive)
				server.moves = append(server.moves, directive.Moves...)
			}
		}
		if c.servers[0].GetLine() != previous {
			c.lineMoves++
		}
	}
}

func (c *testCluster) getAdmittedShare() float64 {
	status := c.controller.GetStatus()
	return status.Admitted / status.Demand
}

func TestNewControllerRejectsInvalidTuning(t *testing.T) {
	_, err := NewController(Options{Tuning: &Tuning{Utilization: math.NaN()}})
	require.ErrorContains(t, err, "utilization NaN")
}

func TestLineFollowsALossAndItsEndOnSixtyServers(t *testing.T) {
	c := newTestCluster(t, 60, 500)
	c.setCapacity(0.6)
	c.advance(time.Second)
	require.InDelta(t, 0.59, c.getAdmittedShare(), 0.01)
	status := c.controller.GetStatus()
	require.Equal(t, 3, status.Line.FindRendition(testLadder))
	require.InDelta(t, 0.41/0.73, status.ShedShare, 0.02)
	c.advance(21 * time.Second)
	c.setCapacity(1.25)
	c.advance(1500 * time.Millisecond)
	require.False(t, c.controller.line.IsActive())
}

func TestLowestRenditionIsNeverShed(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[0].backlog = 1000
	c.setCapacity(0.001)
	c.advance(2 * time.Second)
	require.Equal(t, 1, countSelectedJobs(c.servers[0].Tracker, c.now, 0, 0))
	require.InDelta(t, 0.02, c.getAdmittedShare(), 1e-6)
}

func TestOscillatingCapacityDoesNotFlapTheLine(t *testing.T) {
	c := newTestCluster(t, 3, 500)
	for cycle := range 12 {
		if cycle == 3 {
			c.lineMoves = 0
		}
		c.setCapacity(0.8)
		c.advance(5 * time.Second)
		c.setCapacity(1.15)
		c.advance(5 * time.Second)
		require.Less(t, c.getAdmittedShare(), 0.92)
	}
	require.LessOrEqual(t, c.lineMoves, 1)
	c.advance(25 * time.Second)
	require.False(t, c.controller.line.IsActive())
}

func TestNoisyCapacityOfThreeWorkersDoesNotFlapTheLine(t *testing.T) {
	c := newTestCluster(t, 1, 100)
	c.servers[0].workerCount = 3
	c.setCapacity(0.6)
	c.advance(25 * time.Second)
	for cycle := range 60 {
		if cycle == 10 {
			c.lineMoves = 0
		}
		c.setCapacity(0.68)
		c.advance(time.Second)
		c.setCapacity(0.52)
		c.advance(time.Second)
	}
	require.LessOrEqual(t, c.lineMoves, 1)
	require.Greater(t, c.getAdmittedShare(), 0.5)
}

func TestBriefDipsOfDemandDoNotFlapTheLineOfANoisyPool(t *testing.T) {
	c := newTestCluster(t, 1, 100)
	server := c.servers[0]
	server.workerCount = 3
	c.advance(2 * time.Second) // The channels' segments arrive at multiples of 4 s.
	for cycle := range 12 {
		if cycle == 4 {
			c.lineMoves = 0
		}
		c.setCapacity(0.65)
		c.advance(time.Second)
		for id := 90; id < 100; id++ {
			server.RemoveChannel(channel.ID(id) << 32)
		}
		c.advance(3 * time.Second)
		c.setCapacity(0.5)
		c.advance(4 * time.Second)
	}
	require.LessOrEqual(t, c.lineMoves, 1)
}

func TestBriefOutageOfAnUnstablePoolDoesNotSetTheBudget(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	for _, share := range []float64{0.6, 0.8, 0.6} {
		c.setCapacity(share)
		c.advance(4 * time.Second)
	}
	c.setCapacity(0.01)
	c.advance(500 * time.Millisecond)
	c.setCapacity(0.6)
	c.advance(12 * time.Second)
	require.Greater(t, c.getAdmittedShare(), 0.35)
}

func TestDipAfterARecoveryDoesNotRepeatTheEarlierShortfall(t *testing.T) {
	for name, shortfall := range map[string][]float64{"stable": {0.4, 0.4, 0.4}, "unstable": {0.4, 0.5, 0.4}} {
		c := newTestCluster(t, 3, 100)
		for _, share := range append(shortfall, 1.25, 0.75) {
			c.setCapacity(share)
			c.advance(8 * time.Second)
		}
		require.InDelta(t, 0.75, c.getAdmittedShare(), 0.1, name)
	}
}

func TestSuccessorContinuesFromTheServersLine(t *testing.T) {
	c := newTestCluster(t, 3, 500)
	c.setCapacity(0.5)
	c.advance(30 * time.Second)
	expected := c.getAdmittedShare()
	c.replaceController()
	for range 40 {
		c.advance(ReportInterval)
		require.InDelta(t, expected, c.getAdmittedShare(), 0.01)
	}
}

func TestLineHoldsWhileAFailedServersWorkersReconnect(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[2].isSilent = true
	c.advance(1500 * time.Millisecond)
	c.servers[0].channelCount, c.servers[1].channelCount = 150, 150
	c.advance(3 * time.Second)
	c.setCapacity(1.25)
	c.advance(5 * time.Second)
	require.Zero(t, c.lineMoves)
}

func TestLineHoldsWhileADrainingServersWorkersReconnect(t *testing.T) {
	for _, isController := range []bool{false, true} {
		c := newTestCluster(t, 3, 100)
		if isController {
			c.replaceController()
		}
		c.servers[2].isDraining, c.servers[2].capacity = true, 0
		c.servers[0].backlog, c.servers[1].backlog = c.servers[0].capacity, c.servers[1].capacity
		c.advance(3 * time.Second)
		require.Zero(t, c.lineMoves, "isController %t", isController)

		c.servers[0].backlog, c.servers[1].backlog = c.servers[0].capacity, c.servers[1].capacity
		c.advance(2 * time.Second)
		require.True(t, c.controller.line.IsActive(), "the workers have not returned, so the hold must end")
	}
}

func TestNewControllerMovesWorkersWhileTheLineHolds(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.replaceController()
	c.servers[2].isDraining, c.servers[2].capacity = true, 0
	c.servers[0].capacity, c.servers[1].capacity = 3*c.servers[0].capacity, 0
	c.advance(1500 * time.Millisecond)
	require.NotEmpty(t, c.servers[0].moves)
}

func TestWorkersMoveTowardDemand(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	require.Empty(t, c.servers[0].moves)
	c.servers[0].capacity += 3000
	c.advance(time.Second)
	require.Equal(t, []Move{{To: 2, Capacity: 1000}, {To: 3, Capacity: 1000}}, c.servers[0].moves)
	require.Empty(t, c.servers[2].moves)
}

func TestDrainingServerGivesAwayAllWorkers(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[0].isDraining = true
	c.advance(time.Second)
	moves := c.servers[0].moves
	require.Len(t, moves, 2)
	require.GreaterOrEqual(t, moves[0].Capacity+moves[1].Capacity, c.servers[0].capacity)
}

func TestServerWithJobsAndNoWorkerGetsOne(t *testing.T) {
	controller, err := NewController(Options{})
	require.NoError(t, err)
	rich, starved := Report{Server: 1, Load: newLoad(1000, 0), Admitted: 900}, Report{Server: 2, Admitted: 1}
	rich.Load.WorkerCount, starved.Load.QueuedJobCount = 2, 1
	var moves []Move
	for now := time.Duration(0); now < 1500*time.Millisecond; now += ReportInterval {
		controller.HandleReport(now, starved)
		moves = append(moves, controller.HandleReport(now, rich).Moves...)
	}
	require.Equal(t, []Move{{To: 2, Capacity: 500}}, moves)
}

func TestReversedRestoreIsNotRepeatedAtOnce(t *testing.T) {
	c := newTestCluster(t, 3, 30)
	c.setCapacity(0.3)
	c.advance(25 * time.Second)
	c.setCapacity(0.9)
	c.advance(time.Second)
	require.Greater(t, c.getAdmittedShare(), 0.5)
	c.servers[0].backlog = c.servers[0].capacity
	c.setCapacity(0.3)
	c.advance(time.Second)
	require.Less(t, c.getAdmittedShare(), 0.35)
	c.setCapacity(2)
	c.advance(reversalHold / 2)
	require.Less(t, c.getAdmittedShare(), 0.35)
	c.advance(reversalHold)
	require.False(t, c.controller.line.IsActive())
}

func TestGainAfterALongLossIsUsedAtOnce(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.setCapacity(0.8)
	c.advance(10 * time.Second)
	c.setCapacity(1.15)
	c.advance(1500 * time.Millisecond)
	require.False(t, c.controller.line.IsActive())
}

func TestLineIsRestoredSoonAfterTheLastSwing(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	for range 4 {
		c.setCapacity(1.15)
		c.advance(5 * time.Second)
		c.setCapacity(0.8)
		c.advance(5 * time.Second)
	}
	c.setCapacity(1.15)
	c.advance(10 * time.Second)
	require.False(t, c.controller.line.IsActive())
}

func TestLossLongAfterAGainIsNoSwing(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	for _, share := range []float64{0.55, 0.55, 0.75, 0.55} {
		c.setCapacity(share)
		c.advance(12 * time.Second)
	}
	require.False(t, c.controller.budget.stability.isUnstable(c.now))
}

func TestServerThatReceivesShardsGetsWorkersAheadOfThem(t *testing.T) {
	controller, err := NewController(Options{})
	require.NoError(t, err)
	var movedCapacity float64
	newReport := func(id cluster.ServerID, demand float64) Report {
		load := newLoad(demand, 0)
		load.WorkerCount, load.UsableSlotCount = int(demand), int(demand)
		return Report{Server: id, Load: load, Demand: demand, Admitted: demand}
	}
	// The second server's demand grows by 40 per second, and its capacity keeps up with it.
	for now := time.Duration(0); now < 3*time.Second; now += ReportInterval {
		demand := 100 + 40*now.Seconds()
		controller.HandleReport(now, newReport(2, demand))
		for _, move := range controller.HandleReport(now, newReport(1, 1000-demand)).Moves {
			movedCapacity = move.Capacity
		}
	}
	require.InDelta(t, 120, movedCapacity, 40, "expected the growth of 2 to 4 s")
}

func TestServerWithoutShardsGetsAFirstWorkerOfAFullLargePool(t *testing.T) {
	controller, err := NewController(Options{})
	require.NoError(t, err)
	var moves []Move
	for now := time.Duration(0); now < time.Second; now += ReportInterval {
		controller.HandleReport(now, Report{Server: 2})
		moves = append(moves, controller.HandleReport(now, Report{Server: 1, Load: newLoad(1000, 0), Demand: 1000, Admitted: 1000}).Moves...)
	}
	require.Equal(t, []Move{{To: 2, Capacity: 1}}, moves)
}

// Channels disagree on the shed order for as long as the line keeps crossing renditions.
func TestLineRestsBeforeItCrossesARenditionAgain(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[0].backlog = c.servers[0].capacity
	c.setCapacity(0.05)
	c.advance(2 * ReportInterval)
	rendition := c.controller.line.FindRendition(testLadder)
	require.Equal(t, 1, rendition)
	c.setCapacity(1.25)
	c.advance(2 * ReportInterval)
	require.Equal(t, rendition, c.controller.line.FindRendition(testLadder))
	c.advance(time.Second)
	require.False(t, c.controller.line.IsActive())
}
