package edge

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// balancerClockStep bounds what a pause of the machine adds to a measured timeout, which HAProxy extends by the pause.
const balancerClockStep = 100 * time.Millisecond

// startBalancer runs the shipped HAProxy configuration, and returns its public and its viewer address.
func startBalancer(t *testing.T, handleOrigin http.HandlerFunc) []string {
	return startCustomBalancer(t, handleOrigin, func(*exec.Cmd) {})
}

// startCustomBalancer lets configure change the command, whose last argument is the configuration's path.
func startCustomBalancer(t *testing.T, handleOrigin http.HandlerFunc, configure func(*exec.Cmd)) []string {
	addresses := []string{reserveAddress(t), reserveAddress(t)}
	// Each thread has its own backend connections, so their number would depend on the machine.
	threadsPath := filepath.Join(t.TempDir(), "threads.cfg")
	require.NoError(t, os.WriteFile(threadsPath, []byte("global\n nbthread 2\n"), 0o600))
	command := exec.Command(testenv.RequireProgram(t, "haproxy"), "-dW", "-n", "100", "-f", threadsPath, "-f", "../../deploy/haproxy/haproxy.cfg")
	command.Env = []string{
		"LB_USER=", "LB_CERTIFICATE=", "LB_CLUSTER_CA=",
		"LB_HTTP_BIND=" + addresses[0], "LB_VIEWER_BIND=" + addresses[1], "LB_RTMP_BIND=" + reserveAddress(t),
	}
	mux := http.NewServeMux()
	mux.Handle("/", handleOrigin)
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ready") })
	for index := range 3 {
		listener, err := socket.Listen("127.0.0.1:0", 1000)
		require.NoError(t, err)
		origin := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ConnContext: socket.AddConnToContext}} //nolint:gosec // Its only client is HAProxy.
		origin.Config.Protocols = new(http.Protocols)
		origin.Config.Protocols.SetHTTP1(true)
		origin.Config.Protocols.SetUnencryptedHTTP2(true)
		origin.Start()
		t.Cleanup(origin.Close)
		for _, listener := range []string{"HTTP", "RTMP", "VIEWER"} {
			command.Env = append(command.Env, fmt.Sprintf("LB_%s_%d=%s", listener, index+1, origin.Listener.Addr()))
		}
	}
	command.Stderr = t.Output()
	configure(command)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.EqualError(t, command.Wait(), "signal: killed")
	})
	for _, address := range addresses {
		testenv.WaitUntil(t, 20*time.Second, "HAProxy answers", func() bool {
			for _, scheme := range []string{"http://", "https://"} {
				if response, err := newTLSClient(nil).Get(scheme + address + "/readyz"); err == nil {
					return response.Body.Close() == nil && response.StatusCode == http.StatusOK
				}
			}
			return false
		})
	}
	return addresses
}

// The first attempt of each request gets no response, as on a server that was paused after its last health check.
func TestBalancerRetriesViewerRequestsAfterATimeout(t *testing.T) {
	t.Parallel()
	var attempts sync.Map
	addresses := startBalancer(t, func(_ http.ResponseWriter, r *http.Request) {
		if _, isRetry := attempts.LoadOrStore(r.Host+r.RequestURI, true); !isRetry {
			<-r.Context().Done()
		}
	})
	getTime := testenv.StartRunningClock(t, balancerClockStep)
	var group sync.WaitGroup
	for _, address := range addresses {
		for target, timeout := range map[string]time.Duration{playlistPath + "?_HLS_msn=1": 7 * time.Second, "/hls/arena/segments/token.ts": 10 * time.Second} {
			group.Go(func() {
				start := getTime()
				assert.Equal(t, http.StatusOK, getStatus(t, address, target, "gzip"), target)
				assert.Less(t, getTime()-start, timeout, target)
			})
		}
	}
	group.Wait()
}

func TestBalancerLetsAReloadBlockForFourTargetDurations(t *testing.T) {
	t.Parallel()
	listed := make(chan struct{})
	addresses := startBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-listed:
			_, _ = io.WriteString(w, "playlist")
		case <-r.Context().Done():
		}
	})
	time.AfterFunc(16*time.Second, func() { close(listed) }) // The start playlist of Chromium's native player needs a fourth.
	require.Equal(t, "playlist", newTextGetter(addresses[1])(playlistPath+"?_HLS_msn=1"))
}

func TestBalancerSendsAnOrdinaryBlockingReloadOnce(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	addresses := startBalancer(t, func(w http.ResponseWriter, _ *http.Request) {
		attemptNumber := attemptCount.Add(1)
		if attemptNumber == 1 {
			time.Sleep(3 * time.Second)
		}
		_, _ = fmt.Fprint(w, attemptNumber)
	})
	require.Equal(t, "1", newTextGetter(addresses[1])(playlistPath+"?_HLS_msn=1"))
}

// A channel's reloads time out together. With a connection per retry, the TLS handshakes made health checks fail.
func TestBalancerRetriesBlockingReloadsOnExistingConnections(t *testing.T) {
	t.Parallel()
	const reloadCount = 60
	var attempts, connections sync.Map
	var retryConnectionCount, canceledCount atomic.Int64
	addresses := startBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		_, isReused := connections.LoadOrStore(r.RemoteAddr, true)
		if _, isRetry := attempts.LoadOrStore(r.RequestURI, true); !isRetry {
			<-r.Context().Done()
			canceledCount.Add(1)
			return
		}
		if !isReused {
			retryConnectionCount.Add(1)
		}
		// An attempt that is not canceled would count toward the server's limit of requests.
		assert.Eventually(t, func() bool { return canceledCount.Load() == reloadCount }, 4*time.Second, 10*time.Millisecond)
		_, _ = io.WriteString(w, "playlist")
	})
	var group sync.WaitGroup
	for index := range reloadCount {
		group.Go(func() {
			assert.Equal(t, "playlist", newTextGetter(addresses[index%2])(fmt.Sprint(playlistPath, "?_HLS_msn=", index)))
		})
	}
	group.Wait()
	require.Less(t, retryConnectionCount.Load(), int64(reloadCount/2))
}

