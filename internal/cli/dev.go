package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/sandbox"
	"github.com/pocket-arena/sparecast/internal/tools/demo"
)

func newDevCommand() *cobra.Command {
	var options demo.Options
	var policy sandbox.Policy
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with demo channels",
		Long: "Starts each server and worker as its own process on loopback, and stops them on SIGINT, SIGTERM or SIGHUP.\n" +
			"It does not restart a process that died; cluster.json in --data-dir has the command of each.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Encoder == encoder.KindFFmpeg && !command.Flags().Changed("channels") {
				options.ChannelCount = 1
			}
			if options.ServerCount == 1 && options.ChannelCount > 0 {
				return errors.New("--servers is 1, but a segment needs two copies; pass at least 2, or --channels 0")
			}
			if err := policy.Validate(); err != nil {
				return fmt.Errorf("--ffmpeg-sandbox: %w", err)
			}
			if options.Encoder == encoder.KindFFmpeg && options.WorkerCount > 0 && policy.Mode == sandbox.ModeRequired {
				if err := sandbox.CheckKernel(); err != nil {
					return addSandboxRemedy(err)
				}
			}
			if command.Flags().Changed("ffmpeg-sandbox") {
				options.WorkerArguments = []string{"--ffmpeg-sandbox", string(policy.Mode)}
			}
			// A cluster's encoder cannot change, so each has its own default directory.
			options.DataDirectory = cmp.Or(options.DataDirectory, filepath.Join("data", options.Encoder))
			if err := demo.Run(command.Context(), command.OutOrStdout(), options); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ServerCount, "servers", 3, "number of servers")
	flags.IntVar(&options.WorkerCount, "workers", min(max(runtime.GOMAXPROCS(0), 2), 4), "number of workers, with one slot each")
	flags.IntVar(&options.ChannelCount, "channels", 6, "number of demo channels; 0 for none; with ffmpeg the default is 1")
	flags.StringVar(&options.Encoder, "encoder", encoder.KindSynthetic, "synthetic, or ffmpeg for playable video")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` for data, configurations and logs; an earlier run's is continued (default data/ENCODER)")
	flags.IntVar(&options.BasePort, "base-port", config.DefaultBasePort, "first of at most 100 ports; 0 selects free ones")
	flags.StringArrayVar(&options.Overrides, "set", nil, "set a configuration key on all servers, as `key=value`; repeatable")
	flags.BoolVar(&options.CyclesWorkers, "demo-shedding", false, "pause and resume workers periodically, to show shedding and recovery")
	addSandboxModeFlag(flags, &policy.Mode)
	_ = command.RegisterFlagCompletionFunc("encoder", completeEncoder) // Fails only for an undefined flag.
	return command
}
