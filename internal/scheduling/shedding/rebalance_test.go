package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

const workerCapacity = 100.0

// moveFixture repeats its reports, which no move changes.
type moveFixture struct {
	controller *Controller
	now        time.Duration
	reports    []Report
}

// newMoveFixture returns servers with the given worker counts, whose demand is 80% of their capacity.
func newMoveFixture(t *testing.T, workerCounts ...int) *moveFixture {
	f := &moveFixture{controller: newPoolFixture(t).controller, reports: make([]Report, len(workerCounts))}
	for index, workerCount := range workerCounts {
		f.reports[index] = Report{Server: cluster.ServerID(index + 1), ChannelCount: workerCount, Admitted: 0.8 * workerCapacity * float64(workerCount)}
		f.setWorkerCount(index, workerCount)
	}
	f.collectMoves(5 * time.Second)
	return f
}

func (f *moveFixture) setWorkerCount(index, workerCount int) {
	f.reports[index].Load.WorkerCount, f.reports[index].Load.Capacity = workerCount, workerCapacity*float64(workerCount)
	f.reports[index].Load.SlotCount = 64 * workerCount // Too many for a delegate.
}

// collectMoves returns the capacity that is moved to each server.
func (f *moveFixture) collectMoves(interval time.Duration) map[cluster.ServerID]float64 {
	capacities := map[cluster.ServerID]float64{}
	for end := f.now + interval; f.now < end; f.now += ReportInterval {
		for _, report := range f.reports {
			for _, move := range f.controller.HandleReport(f.now, report).Moves {
				capacities[move.To] += move.Capacity
			}
		}
	}
	return capacities
}

func TestServerWithoutWorkersGetsASchedulerAndOneWorkerAtOnce(t *testing.T) {
	for name, postponeRebalancing := range map[string]func(*moveFixture){
		"recent move":   func(f *moveFixture) { f.controller.nextRebalanceAt = f.now + rebalanceInterval },
		"supply change": func(f *moveFixture) { f.reports[0].Load.Capacity *= 1.2 },
		"unapplied line": func(f *moveFixture) {
			f.reports[0].Line = Line{Action: ActionShed, PixelRate: testRates[3], Rank: getTopRank(false)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t, 4, 4, 4)
			f.setWorkerCount(0, 12)
			f.setWorkerCount(1, 0)
			f.setWorkerCount(2, 0)
			postponeRebalancing(f)
			capacities := f.collectMoves(2 * ReportInterval)
			for _, report := range f.reports[1:] {
				require.InDelta(t, workerCapacity, capacities[report.Server], workerCapacity/4)
				require.EqualValues(t, 1, f.controller.HandleReport(f.now, report).Scheduler.Server)
			}
			require.Empty(t, f.collectMoves(time.Second), "the moves are not repeated while the workers may be on their way")
		})
	}
}

func TestServerGetsItsShareAndItsJobsAfterItsFirstWorker(t *testing.T) {
	f := newMoveFixture(t, 10, 10, 10)
	f.setWorkerCount(0, 20)
	f.setWorkerCount(1, 0)
	require.Equal(t, map[cluster.ServerID]float64{2: 7 * workerCapacity}, f.collectMoves(10*time.Second), "one worker per attempt")
	f.setWorkerCount(0, 19)
	f.setWorkerCount(1, 1)
	require.InDelta(t, 9*workerCapacity, f.collectMoves(rebalanceInterval)[2], 1)
	require.EqualValues(t, 1, f.controller.HandleReport(f.now, f.reports[1]).Scheduler.Server)
	f.reports[0].Load.Outgoing = map[cluster.ServerID]float64{2: 9 * workerCapacity}
	f.collectMoves(2 * ReportInterval)
	require.Zero(t, f.controller.HandleReport(f.now, f.reports[1]).Scheduler)
}

func TestWeakServerSchedulesNoOtherServersJobs(t *testing.T) {
	f := newMoveFixture(t, 10, 10, 12)
	f.reports[2].Weight = 0.4
	f.collectMoves(ReportInterval)
	f.setWorkerCount(0, 0)
	f.collectMoves(2 * ReportInterval)
	require.EqualValues(t, 2, f.controller.HandleReport(f.now, f.reports[0]).Scheduler.Server)

	f = newMoveFixture(t, 0, 0, 3)
	require.EqualValues(t, 3, f.controller.soleScheduler)
	f.reports[0].Weight, f.reports[2].Weight = 0.9, 0.4
	f.collectMoves(2 * ReportInterval)
	require.EqualValues(t, 2, f.controller.soleScheduler)
}

func TestNewOwnerGetsAWorkerBeforeItCountsDemand(t *testing.T) {
	f := newMoveFixture(t, 0, 6, 6)
	f.controller.nextRebalanceAt = f.now + rebalanceInterval
	f.reports[0].Load.QueuedJobCount = 1
	require.InDelta(t, workerCapacity, f.collectMoves(2 * ReportInterval)[1], 1e-6)
}

func TestServerWithDemandKeepsItsLastWorker(t *testing.T) {
	for workerCount, expectedCapacity := range map[int]float64{1: 0, 2: workerCapacity} {
		f := newMoveFixture(t, workerCount, 12)
		f.reports[0].Admitted, f.reports[1].Admitted = 1, 14*workerCapacity
		require.InDelta(t, expectedCapacity, f.collectMoves(2 * time.Second)[2], 1e-6, "workerCount %d", workerCount)
	}
}

func TestOverloadedServerDoesNotAttractTheOthersWorkers(t *testing.T) {
	const workerCount = 2000
	f := newMoveFixture(t, workerCount, workerCount, workerCount, workerCount)
	counts := []int{workerCount, workerCount, workerCount, workerCount}
	for range 60 {
		for index, count := range counts {
			f.setWorkerCount(index, count)
			f.reports[index].Load.UsableSlotCount = count
		}
		// Its workers deliver a tenth of what they would elsewhere, and it misses the rest.
		f.reports[0].Load.Capacity /= 10
		f.reports[0].Load.MissedWork += f.reports[0].Admitted / 4
		for index, report := range f.reports {
			report.Line = f.controller.line
			for _, move := range f.controller.HandleReport(f.now, report).Moves {
				movedCount := int(move.Capacity / report.Load.Capacity * float64(report.Load.WorkerCount))
				counts[index] -= movedCount
				counts[move.To-1] += movedCount
			}
		}
		f.now += ReportInterval
	}
	require.GreaterOrEqual(t, counts[0], workerCount)
	require.Less(t, counts[0], workerCount*3/2)
}

func TestOnlyWorkerStaysUntilItsServerIsTheDelegate(t *testing.T) {
	f := newMoveFixture(t, 0, 0, 0)
	for index := range f.reports {
		f.reports[index].ChannelCount, f.reports[index].Load.QueuedJobCount = 1, 1
	}
	f.setWorkerCount(1, 1)
	require.Empty(t, f.collectMoves(3*time.Second))
	require.EqualValues(t, 2, f.controller.soleScheduler)
}
