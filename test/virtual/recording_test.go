package virtual

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func TestRecordingHasEachSegmentOnceThroughFailuresOfItsOwner(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{PowerLoss, EmptyDisk, Pause, PeerPartition, Drain, DuplicateCommits} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.setRecord(true)
				finish := a.startBroadcast("first", 14)
				time.Sleep(37*time.Second + time.Duration(a.Random.Int64N(int64(4*time.Second)))) // A page is committed, and segments follow it.
				live := a.listItems(catalog.KindRecording)[0]
				require.Equal(t, "recording", live.State)
				before := a.fetchOK(getTrackPath(live, "source"))

				a.s3.Latency.Store(int64(2 * time.Second)) // The fault meets an upload in progress.
				time.Sleep(2 * time.Second)
				revert := fault.Inject(a.Cluster, a.findOwner())
				a.s3.Latency.Store(0)
				time.Sleep(6 * time.Second)
				revert()
				finish()
				endedAt := time.Now()
				ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
				require.Less(t, time.Since(endedAt), 10*time.Second)
				require.Len(t, a.saved, 14)
				a.requireSources(ready, a.saved)
				require.Equal(t, []any{live.ID, 56.0, 0.0}, []any{ready.ID, ready.DurationSeconds, ready.GapSeconds})
				after := a.fetchOK(getTrackPath(ready, "source"))
				require.True(t, strings.HasPrefix(after, before) && strings.HasSuffix(after, "#EXT-X-ENDLIST\n"), "%s\nbecame\n%s", before, after)
			})
		})
	}
}

func TestRecordingEndsDuringTheFailureOfItsOwner(t *testing.T) {
	t.Parallel()
	// Without workers, the last entries are decided after 5.5 s. The last page and the catalog's write follow.
	for _, delay := range []time.Duration{0, 5300 * time.Millisecond, 5750 * time.Millisecond, 6 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.setRecord(true)
				owner := a.findOwner()
				a.startBroadcast("first", 2)()
				endedAt := time.Now()
				time.Sleep(delay)
				owner.LosePower()
				var err error
				survivors := slices.DeleteFunc(a.ListURLs(), func(url string) bool { return url == owner.URL })
				a.Admin, err = admin.NewClient(admin.ClientOptions{Servers: survivors, Token: adminToken, HTTPClient: a.HTTPClient})
				require.NoError(t, err)
				ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
				require.Less(t, time.Since(endedAt), 10*time.Second)
				a.requireSources(ready, a.saved)
			})
		})
	}
}

func TestRecordingContinuesThroughASplit(t *testing.T) {
	t.Parallel()
	const initialShardCount = 12
	options := Options{ServerCount: 4, Configure: func(c *config.Config) { c.ShardCount = initialShardCount }}
	testWithArchive(t, options, func(t *testing.T, a *archiveCluster) {
		resume := Drain.Inject(a.Cluster, a.Servers[3])
		a.setRecord(true)
		finish := a.startBroadcast("first", 12)
		time.Sleep(10 * time.Second)
		require.Equal(t, initialShardCount, a.GetStatus().ShardCount)
		resume()
		finish()
		require.Equal(t, 2*initialShardCount, a.GetStatus().ShardCount)
		a.requireSources(a.waitUntilReady(catalog.KindRecording, 1)[0], a.saved)
	})
}

func TestRecordingsFollowReconnectsAndTheSetting(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		var catalogWriteCount atomic.Int64
		for _, s := range a.Servers {
			s.Metadata.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
				for _, transaction := range call.Transactions {
					if len(transaction.Puts) > 0 && strings.HasPrefix(transaction.Puts[0].Key, "v1/archive/") {
						catalogWriteCount.Add(1)
					}
				}
				return kvtest.Fault{}
			})
		}
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, "/hls/news/rewind.m3u8")
		a.setRecord(true)
		a.publishSegments("first", 3)
		time.Sleep(8 * time.Second)
		a.publishSegments("reconnect", 3)
		live := a.listItems(catalog.KindRecording)[0]
		require.Contains(t, requireStatusEverywhere(a.Cluster, http.StatusOK, "/hls/news/rewind.m3u8"), "\nr~"+live.ID+"/source/filled.m3u8\n")
		time.Sleep(6500 * time.Millisecond) // The renditions' deadline of 5.5 s, the upload, and its commit.
		a.requireSources(live, a.saved)
		a.endBroadcast("reconnect")
		first := a.waitUntilReady(catalog.KindRecording, 1)[0]
		require.Equal(t, 1, strings.Count(a.fetchOK(getTrackPath(first, "720p60")), "#EXT-X-DISCONTINUITY\n"))
		require.EqualValues(t, 2, catalogWriteCount.Load(), "one at the start and one at the end")

		finish := a.startBroadcast("second", 6)
		time.Sleep(6 * time.Second)
		a.setRecord(false)
		time.Sleep(8 * time.Second)
		a.setRecord(true)
		finish()
		items := a.waitUntilReady(catalog.KindRecording, 3)
		a.requireSources(items[2], a.saved[:6])
		a.requireSources(items[1], a.saved[6:8])
		a.requireSources(items[0], a.saved[8:])

		page, err := a.Admin.ListRecordings(t.Context(), "news", catalog.KindRecording, "", 2)
		require.NoError(t, err)
		rest, err := a.Admin.ListRecordings(t.Context(), "news", catalog.KindRecording, page.Next, 2)
		require.NoError(t, err)
		require.Equal(t, items, slices.Concat(page.Recordings, rest.Recordings))
		require.Empty(t, rest.Next)
	})
}

