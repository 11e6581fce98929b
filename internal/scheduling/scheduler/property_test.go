package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Workers are untrusted and messages cross, so every event must be harmless in every state.
func TestArbitraryEventsKeepInvariantsAndLeakNothing(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		ids := []job.ID{{}}
		for range 2000 {
			worker, id := WorkerID(1+random.IntN(6)), ids[max(0, len(ids)-1-random.IntN(12))]
			if w := f.workersByID[worker]; w != nil && len(w.attempts) > 0 && random.IntN(4) > 0 {
				id = w.attempts[random.IntN(len(w.attempts))].id
			}
			duration := time.Duration(random.Int64N(int64(4*time.Second))) - 100*time.Millisecond
			progress := []Progress{{id, []float64{random.Float64(), math.NaN(), math.Inf(1), -1}[random.IntN(4)]}}
			addJob := func() {
				j := f.newJob(random.IntN(4), duration/4, 2*duration)
				j.ID.Channel, j.ID.Sequence = j.ID.Channel%3, int64(len(ids)/3)
				f.AddJob(f.time, j)
				ids = append(ids, j.ID)
			}
			events := []func(){
				addJob, addJob, addJob,
				func() { f.AddWorker(f.time, Worker{ID: worker, Slots: random.IntN(5) - 1, Running: progress}) },
				func() { f.RemoveWorker(f.time, worker) },
				func() { f.RecordHeartbeat(f.time, worker, progress) },
				func() { f.FinishEncode(f.time, worker, id, duration) },
				func() { f.deliverResult(worker, id, duration) },
				func() { f.AcceptResult(f.time, worker, id) },
				func() { f.ReturnJob(f.time, worker, id) },
				func() { f.FailAttempt(f.time, worker, id, Failure(random.IntN(2))) },
				func() { f.SetSlots(f.time, worker, random.IntN(1000)%5) },
				func() { f.NotifyPreemption(f.time, worker+WorkerID(random.IntN(20)), duration) },
				func() { f.ReleaseWorkers(f.time, 7, unitSpeed*random.Float64()) },
				func() { f.CloseJob(f.time, id) },
				func() { f.advance(duration / 10) },
			}
			events[random.IntN(len(events))]()
			f.takeActions()
			f.checkInvariants()
		}
		f.advance(20 * time.Second)
		require.Empty(t, f.tasks)
		require.Empty(t, f.channels)
		require.Empty(t, f.inherited)
		require.Zero(t, f.GetLoad(f.time).QueuedJobCount)
	}
}

func (f *fixture) checkInvariants() {
	indexedCount := 0
	for _, w := range f.workers {
		require.False(f.t, w.indexElement != nil && w.heapIndex >= 0, "worker is both available and busy")
		if w.indexElement != nil || w.heapIndex >= 0 {
			indexedCount++
		}
		for _, a := range w.attempts {
			require.True(f.t, a == w.findAttempt(a.id), "worker holds a job twice")
			require.True(f.t, a.task == nil || a.task == f.tasks[a.id] && slices.Contains(a.task.attempts, a))
		}
	}
	require.True(f.t, indexedCount == f.available.workerCount+len(f.busy), "a removed worker is indexed")
	for _, t := range f.tasks {
		require.True(f.t, t.queue != nil || len(t.attempts) > 0 || t.isAbandoned || t.attemptCount >= maxAttemptCount, "job is lost")
	}
	load := f.GetLoad(f.time)
	sum := load.Capacity + load.UnprovenCapacity + load.Backlog
	require.False(f.t, math.IsNaN(sum) || math.IsInf(sum, 0))
}
