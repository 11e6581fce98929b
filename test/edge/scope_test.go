package edge

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// scopeLifetime is what the edge may add to the 2 s by which an origin can lag.
const scopeLifetime = 3 * time.Second

func (s *privateSite) interceptRequests(intercept func(http.ResponseWriter, *http.Request) bool) {
	s.intercept.Store(&intercept)
}

func (s *privateSite) fetchStatus(path string) int {
	status, _, _ := s.fetchPath(path)
	return status
}

func isCheck(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/cache-scope") }

func TestFormerlyPublicMediaIsRefusedWhileChecksFail(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		answer         func(http.ResponseWriter)
		expectedStatus int
	}{
		"no answer": {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, http.StatusServiceUnavailable},
		"no quorum": {func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) }, http.StatusServiceUnavailable},
		"error":     {func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) }, http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			s, files := startPrivateSite(t, shippedEdgePath, ""), []string{privateSegment, "source/b1-1.0.ts", "r~1/clip.mp4", "r~1/segments/0-source.ts"}
			for _, file := range files {
				s.waitUntilCached("/hls/finals/" + file)
			}
			s.interceptRequests(func(w http.ResponseWriter, r *http.Request) bool {
				if isCheck(r) {
					test.answer(w)
				}
				return isCheck(r)
			})
			s.setChannel(1, channel.PlaybackSigned)
			time.Sleep(scopeLifetime)
			for _, file := range files {
				status, cacheRule, _ := s.fetchPath("/hls/finals/" + file)
				require.Equal(t, []any{test.expectedStatus, "no-store"}, []any{status, cacheRule}, file)
			}
		})
	}
}

func TestCachedMediaIsServedWhileOneOriginAnswers(t *testing.T) {
	s, path := startPrivateSite(t, shippedEdgePath, ""), "/hls/finals/"+privateSegment
	s.waitUntilCached(path)
	var checkCount atomic.Int64
	s.interceptRequests(func(w http.ResponseWriter, r *http.Request) bool {
		if !isCheck(r) {
			return false
		}
		switch checkCount.Add(1) {
		case 1, 2:
			<-r.Context().Done()
		case 3:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			return false
		}
		return true
	})
	previousCount := s.mediaRequestCount.Load()
	testenv.WaitUntil(t, time.Minute, "an origin answers a check", func() bool {
		require.Equal(t, http.StatusOK, s.fetchStatus(path))
		return checkCount.Load() > 3
	})
	require.Equal(t, previousCount, s.mediaRequestCount.Load())
}

func TestBanAppliesToTokenHoldersWithinTheScopeLifetime(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	path := s.signDirectory("key", getLateExpiry()) + privateSegment
	s.waitUntilCached(path)
	banned := *s.finals.Load()
	banned.BanEndRevision = 5
	s.finals.Store(&banned)
	time.Sleep(scopeLifetime)
	require.Equal(t, http.StatusGone, s.fetchStatus(path))
}

func TestDeletedClipIsRefusedUnderEverySpelling(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, "")
	var paths []string
	for _, directory := range []string{"/hls/finals/", s.signDirectory("key", getLateExpiry()), "/hls/finals/t~/", "/hls/finals/t~!/", "/hls/finals/t~x/t~y/"} {
		for _, file := range []string{"r~1/clip.mp4", "r%7E1/clip.mp4", "r~1/segments/0-source.ts", "r~1/source/filled.m3u8"} {
			paths = append(paths, directory+file)
			s.fetchPath(directory + file)
		}
	}
	s.waitUntilCached(paths[0])
	s.waitUntilCached("/hls/finals/r~2/clip.mp4")
	s.deletedItems.Store("1", true)
	time.Sleep(scopeLifetime)
	for _, path := range paths {
		require.GreaterOrEqual(t, s.fetchStatus(path), http.StatusNotFound, path)
	}
	previousCount := s.mediaRequestCount.Load()
	require.Equal(t, http.StatusOK, s.fetchStatus("/hls/finals/r~2/clip.mp4"))
	require.Equal(t, previousCount, s.mediaRequestCount.Load(), "the other clip stays cached")
}

func TestCachedSignedMediaStaysSignedInAPublicChannel(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, "")
	s.finals.Store(&channel.Channel{ID: 1, Name: "finals", SignedMedia: channel.SignedMedia{Periods: []channel.SignedPeriod{{End: 5}}}})
	for _, file := range []string{privateSegment, "source/b1-1.0.ts"} {
		s.waitUntilCached(s.signDirectory("key", getLateExpiry()) + file)
		for _, directory := range []string{"/hls/finals/", "/hls/finals/t~x/", s.signDirectory("key", time.Now().Add(-time.Second))} {
			require.Equal(t, http.StatusForbidden, s.fetchStatus(directory+file), directory+file)
		}
	}
}

