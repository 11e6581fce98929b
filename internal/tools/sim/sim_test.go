package sim

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

func loadPlan(t testing.TB, name string, scale float64, duration time.Duration) *scenario.Plan {
	return expandScenario(t, name, scenario.Options{Scale: scale, Duration: duration})
}

func expandScenario(t testing.TB, name string, options scenario.Options) *scenario.Plan {
	loaded, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	plan, err := scenario.Expand(loaded, options)
	require.NoError(t, err)
	return plan
}

func runPlan(t *testing.T, plan *scenario.Plan, options Options) *report.Report {
	result, err := Run(t.Context(), plan, options)
	require.NoError(t, err)
	return result
}

func TestScenariosMeetTheirTargetsAtSmallScale(t *testing.T) {
	for _, target := range []struct {
		name                             string
		minCapacityShare, maxMissedShare float64
	}{
		{"steady", 0.995, 0.0005}, {"preempt-800", 0.92, 0.001}, {"preempt-half", 0.90, 0.004}, {"preempt-most", 0.85, 0.016},
		{"lease-storm", 0.88, 0.008}, {"noisy-capacity", 0.83, 0.005}, {"decline", 0.84, 0.018}, {"zombies", 0.95, 0.001},
		{"slow-hosts", 0.97, 0.002},
	} {
		t.Run(target.name, func(t *testing.T) {
			t.Parallel()
			result := runPlan(t, loadPlan(t, target.name, 0.04, 0), Options{})
			require.Empty(t, result.Violations)
			require.GreaterOrEqual(t, result.CapacityShare, target.minCapacityShare)
			require.LessOrEqual(t, result.MissedShare, target.maxMissedShare)
			require.LessOrEqual(t, result.AppendIntervalMsMax, int64(8000))
			if target.name != "decline" {
				require.LessOrEqual(t, result.InversionShare, 0.002)
				require.Zero(t, result.Renditions["160p30"].Missed)
			}
		})
	}
}

func TestModelHasTheServersCommitInterval(t *testing.T) {
	require.Equal(t, config.NewDefault().CommitInterval, NewDefaultParameters().Model.CommitInterval)
}

func TestRunWithServerFaultsIsDeterministic(t *testing.T) {
	plan := loadPlan(t, "server-faults", 0.02, 0)
	first := runPlan(t, plan, Options{})
	require.Equal(t, first, runPlan(t, plan, Options{}))
	require.Greater(t, first.CapacityShare, 0.99)
}

func TestUnequalEncodeCostsNeedCostLearning(t *testing.T) {
	plan, parameters := loadPlan(t, "preempt-half", 0.04, 2*time.Minute), NewDefaultParameters()
	require.NoError(t, parameters.SetValue("model.encode_costs=[1.1, 2.2, 2.7, 6.1]"))
	learned := runPlan(t, plan, Options{Parameters: parameters})
	require.NoError(t, parameters.SetValue("scheduler.cost_learning=false"))
	assumed := runPlan(t, plan, Options{Parameters: parameters})
	require.Greater(t, learned.CapacityShare, max(0.9, assumed.CapacityShare))
}

var seedCount = flag.Int64("sim.seeds", 3, "number of seeds, from 1, for the tests that use several")

func runWithSeeds(t *testing.T, name string, scale float64, check func(*testing.T, *scenario.Plan)) {
	for index := range *seedCount {
		t.Run(fmt.Sprint("seed ", index+1), func(t *testing.T) {
			t.Parallel()
			check(t, expandScenario(t, name, scenario.Options{Scale: scale, Seed: new(index + 1)}))
		})
	}
}

func TestFalseClaimsDoNotDistortShedding(t *testing.T) {
	runWithSeeds(t, "preempt-half", 0.04, func(t *testing.T, plan *scenario.Plan) {
		parameters := NewDefaultParameters()
		honest := runPlan(t, plan, Options{Parameters: parameters})
		require.NoError(t, parameters.SetValue("model.lying_share=0.1"))
		result := runPlan(t, plan, Options{Parameters: parameters})
		require.InEpsilon(t, honest.Renditions["720p60"].Shed, result.Renditions["720p60"].Shed, 0.05)
		require.InDelta(t, honest.CapacityShare, result.CapacityShare, 0.02)
		require.Less(t, result.MissedShare, 0.005)
		require.Zero(t, result.Renditions["160p30"].Missed)
	})
}

// The loss and the return of the workers alone cause 0.09 transitions per minute.
func TestNoisyShortJobsDoNotFlapTheLine(t *testing.T) {
	check := func(t *testing.T, plan *scenario.Plan) {
		parameters := NewDefaultParameters()
		require.NoError(t, parameters.SetValue("model.encode_noise=0.7"))
		result := runPlan(t, plan, Options{Parameters: parameters})
		require.Empty(t, result.Violations)
		require.Less(t, result.TransitionsPerMinute, 0.2)
		require.Greater(t, result.CapacityShare, 0.8)
	}
	runWithSeeds(t, "short-jobs", 1, check)
	for _, seed := range []int64{16, 21, 36} { // In these, the occupancy's correction is about 1.1 at the loss.
		check(t, expandScenario(t, "short-jobs", scenario.Options{Scale: 1, Seed: &seed}))
	}
}

