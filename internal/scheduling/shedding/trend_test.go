package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// forecastTarget gives a budget a steady capacity of 100, and then the totals of change for 4 s.
func forecastTarget(change func(total *totals, seconds float64)) (target float64) {
	const changeAt = time.Minute
	budget := newBudgetState(NewDefaultTuning())
	for now := time.Duration(0); now <= changeAt+4*time.Second; now += ReportInterval {
		total := totals{capacity: 100, busyCapacity: 100, workerCount: 100, busyWorkerCount: 100, admitted: 100, demand: 300}
		if now > changeAt {
			change(&total, (now - changeAt).Seconds())
		}
		target = budget.computeBudget(now, 0, total, true).target
	}
	return target
}

func TestBudgetAnticipatesOnlyASustainedChange(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(total *totals, seconds float64)
		expected float64
	}{
		"workers leave": {change: func(t *totals, seconds float64) { t.capacity, t.lossRate = 100-5*seconds, 0.06 }, expected: 65.5},
		"workers join":  {change: func(t *totals, seconds float64) { t.unprovenCapacity = 5 * seconds }, expected: 131},
		"one loss":      {change: func(t *totals, _ float64) { t.capacity = 80 }, expected: 80},
		"late expiries": {change: func(t *totals, _ float64) { t.capacity, t.lossRate = 80, 0.1 }, expected: 80},
		"hosts slow":    {change: func(t *totals, seconds float64) { t.capacity = 100 - 10*seconds }, expected: 60},
		"one gain":      {change: func(t *totals, _ float64) { t.unprovenCapacity = 100 }, expected: 200},
		"brief gain":    {change: func(t *totals, _ float64) { t.unprovenCapacity = 3 }, expected: 100},
		"churn":         {change: func(t *totals, _ float64) { t.lossRate = 0.015 }, expected: 100},
		"workers of a silent server": {
			change: func(t *totals, _ float64) { t.unprovenCapacity, t.hasOverdueReport = 30, true }, expected: 100,
		},
	} {
		require.InDelta(t, test.expected, forecastTarget(test.change), 1, name)
	}
}

func TestHoldShedsOnlyIfMostServersLoseWorkers(t *testing.T) {
	for losingCount, expectsShed := range []bool{false, false, true} {
		var p projection
		servers := []*serverState{{Report: Report{Server: 1}}, {Report: Report{Server: 2}}}
		total := totals{capacity: 100, admitted: 100, demand: 100}
		p.computeBudget(servers, total)
		for _, server := range servers[:losingCount] {
			server.Load.Losses = scheduler.Losses{Total: 0.4}
		}
		budget := p.computeBudget(servers, total)
		require.Equal(t, expectsShed, total.admitted > budget.shedAbove, "%d servers lose workers", losingCount)
		require.Zero(t, budget.restoreBelow)
	}
}

func TestSustainedRateBoundsTheBacklogOfADip(t *testing.T) {
	h := history{retention: time.Minute}
	for now := time.Duration(0); now < 20*time.Second; now += ReportInterval {
		h.addSample(now, map[bool]float64{true: 120, false: 80}[now%(10*time.Second) < 5*time.Second])
	}
	require.InDelta(t, 80/(1-0.5/5), h.findSustainedRate(0, 500*time.Millisecond), 0.5)
	require.InDelta(t, 100, h.findSustainedRate(0, time.Minute), 0.5, "the mean is the limit")
}
