package shedding

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// poolFixture reports worker counts by server index. A negative count is a failed server.
type poolFixture struct {
	controller     *Controller
	now            time.Duration
	directives     [3]Directive
	slotsPerWorker int
	weights        [3]float64
}

func newPoolFixture(t *testing.T) *poolFixture {
	controller, err := NewController(Options{})
	require.NoError(t, err)
	return &poolFixture{controller: controller, slotsPerWorker: 64}
}

func (f *poolFixture) reportWorkers(interval time.Duration, workerCounts ...int) (delegate cluster.ServerID) {
	for end := f.now + interval; f.now < end; f.now += ReportInterval {
		for index, workerCount := range workerCounts {
			if workerCount >= 0 {
				report := Report{Server: cluster.ServerID(index + 1), ChannelCount: 1, Scheduler: f.directives[index].Scheduler}
				report.Weight = f.weights[index]
				report.Load.WorkerCount, report.Load.SlotCount = workerCount, workerCount*f.slotsPerWorker
				f.directives[index] = f.controller.HandleReport(f.now, report)
				delegate = f.directives[index].Scheduler.Server
			}
		}
	}
	return delegate
}

func TestSmallPoolMovesToOneDelegate(t *testing.T) {
	f := newPoolFixture(t)
	require.EqualValues(t, 2, f.reportWorkers(time.Second, 1, 2, 0))
	require.Equal(t, []Move{{To: 2, Capacity: math.MaxFloat32}}, f.directives[0].Moves)
	require.Empty(t, f.directives[1].Moves)
	require.EqualValues(t, 2, f.reportWorkers(time.Second, 3, 1, 0), "a larger server does not replace the delegate")
	require.EqualValues(t, 2, f.reportWorkers(time.Second, 0, 0, 0), "without workers there is no better one")
	require.EqualValues(t, 3, f.reportWorkers(time.Second, 0, 0, 1), "the delegate follows the only worker")
	require.EqualValues(t, 1, f.reportWorkers(2*time.Second, 1, 0, -1), "a failed delegate is replaced")
}

func TestSuccessorWithALowWeightKeepsThePoolDuringTheFailover(t *testing.T) {
	f := newPoolFixture(t)
	f.weights[1] = 0.3
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 1, 0, 0))
	f.reportWorkers(serverTimeout+ReportInterval, -1, 1, 0)
	for range (failoverHold - time.Second) / ReportInterval {
		require.EqualValues(t, 2, f.reportWorkers(ReportInterval, -1, 1, 0))
	}
	require.EqualValues(t, 3, f.reportWorkers(time.Second+ReportInterval, -1, 1, 0))
}

func TestDelegationEndsWithHysteresis(t *testing.T) {
	f := newPoolFixture(t)
	require.Zero(t, f.reportWorkers(time.Second, 4, 4, 4))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 4, 4, 3))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 11, 0, 0))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 23, 0, 0))
	require.Zero(t, f.reportWorkers(ReportInterval, 23, 1000, 0))
	require.Empty(t, f.directives[1].Moves)
}

func TestPoolOfFewSlotsIsDelegatedUpToMoreWorkers(t *testing.T) {
	f := newPoolFixture(t)
	f.slotsPerWorker = 8
	require.Zero(t, f.reportWorkers(time.Second, 14, 13, 13))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 13, 13, 13))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 39, 0, 0))
	require.EqualValues(t, 1, f.reportWorkers(time.Second, 79, 0, 0))
	require.Zero(t, f.reportWorkers(ReportInterval, 80, 0, 0))
}

func TestConnectingPoolIsNotDelegated(t *testing.T) {
	f := newPoolFixture(t)
	require.Zero(t, f.reportWorkers(5*time.Second, 0, 0, 0))
	require.Zero(t, f.reportWorkers(ReportInterval, 3, 0, 0))
}

