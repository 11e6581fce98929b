package virtual

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

const (
	// A ban covers the retention of 2 minutes. The margins are for the time that its request takes.
	minBannedAge, maxBannedAge = 110 * time.Second, 135 * time.Second
	// refusalDelay is the time after which every origin applies a ban or deletion.
	refusalDelay = 3 * time.Second
)

// expectedItem is a recording, a clip or evidence, as the acknowledged requests determine it.
type expectedItem struct {
	summary    archive.Summary // Zero until the cluster has named the item.
	start, end int             // Among the saved segments. Evidence may start earlier.
	broadcast  int
	parent     *expectedItem
	// hiddenAt is the time of the deletion, or of the ban that has withdrawn the item.
	hiddenAt                  time.Time
	isDeleted, mayBeWithdrawn bool
}

// archiveModel sends one request at a time, so each has a known position among the segments.
type archiveModel struct {
	*archiveCluster
	random *rand.Rand

	savedTimes                  []time.Time
	broadcastEnds               []time.Time // Of each broadcast's last segment.
	nextIndex                   int         // In the newest broadcast; 0 after its end.
	unbannedStart               int         // The first segment after the latest ban.
	recordings, clips, evidence []*expectedItem
	current                     *expectedItem
	backup                      []byte
}

func (m *archiveModel) getBroadcastName() string { return fmt.Sprint("b", len(m.broadcastEnds)) }

func (m *archiveModel) publishSegment() {
	if m.nextIndex > 0 && time.Since(m.savedTimes[len(m.saved)-1]) > 20*time.Second { // It might time out.
		m.finishBroadcast()
	}
	if m.nextIndex == 0 {
		m.broadcastEnds = append(m.broadcastEnds, time.Time{})
	}
	content := strings.Repeat(fmt.Sprintf("<%04d>", len(m.saved)), 2000)
	status := m.sendIngestRequest(http.MethodPut, fmt.Sprintf("%s/%d?duration=4&source=1080p60", m.getBroadcastName(), m.nextIndex), content)
	require.Equal(m.t, 2, status/100, "segment %d has status %d", len(m.saved), status)
	if m.current == nil {
		m.current = &expectedItem{start: len(m.saved), broadcast: len(m.broadcastEnds) - 1}
		m.recordings = append(m.recordings, m.current)
	}
	m.saved, m.savedTimes, m.nextIndex = append(m.saved, content), append(m.savedTimes, time.Now()), m.nextIndex+1
	m.current.end, m.broadcastEnds[m.current.broadcast] = len(m.saved), time.Now()
}

// finishBroadcast waits until the next broadcast gets its own recording.
func (m *archiveModel) finishBroadcast() {
	m.endBroadcast(m.getBroadcastName())
	m.nextIndex, m.current = 0, nil
	time.Sleep(20*time.Second + m.drawDuration(2*time.Minute)*time.Duration(m.random.IntN(2)))
}

func (m *archiveModel) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit)))
}

func (m *archiveModel) cutClip() {
	clip, err := m.Admin.CreateClip(m.t.Context(), "news", archive.ClipRequest{DurationSeconds: 12})
	if err != nil { // A refusal loses nothing.
		m.t.Log("clip:", err)
		return
	}
	count := int(clip.DurationSeconds) / 4
	require.GreaterOrEqual(m.t, count, min(3, m.current.end-m.current.start))
	m.clips = append(m.clips, &expectedItem{summary: clip, start: len(m.saved) - count, end: len(m.saved), broadcast: m.current.broadcast, parent: m.current})
}

func (m *archiveModel) banChannel() {
	m.setBan(true)
	bannedAt := time.Now()
	for _, item := range slices.Concat(m.recordings, m.clips) {
		age := bannedAt.Sub(m.broadcastEnds[item.broadcast])
		if item.mayBeWithdrawn = item.mayBeWithdrawn || age < maxBannedAge; age < minBannedAge && item.hiddenAt.IsZero() {
			item.hiddenAt = bannedAt
		}
	}
	start := slices.IndexFunc(m.savedTimes, func(savedAt time.Time) bool { return bannedAt.Sub(savedAt) < minBannedAge })
	m.evidence = append(m.evidence, &expectedItem{start: max(start, m.unbannedStart), end: len(m.saved)})
	m.nextIndex, m.current, m.unbannedStart = 0, nil, len(m.saved)
	time.Sleep(m.drawDuration([]time.Duration{time.Millisecond, time.Second, 10 * time.Second}[m.random.IntN(3)]))
	m.setBan(false)
	time.Sleep(refusalDelay) // A server may still refuse the publisher.
}

