package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
)

const oversizedChannel channel.ID = 1000

func (f *fixture) addSource(id channel.ID, width int) {
	j := f.newJob(0, time.Second, 5*time.Second)
	j.ID.Channel, j.ID.Sequence, j.Info.Width, j.Info.Height = id, int64(f.lastChannel), width, 1
	f.AddJob(f.time, j)
}

// newSuspensionFixture lets an oversized source miss its deadline while a smaller one is completed.
func newSuspensionFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1)
	f.addSource(1, 1)
	f.completeAssignment()
	f.addSource(oversizedChannel, 4)
	require.Len(t, f.takeActions(), 1)
	f.addSource(1, 1)
	f.completeAssignment()
	capacity := f.GetLoad(f.time).Capacity
	f.advance(4 * time.Second)
	require.Equal(t, []channel.ID{oversizedChannel}, f.GetLoad(f.time).SuspendedChannels)
	require.InEpsilon(t, capacity, f.GetLoad(f.time).Capacity, 0.01)
	return f
}

func (f *fixture) completeAssignment() {
	f.t.Helper()
	actions := f.advance(sweepInterval)
	require.Len(f.t, actions, 1)
	f.advance(time.Second)
	f.deliverResult(actions[0].Worker, actions[0].Bundle, time.Second)
}

func TestProbeResumesAChannelThatMissedByAccident(t *testing.T) {
	f := newSuspensionFixture(t)
	f.addSource(oversizedChannel, 4)
	f.completeAssignment()
	require.Empty(t, f.GetLoad(f.time).SuspendedChannels)
}

func TestFailedProbeIsRepeatedLaterOrWhenThePoolGrows(t *testing.T) {
	for name, makeProbeDue := range map[string]func(*fixture){
		"interval": func(f *fixture) { f.advance(probeInterval) },
		"growth":   func(f *fixture) { f.addWorker(3, 2); f.advance(sweepInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSuspensionFixture(t)
			f.addSource(oversizedChannel, 4)
			actions := f.advance(3 * time.Second)
			require.Len(t, actions, 2)
			require.Equal(t, ActionCancel, actions[1].Kind)

			f.addSource(oversizedChannel, 4)
			require.Zero(t, f.GetLoad(f.time).Backlog)
			require.Empty(t, f.advance(5*time.Second))

			makeProbeDue(f)
			f.addSource(oversizedChannel, 4)
			f.completeAssignment()
			require.Empty(t, f.GetLoad(f.time).SuspendedChannels)
		})
	}
}

func TestSuspensionDoesNotApplyToASmallerSource(t *testing.T) {
	for name, width := range map[string]int{"typical": 1, "oversized": 2} {
		t.Run(name, func(t *testing.T) {
			f := newSuspensionFixture(t)
			f.addSource(oversizedChannel, 4)
			f.advance(3 * time.Second) // The probe fails.

			f.addSource(oversizedChannel, width)
			require.Empty(t, f.GetLoad(f.time).SuspendedChannels)
			f.completeAssignment()

			f.addSource(oversizedChannel, 4)
			require.Empty(t, f.advance(time.Second))
			require.Equal(t, []channel.ID{oversizedChannel}, f.GetLoad(f.time).SuspendedChannels)
		})
	}
}

func TestSuspensionExpiresWithoutItsSource(t *testing.T) {
	f := newSuspensionFixture(t)
	for endTime := f.time + staleAge + 2*time.Second; f.time < endTime; {
		f.addSource(oversizedChannel, 1)
		f.completeAssignment()
	}
	f.addSource(oversizedChannel, 4)
	require.Empty(t, f.GetLoad(f.time).SuspendedChannels)
}
