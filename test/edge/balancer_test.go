package edge

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// startBalancer runs the shipped HAProxy configuration, and returns its public and its viewer address.
func startBalancer(t *testing.T, handleOrigin http.HandlerFunc) []string {
	addresses := []string{reserveAddress(t), reserveAddress(t)}
	command := exec.Command(testenv.RequireProgram(t, "haproxy"), "-dW", "-n", "100", "-f", "../../deploy/haproxy/haproxy.cfg")
	command.Env = []string{
		"LB_USER=", "LB_CERTIFICATE=", "LB_CLUSTER_CA=",
		"LB_HTTP_BIND=" + addresses[0], "LB_VIEWER_BIND=" + addresses[1], "LB_RTMP_BIND=" + reserveAddress(t),
	}
	mux := http.NewServeMux()
	mux.Handle("/", handleOrigin)
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ready") })
	for index := range 3 {
		origin := httptest.NewServer(mux)
		t.Cleanup(origin.Close)
		for _, listener := range []string{"HTTP", "RTMP", "VIEWER"} {
			command.Env = append(command.Env, fmt.Sprintf("LB_%s_%d=%s", listener, index+1, origin.Listener.Addr()))
		}
	}
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.EqualError(t, command.Wait(), "signal: killed")
	})
	for _, address := range addresses {
		testenv.WaitUntil(t, 20*time.Second, "HAProxy answers", func() bool { return newTextGetter(address)("/readyz") == "ready" })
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
	var group sync.WaitGroup
	for _, address := range addresses {
		for target, timeout := range map[string]time.Duration{playlistPath + "?_HLS_msn=1": 7 * time.Second, "/hls/arena/segments/token.ts": 10 * time.Second} {
			group.Go(func() {
				if response, err := (&http.Client{Timeout: timeout}).Get("http://" + address + target); assert.NoError(t, err) {
					response.Body.Close()
					assert.Equal(t, http.StatusOK, response.StatusCode, target)
				}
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

// A retry needs a new connection, and a channel's viewers would all open theirs at once.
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