// identifyItems waits for the items that are not deleted, and returns them with their summaries.
func (m *archiveModel) identifyItems(kind catalog.Kind, expected []*expectedItem) []*expectedItem {
	m.t.Helper()
	expected = slices.DeleteFunc(slices.Clone(expected), func(item *expectedItem) bool { return item.isDeleted })
	var listed []archive.Summary
	m.WaitUntil(fmt.Sprintf("%d of kind %s are listed", len(expected), kind), func() bool {
		listed = m.listItems(kind)
		return len(listed) >= len(expected)
	})
	require.Len(m.t, listed, len(expected))
	for index, item := range expected {
		item.summary = listed[len(listed)-1-index]
	}
	return expected
}

func (m *archiveModel) deleteRecording() {
	recordings := m.identifyItems(catalog.KindRecording, m.recordings)
	deleted := recordings[max(m.random.IntN(len(recordings)), m.random.IntN(2)*(len(recordings)-1))]
	require.NoError(m.t, m.Admin.DeleteRecording(m.t.Context(), deleted.summary.ID))
	for _, item := range slices.Concat(m.recordings, m.clips) {
		if item == deleted || item.parent == deleted {
			item.isDeleted, item.hiddenAt = true, time.Now()
		}
	}
	if deleted == m.current {
		m.current = nil
	}
}

// restoreEarlierBackup must change nothing, also if it fails.
func (m *archiveModel) restoreEarlierBackup() {
	if m.backup != nil {
		_, err := m.Admin.RestoreBackup(m.t.Context(), m.backup, registry.RestoreOptions{OnConflict: registry.ConflictSkip})
		m.t.Log("restore:", err)
	}
	m.backup = createBackup(m.Cluster)
}

func (m *archiveModel) requireHiddenItemsAreRefused() {
	for _, item := range slices.Concat(m.recordings, m.clips) {
		if item.summary.ID != "" && !item.hiddenAt.IsZero() && time.Since(item.hiddenAt) > refusalDelay && m.random.IntN(4) == 0 {
			status, _ := m.FetchURL(m.SelectAny().URL+item.summary.PlaylistURL, 200*time.Millisecond)
			require.NotEqual(m.t, http.StatusOK, status, "hidden item %s", item.summary.ID)
		}
	}
}

// setArchiveFault replaces the previous one. Index 0 is no fault.
func (m *archiveModel) setArchiveFault(index int) {
	m.s3.IsRefusing.Store(index == 1)
	m.s3.Latency.Store(int64(map[int]time.Duration{2: 1300 * time.Millisecond, 3: time.Hour}[index]))
	m.s3Host.SetRate(map[bool]float64{true: 60e3}[index == 4])
	m.s3.FailingPutCount.Store(map[bool]int64{true: 3}[index == 5])
}