// The token expires between the wait of its blocking reload and the update that follows.
func TestRefusedUpdateIsNotStoredForOtherViewers(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	expiring, valid := s.signDirectory("old", getLateExpiry()), s.signDirectory("new", getLateExpiry())
	s.interceptRequests(func(w http.ResponseWriter, r *http.Request) bool {
		isRefused := strings.HasPrefix(r.URL.Path, expiring) && !isCheck(r) && r.URL.RawQuery == ""
		if isRefused {
			httpapi.WriteError(w, http.StatusForbidden, os.ErrDeadlineExceeded)
		}
		return isRefused
	})
	const file = "source/filled.m3u8?_HLS_msn=1"
	require.Equal(t, http.StatusForbidden, s.fetchStatus(expiring+file))
	require.Equal(t, http.StatusOK, s.fetchStatus(valid+file))
}

func TestLongInvalidTokenFailsNoOtherViewer(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, "")
	s.finals.Store(&channel.Channel{ID: 1, Name: "finals", BanEndRevision: 5})
	const maxRequestLineLength, file = 8192, "r~1/master.m3u8"
	token := strings.Repeat("x", maxRequestLineLength-len("GET /hls/finals/t~/"+file+" HTTP/1.1\r\n"))
	s.fetchPath("/hls/finals/t~" + token + "/" + file)
	require.Equal(t, http.StatusOK, s.fetchStatus("/hls/finals/"+file))
}

func TestEncodedTokenPrefixIsPrivateAndNotLogged(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	directory := s.signDirectory("key", getLateExpiry())
	for _, prefix := range []string{"/t%7E", "/%74~", "%2Ft%7e"} {
		_, cacheRule, body := s.fetchPath(strings.Replace(directory, "/t~", prefix, 1) + privateSegment)
		require.Equal(t, []string{privateContent, "private, max-age=300, immutable"}, []string{body, cacheRule})
	}
	var log []byte
	testenv.WaitUntil(t, time.Minute, "the access log is written", func() bool {
		log, _ = os.ReadFile(filepath.Join(s.directory, "access.log"))
		return strings.Count(string(log), privateSegment) == 3
	})
	require.NotContains(t, string(log), "eyJ")
}

func TestEdgeWaitsForAnMP4FileFromASlowArchive(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, "")
	s.interceptRequests(func(_ http.ResponseWriter, r *http.Request) bool {
		if !isCheck(r) {
			time.Sleep(1500 * time.Millisecond)
		}
		return false
	})
	require.Equal(t, http.StatusOK, s.fetchStatus("/hls/finals/r~1/clip.mp4"))
}

// A recording's playlist can exceed HAProxy's buffer, and its slow viewer would then block a shared HTTP/2 connection.
func TestBalancerSharesNoConnectionWithARecordingsPlaylist(t *testing.T) {
	t.Parallel()
	var versions sync.Map
	for _, address := range startBalancer(t, func(_ http.ResponseWriter, r *http.Request) { versions.Store(r.RequestURI, r.ProtoMajor) }) {
		for path, expectedVersion := range map[string]int{playlistPath: 2, "/hls/a/r~1/source/filled.m3u8": 1, "/hls/a/t~x/r%7E1/source/filled.m3u8": 1} {
			newTextGetter(address)(path)
			version, _ := versions.LoadAndDelete(path)
			assert.Equal(t, expectedVersion, version, path)
		}
	}
}

func TestBalancerLogsNoToken(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	// HAProxy logs only errors.
	addresses := startCustomBalancer(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) },
		func(command *exec.Cmd) { command.Stdout = file })
	for _, prefix := range []string{"t~", "t%7E", "t%7e", "%74~"} {
		newTextGetter(addresses[0])("/hls/a/" + prefix + "secret/master.m3u8")
	}
	var log []byte
	testenv.WaitUntil(t, time.Minute, "the requests are logged", func() bool {
		log, _ = os.ReadFile(file.Name())
		return strings.Count(string(log), "master.m3u8") == 4
	})
	require.NotContains(t, string(log), "secret")
}

func TestManualNamesEveryParameterOfTheCacheKey(t *testing.T) {
	site, err := os.ReadFile(shippedEdgePath)
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/integration.md")
	require.NoError(t, err)
	parameters := regexp.MustCompile(`\$arg_(\w+)`).FindAllSubmatch(site, -1)
	require.NotEmpty(t, parameters)
	for _, match := range parameters {
		require.Contains(t, string(regexp.MustCompile(`(?m)^\| Playlist.*`).Find(manual)), string(match[1]))
	}
}
