package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

type benchFlags struct {
	options            bench.Options
	scenario           scenarioFlags
	capacityMegapixels float64
	faultCommand       string
	faultAddress       string
	access             benchAccessFlags
	local              benchLocalFlags
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	var viewerSample float64
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Run a scenario on real servers and check the promises",
		Long: "Runs a scenario file on real server processes, checks what the clients saw against the promises,\n" +
			"and exits non-zero after a violation, a stall or an invalid run. Without --server it starts a local cluster.",
		Example: "  sparecast bench scenarios/smoke.yaml --report smoke.json\n" +
			"  sparecast bench scenarios/steady.yaml --payload-scale 0.01 --report steady.json --html steady.html",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("viewer-sample") {
				f.options.ViewerSample = &viewerSample
			}
			f.options.Output = command.ErrOrStderr()
			if err := f.loadScenario(arguments[0]); err != nil {
				return err
			}
			return f.runBench(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Float64Var(&f.options.PayloadScale, "payload-scale", 1, "multiply segment sizes and link rates")
	flags.Float64Var(&viewerSample, "viewer-sample", 0, "fraction of the viewers to play (default: as many as this machine carries)")
	flags.IntVar(&f.options.PartCount, "parts", 0, "number of load processes (default: the fewest that the descriptor limit allows)")
	flags.StringVar(&f.options.ListenAddress, "listen", "", "wait on this `address` for --parts processes of 'sparecast bench part'")
	flags.StringVar(&f.faultCommand, "fault-command", "", "shell `command` that injects and reverts the faults of --server")
	flags.StringVar(&f.faultAddress, "fault-listen", "", "accept on this `address` the declarations of faults that another program injects")
	flags.BoolVar(&f.options.RoutesByHolder, "route-by-holder", true, "fetch each listed segment from a server that stores it, as the nginx edge does")
	flags.BoolVar(&f.options.AllowsRefusals, "allow-refusals", false, "pass although the cluster refused broadcasts for lack of capacity")
	flags.BoolVar(&f.options.AllowsLag, "allow-lag", false, "pass although the load tool's own timers were late, which distorts the figures; violations and stalls still fail")
	flags.BoolVar(&f.options.ExternalWorkers, "external-workers", false, "run none of the scenario's workers; the cluster has its own")
	flags.Float64Var(&f.capacityMegapixels, "capacity", 0, "output megapixels per second of the external workers (default: unknown)")
	f.scenario.addFlags(command)
	f.access.addFlags(command)
	f.local.addFlags(command)
	command.AddCommand(newBenchPartCommand(), newBenchReplayCommand())
	return command
}

// loadScenario finds every mistake that it can before a cluster starts.
func (f *benchFlags) loadScenario(path string) (err error) {
	options := &f.options
	options.ScenarioName, options.ExternalCapacity = filepath.Base(path), f.capacityMegapixels*1e6
	if options.ScenarioText, err = os.ReadFile(path); err != nil {
		return fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := scenario.Parse(options.ScenarioText)
	if err != nil {
		return fmt.Errorf("scenario %s: %w", path, err)
	}
	configuration, err := f.local.buildConfig()
	if err != nil {
		return err
	}
	if options.Plan, err = f.scenario.expandScenario(parsed, configuration.Ladder); err != nil {
		return err
	}
	switch isRemote := len(f.access.servers) > 0; {
	case !isRemote && (options.ListenAddress != "" || f.faultCommand != ""):
		return errors.New("--listen and --fault-command need --server, because a local cluster is on loopback")
	case isRemote && f.faultCommand == "" && len(options.Plan.ServerEvents) > 0:
		return fmt.Errorf("scenario %s has server events, so --server needs --fault-command", path)
	}
	return options.Validate()
}

func (f *benchFlags) runBench(ctx context.Context, output io.Writer) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if len(f.access.servers) == 0 {
		return f.local.runWithCluster(ctx, binary, &f.options, &f.access, func() error { return f.runAndReport(ctx, binary, output) })
	}
	f.options.Cluster = &bench.RemoteCluster{Servers: f.access.listServers(), FaultCommand: f.faultCommand}
	f.options.IsClusterShared = true
	return f.runAndReport(ctx, binary, output)
}

func (f *benchFlags) runAndReport(ctx context.Context, binary string, output io.Writer) (err error) {
	if f.options.TLSConfig, err = pki.LoadClientConfig(f.access.caFile); err != nil {
		return err
	}
	if f.access.adminTokenFile != "" {
		if f.options.AdminToken, err = config.ReadSecret(f.access.adminTokenFile); err != nil {
			return fmt.Errorf("--admin-token-file: %w", err)
		}
	}
	if f.options.ListenAddress == "" {
		if _, err := f.access.buildPartOptions(); err != nil {
			return err
		}
		f.options.PartCommand = append([]string{binary, "bench", "part"}, f.access.listArguments()...)
	}
	if f.faultAddress != "" {
		if f.options.FaultListener, err = net.Listen("tcp", f.faultAddress); err != nil {
			return fmt.Errorf("--fault-listen: %w", err)
		}
		defer f.options.FaultListener.Close()
	}
	result, err := bench.Run(ctx, f.options)
	if err != nil {
		return err
	}
	return errors.Join(f.scenario.writeReports(output, result), result.Err())
}
