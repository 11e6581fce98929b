package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/tools/report"
)

const targetCapacityShare = 0.95

type result struct {
	report.Report
	Verdict string `json:"verdict"` // Empty for a simulation.
	seed    int
	traits  string
	err     error // Set if the run left no report.
}

// runSeeds omits the runs that ctx has canceled.
func runSeeds(ctx context.Context, o options, seeds []int) []*result {
	results := make([]*result, len(seeds))
	var group errgroup.Group
	group.SetLimit(o.parallelCount)
	for index, seed := range seeds {
		group.Go(func() error {
			text, traits := generateScenario(seed)
			r := &result{seed: seed, traits: traits}
			if r.err = runScenario(ctx, o, text, r); ctx.Err() == nil {
				results[index] = r
			}
			return nil
		})
	}
	_ = group.Wait() // Each result holds its own error.
	return slices.DeleteFunc(results, func(r *result) bool { return r == nil })
}

func runScenario(ctx context.Context, o options, text string, r *result) error {
	prefix := filepath.Join(o.outputDirectory, "seed-"+strconv.Itoa(r.seed))
	scenarioPath, reportPath := prefix+".yaml", prefix+".json"
	if err := errors.Join(os.WriteFile(scenarioPath, []byte(text), 0o644), os.RemoveAll(reportPath)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, o.sparecastProgram, append([]string{o.tool, scenarioPath, "--report", reportPath}, o.toolArguments...)...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // Lets bench stop its servers.
	if o.tool == "sim" && o.parallelCount > 1 {
		command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	}
	output, runErr := command.CombinedOutput() // A run with violations fails, but writes its report.
	data, err := os.ReadFile(reportPath)
	if err != nil {
		return fmt.Errorf("%w: %q", cmp.Or(runErr, err), output[max(0, len(output)-300):])
	}
	return json.Unmarshal(data, r)
}

// writeResults writes one line per seed, worst first, and a summary.
func writeResults(output io.Writer, results []*result) error {
	if len(results) == 0 {
		return errors.New("no run has finished")
	}
	slices.SortStableFunc(results, func(a, b *result) int { return cmp.Compare(a.CapacityShare, b.CapacityShare) })
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\tcapacity\tmissed\tinversion\ttransitions\tlowest_gaps\tstall_s\tviolations\ttraits")
	var shareSum, missedSum, transitionSum float64
	var belowTargetCount, violatingCount, gapRunCount int
	var errs []error
	for _, r := range results {
		if r.err != nil {
			errs = append(errs, fmt.Errorf("seed %d: %w", r.seed, r.err))
			continue
		}
		lowest, stallSeconds, violations := r.Renditions[r.RenditionNames[0]], "-", "0" // A simulation has no viewers.
		if r.ClusterFigures != nil {
			stallSeconds = fmt.Sprintf("%.1f (%s)", r.StallSeconds, r.Verdict)
		}
		if len(r.Violations) > 0 {
			violations = fmt.Sprint(r.ViolationCounts)
			violatingCount++
		}
		if r.CapacityShare < targetCapacityShare {
			belowTargetCount++
		}
		if lowest.Missed+lowest.Shed > 0 {
			gapRunCount++
		}
		shareSum, missedSum, transitionSum = shareSum+r.CapacityShare, missedSum+r.MissedShare, transitionSum+r.TransitionsPerMinute
		fmt.Fprintf(table, "%d\t%.4f\t%.4f\t%.4f\t%.2f\t%d\t%s\t%s\t%s\n", r.seed, r.CapacityShare, r.MissedShare, r.InversionShare,
			r.TransitionsPerMinute, lowest.Missed+lowest.Shed, stallSeconds, violations, r.traits)
	}
	if count := len(results) - len(errs); count > 0 {
		finished := results[len(errs):] // A run without a report has a share of 0.
		fmt.Fprintf(table, "\n%d runs: capacity_share min %.4f, median %.4f, mean %.4f; %d below %g; mean missed_share %.4f, mean transitions %.2f; %d with lowest gaps, %d with violations\n",
			count, finished[0].CapacityShare, finished[count/2].CapacityShare, shareSum/float64(count), belowTargetCount, targetCapacityShare,
			missedSum/float64(count), transitionSum/float64(count), gapRunCount, violatingCount)
	}
	return errors.Join(append(errs, table.Flush())...)
}