func TestSuccessorKeepsTheDelegate(t *testing.T) {
	f := newPoolFixture(t)
	require.EqualValues(t, 3, f.reportWorkers(time.Second, 0, 0, 1))
	f.controller = newPoolFixture(t).controller
	for range 8 {
		f.reportWorkers(ReportInterval, 2, 0, 1)
		require.EqualValues(t, 3, f.directives[0].Scheduler.Server)
	}
}

func TestSuccessorKeepsTheDelegateWhicheverServerReportsFirst(t *testing.T) {
	for name, firstWorkerCounts := range map[string][]int{"delegate": {-1, 12, -1}, "restarted server": {0, -1, -1}} {
		t.Run(name, func(t *testing.T) {
			f := newPoolFixture(t)
			require.EqualValues(t, 2, f.reportWorkers(time.Second, 0, 3, 0))
			require.EqualValues(t, 2, f.reportWorkers(time.Second, 0, 12, 0))
			f.controller, f.directives[0] = newPoolFixture(t).controller, Directive{}
			f.reportWorkers(ReportInterval, firstWorkerCounts...)
			for range 8 {
				require.EqualValues(t, 2, f.reportWorkers(ReportInterval, 0, 12, 0))
			}
			require.EqualValues(t, 2, f.directives[0].Scheduler.Server)
		})
	}
}

func TestOutdatedDelegateMovesNoWorkerOfALargePool(t *testing.T) {
	f := newPoolFixture(t)
	f.directives[0].Scheduler = Assignment{Server: 1, IsSole: true}
	for range 8 {
		require.Zero(t, f.reportWorkers(ReportInterval, 5, 1000, 1000))
		require.Empty(t, f.directives[1].Moves)
	}
	require.Zero(t, f.directives[0].Scheduler.Server)
}

// reportSites runs a pool whose sites have one worker per slot. Each site is at the delegate if it can reach that, and
// otherwise at the first server that it can. It returns each new delegate.
func (f *poolFixture) reportSites(interval time.Duration, queuedJobCount int, sites map[int][]cluster.ServerID) (delegates []cluster.ServerID) {
	for end := f.now + interval; f.now < end; f.now += ReportInterval {
		delegate := f.directives[0].Scheduler
		for index := range f.directives {
			report := Report{Server: cluster.ServerID(index + 1), ChannelCount: 1, Scheduler: delegate}
			report.Load.QueuedJobCount, report.Load.Unreachable = queuedJobCount, map[cluster.ServerID]int{}
			for slotCount, reachable := range sites {
				if isReachable := slices.Contains(reachable, delegate.Server); isReachable && report.Server == delegate.Server {
					report.Load.WorkerCount += slotCount
				} else if !isReachable && report.Server == reachable[0] {
					report.Load.WorkerCount += slotCount
					report.Load.Unreachable[delegate.Server] += slotCount
				}
			}
			f.directives[index] = f.controller.HandleReport(f.now, report)
		}
		if next := f.directives[0].Scheduler.Server; next != delegate.Server {
			delegates = append(delegates, next)
		}
	}
	return delegates
}

func TestDelegateSettlesWhereTheMostSlotsReachIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		queuedJobCount int
		sites          map[int][]cluster.ServerID
		expected       []cluster.ServerID
	}{
		"all reach another":   {1, map[int][]cluster.ServerID{4: {2, 3}, 1: {1, 2, 3}}, []cluster.ServerID{2}},
		"all reach the third": {1, map[int][]cluster.ServerID{4: {2, 3}, 1: {1, 3}}, []cluster.ServerID{2, 3}},
		"no server suits all": {1, map[int][]cluster.ServerID{1: {2, 3}, 4: {1}}, []cluster.ServerID{2, 3, 1}},
		"no work waits":       {0, map[int][]cluster.ServerID{4: {2, 3}, 1: {1}}, nil},
	} {
		f := newPoolFixture(t)
		require.EqualValues(t, 1, f.reportWorkers(time.Second, 5, 0, 0))
		require.Equal(t, testCase.expected, f.reportSites(5*time.Minute, testCase.queuedJobCount, testCase.sites), name)
	}
}
