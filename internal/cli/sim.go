package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/tools/scenario"
	"github.com/pocket-arena/sparecast/internal/tools/sim"
)

func newSimCommand() *cobra.Command {
	var (
		options     sim.Options
		shared      scenarioFlags
		assignments []string
		svgPath     string
	)
	command := &cobra.Command{
		Use:   "sim SCENARIO",
		Short: "Run a scenario in virtual time on the product's scheduler",
		Long: "Runs a scenario in virtual time on the product's scheduler, shedding and playlist code, with modelled\n" +
			"workers, network and storage. The same arguments always give the same report.",
		Example: "  sparecast sim scenarios/preempt-half.yaml --report report.json --html report.html\n" +
			"  sparecast sim scenarios/preempt-half.yaml --policy edf\n" +
			"  sparecast sim scenarios/steady.yaml --set 'model.encode_costs=[1.1,2.2,2.7,6.1]' --set model.encode_noise=0.15",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ScenarioName, options.Parameters = filepath.Base(arguments[0]), sim.NewDefaultParameters()
			for _, assignment := range assignments {
				if err := options.Parameters.SetValue(assignment); err != nil {
					return err
				}
			}
			loaded, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			plan, err := shared.expandScenario(loaded, nil)
			if err != nil {
				return err
			}
			debug.SetGCPercent(400) // A run is short and its heap is small, so memory is traded for speed.
			result, err := sim.Run(command.Context(), plan, options)
			if err != nil {
				return err
			}
			err = errors.Join(shared.writeReports(command.OutOrStdout(), result), writeReportFile(svgPath, result.WriteSVG))
			if err == nil && len(result.Violations) > 0 {
				err = fmt.Errorf("the run has %d violations", len(result.Violations))
			}
			return err
		},
	}
	shared.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&svgPath, "svg", "", "write the plots to this SVG `file`")
	flags.StringVar(&options.Policy, "policy", sim.PolicySparecast, "scheduling policy: "+strings.Join(sim.ListPolicies(), ", "))
	flags.IntVar(&options.ServerCount, "servers", 3, "number of servers; a baseline policy always has one queue")
	flags.StringArrayVar(&assignments, "set", nil, "set a parameter as `section.key=value`; see docs/scenarios.md")
	return command
}
