package edge

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	playlistPath = "/hls/arena/source/filled.m3u8"
	// entryLifetime is the longest that an entry of 1 s lasts, since nginx counts whole seconds.
	entryLifetime = 2 * time.Second
)

// The origin holds the update, as it does at the start of a broadcast, or when it is unreachable.
func TestExpiredPlaylistIsNotServedDuringItsUpdate(t *testing.T) {
	t.Parallel()
	for name, query := range map[string]string{"plain reload": "", "blocking reload": "?_HLS_msn=1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isReplaced atomic.Bool
			var heldCount atomic.Int64
			released := make(chan struct{})
			getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
				text := "old"
				if isReplaced.Load() {
					heldCount.Add(1)
					<-released
					text = "new"
				}
				if w.Header().Set("ETag", text); r.URL.RawQuery != "" {
					w.WriteHeader(http.StatusNotModified)
				} else {
					_, _ = io.WriteString(w, text)
				}
			})
			require.Equal(t, "old", getText(playlistPath+query))
			isReplaced.Store(true)
			time.Sleep(entryLifetime)
			var group sync.WaitGroup
			reload := func() { assert.Equal(t, "new", getText(playlistPath+query)) }
			group.Go(reload)
			testenv.WaitUntil(t, 10*time.Second, "the update has reached the origin", func() bool { return heldCount.Load() > 0 })
			for range 20 {
				group.Go(reload)
			}
			time.AfterFunc(500*time.Millisecond, func() { close(released) })
			group.Wait()
		})
	}
}

// Each update of a playlist excludes the others, so one client's requests must not queue up before other viewers'.
func TestConcurrentReloadsShareOneUpdate(t *testing.T) {
	t.Parallel()
	for name, formatQuery := range map[string]func(int) string{
		"plain reloads":                      func(int) string { return "" },
		"blocking reloads of listed entries": func(index int) string { return fmt.Sprint("?_HLS_msn=", index) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var updateCount atomic.Int64
			getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
				if w.Header().Set("ETag", `"1"`); r.URL.RawQuery != "" {
					w.WriteHeader(http.StatusNotModified)
					return
				}
				updateCount.Add(1)
				time.Sleep(200 * time.Millisecond)
				_, _ = io.WriteString(w, "playlist")
			})
			require.Equal(t, "playlist", getText(playlistPath))
			time.Sleep(entryLifetime)
			updateCount.Store(0)
			var group sync.WaitGroup
			start := time.Now()
			for index := range 30 {
				group.Go(func() { assert.Equal(t, "playlist", getText(playlistPath+formatQuery(index))) })
			}
			group.Wait()
			require.LessOrEqual(t, updateCount.Load(), int64(1+time.Since(start)/time.Second))
		})
	}
}

func TestUnsatisfiableRangeIsNotCacheable(t *testing.T) {
	t.Parallel()
	const segmentRule = "public, max-age=300, immutable"
	address := startEdgeProcess(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Cache-Control"], w.Header()["Accept-Ranges"] = []string{segmentRule}, []string{"bytes"}
		_, _ = io.WriteString(w, "segment")
	})
	for _, test := range []struct {
		byteRange, expectedRule string
		expectedStatus          int
	}{{"", segmentRule, 200}, {"bytes=0-", segmentRule, 206}, {"bytes=99-", "no-store", 416}} {
		request, err := http.NewRequest(http.MethodGet, "http://"+address+"/hls/arena/segments/token.ts", nil)
		require.NoError(t, err)
		request.Header.Set("Range", test.byteRange)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, test.expectedStatus, response.StatusCode)
		require.Equal(t, test.expectedRule, response.Header.Get("Cache-Control"))
	}
}

// The wait and the update of a blocking reload can each go to the paused origin.
func TestPausedOriginCostsABlockingReloadOneTimeout(t *testing.T) {
	t.Parallel()
	var pausedPaths sync.Map
	handlePaused := func(_ http.ResponseWriter, r *http.Request) {
		_, isRepeated := pausedPaths.LoadOrStore(r.URL.Path, true)
		assert.False(t, isRepeated, "%s waited for the paused origin twice", r.URL.Path)
		<-r.Context().Done()
	}
	handleRunning := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusNotModified)
		}
	}
	getText := newTextGetter(startEdgeProcess(t, handlePaused, handleRunning, handleRunning))
	var group sync.WaitGroup
	for index := range 200 {
		group.Go(func() { getText(fmt.Sprintf("/hls/c%d/source/index.m3u8?_HLS_msn=1", index)) })
		time.Sleep(5 * time.Millisecond)
	}
	group.Wait()
}
