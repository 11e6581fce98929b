package scheduler

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// unitSpeed is the work per second of a test worker of speed 1.
const unitSpeed = 1e6

// fixture drives a scheduler by hand. Its workers send heartbeats unless they are silenced.
type fixture struct {
	*Scheduler
	t           testing.TB
	time        time.Duration
	heartbeats  map[WorkerID][]Progress
	lastChannel channel.ID
}

func newFixture(t testing.TB) *fixture {
	s, err := New(Options{})
	require.NoError(t, err)
	return &fixture{Scheduler: s, t: t, heartbeats: map[WorkerID][]Progress{}}
}

// advance returns the actions of the interval.
func (f *fixture) advance(interval time.Duration) (actions []Action) {
	for end := f.time + interval; f.time < end; {
		f.time += TickInterval
		if f.time%DefaultHeartbeatInterval == 0 {
			for _, id := range slices.Sorted(maps.Keys(f.heartbeats)) {
				f.RecordHeartbeat(f.time, id, f.heartbeats[id])
			}
		}
		f.Tick(f.time)
		actions = append(actions, f.takeActions()...)
	}
	return actions
}

func (f *fixture) takeActions() []Action { return slices.Clone(f.TakeActions(f.time)) }

// newJob returns a job of a new channel that takes encodeTime at speed 1. Its media is too short for slices.
func (f *fixture) newJob(rendition int, encodeTime, timeout time.Duration) job.Job {
	f.lastChannel++
	return job.Job{
		ID: job.ID{Channel: f.lastChannel, Rendition: rendition}, Deadline: f.time + timeout,
		Info:   media.SegmentInfo{FrameCount: int(encodeTime.Milliseconds())},
		Output: media.Output{Width: unitSpeed / 1000, Height: 1, FrameDivisor: 1},
	}
}

func (f *fixture) addJob(rendition int, encodeTime, timeout time.Duration) job.Bundle {
	j := f.newJob(rendition, encodeTime, timeout)
	f.AddJob(f.time, j)
	return job.NewBundle(j.ID)
}

func (f *fixture) addWorker(id WorkerID, slots int) {
	f.AddWorker(f.time, Worker{ID: id, Pool: "test", Slots: slots})
	f.heartbeats[id] = nil
}

// addMeasuredWorkers adds one-slot workers with IDs from 1, each of which has delivered one result.
func (f *fixture) addMeasuredWorkers(speeds ...float64) {
	for index, speed := range speeds {
		id := WorkerID(index + 1)
		f.addWorker(id, 1)
		probe := f.addJob(0, toDuration(2*speed), time.Minute)
		f.requireAssignment(f.takeActions(), id, probe)
		f.advance(2 * time.Second)
		f.deliverResult(id, probe, 2*time.Second)
	}
	require.Empty(f.t, f.advance(DefaultHeartbeatInterval+sweepInterval))
}

func (f *fixture) deliverResult(worker WorkerID, id job.Bundle, encodeTime time.Duration) {
	f.FinishEncode(f.time, worker, id, encodeTime)
	for _, completion := range f.RecordDelivery(f.time, worker, id, encodeTime) {
		f.CloseJob(f.time, id.GetJob(completion.Rendition))
	}
}

func (f *fixture) requireAssignment(actions []Action, worker WorkerID, id job.Bundle) {
	f.t.Helper()
	require.Equal(f.t, []step{{ActionAssign, worker, id}}, summarizeActions(actions))
}

type step struct {
	kind   ActionKind
	worker WorkerID
	bundle job.Bundle
}

func summarizeActions(actions []Action) (steps []step) {
	for _, action := range actions {
		steps = append(steps, step{kind: action.Kind, worker: action.Worker, bundle: action.Bundle})
		if action.Kind == ActionRejectInput {
			steps[len(steps)-1].bundle = job.NewBundle(action.Jobs[0].ID)
		}
	}
	return steps
}