func (m *archiveModel) runSteps(count int) {
	const archiveFaultCount = 6
	var revertFault func()
	// A disk counts as failing until a write succeeds, so the broadcast continues during a repair.
	for step, repairStart := 0, 0; step < count || revertFault != nil || repairStart > 0; step++ {
		stepEnd := time.Now().Add(4 * time.Second)
		m.publishSegment()
		time.Sleep(m.drawDuration(time.Second) * time.Duration(m.random.IntN(2)))
		actions := []func(){m.cutClip, m.cutClip, m.cutClip, m.banChannel, m.deleteRecording, m.finishBroadcast, m.restoreEarlierBackup}
		if index := m.random.IntN(4 * len(actions)); index < len(actions) {
			m.t.Logf("%v: action %d after segment %d", time.Now().Format(time.TimeOnly), index, len(m.saved)-1)
			actions[index]()
		}
		time.Sleep(m.drawDuration(time.Second) * time.Duration(m.random.IntN(2)))
		if index := m.random.IntN(6 * archiveFaultCount); index < archiveFaultCount {
			m.t.Logf("%v: archive fault %d", time.Now().Format(time.TimeOnly), index)
			m.setArchiveFault(index)
		}
		switch {
		case repairStart > 0:
			if require.Less(m.t, step-repairStart, 30, "the cluster is not repaired"); m.IsRepaired() {
				repairStart = 0
			}
		case m.random.IntN(2) > 0:
		case revertFault == nil:
			fault, target := allFaults[m.random.IntN(len(allFaults))], []func() *Server{m.SelectAny, m.findOwner}[m.random.IntN(2)]()
			m.t.Logf("%v: %s of %s", time.Now().Format(time.TimeOnly), fault.Name, target.Name)
			revertFault = fault.Inject(m.Cluster, target)
		default:
			revertFault()
			revertFault, repairStart = nil, step
		}
		m.requireHiddenItemsAreRefused()
		time.Sleep(time.Until(stepEnd))
	}
	if m.setArchiveFault(0); m.nextIndex > 0 {
		m.finishBroadcast()
	}
	m.WaitUntilRepaired()
}

func (m *archiveModel) requireExpectedItems() {
	for _, item := range slices.Concat(m.recordings, m.clips) {
		if item.isDeleted {
			requireStatusEverywhere(m.Cluster, http.StatusNotFound, item.summary.PlaylistURL)
		}
	}
	m.waitUntilReady(catalog.KindRecording, len(m.identifyItems(catalog.KindRecording, m.recordings)))
	for _, item := range slices.Concat(m.recordings, m.clips) {
		if item.isDeleted {
			continue
		}
		summary, err := m.Admin.GetRecording(m.t.Context(), item.summary.ID)
		require.NoError(m.t, err)
		description := fmt.Sprintf("%+v with segments %d to %d", summary, item.start, item.end-1)
		require.True(m.t, strings.Join(m.saved[item.start:item.end], "") == m.exportSource(summary.ID), "other bytes in %s", description)
		require.True(m.t, summary.Withdrawn == !item.hiddenAt.IsZero() || summary.Withdrawn && item.mayBeWithdrawn, description)
		if summary.Withdrawn {
			requireStatusEverywhere(m.Cluster, http.StatusNotFound, summary.PlaylistURL)
		} else {
			m.requireSources(summary, m.saved[item.start:item.end])
		}
	}
	for _, item := range m.identifyItems(catalog.KindEvidence, m.evidence) {
		exported := m.exportSource(item.summary.ID)
		require.True(m.t, strings.HasSuffix(strings.Join(m.saved[:item.end], ""), exported) && len(exported) >= (item.end-item.start)*len(m.saved[0]),
			"evidence %+v starts with %.6s, expected at least the segments %d to %d", item.summary, exported, item.start, item.end-1)
	}
}

// Each seed draws bans, deletions, clips and restores, beside one fault of a server at a time and any of the archive.
// The archive must then equal what was acknowledged, also in a cluster that is restored from a backup.
func TestRandomFaultsKeepTheArchive(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, s3 := &archiveModel{random: rand.New(rand.NewPCG(seed, 1))}, new(s3test.Memory)
			testWithBucket(t, Options{ServerCount: 3 + m.random.IntN(3)/2*2}, s3, func(_ *testing.T, a *archiveCluster) {
				m.archiveCluster = a
				a.setRecord(true)
				m.runSteps(60)
				m.requireExpectedItems()
				a.WaitUntil("the spool is empty", func() bool { return a.sumSpoolBytes() == 0 })
				m.backup = createBackup(a.Cluster)
			})
			if t.Failed() {
				return
			}
			testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
				m.archiveCluster, a.saved = a, m.saved
				_, err := a.restoreIntoEmptyCluster(m.backup, failOnConflict)
				require.NoError(t, err)
				time.Sleep(refusalDelay)
				m.requireExpectedItems()
			})
		})
	}
}
