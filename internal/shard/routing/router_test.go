package routing

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const ownerURL = "http://server-1"

// testMembership is one server's view of the servers 1 and 2. Server 1 does not see server 2, so it claims every shard.
type testMembership struct {
	self                    cluster.ServerID
	isFirstSilent, isCutOff atomic.Bool
	store                   *kvtest.Client
}

func (m *testMembership) GetView() (*cluster.View, <-chan struct{}) {
	return &cluster.View{Self: m.self, HasQuorum: !m.isCutOff.Load(), Servers: []cluster.Server{
		{ID: 1, State: getState(!m.isFirstSilent.Load()), PeerURL: ownerURL}, {ID: 2, State: getState(m.self == 2), PeerURL: "http://server-2"},
	}}, nil
}

func (*testMembership) GetInstantBefore(int64) (time.Duration, bool) { return 0, false }

func (*testMembership) GetRevisionAt(time.Duration) int64 { return 0 }

func (*testMembership) GetServedTime(int64, time.Duration) time.Duration { return 0 }

func newManager(t *testing.T, membership *testMembership) *shard.Manager {
	manager, err := shard.NewManager(shard.Options{
		ShardCount: 2, GetCommitInterval: func() time.Duration { return time.Second }, Settings: timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return time.Minute }},
		Store: membership.store, Membership: membership, Now: monotonic.Now, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return manager
}

// runWithRouter calls test in virtual time with the router of server 2. Server 1 owns both shards.
func runWithRouter(t *testing.T, test func(*testing.T, *Router, *testMembership)) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		firstCtx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		newManager(t, &testMembership{self: 1, store: store.NewClient()}).Run(firstCtx) // Its claims remain.
		membership := &testMembership{self: 2, store: store.NewClient()}
		manager := newManager(t, membership)
		go manager.Run(t.Context())
		time.Sleep(2 * time.Second)
		test(t, NewRouter(manager, membership, nil, nil), membership)
	})
}

// Ingest prefers this server for a segment's second copy.
func TestGetOwnerReturnsTheShardsOwner(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, _ *testMembership) {
		require.Equal(t, cluster.ServerID(1), router.GetOwner(1))
	})
}

func TestRouteRepeatsOnlyRetryableErrors(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, _ *testMembership) {
		outcomes := []error{shard.ErrNotOwner, errUnreachable, context.DeadlineExceeded, timeline.ErrBroadcastClosed}
		err := router.route(t.Context(), 1, failoverTimeout, func(_ context.Context, peerURL string) (err error) {
			require.Equal(t, ownerURL, peerURL)
			err, outcomes = outcomes[0], outcomes[1:]
			return err
		})
		require.ErrorIs(t, err, timeline.ErrBroadcastClosed)
	})
}

func TestRouteFollowsTheOwnerAtOnce(t *testing.T) {
	for name, callFailedOwner := range map[string]func(context.Context) error{
		"paused":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"crashed": func(context.Context) error { return errUnreachable },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, router *Router, membership *testMembership) {
				time.AfterFunc(1050*time.Millisecond, func() { membership.isFirstSilent.Store(true) })
				changedAt := make(chan time.Time, 1)
				context.AfterFunc(router.manager.GetOwnership(1).Context, func() { changedAt <- time.Now() })
				require.NoError(t, router.route(t.Context(), 1, failoverTimeout, func(ctx context.Context, peerURL string) error {
					if peerURL == "" {
						return nil
					}
					return callFailedOwner(ctx)
				}))
				require.Zero(t, time.Since(<-changedAt))
			})
		})
	}
}

func TestCallIsAnsweredAsSoonAsItsShardIsLoaded(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, membership *testMembership) {
		loadDurations := []time.Duration{630 * time.Millisecond, 2500 * time.Millisecond} // The first ends just after a retry of route.
		var listCount atomic.Int64
		membership.store.SetFaultHook(func(call kvtest.Call) (fault kvtest.Fault) {
			if call.Method == kvtest.MethodList {
				fault.ResponseDelay = loadDurations[(listCount.Add(1)-1)%2]
			}
			return fault
		})
		previousOwnership := router.manager.GetOwnership(1)
		membership.isFirstSilent.Store(true)
		<-previousOwnership.Context.Done()
		claimTime, waits := time.Now(), make(chan time.Duration)
		for _, id := range []channel.ID{1, 2} {
			go func() {
				assert.ErrorIs(t, router.CheckJob(t.Context(), job.ID{Channel: id}), job.ErrClosed)
				waits <- time.Since(claimTime)
			}()
		}
		require.Equal(t, loadDurations, []time.Duration{<-waits, <-waits})
	})
}

func TestRouteSparesAnUnreachableOwnerAndTimesOut(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, _ *testMembership) {
		startTime, attemptCount := time.Now(), 0
		err := router.route(t.Context(), 1, failoverTimeout, func(context.Context, string) error { attemptCount++; return errUnreachable })
		require.ErrorIs(t, err, shard.ErrNotOwner)
		require.WithinRange(t, time.Now(), startTime.Add(failoverTimeout), startTime.Add(failoverTimeout+maxRetryDelay))
		require.LessOrEqual(t, attemptCount, 20)
	})
}

func TestRouteEndsWithTheCallerOrTheQuorum(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, membership *testMembership) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := router.route(ctx, 1, failoverTimeout, func(context.Context, string) error { cancel(); return shard.ErrNotOwner })
		require.ErrorIs(t, err, context.Canceled)

		err = router.route(t.Context(), 1, failoverTimeout, func(context.Context, string) error {
			membership.isCutOff.Store(true)
			return errUnreachable
		})
		require.ErrorIs(t, err, cluster.ErrNoQuorum)
	})
}

func TestBrokenStreamIsRetriedSoonAndAFailedOwnerRarely(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, _ *testMembership) {
		start := time.Now()
		var attemptTimes []time.Duration
		err := router.route(t.Context(), 1, time.Second, func(context.Context, string) error {
			attemptTimes = append(attemptTimes, time.Since(start))
			return errUnreachable
		})
		require.ErrorIs(t, err, errUnreachable)
		require.Equal(t, []time.Duration{0, 25 * time.Millisecond, 525 * time.Millisecond, 1025 * time.Millisecond}, attemptTimes)
	})
}

func getState(isLive bool) cluster.State {
	if isLive {
		return cluster.StateServing
	}
	return cluster.StateDown
}

func TestViewersLeaveCallsToAnOwnerForItsCommits(t *testing.T) {
	runWithRouter(t, func(t *testing.T, router *Router, _ *testMembership) {
		callCount := new(atomic.Int64)
		callCount.Store(maxViewerCalls)
		router.viewerCallCounts.Store(ownerURL, callCount)
		_, err := router.WaitForPlaylist(t.Context(), shard.Query{Channel: 1}, 0)
		require.ErrorContains(t, err, "limit of 40000 distinct waits")
		_, err = router.FindPart(t.Context(), shard.PartQuery{Channel: 1})
		require.ErrorContains(t, err, "limit of 40000 distinct waits")
		require.EqualValues(t, maxViewerCalls, callCount.Load())
	})
}
