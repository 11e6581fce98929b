package virtual

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

var failOnConflict = registry.RestoreOptions{OnConflict: registry.ConflictFail, RevivesDeleted: true}

func createBackup(c *Cluster) []byte {
	backup, err := c.Admin.CreateBackup(c.t.Context())
	require.NoError(c.t, err)
	return backup
}

// skipTime stops the servers for duration, which is faster than to simulate them, and then lets a purge run.
func skipTime(c *Cluster, duration time.Duration) {
	for _, s := range c.Servers {
		s.Kill()
	}
	c.group.downtime.Store(int64(duration))
	time.Sleep(duration + tickInterval)
	for _, s := range c.Servers {
		s.Start()
	}
	c.WaitUntilRepaired()
	time.Sleep(70 * time.Second)
}

// restoreIntoEmptyCluster deletes the channel that testWithBucket has created.
func (a *archiveCluster) restoreIntoEmptyCluster(backup []byte, options registry.RestoreOptions) (admin.RestoreResult, error) {
	require.NoError(a.t, a.Admin.DeleteChannel(a.t.Context(), "news"))
	return a.Admin.RestoreBackup(a.t.Context(), backup, options)
}

func hasProblem(c *Cluster, title string) bool {
	return slices.ContainsFunc(c.GetStatus().Problems, func(problem admin.Problem) bool { return problem.Title == title })
}

func TestRehearsalKeepsTheOriginalsRecordingsAndSendsNoWebhook(t *testing.T) {
	t.Parallel()
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte("secret-of-another-cluster-0123456789"), 0o600))
	var backup []byte
	var recorded archive.Summary
	var saved []string
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{Configure: func(c *config.Config) { c.Archive.RetentionDays, c.Secrets.WebhookSecretFile = 0, secretFile }}, s3, func(_ *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 2)()
		recorded, saved = a.waitUntilReady(catalog.KindRecording, 1)[0], a.saved
		updateSettings(a.Cluster, registry.Settings{"webhook.url": "http://site.invalid/events"})
		backup = createBackup(a.Cluster)
	})
	writtenAt := fmt.Sprintf(`"written_at_ns":"%d"`, recorded.StartedAt.Add(-40*24*time.Hour).UnixNano())
	backup = regexp.MustCompile(`"written_at_ns":"\d+"`).ReplaceAll(backup, []byte(writtenAt))

	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		_, err := a.restoreIntoEmptyCluster(backup, failOnConflict)
		require.ErrorContains(t, err, "correct archive.url")
		require.Zero(t, a.GetStatus().Channels.Total)
	})
	testWithBucket(t, Options{Configure: func(c *config.Config) {
		c.Secrets.ClusterSecretFile, c.Secrets.WebhookSecretFile = secretFile, secretFile
	}}, s3, func(t *testing.T, a *archiveCluster) {
		result, err := a.restoreIntoEmptyCluster(backup, failOnConflict)
		require.NoError(t, err)
		require.Regexp(t, "SRT passphrase.*webhook.url was not restored.*--replace-original", strings.Join(result.Warnings, " "))
		settings, err := a.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Equal(t, []any{"archive.retention_days"}, settings["overridden"])
		require.Equal(t, map[string]any{"retention_days": 0.0}, settings["archive"])

		updateSettings(a.Cluster, registry.Settings{"archive.retention_days": "default"})
		time.Sleep(time.Minute)
		skipTime(a.Cluster, 25*time.Hour)
		a.requireSources(recorded, saved)
		require.True(t, hasProblem(a.Cluster, "Restored recordings are kept"))

		_, err = a.Admin.ConfirmReplacement(t.Context())
		require.NoError(t, err)
		time.Sleep(70 * time.Second)
		a.requireSources(recorded, saved)
		require.False(t, hasProblem(a.Cluster, "Restored recordings are kept"))
		skipTime(a.Cluster, 25*time.Hour)
		require.Empty(t, s3.ListKeys(recorded.ID))
	})
}

