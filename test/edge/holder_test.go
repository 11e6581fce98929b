package edge

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func formatSegmentName(holderName string) string {
	ref := object.Ref{Size: 1, Holders: [2]cluster.ServerID{cluster.ComputeServerID(holderName), 1}}
	return string(ref.AppendToken(nil))
}

func newNamedOrigin(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "max-age=300")
		_, _ = io.WriteString(w, name)
	}
}

func TestSegmentComesFromItsHolder(t *testing.T) {
	t.Parallel()
	getText := newTextGetter(startEdgeProcess(t, newNamedOrigin("server-1"), newNamedOrigin("server-2"), newNamedOrigin("server-3")))
	for _, name := range []string{"server-1", "server-2", "server-3"} {
		var index, consecutiveCount int // A holder is avoided for a while if this process is late.
		testenv.WaitUntil(t, time.Minute, "20 consecutive segments come from "+name, func() bool {
			index, consecutiveCount = index+1, consecutiveCount+1
			if getText(fmt.Sprintf("/hls/c%d/segments/%s%s.ts", index, []string{"", "idr."}[index%2], formatSegmentName(name))) != name {
				consecutiveCount = 0
			}
			return consecutiveCount == 20
		})
	}
	require.Contains(t, getText("/hls/c/segments/"+formatSegmentName("unlisted")+".ts"), "server-")
}

func TestSegmentOfAFailedHolderComesFromAnotherOrigin(t *testing.T) {
	t.Parallel()
	for name, handleFailed := range map[string]http.HandlerFunc{
		"dead":     func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"paused":   func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"refusing": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			getText := newTextGetter(startEdgeProcess(t, handleFailed, newNamedOrigin("other"), newNamedOrigin("other")))
			for index := range 6 {
				require.Equal(t, "other", getText(fmt.Sprintf("/hls/c%d/segments/%s.ts", index, formatSegmentName("server-1"))))
			}
		})
	}
}

func TestOriginsErrorForASegmentReachesTheViewer(t *testing.T) {
	t.Parallel()
	address := startEdgeProcess(t, func(w http.ResponseWriter, r *http.Request) {
		var status int
		_, _ = fmt.Sscanf(r.URL.Path, "/hls/c/segments/%d.ts", &status) // A status of 0 fails the request.
		w.WriteHeader(status)
	})
	for _, status := range []int{400, 401, 403, 404, 410, 503} {
		require.Equal(t, status, getStatus(t, address, fmt.Sprintf("/hls/c/segments/%d.ts", status), "gzip"))
	}
}