func TestRecordingHasThePublishedRenditions(t *testing.T) {
	t.Parallel()
	for _, mode := range []channel.LatencyMode{channel.LatencyStandard, channel.LatencyLow} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				// The workers fail, so that renditions have gaps, and those with parts several suppliers.
				workers := a.Network.AddHost("workers")
				a.StartLoad(Load{Duration: time.Minute, ChannelCount: 1, WorkerCount: 8, LatencyMode: string(mode), WorkerHost: workers})
				_, err := a.Admin.PutChannel(t.Context(), "streams-0", registry.ChannelUpdate{Record: new(true)})
				require.NoError(t, err)
				time.Sleep(1500 * time.Millisecond)
				restore := a.Network.AddRules(nettest.Rule{From: workers, LossShare: 1})
				time.Sleep(6 * time.Second)
				restore()
				time.Sleep(4 * time.Second)
				published := map[string][]string{}
				for _, name := range []string{"source", "720p60", "160p30"} {
					published[name] = a.fetchSegments("/hls/streams-0/" + name + "/filled.m3u8")
				}
				require.Contains(t, a.fetchOK("/hls/streams-0/720p60/filled.m3u8"), "REASON=deadline")
				require.NotEqual(t, published["source"][0], published["720p60"][0])

				_, err = a.Admin.PutChannel(t.Context(), "streams-0", registry.ChannelUpdate{Record: new(false)})
				require.NoError(t, err)
				var item archive.Summary
				a.WaitUntil("the recording is ready", func() bool {
					page, err := a.Admin.ListRecordings(t.Context(), "streams-0", catalog.KindRecording, "", 0)
					require.NoError(t, err)
					item = page.Recordings[0]
					return item.State == "ready"
				})
				for name, contents := range published {
					require.True(t, slices.Equal(contents, a.fetchSegments(getTrackPath(item, name))[:len(contents)]), "%s has other bytes", name)
				}
			})
		})
	}
}

func TestSpoolCoversAnOutageOfTheArchiveAndTheLossOfDisks(t *testing.T) {
	t.Parallel()
	for name, setOutage := range map[string]func(*s3test.Memory, bool){
		"refusals": func(s3 *s3test.Memory, isDown bool) { s3.IsRefusing.Store(isDown) },
		"silence":  func(s3 *s3test.Memory, isDown bool) { s3.Latency.Store(map[bool]int64{true: int64(time.Hour)}[isDown]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{Configure: func(c *config.Config) { c.Retention = time.Second }}, func(t *testing.T, a *archiveCluster) {
				a.setRecord(true)
				setOutage(a.s3, true)
				a.startBroadcast("first", 5)()
				ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
				require.Equal(t, []string{"Archive failing"}, a.listProblems())
				status, err := json.Marshal(a.GetStatus())
				require.NoError(t, err)
				require.NotRegexp(t, s3test.AccessKey+"|"+s3test.SecretKey, string(status))

				for _, s := range a.Servers {
					EmptyDisk.Inject(a.Cluster, s)()
					a.WaitUntilRepaired()
				}
				a.requireSources(ready, a.saved)
				require.Empty(t, a.s3.ListKeys(ready.ID))
				setOutage(a.s3, false)
				a.WaitUntil("the spool is empty", func() bool { return a.sumSpoolBytes() == 0 && len(a.listProblems()) == 0 })
				require.Len(t, a.s3.ListKeys("-source.ts"), 5)
				a.requireSources(ready, a.saved)
			})
		})
	}
}

