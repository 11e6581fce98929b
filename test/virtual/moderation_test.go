package virtual

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func (a *archiveCluster) setBan(isBanned bool) {
	a.updateChannel(registry.ChannelUpdate{Disabled: &isBanned})
}

func TestBanKeepsTheLastMinutesWithoutAnArchive(t *testing.T) {
	t.Parallel()
	Test(t, Options{Seed: *firstSeed}, func(t *testing.T, c *Cluster) {
		a := &archiveCluster{Cluster: c, streamKey: createChannel(c, "news")}
		a.publishSegments("first", 34)
		_, err := a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 30})
		require.ErrorContains(t, err, "archive.url")
		a.setBan(true)
		evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
		count := int(evidence.DurationSeconds-evidence.GapSeconds) / 4
		require.GreaterOrEqual(t, count, 29)
		EmptyDisk.Inject(c, a.findOwner())()
		a.WaitUntilRepaired()
		require.True(t, strings.Join(a.saved[len(a.saved)-count:], "") == a.exportSource(evidence.ID), "export has other bytes")

		a.setBan(false)
		require.Empty(t, evidence.PlaylistURL)
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(c, http.StatusNotFound, "/hls/news/r~"+evidence.ID+"/master.m3u8", "/hls/news/r~"+evidence.ID+"/segments/33-source.ts")
		requireStatusEverywhere(c, http.StatusUnauthorized, evidence.ExportURL)
	})
}

func TestBanKeepsEvidenceWithAFullSpool(t *testing.T) {
	t.Parallel()
	// A segment takes 12 KiB, so each server has room for one.
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Archive.SpoolLimit = 12 << 10 }}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.s3.IsRefusing.Store(true)
		a.publishSegments("first", 5)
		require.Contains(t, a.listProblems(), "Spool almost full")
		a.setBan(true)
		evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
		require.True(t, strings.Join(a.saved, "") == a.exportSource(evidence.ID), "export has other bytes")
	})
}

func TestEvidenceSurvivesTheFailureOfTheOwnerAtTheBan(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.publishSegments("first", 6)
		owner := a.findOwner()
		a.s3.Latency.Store(int64(2 * time.Second))
		a.setBan(true)
		time.Sleep(time.Duration(a.Random.Int64N(int64(3 * time.Second))))
		owner.LosePower()
		a.s3.Latency.Store(0)
		evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
		require.True(t, strings.Join(a.saved, "") == a.exportSource(evidence.ID), "export has other bytes")
	})
}

func TestBanHidesRecordingsAndItsBroadcastForGood(t *testing.T) {
	t.Parallel()
	for name, duration := range map[string]time.Duration{"long": 10 * time.Second, "lifted at once": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.setRecord(true)
				a.startBroadcast("earlier", 2)()
				earlier := a.waitUntilReady(catalog.KindRecording, 1)[0]
				time.Sleep(2 * time.Minute) // Within the retention, the ban would cover it.
				a.publishSegments("banned", 3)
				banned := a.listItems(catalog.KindRecording)[0]
				clip, err := a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 30})
				require.NoError(t, err)
				a.setBan(true)
				if time.Sleep(duration); duration > 0 {
					requireStatusEverywhere(a.Cluster, http.StatusGone, earlier.PlaylistURL, banned.PlaylistURL, clip.PlaylistURL, "/hls/news/rewind.m3u8", "/hls/news/thumbnail.jpg")
				}
				a.setBan(false)
				evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
				require.True(t, strings.Join(a.saved[2:], "") == a.exportSource(evidence.ID), "evidence has other bytes")
				require.True(t, a.waitUntilReady(catalog.KindRecording, 2)[0].Withdrawn)
				require.True(t, strings.Join(a.saved[2:], "") == a.exportSource(banned.ID), "recording has other bytes")
				time.Sleep(2 * time.Second)
				requireStatusEverywhere(a.Cluster, http.StatusNotFound, banned.PlaylistURL, getTrackPath(banned, "source"), clip.PlaylistURL)
				a.requireSources(earlier, a.saved[:2])

				a.publishSegments("later", 1)
				clip, err = a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 30})
				require.NoError(t, err)
				a.requireSources(clip, a.saved[5:])
				a.endBroadcast("later")
				a.requireSources(a.waitUntilReady(catalog.KindRecording, 3)[0], a.saved[5:])
				require.Len(t, a.listItems(catalog.KindEvidence), 1)
			})
		})
	}
}

func TestDeletionHidesMediaAtOnce(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 2)()
		first := a.waitUntilReady(catalog.KindRecording, 1)[0]
		finish := a.startBroadcast("second", 4)
		time.Sleep(6 * time.Second)
		live := a.listItems(catalog.KindRecording)[0]
		clip, err := a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 30})
		require.NoError(t, err)
		segmentPath := strings.Replace(live.PlaylistURL, "master.m3u8", "segments/2-source.ts", 1)
		paths := []string{live.PlaylistURL, segmentPath, clip.PlaylistURL, "/hls/news/rewind.m3u8"}
		requireStatusEverywhere(a.Cluster, http.StatusOK, paths...)

		for range 2 {
			require.NoError(t, a.Admin.DeleteRecording(t.Context(), live.ID))
			requireStatusEverywhere(a.Cluster, http.StatusNotFound, paths...)
		}
		later, err := a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 4})
		require.NoError(t, err)
		finish()
		time.Sleep(10 * time.Second)
		items := a.waitUntilReady(catalog.KindRecording, 2)
		a.requireSources(items[0], a.saved[4:])
		require.Equal(t, first, items[1])
		require.Equal(t, []archive.Summary{later}, a.listItems(catalog.KindClip))
		require.NotEmpty(t, a.s3.ListKeys(live.ID), "files stay for a day")
		require.Equal(t, http.StatusNotFound, httpapi.GetErrorStatus(a.Admin.DeleteRecording(t.Context(), "0123456789abcdef")))

		require.NoError(t, a.Admin.DeleteChannel(t.Context(), "news"))
		_, err = a.Admin.GetRecording(t.Context(), first.ID)
		require.Equal(t, http.StatusNotFound, httpapi.GetErrorStatus(err))
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(a.Cluster, http.StatusGone, first.PlaylistURL)
		_, err = a.Admin.CreateChannel(t.Context(), "news", registry.ChannelUpdate{})
		require.NoError(t, err)
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, first.PlaylistURL)
		require.Empty(t, a.listItems(catalog.KindRecording))
	})
}
