package audit

import (
	"flag"
	"net/http"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

var (
	isEnabled        = flag.Bool("audit", false, "run the tests that start clusters")
	seed             = flag.Uint64("audit.seed", 1, "seed of the order of the faults, their targets and the traffic")
	faultNames       = flag.String("audit.faults", "", "comma-separated faults to inject (default: each one once)")
	clusterCount     = flag.Int("audit.clusters", max(1, runtime.NumCPU()/8), "number of clusters among which TestFaults divides the default faults")
	workerCount      = flag.Int("audit.workers", 12, "number of one-slot workers in TestFaults")
	busyChannelCount = flag.Int("audit.busy-channels", minBusyChannelCount, "number of channels with segments of 1 s in TestFaults")
	linkDelay        = flag.Duration("audit.link-delay", 400*time.Millisecond, "delay in each direction of the fault slow-link")
	targetsDelegate  = flag.Bool("audit.delegate", false, "inject each fault into the server with the most workers")
	isFullSize       = flag.Bool("audit.full-size", false, "TestVideo uses larger sources, the default ladder and workers that are not throttled")
	externalPath     = flag.String("audit.cluster", "", "JSON `file` with a running cluster and the times of its faults, for TestFaults or TestVideo")

	binaryPath string
)

func TestMain(m *testing.M) {
	flag.StringVar(&binaryPath, "audit.binary", "", "`path` of the sparecast binary (default: build it)")
	if flag.Parse(); *isEnabled && binaryPath == "" {
		testenv.RunTestsWithBinary(m, &binaryPath)
	} else {
		m.Run()
	}
}

// testCluster is three servers with TLS, and a client for them.
type testCluster struct {
	*localcluster.Cluster
	directory, encoder string
	servers            []*localcluster.Server
	client             *client
	external           *externalCluster // Nil for a local cluster.
}

// openCluster returns the cluster of -audit.cluster, or else starts one with a worker for each list of arguments.
func openCluster(t *testing.T, encoder string, environment []string, workers [][]string) *testCluster {
	if *externalPath != "" {
		return openExternalCluster(t)
	}
	c := startClusterWithEncoder(t, encoder, environment)
	c.addWorkers(t, workers)
	return c
}

func (c *testCluster) addWorkers(t *testing.T, workers [][]string) {
	for _, arguments := range workers {
		_, err := c.AddWorker(arguments...)
		require.NoError(t, err)
	}
	waitUntil(t, time.Minute, "all workers have joined", func() bool {
		count := 0
		for _, s := range c.getStatus(0).Servers {
			count += s.WorkerCount
		}
		return count == len(c.GetWorkers())
	})
}

func (c *testCluster) getStatus(server int) clusterStatus {
	return decodeJSON[clusterStatus](c.sendAdmin(server, http.MethodGet, "/v1/status", ""))
}

// startCluster starts a cluster with the additional SPARECAST_* variables.
func startCluster(t *testing.T, environment ...string) *testCluster {
	return startClusterWithEncoder(t, "synthetic", environment)
}

func startClusterWithEncoder(t *testing.T, encoder string, environment []string) *testCluster {
	if !*isEnabled {
		t.Skip("needs the flag -audit")
	}
	t.Parallel()
	directory := createLogDirectory(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: binaryPath, Directory: directory, Encoder: encoder, TLS: true, Partitionable: true,
		Environment: append(environment, "GOMAXPROCS=4"),
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		for _, server := range cluster.GetServers() {
			require.NoError(t, server.Wipe())
		}
	})
	return &testCluster{Cluster: cluster, directory: directory, encoder: encoder, servers: cluster.GetServers(), client: newClient(cluster.TLSConfig, false)}
}

// createLogDirectory returns a directory that is kept if the test fails.
func createLogDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "sparecast-audit-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no success within %v: %s", timeout, description)
	}
}
