package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const fakeServerVariable = "LOCALCLUSTER_FAKE_SERVER"

func TestMain(m *testing.M) {
	if os.Getenv(fakeServerVariable) == "" {
		os.Exit(m.Run())
	}
	if err := runFakeServer(os.Args[len(os.Args)-1]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runFakeServer stands in for 'sparecast server'. GET /call/{index} calls a member's peer URL, where
// each call creates a file named for the caller in the data directory.
func runFakeServer(configPath string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	c, err := config.Load(configPath, os.Getenv, nil)
	if err != nil {
		return err
	}
	if _, err := c.ReadSecrets(); err != nil {
		return err
	}
	http.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/record/{caller}", func(_ http.ResponseWriter, r *http.Request) {
		_ = os.MkdirAll(filepath.Join(c.DataDirectory, r.PathValue("caller")), 0o700)
	})
	http.HandleFunc("/call/{index}", func(w http.ResponseWriter, r *http.Request) {
		index, _ := strconv.Atoi(r.PathValue("index"))
		if response, err := http.Get(c.Members[index].PeerURL + "/record/" + c.Name); err != nil || response.Body.Close() != nil {
			w.WriteHeader(http.StatusBadGateway)
		}
	})
	go func() { _ = http.ListenAndServe(c.Listen.Peer, nil) }()
	if c.TLS.IsEnabled() {
		go func() { _ = http.ListenAndServeTLS(c.Listen.HTTP, c.TLS.Certificate, c.TLS.Key, nil) }()
	} else {
		go func() { _ = http.ListenAndServe(c.Listen.HTTP, nil) }()
	}
	<-ctx.Done()
	return nil
}

func startFakeCluster(t *testing.T, options Options) (*Cluster, error) {
	options.Binary, options.Environment = os.Args[0], []string{fakeServerVariable + "=1", "GORACE=atexit_sleep_ms=0"}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	c, err := Start(t.Context(), options)
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

func callPeer(from, to *Server, timeout time.Duration) bool {
	response, err := (&http.Client{Timeout: timeout}).Get(fmt.Sprintf("%s/call/%d", from.URL, to.Index))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode == http.StatusOK
}

func hasRecord(server, caller *Server) bool {
	_, err := os.Stat(filepath.Join(server.Config.DataDirectory, caller.Name))
	return err == nil
}

func TestProcessFaults(t *testing.T) {
	t.Setenv("SPARECAST_SHARD_COUNT", "not inherited")
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	c, err := startFakeCluster(t, Options{TLS: true, GetServerCPUs: func(int) []int { return []int{cpu} }})
	require.NoError(t, err)
	server := c.GetServers()[0]
	require.NoError(t, unix.SchedGetaffinity(server.GetPID(), &allowed))
	require.Equal(t, 1, allowed.Count())
	require.ErrorContains(t, server.Start(), "already running")

	require.NoError(t, server.Pause())
	testenv.WaitUntil(t, 10*time.Second, "the paused server is not ready", func() bool { return !server.IsReady(t.Context()) })
	require.NoError(t, server.Stop(t.Context()))
	require.True(t, server.GetExitState().Success())
	require.NoError(t, os.MkdirAll(server.Config.DataDirectory, 0o700))
	require.NoError(t, server.Wipe())
	require.NoDirExists(t, server.Config.DataDirectory)
	require.NoError(t, server.Start())
	added, err := c.AddServer()
	require.NoError(t, err)
	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Len(t, added.Config.Members, 3)

	pid := added.GetPID()
	c.Close()
	require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
}

func TestDirectoryIsReusedOnlyWithTheSameMembers(t *testing.T) {
	first, err := startFakeCluster(t, Options{ServerCount: 1})
	require.NoError(t, err)
	options := Options{ServerCount: 1, Directory: first.options.Directory, BasePort: first.ports.basePort}
	_, err = startFakeCluster(t, options)
	require.ErrorContains(t, err, "in use")
	first.Close()
	second, err := startFakeCluster(t, options)
	require.NoError(t, err)
	require.Equal(t, first.AdminToken, second.AdminToken)
	second.Close()
	options.ServerCount = 3
	_, err = startFakeCluster(t, options)
	require.ErrorContains(t, err, "holds a cluster with 1 etcd members")
}

func TestStartReportsTheLogOfAFailedServer(t *testing.T) {
	_, err := startFakeCluster(t, Options{ServerCount: 1, ConfigureServer: func(_ int, c *config.Config) { c.Secrets.OriginSecretFile = "missing" }})
	require.ErrorContains(t, err, "secrets.origin_secret_file")
}

func TestLinksAreBlockedAndDelayedPerDirection(t *testing.T) {
	const blockedTimeout, timeout = 300 * time.Millisecond, 10 * time.Second
	cluster, err := startFakeCluster(t, Options{Partitionable: true})
	require.NoError(t, err)
	servers := cluster.GetServers()
	a, b, c := servers[0], servers[1], servers[2]

	require.NoError(t, cluster.SetLink(a, b, Link{IsBlocked: true}))
	require.False(t, callPeer(a, b, blockedTimeout))
	require.False(t, callPeer(b, a, blockedTimeout))
	testenv.WaitUntil(t, timeout, "the request from b reaches a", func() bool { return hasRecord(a, b) })
	require.False(t, hasRecord(b, a))
	require.True(t, callPeer(c, b, timeout))
	require.True(t, callPeer(a, c, timeout))

	require.NoError(t, cluster.Partition(a))
	require.False(t, callPeer(a, c, blockedTimeout), "an established connection must be blocked too")
	require.True(t, callPeer(a, a, timeout))
	require.NoError(t, cluster.Heal(a))
	require.True(t, callPeer(a, b, timeout))

	require.NoError(t, cluster.SetLink(a, b, Link{LossShare: 1}))
	require.False(t, callPeer(a, b, blockedTimeout))
	require.True(t, callPeer(c, b, timeout))
	require.NoError(t, cluster.Heal(a))
	require.True(t, callPeer(a, b, timeout))
	require.ErrorContains(t, cluster.SetLink(a, b, Link{LossShare: 2}), "LossShare 2")

	require.NoError(t, cluster.SetLink(b, a, Link{Delay: blockedTimeout}))
	start := time.Now()
	require.True(t, callPeer(a, b, timeout))
	require.GreaterOrEqual(t, time.Since(start), blockedTimeout)
}
