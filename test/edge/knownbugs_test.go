package edge

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// nginx appends the request line to every error message. See journal/private-playback.md.
func TestEdgeLogsNoTokenAtACacheError(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a critical error quotes the token", func(t *testing.T) {
		directory := t.TempDir()
		address := startNginx(t, shippedEdgePath, directory, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Sparecast-Cache-Scope", "public")
			w.Header().Set("Cache-Control", "max-age=1")
			_, _ = io.WriteString(w, "#EXTM3U\n")
		})
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "sparecast-playlists")))
		newTextGetter(address)("/hls/a/t~secret/master.m3u8")
		var criticalLines string
		testenv.WaitUntil(t, time.Minute, "the cache error is logged", func() bool {
			log, _ := os.ReadFile(filepath.Join(directory, "error.log"))
			for line := range strings.Lines(string(log)) {
				if strings.Contains(line, "[crit]") {
					criticalLines += line
				}
			}
			return strings.Contains(criticalLines, "request: ")
		})
		require.NotContains(t, criticalLines, "secret", "a critical error quotes the token")
	})
}

// The edge answers from the cached update of the version that the first such reload saw.
func TestRepeatedBlockingReloadGetsNoOlderPlaylist(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the playlist is older", func(t *testing.T) {
		var version atomic.Int64
		getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("_HLS_msn") {
				w.Header().Set("ETag", fmt.Sprintf(`"%d"`, version.Load()))
				w.WriteHeader(http.StatusNotModified)
				return
			}
			_, _ = fmt.Fprintf(w, "%04d", version.Load())
		})
		reload := func(sequence int64) string {
			return getText(fmt.Sprint("/hls/news/source/index.m3u8?_HLS_msn=", sequence))
		}
		for range 50 { // An attempt misses the bug if the cache's second ends within it.
			sequence := version.Add(1)
			reload(sequence)
			newest := reload(version.Add(1))
			require.GreaterOrEqual(t, reload(sequence), newest, "the playlist is older")
		}
	})
}
