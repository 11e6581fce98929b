package virtual

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func updateSettings(c *Cluster, update registry.Settings) {
	_, err := c.Admin.UpdateSettings(c.t.Context(), update)
	require.NoError(c.t, err)
}

func TestSettingsApplyWithoutARestartAndOutlastOne(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for expectedError, update := range map[string]registry.Settings{
			"retention is 0s, expected":           {"retention": "0s", "latency_mode": "low"},
			"expected a duration with a unit":     {"retention": "120"},
			`unknown setting "retension"`:         {"retension": "default"},
			"shard_count can be set only in":      {"shard_count": "8"},
			"encoder.kind can be set only in":     {"encoder.kind": "ffmpeg"},
			"needs secrets.webhook_secret_file":   {"webhook.url": "http://site.invalid"},
			"backups have it in clear":            {"webhook.url": "http://site.invalid/events?token=secret"},
			"a user or a query":                   {"webhook.url": "http://user:secret@site.invalid"},
			"override of commit_interval has an ": {"commit_interval": ""},
		} {
			_, err := c.Admin.UpdateSettings(t.Context(), update)
			require.Equal(t, http.StatusBadRequest, httpapi.GetErrorStatus(err))
			require.ErrorContains(t, err, expectedError)
		}
		settings, err := c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Equal(t, []any{"2m0s", "standard", []any{}}, []any{settings["retention"], settings["latency_mode"], settings["overridden"]})

		updateSettings(c, registry.Settings{"reconnect_window": "5s", "master_lists_gaps": "true", "retention": "10m"})
		backup, err := c.Admin.CreateBackup(t.Context())
		require.NoError(t, err)
		updateSettings(c, registry.Settings{"retention": "default"})
		result, err := c.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictFail})
		require.NoError(t, err)
		require.Equal(t, 1, result.Created)
		c.Servers[1].Stop()
		c.Servers[1].Start()
		c.WaitUntilRepaired()
		require.Empty(t, c.GetStatus().SettingConflicts)

		upload := startStream(c, c.Servers[0], "news", createChannel(c, "news"), 4)
		time.Sleep(17 * time.Second)
		require.Contains(t, requireStatusEverywhere(c, http.StatusOK, "/hls/news/master.m3u8"), "index.m3u8")
		segment := "/hls/news/" + regexp.MustCompile(`segments/.*`).FindString(requireStatusEverywhere(c, http.StatusOK, "/hls/news/source/index.m3u8"))
		upload.writer.CloseWithError(http.ErrAbortHandler)
		time.Sleep(15 * time.Second)
		require.True(t, strings.HasSuffix(requireStatusEverywhere(c, http.StatusOK, "/hls/news/source/index.m3u8"), "#EXT-X-ENDLIST\n"), "the default window has not passed")

		time.Sleep(5 * time.Minute)
		requireStatusEverywhere(c, http.StatusOK, segment)
		updateSettings(c, registry.Settings{"retention": "default"})
		time.Sleep(time.Minute)
		requireStatusEverywhere(c, http.StatusNotFound, segment)
	})
}

func TestPromisesHoldWhileSettingsChange(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: time.Minute})
		time.Sleep(20 * time.Second)
		updateSettings(c, registry.Settings{"commit_interval": "50ms", "retention": "1s", "encoder.synthetic.decode_cost": "0.01"})
		time.Sleep(20 * time.Second)
		require.Contains(t, requireStatusEverywhere(c, http.StatusOK, "/metrics"), `sparecast_worker_sessions_ended_total{reason="reconfigured"}`)
		updateSettings(c, registry.Settings{"commit_interval": "default", "retention": "1h"})
		r.RequirePromises()
	})
}

func TestAdmissionFollowsTheLatencySetting(t *testing.T) {
	t.Parallel()
	const channelCount = 200
	admittedCounts := map[channel.LatencyMode]int{}
	for _, configured := range []channel.LatencyMode{channel.LatencyLow, channel.LatencyStandard} {
		Test(t, Options{Configure: func(c *config.Config) { c.LatencyMode, c.Limits.Utilization = configured, 0.0015 }}, func(_ *testing.T, c *Cluster) {
			updateSettings(c, registry.Settings{"latency_mode": "low"})
			time.Sleep(10 * time.Second)
			admittedCounts[configured] = countAdmittedStarts(c, channelCount)
		})
	}
	expected, actual := admittedCounts[channel.LatencyLow], admittedCounts[channel.LatencyStandard]
	require.Positive(t, expected)
	require.Less(t, actual, 2*expected, "the setting admits %d broadcasts, and the same value in the configuration %d", actual, expected)
}
