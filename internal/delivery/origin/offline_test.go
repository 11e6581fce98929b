package origin

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
)

// startingRegistry reports no channel as live until hasStarted is set.
type startingRegistry struct {
	*backend
	hasStarted atomic.Bool
}

func (r *startingRegistry) IsLive(channel.ID) bool { return r.hasStarted.Load() }

func TestRequestsForOfflineChannelsDoNotDelayLiveOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRequests, burstCount, ratePerSecond = 8000, 256, 250
		b := &backend{view: cluster.View{HasQuorum: true}}
		registry := &startingRegistry{backend: b}
		o, err := New(Options{
			Ladder: media.NewDefaultLadder(), MaxConnections: 1, MaxRequests: maxRequests, MaxSegmentBytes: 1, MaxHeapBytes: 1 << 30,
			Registry: registry, Playlists: b, Objects: b, Pacer: admission.NewPacer(1), Membership: b,
		})
		require.NoError(t, err)
		mux := http.NewServeMux()
		o.RegisterRoutes(mux)
		getStatus := func(name string) int {
			response := httptest.NewRecorder()
			mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/hls/"+name+"/master.m3u8", nil))
			return response.Code
		}
		var requests sync.WaitGroup
		var readCount atomic.Int64
		startRequests := func(count int) {
			for range count {
				requests.Go(func() {
					if getStatus("offline") == http.StatusNotFound {
						readCount.Add(1)
					}
				})
			}
			synctest.Wait()
		}

		start := time.Now()
		require.Equal(t, http.StatusNotFound, getStatus("offline"))
		startRequests(maxRequests)
		require.Equal(t, http.StatusServiceUnavailable, getStatus("offline"))
		require.Equal(t, http.StatusOK, getStatus("live")) // The registry does not list it as live yet.
		require.Zero(t, time.Since(start))
		requests.Wait()
		require.Equal(t, media.TargetDuration, time.Since(start))
		require.InDelta(t, burstCount+4*ratePerSecond, readCount.Swap(0), 1)

		start = time.Now()
		startRequests(1000)
		registry.hasStarted.Store(true)
		requests.Wait()
		require.EqualValues(t, 1000, readCount.Load())
		require.LessOrEqual(t, time.Since(start), 200*time.Millisecond)
	})
}
