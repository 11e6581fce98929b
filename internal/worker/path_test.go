package worker

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// pathFixture has a session with server a, and the other servers b and c.
type pathFixture struct {
	route    *route
	isSilent bool
	probeErr error

	mutex         sync.Mutex
	durations     map[string]time.Duration // Of a transfer, by server.
	requestCounts map[string]int
}

func newPathFixture(t *testing.T, durations map[string]time.Duration) *pathFixture {
	time.Sleep(time.Hour - monotonic.Now()) // A bubble's clock begins long before this process did.
	f := &pathFixture{durations: durations, requestCounts: map[string]int{}}
	f.route = &route{endpoint: endpoint{name: "a"}, otherServers: []endpoint{{name: "b"}, {name: "c"}}, ctx: t.Context()}
	f.route.paths = [directionCount]*path{newPath(f.route), newPath(f.route)}
	f.route.probeServer = func(context.Context, endpoint) error { return f.probeErr }
	f.route.requestReply = func() {
		if !f.isSilent {
			f.route.heardAt.Store(int64(monotonic.Now()))
		}
	}
	return f
}

// runTransfer returns the server that completed it, and its duration.
func (f *pathFixture) runTransfer(t *testing.T, direction direction) (string, time.Duration) {
	start := time.Now()
	name, err := runHedged(t.Context(), f.route.paths[direction], func(ctx context.Context, server endpoint) (string, error) {
		f.mutex.Lock()
		f.requestCounts[server.name]++
		duration := f.durations[server.name]
		f.mutex.Unlock()
		monotonic.Sleep(ctx, duration)
		return server.name, ctx.Err()
	})
	require.NoError(t, err)
	return name, time.Since(start)
}

func TestTransfersTakeTheFasterPathUntilTheDirectOneRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": time.Hour, "b": time.Hour, "c": 10 * time.Millisecond})
		server, elapsed := f.runTransfer(t, directionFetch)
		require.Equal(t, "c", server)
		require.Less(t, elapsed, 1200*time.Millisecond)
		for range 200 {
			for direction := range directionCount {
				server, elapsed = f.runTransfer(t, direction)
				require.Equal(t, "c", server)
				require.Less(t, elapsed, 100*time.Millisecond)
			}
			time.Sleep(time.Second)
		}
		f.durations["a"] = 20 * time.Millisecond
		time.Sleep(2 * detourDuration)
		for range 3 {
			server, _ = f.runTransfer(t, directionFetch)
			require.Equal(t, "a", server)
		}
	})
}

// A small body passes an MTU black hole, and the next one does not.
func TestOneFastTransferOnADegradedPathDelaysNoHedge(t *testing.T) {
	for name, testCase := range map[string]struct {
		direction direction
		idleTime  time.Duration
	}{
		"other direction": {direction: directionUpload},
		"end of a detour": {direction: directionFetch, idleTime: 2 * detourDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newPathFixture(t, map[string]time.Duration{"a": time.Hour, "b": time.Hour, "c": 10 * time.Millisecond})
				f.runTransfer(t, directionFetch)
				time.Sleep(testCase.idleTime)
				f.durations["a"] = time.Millisecond
				server, _ := f.runTransfer(t, testCase.direction)
				require.Equal(t, "a", server)
				f.durations["a"] = time.Hour
				server, elapsed := f.runTransfer(t, testCase.direction)
				require.Equal(t, "c", server)
				require.Less(t, elapsed, 200*time.Millisecond)
			})
		})
	}
}

func TestHedgesEndAfterADegradedPathHasRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": time.Hour, "b": 300 * time.Millisecond, "c": 300 * time.Millisecond})
		f.runTransfer(t, directionFetch)
		f.durations["a"] = 300 * time.Millisecond
		f.runTransfer(t, directionUpload)
		time.Sleep(2 * detourDuration)
		clear(f.requestCounts)
		f.runTransfer(t, directionUpload)
		require.Equal(t, map[string]int{"a": 1}, f.requestCounts)
	})
}

func TestRefusedHedgePostponesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": time.Hour})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := runHedged(ctx, f.route.paths[directionUpload], func(ctx context.Context, server endpoint) (string, error) {
			if server.name != "a" {
				return "", &httpapi.ResponseError{Status: http.StatusServiceUnavailable}
			}
			<-ctx.Done()
			return "", ctx.Err()
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, elapsed := f.runTransfer(t, directionUpload)
		require.Less(t, elapsed, time.Second)
	})
}

func TestServersThatAllRefuseCauseOneComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": time.Second})
		for range 4 {
			_, err := runHedged(t.Context(), f.route.paths[directionUpload], func(ctx context.Context, server endpoint) (string, error) {
				f.mutex.Lock()
				f.requestCounts[server.name]++
				f.mutex.Unlock()
				monotonic.Sleep(ctx, f.durations[server.name])
				return "", &httpapi.ResponseError{Status: http.StatusServiceUnavailable}
			})
			require.Error(t, err)
		}
		require.Equal(t, map[string]int{"a": 4, "b": 1, "c": 1}, f.requestCounts)
	})
}

func TestWorkersOwnSlowLinkCausesOneComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": 2 * time.Second, "b": 2 * time.Second, "c": 2 * time.Second})
		for range 100 {
			server, _ := f.runTransfer(t, directionUpload)
			require.Equal(t, "a", server)
		}
		require.Equal(t, map[string]int{"a": 100, "b": 1, "c": 1}, f.requestCounts)
	})
}

func TestSilentServerOrSlowProbeCausesNoHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": 2 * time.Second})
		f.isSilent = true
		f.runTransfer(t, directionFetch)
		f.isSilent, f.probeErr = false, context.DeadlineExceeded
		f.runTransfer(t, directionFetch)
		require.Equal(t, map[string]int{"a": 2}, f.requestCounts)
	})
}

func TestHedgeWaitsUntilTheServerAllowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPathFixture(t, map[string]time.Duration{"a": time.Hour, "b": time.Millisecond, "c": time.Millisecond})
		f.route.forbidsHedges.Store(true)
		time.AfterFunc(3*time.Second, func() { f.route.forbidsHedges.Store(false) })
		server, elapsed := f.runTransfer(t, directionFetch)
		require.NotEqual(t, "a", server)
		require.InDelta(t, 3.1, elapsed.Seconds(), 0.1)
	})
}
