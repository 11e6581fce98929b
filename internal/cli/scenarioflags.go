package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// scenarioFlags are the flags that bench and sim share.
type scenarioFlags struct {
	command              *cobra.Command
	scale                float64
	seed                 int64
	duration             time.Duration
	reportPath, htmlPath string
}

func (f *scenarioFlags) addFlags(command *cobra.Command) {
	f.command = command
	flags := command.Flags()
	flags.StringVar(&f.reportPath, "report", "", "write the JSON report to this `file`")
	flags.StringVar(&f.htmlPath, "html", "", "write a self-contained HTML report to this `file`")
	flags.Float64Var(&f.scale, "scale", 1, "multiply every count of the scenario")
	flags.Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	flags.DurationVar(&f.duration, "duration", 0, "replace the scenario's duration")
}

// expandScenario also checks the report paths, so that a mistyped one does not cost the run. A nil
// ladder selects the default.
func (f *scenarioFlags) expandScenario(parsed *scenario.Scenario, ladder media.Ladder) (*scenario.Plan, error) {
	if f.scale == 0 { // scenario.Options would take it for 1.
		return nil, errors.New("--scale is 0, expected a positive number")
	}
	for _, path := range []string{f.reportPath, f.htmlPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return nil, fmt.Errorf("report file %s: %w", path, err)
		}
	}
	options := scenario.Options{Scale: f.scale, Duration: f.duration, Ladder: ladder}
	if f.command.Flags().Changed("seed") {
		options.Seed = &f.seed
	}
	return scenario.Expand(parsed, options)
}

// runReport is the result of bench or sim.
type runReport interface {
	WriteSummary(io.Writer) error
	WriteJSON(io.Writer) error
	WriteHTML(io.Writer) error
}

func (f *scenarioFlags) writeReports(output io.Writer, result runReport) error {
	return errors.Join(result.WriteSummary(output), writeReportFile(f.reportPath, result.WriteJSON), writeReportFile(f.htmlPath, result.WriteHTML))
}

// writeReportFile does nothing if path is empty.
func writeReportFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