func TestReplacementGetsTheWithheldWebhookURL(t *testing.T) {
	t.Parallel()
	const originalURL, ownURL = "http://site.invalid/events", "http://site.invalid/own"
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte("secret-of-another-cluster-0123456789"), 0o600))
	var backup []byte
	Test(t, Options{Configure: func(c *config.Config) { c.Secrets.WebhookSecretFile = secretFile }}, func(t *testing.T, c *Cluster) {
		_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{})
		require.NoError(t, err)
		updateSettings(c, registry.Settings{"webhook.url": originalURL})
		backup = createBackup(c)
	})
	for _, test := range []struct {
		webhookSecretFile, ownURL, expectedURL, expectedWarning string
		repeatsBackup                                           bool
	}{
		{webhookSecretFile: secretFile, expectedURL: originalURL},
		{webhookSecretFile: secretFile, expectedURL: originalURL, repeatsBackup: true},
		{webhookSecretFile: secretFile, ownURL: ownURL, expectedURL: ownURL, expectedWarning: "this cluster has another"},
		{expectedWarning: "webhook_secret_file"},
	} {
		Test(t, Options{Configure: func(c *config.Config) {
			c.Secrets.ClusterSecretFile, c.Secrets.WebhookSecretFile = secretFile, test.webhookSecretFile
		}}, func(t *testing.T, c *Cluster) {
			readURL := func() any {
				settings, err := c.Admin.GetSettings(t.Context())
				require.NoError(t, err)
				return settings["webhook"].(map[string]any)["url"]
			}
			_, err := c.Admin.RestoreBackup(t.Context(), backup, failOnConflict)
			require.NoError(t, err)
			require.Contains(t, string(createBackup(c)), originalURL)
			require.Empty(t, readURL())
			if test.ownURL != "" {
				updateSettings(c, registry.Settings{"webhook.url": test.ownURL})
				require.NotContains(t, string(createBackup(c)), originalURL)
			}
			var result admin.RestoreResult
			if test.repeatsBackup {
				result, err = c.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictFail, ReplacesOriginal: true})
			} else {
				result, err = c.Admin.ConfirmReplacement(t.Context())
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedURL, readURL())
			require.Contains(t, strings.Join(result.Warnings, " "), test.expectedWarning)
		})
	}
}

// Such a copy sends the same requests as the emptied original, until the operator confirms the replacement.
func TestRehearsalWithTheOriginalsSecretsSendsNoWebhook(t *testing.T) {
	t.Parallel()
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte("secret-of-both-clusters-0123456789"), 0o600))
	options := Options{Configure: func(c *config.Config) {
		c.Secrets.ClusterSecretFile, c.Secrets.WebhookSecretFile = secretFile, secretFile
	}}
	var backup []byte
	Test(t, options, func(_ *testing.T, c *Cluster) {
		updateSettings(c, registry.Settings{"webhook.url": "http://site.invalid/events"})
		backup = createBackup(c)
	})
	Test(t, options, func(t *testing.T, c *Cluster) {
		_, err := c.Admin.RestoreBackup(t.Context(), backup, failOnConflict)
		require.NoError(t, err)
		settings, err := c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.NotContains(t, settings["overridden"], "webhook.url", "the copy has the original's receiver")
		require.True(t, hasProblem(c, "Webhooks are off"))

		_, err = c.Admin.ConfirmReplacement(t.Context())
		require.NoError(t, err)
		result, err := c.Admin.RestoreBackup(t.Context(), backup, failOnConflict)
		require.NoError(t, err)
		require.Empty(t, result.Warnings)
		settings, err = c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Contains(t, settings["overridden"], "webhook.url")
		require.False(t, hasProblem(c, "Webhooks are off"))
	})
}

func TestRestoreIntoAClusterInUseConflictsWithTheValueInEffect(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		for days, expectedStatus := range map[string]int{"7": http.StatusConflict, "30": 0} {
			updateSettings(a.Cluster, registry.Settings{"archive.retention_days": days})
			backup := createBackup(a.Cluster)
			updateSettings(a.Cluster, registry.Settings{"archive.retention_days": "default"})
			_, err := a.Admin.RestoreBackup(t.Context(), backup, failOnConflict)
			require.Equal(t, expectedStatus, httpapi.GetErrorStatus(err), err)
			settings, err := a.Admin.GetSettings(t.Context())
			require.NoError(t, err)
			require.Empty(t, settings["overridden"])
		}
	})
}

func TestRetentionIsRefusedIfTheLiveChannelsWouldFillTheDisks(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Storage.DiskLimit = 128 << 20 }}, func(t *testing.T, a *archiveCluster) {
		for index := range 10 {
			require.Equal(t, http.StatusCreated, a.sendIngestRequest(http.MethodPut, fmt.Sprintf("first/%d?duration=4&source=1080p60", index), strings.Repeat("x", 200_000)))
			time.Sleep(4 * time.Second)
		}
		_, err := a.Admin.UpdateSettings(t.Context(), registry.Settings{"retention": "24h"})
		require.ErrorContains(t, err, "the live channels would need")
		updateSettings(a.Cluster, registry.Settings{"retention": "10m"})
	})
}

func TestBackupAndRestoreProgressOnASlowLink(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		list := registry.Backup{Version: registry.BackupVersion}
		for index := range 2000 {
			name := fmt.Sprint("channel-", index)
			list.Channels = append(list.Channels, registry.ChannelSettings{Name: name, KeyHash: fmt.Sprintf("%x", sha256.Sum256([]byte(name)))})
		}
		channels, err := json.Marshal(list.Channels)
		require.NoError(t, err)
		// Each transfer outlasts the longest timeout of an attempt, which is 4 minutes.
		body := fmt.Appendf(nil, `{"version": 2, "channels": %s%s}`, channels, strings.Repeat(" ", 3<<20))
		c.clientHost.SetRate(8 * float64(len(body)) / 270)
		result, err := c.Admin.RestoreBackup(t.Context(), body, failOnConflict)
		require.NoError(t, err)
		require.Equal(t, len(list.Channels), result.Created)
		c.clientHost.SetRate(8 * float64(len(channels)) / 40)
		require.Greater(t, len(createBackup(c)), len(channels))
	})
}

