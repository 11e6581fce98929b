package virtual

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

func createReader(c *Cluster, request admin.TokenRequest) (client *admin.Client, id string) {
	request.Role = registry.RoleRead
	token, err := c.Admin.CreateToken(c.t.Context(), request)
	require.NoError(c.t, err)
	client, err = admin.NewClient(admin.ClientOptions{Servers: c.ListURLs(), Token: token.Secret, HTTPClient: c.HTTPClient})
	require.NoError(c.t, err)
	return client, token.ID
}

func getStatusOf[Response any](_ Response, err error) int { return httpapi.GetErrorStatus(err) }

func TestBroadcasterSeesOnlyTheHealthOfTheOwnChannel(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		ctx, streamKey := t.Context(), createChannel(c, "news")
		createChannel(c, "other")
		broadcaster, _ := createReader(c, admin.TokenRequest{Channel: new("news")})
		lender, _ := createReader(c, admin.TokenRequest{Pool: registry.DefaultPool})
		monitor, monitorID := createReader(c, admin.TokenRequest{})
		for index, status := range []int{
			getStatusOf(broadcaster.GetChannelHealth(ctx, "other")), getStatusOf(broadcaster.GetChannelHealth(ctx, "unknown")),
			getStatusOf(broadcaster.GetChannel(ctx, "news")), getStatusOf(broadcaster.ListChannels(ctx, admin.ChannelQuery{})),
			getStatusOf(broadcaster.GetPoolUsage(ctx, registry.DefaultPool, nil)), getStatusOf(lender.GetChannelHealth(ctx, "news")),
			getStatusOf(lender.GetPoolUsage(ctx, "other", nil)), getStatusOf(monitor.GetStatus(ctx)), getStatusOf(monitor.CreateBackup(ctx)),
			getStatusOf(monitor.ListTokens(ctx)), getStatusOf(monitor.GetSettings(ctx)), getStatusOf(monitor.RotateStreamKey(ctx, "news")),
			getStatusOf(monitor.CreatePlaybackToken(ctx, "news", admin.PlaybackTokenRequest{})),
		} {
			require.Equal(t, http.StatusForbidden, status, "request %d", index)
		}
		require.Zero(t, getStatusOf(lender.GetPoolUsage(ctx, registry.DefaultPool, nil)))
		require.Zero(t, getStatusOf(monitor.GetChannelHealth(ctx, "other")))
		require.NoError(t, c.Admin.RevokeToken(ctx, monitorID))
		require.Equal(t, http.StatusUnauthorized, getStatusOf(monitor.GetChannelHealth(ctx, "other")))
		require.Equal(t, http.StatusBadRequest, getStatusOf(c.Admin.CreateToken(ctx, admin.TokenRequest{Role: registry.RoleRead, Channel: new("")})))

		getHealth := func() admin.ChannelHealth {
			health, err := broadcaster.GetChannelHealth(ctx, "news")
			require.NoError(t, err)
			return health
		}
		require.Equal(t, "offline", getHealth().State)
		upload, index := startStream(c, c.Servers[0], "news", streamKey, 0), int64(0)
		sendSegments := func(count int, interval time.Duration) {
			for range count {
				time.Sleep(interval)
				_, err := upload.writer.Write(mpegtstest.NewSegment(t, index, 100))
				require.NoError(t, err)
				index++
			}
			time.Sleep(time.Second)
		}
		sendSegments(8, 4*time.Second)
		health := getHealth()
		require.Equal(t, []any{"healthy", 0, health.NominalFrameRate}, []any{health.State, health.DroppedFrameCount, health.FrameRate})
		require.InDelta(t, 1, health.ArrivalRate, 0.02)
		require.Positive(t, min(health.Bitrate, int(health.KeyframeIntervalSeconds), health.Width))
		sendSegments(6, 6*time.Second)
		health = getHealth()
		require.Equal(t, "starving", health.State)
		require.InDelta(t, 4.0/6, health.ArrivalRate, 0.02)
		sendSegments(2, 4*time.Second)
		require.Equal(t, "healthy", getHealth().State)

		backup, err := c.Admin.CreateBackup(ctx)
		require.NoError(t, err)
		restoreBackup := func(policy registry.ConflictPolicy) {
			_, err := c.Admin.RestoreBackup(ctx, backup, registry.RestoreOptions{OnConflict: policy, RevivesDeleted: true})
			require.NoError(t, err)
		}
		require.NoError(t, c.Admin.DeleteChannel(ctx, "news"))
		createChannel(c, "news")
		restoreBackup(registry.ConflictSkip)
		require.Equal(t, http.StatusUnauthorized, getStatusOf(broadcaster.GetChannelHealth(ctx, "news")), "the name is another broadcaster's")
		require.NoError(t, c.Admin.DeleteChannel(ctx, "news"))
		restoreBackup(registry.ConflictFail)
		require.Equal(t, "offline", getHealth().State)
	})
}

