package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func (o *owner) saveSegments(count int) {
	for range count {
		o.saveSegment()
	}
}

// ban commits the ban of a channel whose broadcast has ended, and returns its evidence.
func (o *owner) ban() Recording {
	change, isDue := o.log.ProposeBan(o.timeline, &channel.Channel{Disabled: true}, func(timeline.WindowID) ID { return 1 << 40 })
	require.True(o.t, isDue)
	o.commit(nil, change)
	return *o.log.FindRecording(change.Recording)
}

// forgetBefore commits what a retention that ends at revision removes from the history.
func (o *owner) forgetBefore(revision int64) {
	cutoffs := Cutoffs{WindowRevision: revision, SegmentRevision: revision, IsExpired: func(int64) bool { return false }}
	if change, hasChange := o.log.ForgetSegments(o.timeline, cutoffs); hasChange {
		o.commit(nil, change)
	}
}

func TestEvidenceHasTheWholeHistoryAfterATakeover(t *testing.T) {
	o := newOwner(t)
	o.isRecorded, o.duration = false, time.Second/4
	o.saveSegments(480)
	o.endBroadcast()
	o.wait(30 * time.Second)
	require.True(t, o.timeline.IsOffline())
	expected := o.log.listRecentSegments(o.timeline, 0)
	o.takeOver()
	o.takeOver()
	evidence := o.ban()
	require.Len(t, evidence.Pending, 480)
	for index, segment := range expected {
		segment.Tracks, segment.LiveNames = segment.Tracks[:1], segment.LiveNames[:1]
		require.Equal(t, segment, evidence.Pending[index])
	}
	o.takeOver()
	require.True(t, o.log.HasEvidence())
	require.False(t, o.log.HasPendingBan(o.timeline, &channel.Channel{Disabled: true}), "the ban has its evidence")
}

func TestSnapshotGrowsByUnder100BytesPerSegmentOfTheHistory(t *testing.T) {
	o := newOwner(t)
	o.isRecorded = false
	o.saveSegments(30)
	size := len(wire.Append(nil, HistoryVersion, &o.log))
	t.Log("bytes for two minutes:", size, "and for the timeline:", len(wire.Append(nil, HistoryVersion, o.timeline)))
	require.Less(t, size, 100*int(getPosition(o.timeline).FirstSequence))
	require.Less(t, size, o.log.EstimateSize())
}

func TestBanCoversTheBroadcastsWithinTheRetention(t *testing.T) {
	o := newOwner(t)
	var windows []timeline.WindowID
	saveWindow := func() {
		o.saveSegments(2)
		windows = append(windows, o.timeline.GetWindowID())
	}
	saveWindow()
	o.endBroadcast()
	o.wait(time.Minute)
	saveWindow() // It times out, and resumes.
	o.wait(3 * time.Minute)
	o.forgetBefore(o.revision)
	saveWindow()
	o.endBroadcast()
	o.wait(10 * time.Second)
	saveWindow()
	o.endBroadcast()
	o.wait(30 * time.Second)
	settings := &channel.Channel{BanEndRevision: o.revision}
	saveWindow() // It follows a ban that was lifted before the owner saw it.

	expected := []WindowRange{{windows[1], windows[3] + 1}}
	for range 2 {
		require.Equal(t, expected, o.log.AnswerQuery(o.timeline, settings, Query{NeedsBans: true}).Bans)
		if change, isDue := o.log.ProposeBan(o.timeline, settings, func(timeline.WindowID) ID { return 1 << 40 }); isDue {
			o.commit(nil, change)
		}
		o.takeOver()
	}
	for index, r := range o.log.ListRecordings() {
		require.Equal(t, index != 0 && index != 4, r.Ban == expected[0], "recording %d", index)
	}
	require.Len(t, o.log.FindRecording(1<<40).Pending, 4)
}

func TestReplayRestoresNoForgottenWindow(t *testing.T) {
	o := newOwner(t)
	o.saveSegments(3)
	o.endBroadcast()
	o.wait(time.Minute)
	o.forgetBefore(o.revision)
	c, log := timeline.NewChannel(o.settings, 1), new(Log)
	for _, encoded := range o.encodedRecords {
		var record timeline.Record
		require.NoError(t, wire.Decode(encoded, wire.LatestVersion, &record))
		require.NoError(t, log.Apply(c, &record, timeline.Commit{}))
	}
	require.False(t, log.HasPendingBan(c, &channel.Channel{BanEndRevision: o.revision}))
}

func TestEachRecordingStartsWithTheLast30SecondsThatNoOtherHas(t *testing.T) {
	o := newOwner(t)
	for _, step := range []struct {
		unrecordedCount int
		expectedLead    int64
	}{{12, 8}, {12, 8}, {3, 3}} {
		o.isRecorded = false
		o.saveSegments(step.unrecordedCount)
		o.takeOver()
		sequence := o.timeline.GetNextSequence()
		o.isRecorded = true
		o.saveSegments(2)
		open := o.log.FindRecording(0)
		require.Equal(t, sequence-step.expectedLead, open.FirstSequence)
		require.Equal(t, open.FirstSequence, open.Pending[0].Sequence)
		o.archivePendingSegments()
	}
}

func TestBurstStaysPendingUntilItIsStoredOrLost(t *testing.T) {
	o := newOwner(t)
	o.duration = time.Second / 4
	o.saveSegments(600)
	r := *o.log.FindRecording(0)
	require.Greater(t, r.EstimatePendingSize(), MaxPendingSize)
	require.Empty(t, r.Pages)

	o.commit(nil, Change{Kind: ChangeLost, Recording: r.ID, Sequence: r.GetNextSequence()})
	lost := o.log.FindRecording(0)
	require.Equal(t, []PageRef{{Count: len(r.Pending), Duration: r.GetDuration(), LostDuration: r.GetDuration()}}, lost.Pages)
	require.Empty(t, lost.SelectListed().Pages, "the run of lost segments may still grow")
}

func TestUncommittedRenditionFallsBackToTheSourceWithItsPreroll(t *testing.T) {
	o := newOwner(t)
	o.saveSegment()
	o.isDependent = true
	o.saveSegment()
	newest := o.log.AnswerQuery(o.timeline, nil, Query{NeedsRecents: true}).Recents[1]
	require.Less(t, o.timeline.GetCompleteSequence(), o.timeline.GetNextSequence())
	o.wait(10 * time.Second)
	committed := o.log.AnswerQuery(o.timeline, nil, Query{NeedsRecents: true}).Recents[1]
	require.Contains(t, committed.LiveNames[1], "~")
	require.Equal(t, committed, newest)
}

func TestHistoryStaysBounded(t *testing.T) {
	var h history
	const segmentCount = maxHistorySize / 16
	for sequence := range int64(segmentCount) {
		h.appendSegment(Segment{Entry: Entry{Tracks: sourceTracks}, Sequence: sequence, LiveNames: []string{"0123456789abcdef.ts"}})
	}
	require.InDelta(t, maxHistorySize-50, len(h.segments)*h.segments[0].estimateSourceSize(), 50)
	require.EqualValues(t, segmentCount-1, h.segments[len(h.segments)-1].Sequence)
}
