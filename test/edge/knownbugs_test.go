package edge

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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
