// Package edge tests the shipped nginx and HAProxy configurations before mock origins.
package edge

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// reserveAddress keeps a port bound without listening. The kernel then assigns it to no other socket,
// but nginx can bind it by number.
func reserveAddress(t *testing.T) string {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { syscall.Close(descriptor) })
	require.NoError(t, syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

const shippedEdgePath = "../../deploy/nginx/sparecast.conf"

// startEdgeProcess runs the shipped file before origins whose channels are all public.
func startEdgeProcess(t *testing.T, mediaHandlers ...http.HandlerFunc) string {
	var originHandlers []http.HandlerFunc
	for _, handleMedia := range mediaHandlers {
		originHandlers = append(originHandlers, func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/cache-scope") {
				handleMedia(w, r)
				return
			}
			w.Header().Set("Sparecast-Cache-Scope", "public")
			w.Header().Set("Cache-Control", "max-age=1")
			w.WriteHeader(http.StatusNoContent)
		})
	}
	return startNginx(t, shippedEdgePath, t.TempDir(), originHandlers...)
}

// startNginx runs several worker processes with nginx's default of "sendfile off".
// The three origins take their handlers from the list in turn.
func startNginx(t *testing.T, sitePath, directory string, originHandlers ...http.HandlerFunc) string {
	program, address := testenv.RequireProgram(t, "nginx"), reserveAddress(t)
	var origins [3]string
	for index := range origins {
		origin := httptest.NewServer(originHandlers[index%len(originHandlers)])
		t.Cleanup(origin.Close)
		origins[index] = origin.Listener.Addr().String()
	}
	site, err := os.ReadFile(sitePath)
	require.NoError(t, err)
	account, err := user.Current()
	require.NoError(t, err)
	config := "daemon off; error_log stderr; error_log error.log; user " + account.Username + "; pid pid; worker_processes 4; events {} http { access_log off;\n" +
		"client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;\n" +
		strings.NewReplacer("listen 8080", "listen "+address+" reuseport", "127.0.0.1:8079", reserveAddress(t),
			"127.0.0.1:8201", origins[0], "127.0.0.1:8202", origins[1], "127.0.0.1:8203", origins[2],
			"/var/lib/nginx", directory, "/var/log/nginx", directory).Replace(string(site)) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	command := exec.Command(program, "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	})
	testenv.WaitUntil(t, 20*time.Second, "nginx answers", func() bool { return newTextGetter(address)("/") != "" })
	return address
}

func startEdge(t *testing.T, handleOrigin http.HandlerFunc) (getText func(target string) string) {
	return newTextGetter(startEdgeProcess(t, handleOrigin))
}

func newTextGetter(address string) func(target string) string {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	return func(target string) string {
		response, err := client.Get("http://" + address + target)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's comparison.
		return string(body)
	}
}

// The origin delays each response after it has read the playlist, so responses overtake each other.
func TestNoResponseIsOlderThanAnEarlierOne(t *testing.T) {
	t.Parallel()
	const playlistCount, appendInterval, appendCount = 8, 100 * time.Millisecond, 50
	start := time.Now()
	getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
		if sequence, err := strconv.Atoi(r.URL.Query().Get("_HLS_msn")); err == nil {
			time.Sleep(time.Duration(sequence)*appendInterval - time.Since(start))
			assert.Equal(t, "*", r.Header.Get("If-None-Match"))
			if !strings.HasPrefix(r.URL.Path, "/hls/c0/") { // That playlist has an origin of release 0.3.0.
				w.Header().Set("ETag", fmt.Sprintf(`"%d"`, time.Since(start)/appendInterval))
			}
			w.WriteHeader(http.StatusNotModified)
			return
		}
		text := fmt.Sprintf("%-3000d", time.Since(start)/appendInterval)
		time.Sleep(rand.N(3*appendInterval) * rand.N[time.Duration](2))
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		_, _ = io.WriteString(w, text)
	})
	var group sync.WaitGroup
	for playlistIndex := range playlistCount {
		var newest atomic.Int64
		reload := func(isBlocking bool) bool {
			target, minimum := fmt.Sprintf("/hls/c%d/source/index.m3u8", playlistIndex), newest.Load()
			if isBlocking {
				minimum++
				target += fmt.Sprint("?_HLS_msn=", minimum)
			}
			sequence, err := strconv.ParseInt(strings.TrimSpace(getText(target)), 10, 64)
			for known := newest.Load(); sequence > known && !newest.CompareAndSwap(known, sequence); {
				known = newest.Load()
			}
			return assert.NoError(t, err) && assert.GreaterOrEqual(t, sequence, minimum, target) && sequence < appendCount
		}
		for viewerIndex := range 3 {
			group.Go(func() {
				// A pause of the blocking viewer lets the entry expire, so that a plain reload updates it.
				for isBlocking := viewerIndex == 0; reload(isBlocking) && reload(false); time.Sleep(5 * time.Millisecond) {
					if isBlocking {
						time.Sleep(rand.N(2 * time.Second))
					}
				}
			})
		}
	}
	group.Wait()
}

func TestOriginGetsOnlyWhatIsInTheCacheKey(t *testing.T) {
	t.Parallel()
	getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Empty(t, r.Header.Get("User-Agent"))
		w.Header().Set("Cache-Control", "max-age=300")
		_, _ = io.WriteString(w, r.RequestURI)
	})
	for _, test := range []struct{ target, forwarded, regularPath string }{
		{"/hls/a//master.m3u8", "/hls/a/master.m3u8", "/hls/a/master.m3u8"},
		{"/hls/b%2F360p30/filled.m3u8", "/hls/b/360p30/filled.m3u8", "/hls/b/360p30/filled.m3u8"},
		{"/hls/c/source/index.m3u8?%5FHLS_msn=9", "/hls/c/source/index.m3u8", "/hls/c/source/index.m3u8"},
		{"/hls/d/source/index.m3u8?_hls_msn=9", "/hls/d/source/index.m3u8?_HLS_msn=9", "/hls/d/source/index.m3u8"},
		{"/hls/e/source/index.m3u8?_HLS_part=1", "/hls/e/source/index.m3u8", "/hls/e/source/index.m3u8"},
		{"/hls/f/source/index.m3u8?_HLS_msn=x", "/hls/f/source/index.m3u8?_HLS_msn=invalid", "/hls/f/source/index.m3u8"},
		{"/hls/g//segments/token.ts?viewer=1", "/hls/g/segments/token.ts", "/hls/g/segments/token.ts"},
		{"/watch/x/../h", "/watch/h", "/watch/h"},
		{"/hls/i/t~%0A/master.m3u8", "/hls/i/t~%0A/master.m3u8", "/hls/i/master.m3u8"},
		{"/hls/j/master.m3u8%0A", "/hls/j/master.m3u8%0A", "/hls/j/master.m3u8"},
	} {
		require.Equal(t, test.forwarded, getText(test.target))
		require.Equal(t, test.regularPath, getText(test.regularPath), "after %s", test.target)
	}
}