func TestWorkersAreListedAndTheirUsageSurvivesACrash(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		const workerCount, slotCount = 12, 2
		r := c.StartLoad(Load{Duration: 80 * time.Second, ChannelCount: 4, WorkerCount: workerCount, SlotsPerWorker: slotCount})
		ids, query := map[string]bool{}, lending.WorkerQuery{Limit: 5}
		var pool string
		for range 3 {
			page, err := c.Admin.ListWorkers(t.Context(), query)
			require.NoError(t, err)
			require.Equal(t, workerCount, page.Total)
			for _, worker := range page.Workers {
				require.Equal(t, []any{"active", slotCount, "synthetic"}, []any{worker.State, worker.SlotCount, worker.Encoder})
				ids[worker.ID], pool = true, worker.Pool
			}
			query.After = page.Next
		}
		require.Len(t, ids, workerCount)
		require.Empty(t, query.After)

		from := time.Now().Truncate(5 * time.Second)
		busiest := c.FindBusiest()
		const failoverSeconds = 2.5
		lostSeconds := time.Since(from).Seconds() + failoverSeconds
		r.RunFault(PowerLoss, busiest, 10*time.Second)
		time.Sleep(time.Until(from.Add(46 * time.Second)))
		usage, err := c.Admin.GetPoolUsage(t.Context(), pool, url.Values{"from": {from.Format(time.RFC3339)}, "to": {from.Add(40 * time.Second).Format(time.RFC3339)}})
		require.NoError(t, err)
		seconds := usage.CoreSeconds
		require.LessOrEqual(t, seconds.Lent, 40.5*workerCount*slotCount)
		require.Greater(t, seconds.Lent, (40-lostSeconds)*workerCount*slotCount, "the crash loses only the open interval and the failover")
		require.Less(t, seconds.Used+seconds.Discarded, seconds.Lent)
		require.Greater(t, seconds.Used, 4*seconds.Discarded)
		require.Equal(t, http.StatusBadRequest, getStatusOf(c.Admin.GetPoolUsage(t.Context(), pool, url.Values{"from": {"yesterday"}})))
		r.RequirePromises()
	})
}

func TestWorkersLendTheirWholeTimeWhileTheyStream(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		const workerCount = 6
		r := c.StartLoad(Load{Duration: 45 * time.Second, ChannelCount: 4, LowLatencyCount: 2, WorkerCount: workerCount})
		time.Sleep(40 * time.Second)
		page, err := c.Admin.ListWorkers(t.Context(), lending.WorkerQuery{Limit: 1})
		require.NoError(t, err)
		to := time.Now().Truncate(5 * time.Second).Add(-5 * time.Second)
		usage, err := c.Admin.GetPoolUsage(t.Context(), page.Workers[0].Pool, url.Values{"from": {to.Add(-20 * time.Second).Format(time.RFC3339)}, "to": {to.Format(time.RFC3339)}})
		require.NoError(t, err)
		require.InEpsilon(t, 20*workerCount, usage.CoreSeconds.Lent, 0.02)
		require.Greater(t, usage.CoreSeconds.Used, 0.3*usage.CoreSeconds.Lent)
		r.RequirePromises()
	})
}
