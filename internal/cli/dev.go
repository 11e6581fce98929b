package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/config"
	"github.com/pocket-arena/sparecast/internal/localcluster"
	"github.com/pocket-arena/sparecast/internal/monotonic"
)

const (
	devStartTimeout = time.Minute
	devStopTimeout  = 3 * time.Second
	// maxDevProcessCount bounds --workers and --channels; larger loads are for bench.
	maxDevProcessCount = 500
)

type devFlags struct {
	serverCount, workerCount, channelCount int
	encoder                                string
	dataDirectory                          string
	basePort                               int
	overrides                              []string
	cyclesWorkers                          bool
}

func newDevCommand() *cobra.Command {
	var settings devFlags
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with demo channels",
		Long: "Starts each server and worker as its own process on loopback, and stops them on SIGINT or SIGTERM.\n" +
			"It does not restart a process that died; cluster.json in --data-dir has the command of each.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if settings.encoder == config.EncoderFFmpeg && !command.Flags().Changed("channels") {
				settings.channelCount = 1
			}
			// A cluster's encoder cannot change, so each has its own default directory.
			settings.dataDirectory = cmp.Or(settings.dataDirectory, filepath.Join("data", settings.encoder))
			if err := runDev(command.Context(), command.OutOrStdout(), &settings); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&settings.serverCount, "servers", 3, "number of servers")
	flags.IntVar(&settings.workerCount, "workers", min(max(runtime.GOMAXPROCS(0), 2), 4), "number of workers, with one slot each")
	flags.IntVar(&settings.channelCount, "channels", 6, "number of demo channels; 0 for none; with ffmpeg the default is 1")
	flags.StringVar(&settings.encoder, "encoder", config.EncoderSynthetic, "synthetic, or ffmpeg for playable video")
	flags.StringVar(&settings.dataDirectory, "data-dir", "", "`directory` for data, configurations and logs; an earlier run's is continued (default data/ENCODER)")
	flags.IntVar(&settings.basePort, "base-port", defaultBasePort, "first of at most 100 ports; 0 selects free ones")
	flags.StringArrayVar(&settings.overrides, "set", nil, "set a configuration key on all servers, as `key=value`; repeatable")
	flags.BoolVar(&settings.cyclesWorkers, "demo-shedding", false, "pause and resume workers periodically, to show shedding and recovery")
	_ = command.RegisterFlagCompletionFunc("encoder", completeEncoder) // Fails only for an undefined flag.
	return command
}

func (f *devFlags) validate() error {
	switch {
	case f.serverCount < 1 || f.serverCount > localcluster.MaxServerCount:
		return fmt.Errorf("--servers is %d, expected 1 to %d", f.serverCount, localcluster.MaxServerCount)
	case f.workerCount < 0 || f.workerCount > maxDevProcessCount:
		return fmt.Errorf("--workers is %d, expected 0 to %d", f.workerCount, maxDevProcessCount)
	case f.channelCount < 0 || f.channelCount > maxDevProcessCount:
		return fmt.Errorf("--channels is %d, expected 0 to %d", f.channelCount, maxDevProcessCount)
	case f.cyclesWorkers && (f.workerCount < 2 || f.channelCount < 1):
		return fmt.Errorf("--demo-shedding needs at least 2 workers and 1 channel, but has %d and %d", f.workerCount, f.channelCount)
	case f.encoder == config.EncoderFFmpeg:
		if _, err := exec.LookPath("ffmpeg"); err != nil {
			return fmt.Errorf("--encoder ffmpeg needs FFmpeg; install it, or use --encoder synthetic: %w", err)
		}
	case f.encoder != config.EncoderSynthetic:
		return fmt.Errorf("--encoder is %q, expected synthetic or ffmpeg", f.encoder)
	}
	for _, assignment := range f.overrides {
		if err := new(config.Config).Set(assignment); err != nil {
			return err
		}
	}
	return nil
}

func runDev(ctx context.Context, output io.Writer, settings *devFlags) error {
	if err := settings.validate(); err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting %d servers and %d workers in %s\n", settings.serverCount, settings.workerCount, settings.dataDirectory)
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := startDevServers(startContext, settings)
	if err != nil {
		return err
	}
	defer cluster.Shutdown(devStopTimeout)
	if err := startDevWorkers(startContext, cluster, settings.workerCount); err != nil {
		return err
	}
	channels, err := createDemoChannels(startContext, cluster.Admin, settings.channelCount)
	if err != nil {
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	printDevURLs(output, cluster, settings, channels)

	console := newStatusConsole(output)
	var group sync.WaitGroup
	for index, channel := range channels {
		group.Go(func() { publishDemoChannel(ctx, cluster, settings, index, channel, console) })
	}
	if settings.cyclesWorkers {
		group.Go(func() { cycleWorkers(ctx, cluster, console) })
	}
	reportDevStatus(ctx, cluster, console)
	console.printLine("Stopping")
	group.Wait()
	return nil
}

func startDevServers(ctx context.Context, settings *devFlags) (*localcluster.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	overrides := settings.overrides
	if settings.cyclesWorkers && settings.encoder == config.EncoderSynthetic {
		roundCount, err := calibrateDemoLoad(ctx, settings)
		if err != nil {
			return nil, err
		}
		overrides = append([]string{fmt.Sprintf("encoder.synthetic.rounds_per_pixel=%d", roundCount)}, overrides...)
	}
	return localcluster.Start(ctx, localcluster.Options{
		Binary: binary, Directory: settings.dataDirectory, ServerCount: settings.serverCount, Encoder: settings.encoder, BasePort: settings.basePort,
		ConfigureServer: func(_ int, configuration *config.Config) {
			configuration.Storage.MemoryLimit = 512 << 20
			for _, assignment := range overrides {
				_ = configuration.Set(assignment) // Checked by devFlags.validate.
			}
		},
	})
}

// startDevWorkers returns once all workers are attached.
func startDevWorkers(ctx context.Context, cluster *localcluster.Cluster, workerCount int) error {
	for range workerCount {
		// At idle priority, any other load on a developer's machine would shed the demo's renditions.
		if _, err := cluster.AddWorker("--slots", "1"); err != nil {
			return err
		}
	}
	// An earlier run may have disabled the pool or revoked the join token, so a timeout is no error.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for isWaiting := workerCount > 0; isWaiting; isWaiting = monotonic.Sleep(ctx, 100*time.Millisecond) {
		if status, err := cluster.Admin.GetStatus(ctx); err == nil && status.CountWorkers() >= workerCount {
			break
		}
	}
	return nil
}