// Viewers share the backend connections of playlists.
func TestBalancerIsNotBlockedByUnreadPlaylists(t *testing.T) {
	t.Parallel()
	const maxEntryCount, maxEntryBytes = 192, 200
	text := strings.Repeat("#", maxEntryCount*maxEntryBytes)
	var attempts sync.Map
	addresses := startBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		_, isRetry := attempts.LoadOrStore(r.RequestURI, true)
		assert.False(t, isRetry, "%s timed out", r.RequestURI)
		_, _ = io.WriteString(w, text)
	})
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	for index := range 12 {
		response, err := (&http.Client{Transport: transport}).Get(fmt.Sprint("http://", addresses[0], playlistPath, "?_HLS_msn=", index))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}

// Either request would end or block a connection that other viewers share.
func TestBalancerForwardsNoUpgradeOrUnknownMethodForPlaylists(t *testing.T) {
	t.Parallel()
	for _, address := range startBalancer(t, func(http.ResponseWriter, *http.Request) {}) {
		for method, expectedStatus := range map[string]int{http.MethodGet: http.StatusOK, "UNKNOWN": http.StatusMethodNotAllowed} {
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+playlistPath, nil)
			require.NoError(t, err)
			request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"TLS/1.2"}}
			response, err := (&http.Client{Timeout: time.Minute}).Do(request)
			require.NoError(t, err)
			response.Body.Close()
			assert.Equal(t, expectedStatus, response.StatusCode, method)
		}
	}
}

// getStatus requests target with the header "Accept-Encoding: acceptEncoding".
func getStatus(t *testing.T, address, target, acceptEncoding string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+target, nil)
	if !assert.NoError(t, err) {
		return 0
	}
	request.Header.Set("Accept-Encoding", acceptEncoding)
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	if !assert.NoError(t, err) {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

const chromiumAcceptEncoding = "gzip, identity;q=1, *;q=0"

func TestBalancerRetriesNativePlayerWithinOneTargetDuration(t *testing.T) {
	t.Parallel()
	var attempts sync.Map
	getTime := testenv.StartRunningClock(t, balancerClockStep)
	addresses := startBalancer(t, func(_ http.ResponseWriter, r *http.Request) {
		if start, isRetry := attempts.LoadOrStore(r.Host+r.RequestURI, getTime()); isRetry {
			assert.Less(t, getTime()-start.(time.Duration), 4*time.Second, r.RequestURI)
			return
		}
		<-r.Context().Done()
	})
	var group sync.WaitGroup
	for _, address := range addresses {
		for target, acceptEncoding := range map[string]string{playlistPath: chromiumAcceptEncoding, "/hls/arena/segments/token.ts": "identity;q=1, *;q=0"} {
			group.Go(func() { assert.Equal(t, http.StatusOK, getStatus(t, address, target, acceptEncoding)) })
		}
	}
	group.Wait()
}

// With segments of 4.5 s, a rendition's start playlist is ready after about 17 s. One of nginx's origins is dead.
func TestProxiesWaitForPlaylistsAtBroadcastStart(t *testing.T) {
	t.Parallel()
	listed := make(chan struct{})
	handleRunning := func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-listed:
		case <-r.Context().Done():
		}
	}
	handleDead := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	addresses := append(startBalancer(t, handleRunning), startEdgeProcess(t, handleDead, handleRunning, handleRunning))
	time.AfterFunc(17*time.Second, func() { close(listed) })
	var group sync.WaitGroup
	for index, address := range addresses {
		for _, acceptEncoding := range []string{"gzip", chromiumAcceptEncoding} {
			group.Go(func() {
				assert.Equal(t, http.StatusOK, getStatus(t, address, playlistPath, acceptEncoding), "address %d, %s", index, acceptEncoding)
			})
		}
	}
	group.Wait()
}

func TestProxyErrorsAllowAnyOriginAndAreNotCacheable(t *testing.T) {
	t.Parallel()
	const offlinePath = "/hls/offline/master.m3u8"
	handleOrigin := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != offlinePath {
			panic(http.ErrAbortHandler)
		}
		w.Header()["Access-Control-Allow-Origin"], w.Header()["Cache-Control"] = []string{"*"}, []string{"max-age=1"}
		w.WriteHeader(http.StatusNotFound)
	}
	balancerAddresses := startBalancer(t, handleOrigin)
	for name, address := range map[string]string{"public port": balancerAddresses[0], "viewer port": balancerAddresses[1], "nginx": startEdgeProcess(t, handleOrigin)} {
		for target, expectedRule := range map[string]string{
			playlistPath: "no-store", playlistPath + "?_HLS_msn=1": "no-store", "/hls/arena/segments/token.ts": "no-store", offlinePath: "max-age=1",
		} {
			response, err := http.Get("http://" + address + target)
			require.NoError(t, err)
			response.Body.Close()
			assert.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest, "%s %s", name, target)
			assert.Equal(t, []string{"*"}, response.Header["Access-Control-Allow-Origin"], "%s %s", name, target)
			assert.Equal(t, []string{expectedRule}, response.Header["Cache-Control"], "%s %s", name, target)
		}
	}
}
