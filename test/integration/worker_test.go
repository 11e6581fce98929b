package integration

import (
	"fmt"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestIncompatibleWorkerSaysWhatToUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 1})
	serverURL, err := url.Parse(c.GetURLs()[0])
	require.NoError(t, err)
	for versions, advice := range map[string]string{"0-0": "upgrade the worker", "200-201": "upgrade the server"} {
		// The proxy makes this build's worker announce another build's versions.
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(serverURL)
			r.Out.Header.Set(workerproto.ProtocolHeader, versions)
		}})
		t.Cleanup(proxy.Close)
		worker := c.startProcess("worker", binaryPath, "worker", "--server", proxy.URL, "--join-token-file", c.JoinTokenFile)
		refusal := fmt.Sprintf("versions %s and this server %s: %s", versions, workerproto.SupportedVersions, advice)
		if advice == "upgrade the server" {
			c.waitUntil("the worker waits for the upgrade", func() bool { return strings.Count(c.readFile(worker.LogPath), refusal) >= 3 })
			require.True(t, worker.IsRunning())
			continue
		}
		c.waitUntil("the worker has exited", func() bool { return !worker.IsRunning() })
		require.False(t, worker.GetExitState().Success())
		require.Contains(t, c.readFile(worker.LogPath), refusal)
	}
}

func TestWorkerBehindForwardProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{TLS: true}, forbidDirectAccess(t))
	b, proxyAddress := c.startBalancer(), c.reserveAddress()
	_, proxyPort, _ := net.SplitHostPort(proxyAddress)
	proxy := c.startProcess("tinyproxy", testenv.RequireProgram(t, "tinyproxy"), "-d", "-c",
		c.writeFile("tinyproxy.conf", "Listen 127.0.0.1\nPort "+proxyPort+"\nTimeout 60\nBasicAuth worker password\n"))

	// Go bypasses the proxy for loopback addresses and for "localhost" in lower case.
	serverURL := strings.Replace(b.url, "127.0.0.1", "LOCALHOST", 1)
	c.startProcess("worker", "env", "NO_PROXY=", "no_proxy=", "HTTPS_PROXY=http://worker:password@"+proxyAddress,
		binaryPath, "worker", "--dedicated", "--server", serverURL, "--ca-file", c.CAFile, "--join-token-file", c.JoinTokenFile)
	c.waitUntil("the worker has joined", func() bool { return c.getStatus().CountWorkers() == 1 })
	c.publishRTMP(b.rtmpURL, c.createChannel("finals"))
	c.waitUntil("a rendition is published", func() bool { return c.getStatus().Renditions[0].Published > 0 })
	require.GreaterOrEqual(t, strings.Count(c.readFile(proxy.LogPath), "CONNECT LOCALHOST:"), 2, "the control stream and the transfers")
}

func listChildren(pid int) (children []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		content, _ := os.ReadFile(list) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			child, _ := strconv.Atoi(field)
			children = append(children, child)
		}
	}
	return children
}

func hasIdleThread(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		id, _ := strconv.Atoi(thread.Name())
		attributes, err := unix.SchedGetAttr(id, 0)
		return err == nil && attributes.Policy == unix.SCHED_IDLE
	})
}

func TestKilledWorkerLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{encoder.KindSynthetic, encoder.KindFFmpeg} {
		t.Run(kind, func(t *testing.T) {
			testenv.RequireProgram(t, "ffmpeg")
			c := startCluster(t, localcluster.Options{ServerCount: 2, Encoder: kind})
			// Every directory in which a program would write by default is this one.
			home, err := os.MkdirTemp("", "sparecast-worker-home")
			require.NoError(t, err)
			t.Cleanup(func() { os.RemoveAll(home) })
			require.NoError(t, os.Chmod(home, 0o777))
			command := []string{"env", "-C", home, "HOME=" + home, "TMPDIR=" + home, "SPARECAST_JOIN_TOKEN=" + c.JoinToken}
			if os.Geteuid() == 0 {
				command = append(command, "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--no-new-privs", "--pdeathsig=KILL")
			}
			// The filter keeps FFmpeg running for long enough to be seen.
			worker := c.startProcess("worker", append(command, binaryPath, "worker", "--server", c.GetURLs()[0], "--ffmpeg-filter", "realtime=speed=2")...)
			c.publishRTMP(c.GetServers()[0].RTMPURL, c.createChannel("finals"))

			var children []int
			c.waitUntil("a child encodes at idle priority", func() bool {
				children = slices.DeleteFunc(listChildren(worker.GetPID()), func(pid int) bool { return !hasIdleThread(pid) })
				// On a busy machine a worker has slots only for its first second.
				if len(children) == 0 && strings.HasSuffix(c.readFile(worker.LogPath), "slots=0\n") {
					worker.Kill()
					require.NoError(t, os.Truncate(worker.LogPath, 0))
					require.NoError(t, worker.Start())
				}
				return len(children) > 0
			})
			require.False(t, hasIdleThread(worker.GetPID()), "heartbeats have normal priority")
			worker.Kill()
			c.waitUntil("the children have exited", func() bool { return len(slices.DeleteFunc(slices.Clone(children), testenv.HasExited)) == 0 })
			files, err := os.ReadDir(home)
			require.NoError(t, err)
			require.Empty(t, files)
		})
	}
}

func TestWorkerGivesSlotsBackToBusyHost(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ffmpeg")
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	c := startCluster(t, localcluster.Options{ServerCount: 1, Encoder: encoder.KindFFmpeg})
	c.startProcess("load", "taskset", "-c", strconv.Itoa(cpu), "sh", "-c", "while :; do :; done")
	worker := c.startProcess("worker", "taskset", "-c", strconv.Itoa(cpu), binaryPath, "worker", "--server", c.GetURLs()[0], "--join-token-file", c.JoinTokenFile)
	c.waitUntil("the cluster sees a worker without slots", func() bool {
		status := c.getStatus()
		return strings.Contains(c.readFile(worker.LogPath), "slots=0") && status.CountWorkers() == 1 && status.Pools[0].SlotCount == 0
	})
	require.Contains(t, c.readFile(worker.LogPath), "slots=1 cores=1 ")
}