func TestRestoreSendsManyRecordingsInBatches(t *testing.T) {
	t.Parallel()
	const copyCount = 2500
	var backup map[string]any
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 1)()
		a.waitUntilReady(catalog.KindRecording, 1)
		require.NoError(t, json.Unmarshal(createBackup(a.Cluster), &backup))
	})
	template := backup["recordings"].([]any)[0].(map[string]any)
	pageKey := s3.ListKeys(".index")[0]
	var recordings []any
	for index := range copyCount {
		item := maps.Clone(template)
		item["id"], item["date_ns"] = fmt.Sprintf("%016x", copyCount-index), fmt.Sprint(int64(1+index)*int64(time.Hour))
		s3.Copy(pageKey, strings.Replace(pageKey, template["id"].(string), item["id"].(string), 1))
		recordings = append(recordings, item)
	}
	backup["recordings"] = recordings
	text, err := json.Marshal(backup)
	require.NoError(t, err)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		result, err := a.restoreIntoEmptyCluster(text, failOnConflict)
		require.NoError(t, err)
		require.Equal(t, registry.RestoreResult{Created: copyCount}, result.Recordings)
		require.Equal(t, 1+copyCount, result.Created)
		require.Len(t, result.Warnings, 1)
		var restored struct{ Recordings []struct{ ID string } }
		require.NoError(t, json.Unmarshal(createBackup(a.Cluster), &restored))
		require.Len(t, restored.Recordings, copyCount)
		require.True(t, slices.IsSortedFunc(restored.Recordings, func(a, b struct{ ID string }) int { return strings.Compare(b.ID, a.ID) }), "the order has changed")
		orphans, err := a.Admin.ListOrphans(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"news/" + template["id"].(string)}, orphans.Directories)
	})
}

func TestBackupJustAfterABanHidesTheBannedClip(t *testing.T) {
	t.Parallel()
	var backup []byte
	var clip archive.Summary
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.publishSegments("first", 3)
		var err error
		clip, err = a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 8})
		require.NoError(t, err)
		a.updateChannel(registry.ChannelUpdate{Disabled: new(true)})
		backup = createBackup(a.Cluster)
	})
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		_, err := a.restoreIntoEmptyCluster(backup, failOnConflict)
		require.NoError(t, err)
		a.updateChannel(registry.ChannelUpdate{Disabled: new(false)})
		time.Sleep(2 * time.Second)
		require.True(t, a.listItems(catalog.KindClip)[0].Withdrawn)
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, clip.PlaylistURL)
	})
}

// pausingWriter pauses every server at the first write.
type pausingWriter struct{ pause func() }

func (w pausingWriter) Write(data []byte) (int, error) {
	w.pause()
	return len(data), nil
}

func TestExportEndsWhenItsServerIsPaused(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 3)()
		id := a.waitUntilReady(catalog.KindRecording, 1)[0].ID
		a.s3.Latency.Store(int64(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		var reverts []func()
		err := a.Admin.ExportRecording(ctx, id, "source.ts", pausingWriter{sync.OnceFunc(func() {
			for _, s := range a.Servers {
				reverts = append(reverts, Pause.Inject(a.Cluster, s))
			}
		})})
		for _, revert := range reverts {
			revert()
		}
		require.ErrorContains(t, err, "sent nothing")
	})
}

func TestChannelsAreRestoredWhileTheArchiveIsUnreachable(t *testing.T) {
	t.Parallel()
	var backup []byte
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(_ *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 1)()
		a.waitUntilReady(catalog.KindRecording, 1)
		backup = createBackup(a.Cluster)
	})
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		s3.IsRefusing.Store(true)
		_, err := a.restoreIntoEmptyCluster(backup, failOnConflict)
		require.ErrorContains(t, err, "the channels are restored")
		require.Empty(t, a.listItems(catalog.KindRecording))
		s3.IsRefusing.Store(false)
		result, err := a.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictFail})
		require.NoError(t, err)
		require.Equal(t, registry.RestoreResult{Created: 1}, result.Recordings)
	})
}

func TestRestoreSkipsTheInvalidSettingThatAnEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		result, err := c.Admin.RestoreBackup(t.Context(), []byte(`{"version": 2, "settings": {"encoder.synthetic.decode_cost": "20", "retention": "3m"}}`), failOnConflict)
		require.NoError(t, err)
		require.Contains(t, strings.Join(result.Warnings, " "), "decode_cost")
		settings, err := c.Admin.GetSettings(t.Context())
		require.NoError(t, err)
		require.Equal(t, []any{"retention"}, settings["overridden"])
	})
}
