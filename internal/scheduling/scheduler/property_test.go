package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Workers are untrusted and messages cross, so every event must be harmless in every state.
func TestArbitraryEventsKeepInvariantsAndLeakNothing(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		ids := []job.Bundle{{}, {Renditions: 0xff, Slice: media.Slice{Start: -1, End: 9}}}
		for range 2000 {
			worker, id := WorkerID(1+random.IntN(6)), ids[max(0, len(ids)-1-random.IntN(12))]
			if w := f.workersByID[worker]; w != nil && len(w.attempts) > 0 && random.IntN(4) > 0 {
				id = w.attempts[random.IntN(len(w.attempts))].Bundle
			}
			validBundle := id // A delivery's bundle is from a signed capability.
			if id.Slice.Validate() != nil || id.Slice.End == 0 {
				validBundle.Slice = wholeSegment
			}
			duration := time.Duration(random.Int64N(int64(4*time.Second))) - 100*time.Millisecond
			progress := []Progress{{id, []float64{random.Float64(), math.NaN(), math.Inf(1), -1}[random.IntN(4)]}}
			addJob := func() {
				j := f.newJob(random.IntN(4), duration/4, 2*duration)
				j.ID.Channel, j.ID.Sequence = j.ID.Channel%3, int64(len(ids)/3)
				j.Info.Duration = media.TargetDuration
				f.AddJob(f.time, j)
				ids = append(ids, job.NewBundle(j.ID))
			}
			events := []func(){
				addJob, addJob, addJob,
				func() { f.AddWorker(f.time, Worker{ID: worker, Slots: random.IntN(5) - 1, Running: progress}) },
				func() { f.RemoveWorker(f.time, worker) },
				func() { f.RecordHeartbeat(f.time, worker, progress) },
				func() { f.FinishEncode(f.time, worker, id, duration) },
				func() { f.deliverResult(worker, validBundle, duration) },
				func() { f.RecordDelivery(f.time, worker, validBundle, duration) },
				func() { f.DiscardDelivery(f.time, id.GetJob(random.IntN(4)), id.Slice) },
				func() { f.ReturnBundle(f.time, worker, id) },
				func() { f.FailAttempt(f.time, worker, id, Failure(random.IntN(2))) },
				func() { f.SetSlots(f.time, worker, random.IntN(1000)%5) },
				func() { f.NotifyPreemption(f.time, worker+WorkerID(random.IntN(20)), duration) },
				func() { f.ReleaseWorkers(f.time, 7, unitSpeed*random.Float64()) },
				func() { f.CloseJob(f.time, id.GetJob(random.IntN(10)-1)) },
				func() { f.advance(duration / 10) },
			}
			events[random.IntN(len(events))]()
			f.takeActions()
			f.checkInvariants()
		}
		f.advance(20 * time.Second)
		require.Empty(t, f.segments)
		require.Zero(t, f.openJobCount)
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
			require.True(f.t, a == w.findAttempt(a.Bundle), "worker holds a job twice")
			require.True(f.t, a.segment == nil || a.segment == f.segments[a.SegmentID] && slices.Contains(a.segment.attempts, a))
		}
	}
	require.True(f.t, indexedCount == f.available.workerCount+len(f.busy), "a removed worker is indexed")
	for _, g := range f.segments {
		require.Equal(f.t, g.pending != 0, slices.Contains(f.queue, g))
		for rendition := range (g.open &^ g.pending).All() {
			t := g.tasks[rendition]
			isRunning := slices.ContainsFunc(g.attempts, func(a *attempt) bool { return a.Renditions.Contains(rendition) })
			require.True(f.t, isRunning || t.isComplete || t.isAbandoned || t.lostAttemptCount >= maxLostAttemptCount, "job is lost")
		}
	}
	load := f.GetLoad(f.time)
	sum := load.Capacity + load.UnprovenCapacity + load.Backlog
	require.False(f.t, math.IsNaN(sum) || math.IsInf(sum, 0))
}
