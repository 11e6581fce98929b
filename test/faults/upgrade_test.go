package faults

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/test/loadrun"
)

var (
	upgradeWorkerCount = flag.Int("upgrade-workers", 1, "number of workers of each release in the upgrade tests")
	releaseBinary      = flag.String("release-binary", "", "absolute path of the previous release's binary, for the upgrade tests; see 'make test-upgrade'")
)

// release describes an earlier release.
type release struct {
	formatVersion int
	viewerStart   time.Duration
	// Its log messages if it is started in an upgraded cluster, alone or together with all other servers.
	startError, clusterStartError string
}

// releases is indexed by the name of the binary.
var releases = map[string]release{
	// On this release, viewers who join before a playlist has three segments stall even without an upgrade.
	"90693ca": {
		formatVersion: 1, viewerStart: 14 * time.Second,
		startError: "but the cluster was created with", clusterStartError: "no member has a readable log",
	},
	"e2371330": {formatVersion: 4, startError: "run a newer release", clusterStartError: "run a newer release"},
	"5d09251":  {formatVersion: 3, startError: "run a newer release", clusterStartError: "run a newer release"},
	"abf0b7b":  {formatVersion: 2, startError: "run a newer release", clusterStartError: "run a newer release"},
}

// The workers are processes of either release, which really use their CPUs, so the channels are few.
const upgradeScenarioFormat = `
duration: %v
seed: %d
load: 0.5
channels: [{name: streams, count: 6}]
workers: [{name: unused, count: 12}]
viewers: {count: 24, start: %v, link_mbps: [2, 30]}
`

// upgradeRun is a cluster of the previous release under load.
type upgradeRun struct {
	*loadRun
	release       release
	currentBinary string
	oldWorkers    []*localcluster.Process
}

func startUpgradeRun(t *testing.T, options localcluster.Options, duration time.Duration) *upgradeRun {
	if *releaseBinary == "" {
		t.Skip("pass -release-binary to run this test")
	}
	self, err := os.Executable()
	require.NoError(t, err)
	require.Contains(t, releases, filepath.Base(*releaseBinary))
	r := &upgradeRun{currentBinary: self, release: releases[filepath.Base(*releaseBinary)]}
	options.Binary, options.OmitsDefaults = *releaseBinary, true
	run := loadrun.Start(t, loadrun.Options{
		Cluster: options, LoadBinary: self, PayloadScale: 0.01, AllowsServerExits: true, ScenarioText: fmt.Appendf(nil, upgradeScenarioFormat, duration, *faultSeed, r.release.viewerStart),
		StartWorkers: func(c *localcluster.Cluster) {
			r.oldWorkers = startWorkers(t, c)
		},
	})
	r.loadRun = &loadRun{Run: run, t: t, endTime: run.StartTime.Add(duration)}
	time.Sleep(2 * warmUp)
	r.SetBinary(self)
	startWorkers(t, r.Cluster)
	return r
}

func startWorkers(t *testing.T, c *localcluster.Cluster) (workers []*localcluster.Process) {
	for range *upgradeWorkerCount {
		worker, err := c.AddWorker("--slots", fmt.Sprint(max(1, 6 / *upgradeWorkerCount)))
		require.NoError(t, err)
		workers = append(workers, worker)
	}
	return workers
}

func (r *upgradeRun) getFormatVersion(server *localcluster.Server) int {
	status, err := r.newAdminClient(server).GetStatus(r.t.Context())
	require.NoError(r.t, err)
	return status.FormatVersion
}

func (r *upgradeRun) waitForLatestFormat() {
	for _, server := range r.GetServers() {
		r.waitUntil(server.Name+" writes the latest format", func() bool { return r.getFormatVersion(server) == wire.LatestVersion })
	}
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	if releases[filepath.Base(*releaseBinary)].formatVersion < wire.MinWrittenVersion {
		t.Skip("pass -release-binary with release 0.3.1 or later to run this test")
	}
	r := runRollingUpgrade(t)
	result := r.finish()
	r.requireCleanResult(result)
	requireTranscodingAtEnd(t, result)
}

