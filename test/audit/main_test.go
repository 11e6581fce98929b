package audit

import (
	"flag"
	"os"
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
	workerCount      = flag.Int("audit.workers", 12, "number of one-slot workers in TestFaults")
	busyChannelCount = flag.Int("audit.busy-channels", minBusyChannelCount, "number of channels with segments of 1 s in TestFaults")
	linkDelay        = flag.Duration("audit.link-delay", 400*time.Millisecond, "delay in each direction of the fault slow-link")
	targetsDelegate  = flag.Bool("audit.delegate", false, "inject each fault into the server with the most workers")

	binaryPath string
)

func TestMain(m *testing.M) {
	if flag.Parse(); *isEnabled {
		testenv.RunTestsWithBinary(m, &binaryPath)
	} else {
		m.Run()
	}
}

// testCluster is three servers with TLS, and a client for them.
type testCluster struct {
	*localcluster.Cluster
	directory string
	servers   []*localcluster.Server
	client    *client
}

// startCluster starts a cluster with the additional SPARECAST_* variables. If the test fails, the
// logs are kept.
func startCluster(t *testing.T, environment ...string) *testCluster {
	if !*isEnabled {
		t.Skip("needs the flag -audit")
	}
	t.Parallel()
	directory, err := os.MkdirTemp("", "sparecast-audit-")
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: binaryPath, Directory: directory, TLS: true, Partitionable: true,
		Environment: append(environment, "GOMAXPROCS=4"),
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		if !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
			return
		}
		for _, server := range cluster.GetServers() {
			require.NoError(t, server.Wipe())
		}
		t.Logf("logs are in %s", directory)
	})
	return &testCluster{Cluster: cluster, directory: directory, servers: cluster.GetServers(), client: newClient(cluster.TLSConfig, false)}
}

func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no success within %v: %s", timeout, description)
	}
}