func TestFullSpoolGivesAMarkedGap(t *testing.T) {
	t.Parallel()
	// A segment takes 12 KiB, so each server has room for 10 of them. The last ten get only one copy.
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Retention, c.Archive.SpoolLimit = time.Second, 128<<10 }}, func(t *testing.T, a *archiveCluster) {
		const segmentCount = 54
		a.setRecord(true)
		a.s3.IsRefusing.Store(true)
		finish := a.startBroadcast("first", segmentCount)
		time.Sleep(10 * time.Second)
		rewindPath, listed := getTrackPath(a.listItems(catalog.KindRecording)[0], "source"), ""
		requireGrowth := func() {
			current := a.fetchOK(rewindPath)
			require.True(t, strings.HasPrefix(current, listed), "%s\nbecame\n%s", listed, current)
			listed = current
		}
		for range 19 {
			time.Sleep(10 * time.Second)
			requireGrowth()
		}
		require.ElementsMatch(t, []string{"Archive failing", "Spool almost full"}, a.listProblems())
		a.s3.IsRefusing.Store(false)
		finish()
		require.Len(t, a.saved, segmentCount, "the live channel is unaffected")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		requireGrowth()

		contents := a.fetchSegments(getTrackPath(ready, "source"))
		expected, lostCount := slices.Clone(a.saved), 0
		for index := 10; index < segmentCount-20; index++ { // The first fit into the spool, and the last had not expired.
			if contents[index] == "" {
				expected[index], lostCount = "", lostCount+1
			}
		}
		a.requireSources(ready, expected)
		require.Positive(t, lostCount)
		require.EqualValues(t, 4*lostCount, ready.GapSeconds)
		require.Equal(t, lostCount, strings.Count(a.fetchOK(getTrackPath(ready, "160p30")), "#EXT-X-GAP\n#EXT-X-SPARECAST-GAP:REASON=archive\n"))
		_, metrics := a.FetchURL(a.findOwner().URL+"/metrics", time.Second)
		require.Regexp(t, `\nsparecast_archive_lost_segments_total [1-9]`, metrics)
	})
}

func TestCorruptSegmentIsNeitherServedNorClippedNorExported(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.startBroadcast("first", 3)()
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		a.s3.Corrupt(ready.ID + "/1-source.ts")
		segmentPath := strings.Replace(ready.PlaylistURL, "master.m3u8", "segments/1-source.ts", 1)
		require.Contains(t, requireStatusEverywhere(a.Cluster, http.StatusNotFound, segmentPath), "corrupt")
		_, metrics := a.FetchURL(a.Servers[0].URL+"/metrics", time.Second)
		require.Contains(t, metrics, "\nsparecast_archive_corrupt_reads_total 1\n")

		clip, err := a.Admin.CreateClip(t.Context(), "news", archive.ClipRequest{DurationSeconds: 12, Recording: ready.ID})
		require.NoError(t, err)
		require.EqualValues(t, 4, clip.GapSeconds)
		a.requireSources(clip, []string{a.saved[0], "", a.saved[2]})
		var export strings.Builder
		require.Error(t, a.Admin.ExportRecording(t.Context(), ready.ID, "source.ts", &export))
		require.True(t, a.saved[0] == export.String(), "export has other bytes than the first segment")
	})
}

