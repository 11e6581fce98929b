package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// heapProbe measures the live heap at the first write.
type heapProbe struct{ heapSize uint64 }

func (p *heapProbe) Write(data []byte) (int, error) {
	if p.heapSize == 0 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		p.heapSize = statistics.HeapAlloc
	}
	runtime.KeepAlive(data)
	return len(data), nil
}

// See journal/metadata-at-scale.md.
func TestBackupNeedsLessMemoryThanItsSize(t *testing.T) {
	knownbug.ExpectFailure(t, `the command holds \d+ bytes`, func(t *testing.T) {
		const itemSize, itemCount = 1 << 10, 32 << 10
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			item := fmt.Sprintf(`{"id":"%0*d"},`, itemSize, 0)
			_, _ = io.WriteString(w, `{"version":2,"recordings":[`)
			for range itemCount {
				_, _ = io.WriteString(w, item)
			}
			_, _ = io.WriteString(w, `{}]}`)
		}))
		defer server.Close()
		t.Setenv("SPARECAST_ADMIN_TOKEN", "token")
		var probe heapProbe
		root := NewRootCommand()
		root.SetArgs([]string{"backup", "--server", server.URL})
		root.SetOut(&probe)
		require.NoError(t, root.ExecuteContext(t.Context()))
		require.Less(t, probe.heapSize, uint64(itemSize*itemCount), "the command holds %d bytes", probe.heapSize)
	})
}

// The authority's name constraints must cover the new host. See journal/weakened-promises.md.
func TestInitReplacesNoFileForAnAddedHost(t *testing.T) {
	knownbug.ExpectFailure(t, "ca.crt is replaced", func(t *testing.T) {
		t.Chdir(t.TempDir())
		requireSuccess(t, "init --encoder ffmpeg --server a=a.invalid")
		original, err := os.ReadFile("sparecast-cluster/ca.crt")
		require.NoError(t, err)
		requireSuccess(t, "init --add --server b=b.invalid")
		current, err := os.ReadFile("sparecast-cluster/ca.crt")
		require.NoError(t, err)
		require.True(t, bytes.Equal(original, current), "ca.crt is replaced")
	})
}
