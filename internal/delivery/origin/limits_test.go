package origin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// chargeRecorder is a Pacer and an object store that calls onRead before each read.
type chargeRecorder struct {
	*admission.Pacer
	*backend
	chargedBytes int
	onRead       func()
}

func (c *chargeRecorder) Wait(_ context.Context, size int) error {
	c.chargedBytes += size
	return nil
}

func (c *chargeRecorder) Read(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	c.onRead()
	return c.backend.Read(ctx, ref)
}

func startLimitedOrigin(t *testing.T, maxRequests int) (o *Origin, recorder *chargeRecorder, mux *http.ServeMux) {
	b := &backend{view: cluster.View{HasQuorum: true}}
	recorder = &chargeRecorder{Pacer: admission.NewPacer(1), backend: b, onRead: func() {}}
	o, err := New(Options{
		Ladder: media.NewDefaultLadder(), MaxConnections: 1, MaxRequests: maxRequests, MaxSegmentBytes: 15, MaxHeapBytes: 1 << 30,
		Registry: b, Playlists: b, Objects: recorder, Pacer: recorder, Membership: b,
	})
	require.NoError(t, err)
	mux = http.NewServeMux()
	o.RegisterRoutes(mux)
	return o, recorder, mux
}

func fetchStatus(handler http.Handler, path string) int {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response.Code
}

func formatRefsPath(refs ...object.Ref) string {
	var tokens []string
	for _, ref := range refs {
		tokens = append(tokens, string(ref.AppendToken(nil)))
	}
	return "/hls/live/segments/" + strings.Join(tokens, "~") + ".ts"
}

var storedRef = object.Ref{Key: object.Key{Channel: 1, Nonce: 1}, Size: 10}

func TestInventedSegmentsTakeNothingFromViewers(t *testing.T) {
	invented := object.Ref{Key: object.Key{Channel: 1, Nonce: 2}, Size: media.MaxSegmentSize}
	for _, refs := range [][]object.Ref{{invented}, {invented, storedRef}, {storedRef, invented}} {
		o, recorder, mux := startLimitedOrigin(t, 1)
		recorder.onRead = func() { require.Zero(t, o.transfers.usedBytes) }
		require.Equal(t, http.StatusNotFound, fetchStatus(mux, formatRefsPath(refs...)))
		require.Zero(t, recorder.chargedBytes)
	}
}

// A client can vary the holders in a URI, and join stored segments in any order.
func TestVariantsOfAStoredSegmentRefuseNoViewer(t *testing.T) {
	otherHolders := storedRef
	otherHolders.Holders[0]++
	for _, refs := range [][]object.Ref{{otherHolders}, {storedRef, storedRef}} {
		o, recorder, mux := startLimitedOrigin(t, 2)
		status := 0
		recorder.onRead = func() {
			if status == 0 && o.transfers.usedBytes+o.generatedTransfers.usedBytes > 0 {
				status = -1
				status = fetchStatus(mux, formatRefsPath(storedRef))
			}
		}
		fetchStatus(mux, formatRefsPath(refs...))
		require.Equal(t, http.StatusOK, status)
	}
}

func TestOtherRoutesOfViewersShareTheLimits(t *testing.T) {
	o, _, mux := startLimitedOrigin(t, 1)
	o.LimitRoutes(mux).HandleFunc("GET /page", func(w http.ResponseWriter, _ *http.Request) {
		require.Equal(t, http.StatusServiceUnavailable, fetchStatus(mux, "/page"))
		require.Equal(t, http.StatusServiceUnavailable, fetchStatus(mux, "/hls/live/master.m3u8"))
		w.WriteHeader(http.StatusNoContent)
	})
	require.Equal(t, http.StatusNoContent, fetchStatus(mux, "/page"))
}

// refusingPacer lets only the requests of live channels start, and no woken reload respond.
type refusingPacer struct{ *admission.Pacer }

func (refusingPacer) WaitForArchive(context.Context) error { return context.DeadlineExceeded }

func (refusingPacer) WaitAfterReload(context.Context, bool) error { return context.DeadlineExceeded }

func TestRecordingsAndWokenReloadsWaitInTheirOwnQueues(t *testing.T) {
	o, _, mux := startLimitedOrigin(t, 1)
	paths := []string{"/hls/live/" + hls.RecordingPrefix + "1/master.m3u8", "/hls/live/" + hls.RecordingPrefix + "1/source/0.ts", "/hls/live/source/index.m3u8?_HLS_msn=1"}
	for _, path := range paths {
		require.NotEqual(t, http.StatusServiceUnavailable, fetchStatus(mux, path), path)
	}
	o.options.Pacer = refusingPacer{admission.NewPacer(1)}
	for _, path := range paths {
		require.Equal(t, http.StatusServiceUnavailable, fetchStatus(mux, path), path)
	}
	require.Equal(t, http.StatusOK, fetchStatus(mux, "/hls/live/source/index.m3u8"))
}