func TestPoolWithFewerWorkersThanServersKeepsTheLowestRendition(t *testing.T) {
	result := runPlan(t, loadPlan(t, "small-pool", 1, 0), Options{})
	require.Empty(t, result.Violations)
	require.Zero(t, result.Renditions["160p30"].Missed)
	require.Less(t, result.MissedShare, 0.01)
	require.Greater(t, result.CapacityShare, 0.95)
}

func TestBacklogOfTheLowestRenditionDoesNotSustainItself(t *testing.T) {
	result := runPlan(t, loadPlan(t, "lowest-only", 1, 0), Options{})
	require.Empty(t, result.Violations)
	for _, row := range result.Timeline[60:] {
		require.Zero(t, row.Renditions["160p30"].Missed, "second %d", row.Second)
	}
}

func TestRestartsInASmallPoolShedNothing(t *testing.T) {
	runWithSeeds(t, "repeated-restarts", 1, func(t *testing.T, plan *scenario.Plan) {
		result := runPlan(t, plan, Options{})
		require.Zero(t, result.Renditions["160p30"].Missed)
		require.Zero(t, result.Renditions["720p60"].Shed)
	})
}

func TestBaselinesMissMoreAfterALoss(t *testing.T) {
	plan := loadPlan(t, "preempt-half", 0.04, 0)
	product := runPlan(t, plan, Options{})
	for _, name := range []string{PolicyFIFO, PolicyEDF, PolicyPriority} {
		result := runPlan(t, plan, Options{Policy: name})
		require.Greater(t, result.MissedShare, product.MissedShare, name)
		require.Greater(t, result.CapacityShare, 0.5, name)
	}
}

func TestShedOrderCheckToleratesOnlyBriefDisagreement(t *testing.T) {
	ladder := loadPlan(t, "smoke", 1, 0).Ladder
	var check shedOrderCheck
	for now := time.Duration(0); now <= shedOrderTolerance; now += shedOrderInterval {
		require.Empty(t, check.buildVerdict(ladder).Violations)
		check.recordSelection(now, job.Selection{Count: 2}, 4)
		check.recordSelection(now, job.Selection{Count: 4}, 4)
	}
	require.Len(t, check.buildVerdict(ladder).Violations, 1)
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	plan := loadPlan(t, "smoke", 1, 0)
	_, err := Run(t.Context(), plan, Options{Policy: "lifo"})
	require.ErrorContains(t, err, `policy "lifo"`)
	parameters := NewDefaultParameters()
	require.ErrorContains(t, parameters.SetValue("scheduler.unknown=1"), "unknown")
	require.ErrorContains(t, parameters.SetValue("hedging"), "section.key=value")
	require.NoError(t, parameters.SetValue("shedding.utilization=2"))
	_, err = Run(t.Context(), plan, Options{Parameters: parameters})
	require.ErrorContains(t, err, "utilization 2")
}

func TestCancellationEndsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, loadPlan(t, "smoke", 1, 0), Options{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestStormsAndUnevenPoolsKeepTheWorkersBusy(t *testing.T) {
	for _, target := range []struct {
		name                             string
		minCapacityShare, maxMissedShare float64
	}{
		{name: "storm", minCapacityShare: 0.92, maxMissedShare: 0.035},
		{name: "uneven-pool", minCapacityShare: 0.94, maxMissedShare: 0.012},
		{name: "uneven/far", minCapacityShare: 0.93, maxMissedShare: 0.01},
	} {
		t.Run(target.name, func(t *testing.T) {
			t.Parallel()
			result := runPlan(t, loadPlan(t, target.name, 0.1, 0), Options{})
			require.Empty(t, result.Violations)
			require.GreaterOrEqual(t, result.CapacityShare, target.minCapacityShare)
			require.LessOrEqual(t, result.MissedShare, target.maxMissedShare)
		})
	}
}

// The slots have the same speed in both runs, because the load refers to the initial workers. Measuring the new ones can cost a few entries.
func TestSlowWorkersLowerNoRenditionsShare(t *testing.T) {
	const pool = `
duration: 70s
load: 1.3
decode_cost: 0.15
channels: [{name: streams, count: 130}, {name: long_gop, count: 70, keyframe_interval: 4s}]
workers: [{name: runners, count: 300, speed: [0.8, 1.2]}, {name: slow, count: 1, slots: 4, speed: %v, link_mbps: 100}]
events: [%s]
`
	for _, speed := range []float64{0.03, 0.15, 0.4} {
		t.Run(fmt.Sprint("speed ", speed), func(t *testing.T) {
			t.Parallel()
			run := func(events string) *report.Report {
				parsed, err := scenario.Parse(fmt.Appendf(nil, pool, speed, events))
				require.NoError(t, err)
				plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1})
				require.NoError(t, err)
				return runPlan(t, plan, Options{})
			}
			before, after := run(""), run("{at: 25s, action: add, target: slow, fraction: 100, ramp: 5s}")
			for name, rendition := range before.Renditions {
				require.GreaterOrEqual(t, float64(after.Renditions[name].Published), 0.995*float64(rendition.Published), name)
			}
		})
	}
}

// Shedding 720p60 suffices.
func TestShortfallWithAlignedSegmentsCostsOnlyTheHighestRendition(t *testing.T) {
	t.Parallel()
	requirePublished(t, `
duration: 130s
load: 1.6
decode_cost: 0.15
channels: [{name: live, count: 60, phase: aligned}]
workers: [{name: runners, count: 16, slots: 4}]
`, Options{}, "480p30", 40, 120)
}