func TestClipsOfTheLiveWindowAndOfARecording(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		createClip := func(request archive.ClipRequest) archive.Summary {
			clip, err := a.Admin.CreateClip(t.Context(), "news", request)
			require.NoError(t, err)
			return clip
		}
		requireRefusal := func(status int, text string, request archive.ClipRequest) {
			_, err := a.Admin.CreateClip(t.Context(), "news", request)
			require.ErrorContains(t, err, text)
			require.Equal(t, status, httpapi.GetErrorStatus(err))
		}
		requireRefusal(http.StatusConflict, "offline", archive.ClipRequest{DurationSeconds: 30})
		a.publishSegments("first", 12)
		newest := createClip(archive.ClipRequest{DurationSeconds: 38})
		a.requireSources(newest, a.saved[2:])
		require.Equal(t, []any{"ready", 40.0, ""}, []any{newest.State, newest.DurationSeconds, newest.Recording})
		a.requireSources(createClip(archive.ClipRequest{DurationSeconds: 120}), a.saved)
		a.endBroadcast("first")
		time.Sleep(7 * time.Second)

		a.setRecord(true)
		a.startBroadcast("second", 5)()
		id := a.waitUntilReady(catalog.KindRecording, 1)[0].ID
		cut := createClip(archive.ClipRequest{DurationSeconds: 8, Recording: id, StartSeconds: new(5.0)})
		a.requireSources(cut, a.saved[13:16])
		a.requireSources(createClip(archive.ClipRequest{DurationSeconds: 8, Recording: id}), a.saved[15:])
		requireRefusal(http.StatusBadRequest, "duration_seconds", archive.ClipRequest{})
		requireRefusal(http.StatusBadRequest, "duration_seconds", archive.ClipRequest{DurationSeconds: 121})
		requireRefusal(http.StatusBadRequest, "start_seconds", archive.ClipRequest{DurationSeconds: 8, StartSeconds: new(0.0)})
		requireRefusal(http.StatusBadRequest, "start_seconds", archive.ClipRequest{DurationSeconds: 8, Recording: id, StartSeconds: new(20.0)})
		requireRefusal(http.StatusBadRequest, "recording", archive.ClipRequest{DurationSeconds: 8, Recording: "../x"})
		requireRefusal(http.StatusNotFound, "no recording", archive.ClipRequest{DurationSeconds: 8, Recording: cut.ID})
		require.Len(t, a.listItems(catalog.KindClip), 4)

		// An ID opens nothing under another channel, and nothing outside its item.
		createChannel(a.Cluster, "other")
		directory := strings.TrimSuffix(cut.PlaylistURL, "master.m3u8")
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, strings.Replace(cut.PlaylistURL, "news", "other", 1),
			directory+"segments/12-source.ts", directory+"segments/013-source.ts", directory+"segments/13-absent.ts", directory+"absent/index.m3u8", directory+"clip.mp4")

		a.updateChannel(registry.ChannelUpdate{PlaybackPolicy: new(channel.PlaybackSigned)})
		signed, _ := createPlaybackToken(a.Cluster, "1h")
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(a.Cluster, http.StatusForbidden, cut.PlaylistURL, getTrackPath(cut, "source"), directory+"segments/13-source.ts", "/hls/news/rewind.m3u8")
		cut.PlaylistURL = strings.Replace(cut.PlaylistURL, "/hls/news/", signed, 1)
		a.requireSources(cut, a.saved[13:16])
	})
}

func TestBackupRestoresRecordingsIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	var backup []byte
	var saved []string
	var streamKey string
	var items []archive.Summary
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		for count, broadcast := range []string{"first", "second"} {
			a.startBroadcast(broadcast, 2)()
			items = a.waitUntilReady(catalog.KindRecording, count+1)
		}
		var err error
		backup, err = a.Admin.CreateBackup(t.Context())
		require.NoError(t, err)
		require.NotRegexp(t, s3test.AccessKey+"|"+s3test.SecretKey, string(backup))
		saved, streamKey = a.saved, a.streamKey
	})
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		options := registry.RestoreOptions{OnConflict: registry.ConflictSkip}
		_, err := a.Admin.RestoreBackup(t.Context(), []byte(strings.Replace(string(backup), `"channel":"news"`, `"channel":"../news"`, 1)), options)
		require.ErrorContains(t, err, "recordings[0]")
		a.setRecord(true)
		a.startBroadcast("third", 1)()
		newest := a.waitUntilReady(catalog.KindRecording, 1)
		_, err = a.Admin.RestoreBackup(t.Context(), backup, options)
		require.NoError(t, err)
		require.Equal(t, newest, a.listItems(catalog.KindRecording), "a channel with another stream key may be another broadcaster's")
		_, err = a.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{StreamKey: &streamKey})
		require.NoError(t, err)
		for range 2 {
			_, err = a.Admin.RestoreBackup(t.Context(), backup, options)
			require.NoError(t, err)
			require.Equal(t, slices.Concat(newest, items), a.listItems(catalog.KindRecording))
		}
		a.requireSources(items[1], saved[:2])
		a.requireSources(items[0], saved[2:])
	})
}

func TestLoadToolChecksRecordingsThroughFaults(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		r := a.StartLoad(Load{Scenario: fmt.Sprintf(`
duration: 60s
seed: %d
load: 0.6
channels: [{name: streams, count: 4, record: true}, {name: fast, count: 1, record: true, latency_mode: low}]
workers: [{name: runners, count: 24}]
`, *firstSeed)})
		r.RunFault(PowerLoss, a.SelectAny(), 5*time.Second)
		r.RunFault(Pause, a.SelectAny(), 8*time.Second)
		require.GreaterOrEqual(t, r.RequirePromises().Coverage.RecordedCount, int64(5*13))
	})
}
