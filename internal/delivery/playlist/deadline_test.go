package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaterResultIsNotDelayed(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	o.advance(4 * time.Second)
	o.save(o.newSource("a", 1), 1)
	require.NoError(t, o.deliver(1, 0))
	require.Equal(t, "deadline>source shed>source shed>source shed>source", o.summarize(0))
	require.Equal(t, "ok - - -", o.summarize(1))
}

func TestLaterResultWaitsOnlyForTheGraceAfterAFailure(t *testing.T) {
	for name, test := range map[string]struct{ sinceSave, sinceFailure, expectedWait time.Duration }{
		"grace ends first":    {4 * time.Second, 500 * time.Millisecond, 1500 * time.Millisecond},
		"deadline ends first": {7 * time.Second, 0, 500 * time.Millisecond},
		"grace has ended":     {4 * time.Second, failoverGrace, 0},
	} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 1)
		o.advance(test.sinceSave)
		o.save(o.newSource("a", 1), 1)
		o.failedAt = o.now - test.sinceFailure
		require.NoError(t, o.deliver(1, 0))
		deliveredAt := o.now
		for o.summarize(1) != "ok - - -" {
			o.advance(commitInterval)
		}
		require.Equal(t, test.expectedWait, o.now-deliveredAt, name)
	}
}

func TestDeadlineFollowsThePreviousAppend(t *testing.T) {
	for sourceInterval, expected := range map[time.Duration]time.Duration{4 * time.Second: 3500 * time.Millisecond, 6 * time.Second: 5750 * time.Millisecond} {
		o := newOwner(t)
		o.save(o.newSource("a", 0), 1)
		require.NoError(t, o.deliver(0, 0))
		o.advance(sourceInterval)
		o.save(o.newSource("a", 1), 1)
		require.Equal(t, expected, o.GetJobs(1)[0].Deadline-o.now)
	}
}

func TestSlowCommitLeavesTimeForItsJobs(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	require.NoError(t, o.deliver(0, 0))
	o.advance(4 * time.Second)
	o.commitLatency = 4 * time.Second
	o.save(o.newSource("a", 1), 1)
	o.now, o.commitLatency = o.now+o.commitLatency, 0
	require.Equal(t, failoverGrace, o.GetJobs(1)[0].Deadline-o.now)

	o.save(o.newSource("a", 2), 1)
	require.NoError(t, o.deliver(2, 0))
	o.advance(minResultWait / 2)
	id := o.GetJobs(1)[0].ID
	require.NoError(t, o.CheckJob(id, o.now), "the later result has closed the entry")
	o.advance(minResultWait / 2)
	require.Error(t, o.CheckJob(id, o.now), "the later result still waits")
}

func TestSourceDelayIsDeductedFromTheDeadline(t *testing.T) {
	o := newOwner(t)
	for position, step := range []struct {
		broadcast                      string
		index                          int64
		sourceSeconds, expectedSeconds float64
	}{
		{"a", 0, 0, 7.5}, {"a", 1, 7.25, 4.5}, {"a", 2, 4, 4.75}, {"a", 3, 1, 7.5}, {"a", 4, 15, 4}, {"b", 0, 15, 7.5},
	} {
		o.advance(time.Duration(step.sourceSeconds * float64(time.Second)))
		o.save(o.newSource(step.broadcast, step.index), 1)
		require.InDelta(t, step.expectedSeconds, (o.GetJobs(int64(position))[0].Deadline - o.now).Seconds(), 0.001, "%+v", step)
	}
}

func TestUndatedSaveIsNoSourceDelay(t *testing.T) {
	o := newOwner(t)
	o.save(o.newSource("a", 0), 1)
	o.advance(4 * time.Second)
	firstDatedRevision := o.revision + 1
	o.save(o.newSource("a", 1), 1)
	jobs := o.follower.Recover(o.now, func(revision int64) (time.Duration, bool) { return o.now, revision >= firstDatedRevision })
	require.Len(t, jobs, 1)
	require.Equal(t, ResultTimeout, jobs[0].Deadline-o.now)
}
