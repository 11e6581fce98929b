// Package demo runs a local cluster with channels that publish to it, for 'sparecast dev'.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 3 * time.Second
	// maxProcessCount bounds --workers and --channels; larger loads are for bench.
	maxProcessCount = 500
)

// Options configures Run. Errors name the flags of dev.
type Options struct {
	ServerCount, WorkerCount, ChannelCount int
	Encoder                                string
	DataDirectory                          string   // An earlier run's is continued.
	BasePort                               int      // 0 selects free ports.
	Overrides                              []string // For all servers; see config.Config.Set.
	WorkerArguments                        []string // For all workers.
	// CyclesWorkers pauses and resumes workers periodically, to show shedding and recovery.
	CyclesWorkers bool
}

func (o Options) validate() error {
	switch earlierCount := localcluster.CountServers(o.DataDirectory); {
	case o.ServerCount < 1 || o.ServerCount > localcluster.MaxServerCount:
		return fmt.Errorf("--servers is %d, expected 1 to %d", o.ServerCount, localcluster.MaxServerCount)
	case o.ServerCount < earlierCount: // The others would stay registered, and may hold both copies of a segment.
		return fmt.Errorf("--servers is %d, but %s holds a cluster of %d; pass --servers %[3]d, or another --data-dir", o.ServerCount, o.DataDirectory, earlierCount)
	case o.WorkerCount < 0 || o.WorkerCount > maxProcessCount:
		return fmt.Errorf("--workers is %d, expected 0 to %d", o.WorkerCount, maxProcessCount)
	case o.ChannelCount < 0 || o.ChannelCount > maxProcessCount:
		return fmt.Errorf("--channels is %d, expected 0 to %d", o.ChannelCount, maxProcessCount)
	case o.CyclesWorkers && (o.WorkerCount < 2 || o.ChannelCount < 1):
		return fmt.Errorf("--demo-shedding needs at least 2 workers and 1 channel, but has %d and %d", o.WorkerCount, o.ChannelCount)
	case o.Encoder == encoder.KindFFmpeg:
		if _, err := exec.LookPath("ffmpeg"); err != nil {
			return fmt.Errorf("--encoder ffmpeg needs FFmpeg; install it, or use --encoder synthetic: %w", err)
		}
	case o.Encoder != encoder.KindSynthetic:
		return fmt.Errorf("--encoder is %q, expected synthetic or ffmpeg", o.Encoder)
	}
	for _, assignment := range o.Overrides {
		if err := new(config.Config).Set(assignment); err != nil {
			return err
		}
	}
	return nil
}

// Run starts the cluster and the channels, and prints their status to output until ctx ends.
func Run(ctx context.Context, output io.Writer, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting %d servers and %d workers in %s\n", options.ServerCount, options.WorkerCount, options.DataDirectory)
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := startServers(startContext, options)
	if err != nil {
		return err
	}
	defer cluster.Shutdown(stopTimeout)
	if err := startWorkers(startContext, cluster, options.WorkerCount, options.WorkerArguments); err != nil {
		return err
	}
	channels, err := createChannels(startContext, cluster.Admin, options)
	if err != nil {
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	printURLs(output, cluster, options, channels)

	console := newStatusConsole(output)
	var group sync.WaitGroup
	for index, channel := range channels {
		group.Go(func() { publishChannel(ctx, cluster, options, index, channel, console) })
	}
	if options.CyclesWorkers {
		group.Go(func() { cycleWorkers(ctx, cluster, console) })
	}
	reportStatus(ctx, cluster, console)
	console.printLine("Stopping")
	group.Wait()
	return nil
}

func startServers(ctx context.Context, options Options) (*localcluster.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	archiveDirectory, err := filepath.Abs(filepath.Join(options.DataDirectory, "archive"))
	if err != nil {
		return nil, err
	}
	overrides := append([]string{"archive.url=" + config.FormatDirectoryURL(archiveDirectory)}, options.Overrides...)
	if options.CyclesWorkers && options.Encoder == encoder.KindSynthetic {
		roundCount, err := calibrateLoad(ctx, options)
		if err != nil {
			return nil, err
		}
		overrides = append([]string{fmt.Sprintf("encoder.synthetic.rounds_per_pixel=%d", roundCount)}, overrides...)
	}
	return localcluster.Start(ctx, localcluster.Options{
		Binary: binary, Directory: options.DataDirectory, ServerCount: options.ServerCount, Encoder: options.Encoder, BasePort: options.BasePort,
		ConfigureServer: func(_ int, configuration *config.Config) {
			configuration.Storage.MemoryLimit = 512 << 20
			for _, assignment := range overrides {
				_ = configuration.Set(assignment) // Checked by Options.validate.
			}
		},
	})
}

// startWorkers returns once all workers are attached.
func startWorkers(ctx context.Context, cluster *localcluster.Cluster, workerCount int, arguments []string) error {
	for range workerCount {
		if _, err := cluster.AddWorker(append([]string{"--slots", "1"}, arguments...)...); err != nil {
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