// runRollingUpgrade takes the steps of "Upgrade" in docs/operations.md, with a rollback of the first server.
func runRollingUpgrade(t *testing.T) *upgradeRun {
	r := startUpgradeRun(t, localcluster.Options{ServerCount: 4, MemberCount: 3}, 110*time.Second)
	servers, stopWrites := r.GetServers(), r.startTokenWrites()
	sources := r.fetchSources(servers[0])
	restartWith := func(binary string, server *localcluster.Server) {
		r.SetBinary(binary)
		r.restartInTurn([]*localcluster.Server{server})
		r.waitUntilRepaired()
		time.Sleep(warmUp) // It takes shards from the other release.
	}
	restartWith(r.currentBinary, servers[0])
	restartWith(*releaseBinary, servers[0])
	for _, server := range servers[:3] {
		restartWith(r.currentBinary, server)
		require.Equal(t, r.release.formatVersion, r.getFormatVersion(server), "while %s runs the previous release", servers[3].Name)
	}
	restartWith(r.currentBinary, servers[3])
	r.waitForLatestFormat()
	for _, worker := range r.oldWorkers {
		worker.Kill()
	}
	r.requireSources(servers[3], sources)
	r.requireTokens(servers[0], stopWrites())

	r.SetBinary(*releaseBinary)
	recordRecovery := r.recordFault(servers[0].URL, "start of the previous release")
	require.NoError(t, restart.inject(r.loadRun, servers[0])())
	r.waitUntil("the previous release refuses to start", func() bool { return !servers[0].IsRunning() })
	require.Contains(t, servers[0].DescribeLog(), r.release.startError)
	r.SetBinary(r.currentBinary)
	require.NoError(t, servers[0].Start())
	require.NoError(t, servers[0].WaitUntilReady(t.Context()))
	recordRecovery()
	r.waitUntilRepaired()
	return r
}

func requireTranscodingAtEnd(t *testing.T, result *bench.Result) {
	last := result.Timeline[len(result.Timeline)-8:]
	require.True(t, slices.ContainsFunc(last, func(row report.Row) bool { return row.PublishedPixels > 0 }), "the new workers publish renditions")
}

func (r *upgradeRun) restartAll(binary string) {
	r.SetBinary(binary)
	for _, server := range r.GetServers() {
		server.Kill()
	}
	for _, server := range r.GetServers() {
		require.NoError(r.t, server.Start())
	}
}

// The new release finds only directories of the previous one, with a log that was cut off under load.
func TestUpgradeAfterAClusterCrash(t *testing.T) {
	t.Parallel()
	r := startUpgradeRun(t, localcluster.Options{}, 60*time.Second)
	servers, stopWrites := r.GetServers(), r.startTokenWrites()
	sources := r.fetchSources(servers[0])
	time.Sleep(warmUp)
	recordRecovery := r.recordFault("", "cluster crash")
	r.restartAll(r.currentBinary)
	require.NoError(t, r.WaitUntilReady(t.Context()))
	recordRecovery()
	r.waitUntilRepaired()
	r.waitForLatestFormat()

	// The previous release can neither open the converted data nor harm it.
	recordRecovery = r.recordFault("", "start of the previous release")
	r.restartAll(*releaseBinary)
	hasRefused := func(server *localcluster.Server) bool {
		return strings.Contains(server.DescribeLog(), r.release.clusterStartError)
	}
	for _, server := range servers {
		r.waitUntil("the previous release refuses the data", func() bool {
			// The others can exit before this one has read the version, which it then cannot do without a quorum.
			isAlone := !slices.ContainsFunc(servers, func(other *localcluster.Server) bool {
				return other != server && (other.IsRunning() || !hasRefused(other))
			})
			return hasRefused(server) || isAlone && strings.Contains(server.DescribeLog(), "reading the cluster's settings failed")
		})
		require.False(t, server.IsReady(t.Context()), server.Name)
	}
	r.restartAll(r.currentBinary)
	require.NoError(t, r.WaitUntilReady(t.Context()))
	recordRecovery()
	r.waitUntilRepaired()
	r.requireSources(servers[1], sources)
	r.requireTokens(servers[1], stopWrites())
	result := r.finish()
	r.requireOnlyDelays(result)
	requireTranscodingAtEnd(t, result)
}
