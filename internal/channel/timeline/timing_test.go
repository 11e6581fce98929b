package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// measureWait advances the clock until a playlist lists sequence.
func (o *owner) measureWait(rendition int, sequence int64) time.Duration {
	start := o.now
	for o.GetPosition(rendition, ViewGaps).NextSequence <= sequence {
		o.advance(commitInterval)
	}
	return o.now - start
}

// restoreSnapshot returns the channel as a successor loads it, with the dates of its saves.
func (o *owner) restoreSnapshot() *owner {
	successor := newOwner(o.t)
	successor.now, successor.revision = o.now, o.revision
	snapshot := wire.Append(nil, o.settings.Format.GetVersion(), o.Channel)
	require.NoError(o.t, wire.Decode(snapshot, wire.LatestVersion, successor.Channel))
	require.NoError(o.t, wire.Decode(snapshot, wire.LatestVersion, successor.follower))
	instants := map[int64]time.Duration{}
	for _, s := range o.segments {
		instants[s.savedRevision] = s.savedAt
	}
	successor.Recover(o.now, false, func(revision int64) (time.Duration, bool) { return instants[revision], true })
	return successor
}

func TestResultIsCommittedAtOnceAndListedAtTheOffset(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 2)
	require.NoError(t, o.deliver(0, 0))
	require.Equal(t, "ok - - -", o.summarize(0))
	for _, o := range []*owner{o.restoreSnapshot(), o} {
		require.Equal(t, testTiming.ListingOffset, o.measureWait(0, 0))
		require.EqualValues(t, 1, o.restoreSnapshot().GetPosition(0, ViewGaps).NextSequence, "a successor has withdrawn the entry")
		require.Equal(t, testTiming.ResultTimeout-testTiming.ListingOffset, o.measureWait(3, 0))
		require.Equal(t, "ok deadline>160p30 shed>160p30 shed>160p30", o.summarize(0))
	}
}

func TestLaterResultIsNotDelayed(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 2)
	o.advance(time.Second)
	o.save(o.newSource("a", 1), 2)
	require.NoError(t, o.deliver(1, 0))
	require.Equal(t, testTiming.ListingOffset, o.measureWait(0, 1))
	require.Equal(t, "deadline>source - - -", o.summarize(0), "only the rendition with the later result has closed")
	require.Equal(t, "ok - - -", o.summarize(1))
}

func TestSourceDelayIsDeductedFromTheDeadline(t *testing.T) {
	o := newOwner(t)
	for sequence, step := range []struct {
		broadcast                      string
		index                          int64
		sourceSeconds, expectedSeconds float64
	}{
		{"a", 0, 0, 5.5}, {"a", 1, 5, 4.5}, {"a", 2, 4, 5.5}, {"a", 3, 1, 5.5}, {"a", 4, 15, 3.5}, {"b", 0, 15, 5.5},
	} {
		o.advance(time.Duration(step.sourceSeconds * float64(time.Second)))
		o.save(o.newSource(step.broadcast, step.index), 4)
		for _, j := range append(o.GetJobs(int64(sequence)), o.restoreSnapshot().GetJobs(int64(sequence))...) {
			require.InDelta(t, step.expectedSeconds, (j.Deadline - o.now).Seconds(), 0.001, "%+v", step)
		}
	}
}

func TestSlowCommitLeavesTimeForItsJobs(t *testing.T) {
	o := newOwner(t)
	o.commitLatency = 4 * time.Second
	o.save(o.newSource("a", 0), 1)
	require.Equal(t, o.now+o.commitLatency+testTiming.ResultTimeout, o.GetJobs(0)[0].Deadline)
}

func TestDeadlineOfAnUndatedSaveHasPassed(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	firstDatedRevision := o.revision + 1
	o.save(o.newSource("a", 1), 1)
	jobs := o.follower.Recover(o.now, false, func(revision int64) (time.Duration, bool) { return o.now, revision >= firstDatedRevision })
	require.Len(t, jobs, 1)
	require.EqualValues(t, 1, jobs[0].ID.Sequence)
}

// Format version 1 stores neither a listing time, a hold nor a date.
func TestBroadcastOfFormatVersion1Continues(t *testing.T) {
	o := newOwner(t)
	o.settings.GetDate = time.Now
	_, records, err := o.ProposeSource(o.newSource("a", 0), o.now, func([]media.Output, bool) job.Selection { return job.Selection{Count: 1} })
	require.NoError(t, err)
	var stored Record
	require.NoError(t, wire.Decode(wire.Append(nil, 1, &records[len(records)-1]), wire.LatestVersion, &stored))
	o.commit([]Record{stored})
	require.NoError(t, o.deliver(0, 0))
	require.Zero(t, o.restoreSnapshot().measureWait(0, 0))
	require.True(t, o.IsReady(0, ViewFilled))
	o.advance(media.TargetDuration)

	o.save(o.newSource("a", 1), 1)
	require.Equal(t, o.now+testTiming.ResultTimeout, o.GetJobs(1)[0].Deadline)
	require.NoError(t, o.deliver(1, 0))
	require.Equal(t, testTiming.ListingOffset, o.measureWait(0, 1))
	require.NotContains(t, string(o.RenderMedia(0, ViewGaps)), "DATE", "a first date in mid-window would move Media3's timeline")
}

func TestExtensionMovesTheListingFirstAndThenTheDeadline(t *testing.T) {
	o := newOwner(t)
	for index, step := range []struct{ extension, expectedDeadlineShift time.Duration }{{0, 0}, {time.Second, 0}, {time.Second, time.Second}, {0, 0}} {
		sequence, savedAt := int64(index), o.now
		_, records, err := o.ProposeSource(o.newSource("a", sequence), o.now, func([]media.Output, bool) job.Selection {
			return job.Selection{Count: 1, Extension: step.extension}
		})
		require.NoError(t, err)
		o.commit(records)
		require.Equal(t, savedAt+testTiming.ResultTimeout+step.expectedDeadlineShift, o.follower.GetJobs(sequence)[0].Deadline)
		require.Equal(t, savedAt+testTiming.ListingOffset+step.extension, o.follower.getDueTime(o.follower.findSegment(sequence)))
		o.advance(media.TargetDuration)
	}
}

func TestLowestRenditionClosesEarlyOnlyIfItsResultWouldBeLate(t *testing.T) {
	for previousResultTime, expected := range map[time.Duration]error{time.Second: job.ErrClosed, media.TargetDuration: nil} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 1)
		o.advance(previousResultTime)
		require.NoError(t, o.deliver(0, 0))
		o.advance(media.TargetDuration - previousResultTime)
		o.save(o.newSource("a", 1), 1)
		o.advance(testTiming.ResultTimeout - commitInterval)
		o.CloseEntriesEarly(o.now, 600*time.Millisecond, 400*time.Millisecond)
		require.ErrorIs(t, o.deliver(1, 0), expected)
	}
}
