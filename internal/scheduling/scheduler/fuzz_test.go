package scheduler

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// FuzzWorkerMessages reads each four bytes as an event, a worker, a bundle and a value. The bundle is a lease,
// a check, or one that the worker has invented, and the values include the limits of the protocol's fields.
func FuzzWorkerMessages(f *testing.F) {
	for seed := range byte(4) {
		program := make([]byte, 4000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(program)
		f.Add(program)
	}
	durations := []time.Duration{math.MinInt64, -1, 0, 1, time.Millisecond, 300 * time.Millisecond, 3 * time.Second, math.MaxInt64}
	f.Fuzz(func(t *testing.T, program []byte) {
		s := newFixture(t)
		s.model = newCostModel(NewCodecCosts())
		for ; len(program) >= 4; program = program[4:] {
			id, index, value := WorkerID(1+program[1]%4), int(program[2]), int(program[3])
			bundle := job.Bundle{
				SegmentID: job.SegmentID{Channel: s.lastChannel}, Renditions: job.RenditionSet(max(1, value)),
				Slice: media.Slice{Start: index % media.SliceUnitCount, End: media.SliceUnitCount},
			}
			if w := s.workersByID[id]; w != nil && len(w.attempts) > 0 && index < 200 {
				bundle = w.attempts[index%len(w.attempts)].Bundle
			}
			duration, progress := durations[value%len(durations)], []Progress{{Bundle: bundle, Fraction: float64(value) / 255}}
			addLadder := func() { s.addLadder(1+value, ladderTimeout, index%2 == 0) }
			deliverResult := func() { s.deliverResult(id, bundle, duration) }
			events := []func(){
				addLadder, deliverResult, deliverResult, deliverResult,
				func() { s.advance(time.Duration(value) * time.Millisecond) },
				func() { s.AddWorker(s.time, Worker{ID: id, Slots: value + 1, Running: progress}) },
				func() { s.SetSlots(s.time, id, value) },
				func() { s.RecordHeartbeat(s.time, id, progress) },
				func() { s.FinishEncode(s.time, id, bundle, duration) },
				func() { s.ReturnBundle(s.time, id, bundle) },
				func() { s.FailAttempt(s.time, id, bundle, Failure(value%2)) },
				func() { s.NotifyPreemption(s.time, id+WorkerID(index%8), duration) },
				func() {
					if s.CanAssignCheck(s.time, id) {
						s.AddCheck(s.time, id, job.NewBundle(job.ID{Sequence: int64(len(program))}), unitWork)
					}
				},
			}
			events[int(program[0])%len(events)]()
			s.takeActions()
			s.checkInvariants()
			for _, w := range s.workers {
				require.GreaterOrEqual(t, min(w.fetchTime, w.uploadTime), time.Duration(0), "transfer time")
			}
		}
		_, err := json.Marshal(s.GetLoad(s.time)) // A report with a number that is not finite cannot be sent.
		require.NoError(t, err)
	})
}

func TestResultsAtTheInstantOfAssignmentKeepTheTransferTimeValid(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	for range 100 {
		id := f.addJob(0, time.Second, time.Minute)
		f.requireAssignment(f.takeActions(), 1, id)
		f.deliverResult(1, id, 0)
	}
	require.Zero(t, f.workers[0].fetchTime)
}
