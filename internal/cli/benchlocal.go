package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const benchStartTimeout = time.Minute

// benchLocalFlags describe the cluster that bench starts if it is given none.
type benchLocalFlags struct {
	serverCount   int
	workerCount   int
	dataDirectory string
	usesTLS       bool
	keepsLogs     bool
	retention     time.Duration
	assignments   []string
	cpuLists      []string
}

func (f *benchLocalFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.serverCount, "servers", 3, "number of local servers")
	flags.IntVar(&f.workerCount, "worker-processes", 0, "with --external-workers, start this many local one-slot workers that use the CPU")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "create the local cluster's directory in this `directory` (default: the temporary one)")
	flags.BoolVar(&f.usesTLS, "tls", false, "run the local cluster with TLS")
	flags.BoolVar(&f.keepsLogs, "keep-logs", false, "keep the local servers' logs after a run that passes too")
	flags.DurationVar(&f.retention, "retention", 0, "how long the local servers keep segments (default: the server's)")
	flags.StringArrayVar(&f.assignments, "set", nil, "set a configuration `key=value` of the local servers; with --server, only the ladder applies")
	flags.StringArrayVar(&f.cpuLists, "server-cpus", nil, "`list` of CPUs for the local servers, such as 0-3,8; repeat it to give each server its own")
	for _, name := range []string{"servers", "worker-processes", "data-dir", "tls", "keep-logs", "retention", "server-cpus"} {
		command.MarkFlagsMutuallyExclusive("server", name)
	}
}

func (f *benchLocalFlags) configureServer(configuration *config.Config) (err error) {
	if f.retention != 0 {
		configuration.Retention = f.retention
	}
	for _, assignment := range f.assignments {
		err = errors.Join(err, configuration.Set(assignment))
	}
	return err
}

// buildConfig returns the default configuration with the flags applied.
func (f *benchLocalFlags) buildConfig() (config.Config, error) {
	configuration := config.NewDefault()
	err := f.configureServer(&configuration)
	return configuration, err
}

// runWithCluster starts a cluster, points options and access at it, and calls run. It always
// deletes the servers' data, and keeps their logs after a failure.
func (f *benchLocalFlags) runWithCluster(ctx context.Context, binary string, options *bench.Options, access *benchAccessFlags, run func() error) (err error) {
	if options.ExternalWorkers != (f.workerCount > 0) {
		return errors.New("on a local cluster, --external-workers and --worker-processes need each other")
	}
	cpuSets, err := parseCPULists(f.cpuLists)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(f.dataDirectory, "sparecast-bench-")
	if err != nil {
		return fmt.Errorf("create the cluster's directory: %w", err)
	}
	defer func() {
		if err == nil && !f.keepsLogs {
			err = os.RemoveAll(directory)
		} else {
			fmt.Fprintln(options.Output, "The servers' logs are in", directory)
		}
	}()
	archiveDirectory, err := filepath.Abs(filepath.Join(directory, "archive"))
	if err != nil {
		return err
	}
	startCtx, cancel := context.WithTimeout(ctx, benchStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startCtx, localcluster.Options{
		Binary: binary, Directory: directory, ServerCount: f.serverCount, TLS: f.usesTLS, Partitionable: bench.NeedsPartitions(options.Plan),
		ConfigureServer: func(_ int, configuration *config.Config) {
			if slices.ContainsFunc(options.Plan.Channels, func(c scenario.Channel) bool { return c.IsRecorded }) {
				configuration.Archive.URL = config.FormatDirectoryURL(archiveDirectory)
			}
			_ = f.configureServer(configuration) // buildConfig has checked it.
		},
		GetServerCPUs: func(index int) []int { return cpuSets[index%len(cpuSets)] },
	})
	if err != nil {
		return err
	}
	defer func() {
		cluster.Close()
		err = errors.Join(err, os.RemoveAll(archiveDirectory))
		for _, server := range cluster.GetServers() {
			err = errors.Join(err, server.Wipe())
		}
	}()
	for range f.workerCount {
		if _, err := cluster.AddWorker("--slots", "1"); err != nil {
			return err
		}
	}
	options.Cluster = bench.NewLocalCluster(cluster)
	access.servers, access.caFile, access.joinTokenFile = cluster.GetURLs(), cluster.CAFile, cluster.JoinTokenFile
	access.adminTokenFile = cluster.GetServers()[0].Config.Secrets.AdminTokenFile
	return run()
}

// parseCPULists parses lists in the syntax of taskset. Without any, it returns one nil set, which means all CPUs.
func parseCPULists(lists []string) ([][]int, error) {
	sets := make([][]int, max(1, len(lists)))
	for index, list := range lists {
		var err error
		if sets[index], err = localcluster.ParseCPUList(list); err != nil {
			return nil, fmt.Errorf("--server-cpus: %w", err)
		}
	}
	return sets, nil
}
