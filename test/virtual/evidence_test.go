package virtual

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func (a *archiveCluster) createLiveClip() archive.Summary {
	clip, err := a.Admin.CreateClip(a.t.Context(), "news", archive.ClipRequest{DurationSeconds: 30})
	require.NoError(a.t, err)
	return clip
}

func (a *archiveCluster) dropCatalogWritesUntil(end time.Time) {
	for _, s := range a.Servers {
		s.Metadata.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			return kvtest.Fault{DropRequest: time.Now().Before(end) && slices.ContainsFunc(call.Transactions, func(transaction kv.Transaction) bool {
				return len(transaction.Puts) > 0 && strings.HasPrefix(transaction.Puts[0].Key, "v1/archive/items/")
			})}
		})
	}
}

func TestShortBanWithdrawsItemsBeforeTheCatalogHasTheMark(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.publishSegments("first", 2)
		clip := a.createLiveClip()
		a.endBroadcast("first")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		requireStatusEverywhere(a.Cluster, http.StatusOK, ready.PlaylistURL, clip.PlaylistURL)
		a.dropCatalogWritesUntil(time.Now().Add(time.Hour))
		a.setBan(true)
		backup, err := a.Admin.CreateBackup(t.Context())
		require.NoError(t, err)
		require.Equal(t, 2, strings.Count(string(backup), `"withdrawn":true`))
		a.setBan(false)
		for range 8 {
			requireStatusEverywhere(a.Cluster, http.StatusNotFound, ready.PlaylistURL, clip.PlaylistURL)
			require.True(t, a.listItems(catalog.KindClip)[0].Withdrawn)
			time.Sleep(time.Second)
		}
	})
}

func TestEvidenceHasTheRetentionAfterItsShardHasMoved(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.publishSegments("first", 44) // The log is truncated meanwhile.
		a.endBroadcast("first")
		time.Sleep(22 * time.Second) // The window is empty.
		Drain.Inject(a.Cluster, a.findOwner())
		time.Sleep(3 * time.Second)
		a.setBan(true)
		evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
		require.InDelta(t, 96, evidence.DurationSeconds, 4)
		require.True(t, strings.Join(a.saved[44-int(evidence.DurationSeconds)/4:], "") == a.exportSource(evidence.ID), "export has other bytes")
	})
}

func TestDelayedEvidenceLosesOnlyWhatItReportsAsAGap(t *testing.T) {
	t.Parallel()
	for delay, expectsGap := range map[time.Duration]bool{3 * time.Second: false, 20 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.publishSegments("first", 34)
				a.dropCatalogWritesUntil(time.Now().Add(delay))
				a.setBan(true)
				evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
				require.GreaterOrEqual(t, evidence.DurationSeconds, 120.0)
				require.Equal(t, expectsGap, evidence.GapSeconds > 0)
				_, metrics := a.FetchURL(a.findOwner().URL+"/metrics", time.Second)
				require.Contains(t, metrics, fmt.Sprintf("\nsparecast_archive_lost_segments_total %.0f\n", evidence.GapSeconds/4))
			})
		})
	}
}

func TestEvidenceOutlastsTheDeletionOfItsChannel(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"at once": 0, "during the copy": 1500 * time.Millisecond, "later": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.publishSegments("first", 3)
				a.s3.Latency.Store(int64(2 * time.Second))
				a.setBan(true)
				time.Sleep(delay)
				require.NoError(t, a.Admin.DeleteChannel(t.Context(), "news"))
				evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
				time.Sleep(65 * time.Second) // The controller marks the items of deleted channels.
				require.Equal(t, []archive.Summary{evidence}, a.listItems(catalog.KindEvidence))
				require.True(t, strings.Join(a.saved, "") == a.exportSource(evidence.ID), "export has other bytes")

				require.NoError(t, a.Admin.DeleteRecording(t.Context(), evidence.ID))
				_, err := a.Admin.GetRecording(t.Context(), evidence.ID)
				require.Equal(t, http.StatusNotFound, httpapi.GetErrorStatus(err))
			})
		})
	}
}

func TestSegmentAfterADeletionStartsAnotherRecording(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.publishSegments("first", 2)
		require.NoError(t, a.Admin.DeleteRecording(t.Context(), a.listItems(catalog.KindRecording)[0].ID))
		a.publishSegments("second", 2)
		a.endBroadcast("second")
		clip := a.createLiveClip()
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		a.requireSources(ready, a.saved[2:])

		lateClip := a.createLiveClip()
		require.Equal(t, []string{ready.ID, ready.ID}, []string{clip.Recording, lateClip.Recording})
		require.NoError(t, a.Admin.DeleteRecording(t.Context(), ready.ID))
		require.Empty(t, a.listItems(catalog.KindClip))
	})
}

func TestRecordingContinuesUnderAnotherIDAfterARecovery(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
		a.setRecord(true)
		finish := a.startBroadcast("first", 8)
		time.Sleep(15 * time.Second)
		a.simulateRecovery()
		finish()
		items := a.waitUntilReady(catalog.KindRecording, 2)
		a.requireSources(items[1], a.saved[:3])
		a.requireSources(items[0], a.saved[3:])
	})
}

