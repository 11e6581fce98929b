package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

func runWithEfforts(t *testing.T, name string, load, zipf float64) *report.Report {
	loaded, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	loaded.Load, loaded.Viewers.Zipf = load, zipf
	for index := range loaded.Events {
		*loaded.Events[index].At += scenario.Duration(time.Minute)
	}
	plan, err := scenario.Expand(loaded, scenario.Options{Scale: 0.04})
	require.NoError(t, err)
	parameters := NewDefaultParameters()
	parameters.Model.EconomyCost, parameters.Model.SlowCost = 0.75, 2.2
	result := runPlan(t, plan, Options{Parameters: parameters})
	require.Empty(t, result.Violations)
	require.Zero(t, result.Renditions["160p30"].Missed)
	return result
}

func TestCoresGoWhereTheViewersAre(t *testing.T) {
	for _, zipf := range []float64{1.1, 1.4} {
		t.Run(fmt.Sprint("zipf ", zipf), func(t *testing.T) {
			t.Parallel()
			idle := runWithEfforts(t, "steady", 0.6, zipf)
			require.Greater(t, idle.Efforts.Slow.Viewers, 0.6)
			require.Less(t, idle.Efforts.Slow.Segments, 0.3)
			require.Less(t, idle.Efforts.ChangesPerMinute, 0.05)
			require.Less(t, idle.MissedShare, 0.0005)

			short := runWithEfforts(t, "steady", 1.05, zipf)
			require.Zero(t, short.Efforts.Slow.Segments)
			require.Greater(t, short.Efforts.Economy.Segments, 0.2)
			require.Less(t, short.Efforts.Economy.Viewers, short.Efforts.Economy.Segments/2)
		})
	}
}

func TestSlowEffortDoesNotWorsenALossOfWorkers(t *testing.T) {
	t.Parallel()
	result := runWithEfforts(t, "preempt-half", 0.6, 1.1)
	require.Positive(t, result.Efforts.Slow.Segments)
	require.Less(t, result.MissedShare, 0.004)
}