func TestRecordingWithPagesInTheArchivePlaysDuringAnOutage(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"after a move": 10 * time.Second, "during a move": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
				a.setRecord(true)
				finish := a.startBroadcast("first", 16)
				time.Sleep(40 * time.Second)
				owner := a.findOwner()
				a.s3.IsRefusing.Store(delay == 0)
				Drain.Inject(a.Cluster, owner)()
				time.Sleep(delay)
				a.s3.IsRefusing.Store(true)
				time.Sleep(8 * time.Second)
				requireStatusEverywhere(a.Cluster, http.StatusOK, getTrackPath(a.listItems(catalog.KindRecording)[0], "source"))
				finish()
			})
		})
	}
}

func TestLostRecordingsLeaveTheLogDuringAnOutage(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{Configure: func(c *config.Config) { c.Retention, c.Archive.SpoolLimit = time.Second, 1<<10 }}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.s3.IsRefusing.Store(true)
		a.startBroadcast("first", 3)()
		time.Sleep(80 * time.Second)
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		require.Equal(t, []float64{12, 12}, []float64{ready.DurationSeconds, ready.GapSeconds})
		_, metrics := a.FetchURL(a.findOwner().URL+"/metrics", time.Second)
		require.Contains(t, metrics, "\nsparecast_archive_lost_segments_total 3\n")
	})
}

func TestShortBanEndsAStreamAndKeepsItsLastParts(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.updateChannel(registry.ChannelUpdate{LatencyMode: new(channel.LatencyLow)})
		banned := primaryEncoder.startEncoder(a.Cluster, a.Servers[0], "news", a.streamKey, time.Hour)
		time.Sleep(11300 * time.Millisecond)
		var lastPart string
		for _, match := range partPattern.FindAllStringSubmatch(a.fetchOK(sourceDirectory+"index.m3u8"), -1) {
			lastPart = cmp.Or(match[1], lastPart)
		}
		lastPart = a.fetchOK(sourceDirectory + lastPart)
		a.setBan(true)
		a.setBan(false)
		select {
		case answer := <-banned.answer:
			require.Regexp(t, "^410 ", answer)
		case <-time.After(3 * time.Second):
			t.Fatal("the stream is still connected 3 s after the ban")
		}
		evidence := a.waitUntilReady(catalog.KindEvidence, 1)[0]
		require.True(t, strings.Contains(a.exportSource(evidence.ID), lastPart), "evidence of %v s lacks the last listed part", evidence.DurationSeconds)
	})
}

// simulateRecovery makes the successor of the channel's owner find a recovery of the metadata store.
func (a *archiveCluster) simulateRecovery() {
	owner := a.findOwner()
	owner.LosePower()
	survivor := a.Servers[slices.IndexFunc(a.Servers, func(s *Server) bool { return s != owner })]
	_, _, err := survivor.Metadata.Commit(a.t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: kv.LatestRecoveryKey, Value: []byte("1")}}})
	require.NoError(a.t, err)
}

func TestBanKeepsEvidenceWhenItsChannelIsDeletedAndRecreated(t *testing.T) {
	t.Parallel()
	for _, recreationCount := range []int{1, 2} {
		t.Run(fmt.Sprint(recreationCount), func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.publishSegments("first", 3)
				a.setBan(true)
				for range recreationCount {
					require.NoError(t, a.Admin.DeleteChannel(t.Context(), "news"))
					createChannel(a.Cluster, "news")
				}
				time.Sleep(10 * time.Second)
				listed := a.listItems(catalog.KindEvidence)
				require.Len(t, listed, 1)
				require.True(t, listed[0].ChannelDeleted)
				entries, _, err := a.Servers[0].Metadata.List(t.Context(), "v1/archive/items/")
				require.NoError(t, err)
				require.Len(t, entries, 1)
				require.True(t, strings.Join(a.saved, "") == a.exportSource(strings.TrimPrefix(entries[0].Key, "v1/archive/items/")), "export has other bytes")
			})
		})
	}
}

func TestRecoveryAtTheStartOfARecordingLeavesOneItemWithItsClips(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.publishSegments("first", 1)
		a.WaitUntil("the recording is listed", func() bool { return len(a.listItems(catalog.KindRecording)) == 1 })
		clip := a.createLiveClip()
		a.simulateRecovery()
		a.endBroadcast("first")
		ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
		require.NotEqual(t, clip.Recording, ready.ID, "the recovery preceded the first complete segment")
		a.requireSources(ready, a.saved)
		require.Equal(t, ready.ID, a.listItems(catalog.KindClip)[0].Recording)

		require.NoError(t, a.Admin.DeleteRecording(t.Context(), clip.Recording))
		require.Empty(t, a.listItems(catalog.KindRecording), "the deletion named the recording's former ID")
		require.Empty(t, a.listItems(catalog.KindClip))
	})
}

func TestRecoveryReturnsNoSegmentOfADeletedRecording(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []int{1, 4} {
		t.Run(fmt.Sprint(segmentCount), func(t *testing.T) {
			t.Parallel()
			testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
				a.setRecord(true)
				a.publishSegments("first", segmentCount)
				a.WaitUntil("the recording is listed", func() bool { return len(a.listItems(catalog.KindRecording)) == 1 })
				require.NoError(t, a.Admin.DeleteRecording(t.Context(), a.listItems(catalog.KindRecording)[0].ID))
				a.simulateRecovery()
				a.startBroadcast("second", 3)()
				time.Sleep(10 * time.Second)
				items := a.listItems(catalog.KindRecording)
				require.Len(t, items, 1)
				a.requireSources(items[0], a.saved[segmentCount:])
			})
		})
	}
}
