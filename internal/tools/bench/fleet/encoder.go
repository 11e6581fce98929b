package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const (
	progressInterval = 125 * time.Millisecond
	// zombiePauseDuration is the shortest pause that outlasts the deadline of every job.
	zombiePauseDuration = 8 * time.Second
	// zombieLeadTime is how long before the end of such a pause its encodes complete.
	zombieLeadTime = 200 * time.Millisecond
)

// timerEncoder takes as long as the plan says, without using the CPU.
type timerEncoder struct {
	plan    *scenario.Plan
	worker  *scenario.Worker
	clock   *runclock.Clock
	onPhase func(report.Phase, string, time.Duration)

	coresMutex sync.Mutex
	cores      scenario.SharedCores
}

// Encode implements encoder.Encoder. Each worker salts its results, so that two results of one job
// are both valid but differ, and an overwrite changes the published bytes.
func (e *timerEncoder) Encode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	start, pixelCount := e.clock.Now(), synthetic.ModelWorkPerThread(request, e.plan.DecodeCost)
	end, threads := e.computeEnd(start, pixelCount), max(1, request.Threads)
	previouslyLost := e.addThreads(threads, 0)
	defer e.addThreads(-threads, 0)
	ticker, timer := time.NewTicker(progressInterval), time.NewTimer(end-start)
	defer ticker.Stop()
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			if delay := e.computeEnd(start, pixelCount+e.addThreads(0, 0)-previouslyLost) - e.clock.Now(); delay >= minSharingDelay {
				timer.Reset(delay)
				continue
			}
			e.onPhase(report.PhaseEncode, "", end-start)
			return e.generateResults(request), nil
		case <-ticker.C:
			request.ReportProgress((e.plan.CountEncodedPixels(e.worker, start, e.clock.Now()) - float64(e.addThreads(0, 0)-previouslyLost)) / float64(pixelCount))
		}
	}
}

func (e *timerEncoder) generateResults(request encoder.Request) [][]byte {
	synthetic.WriteThumbnail(request.WriteThumbnail, request.Info.Format, request.SourceChecksum)
	salt := uint64(e.worker.Index) + 1
	results := synthetic.GenerateAll(request, salt)
	if e.worker.Wrong.Contains(e.clock.Now()) {
		for index := range results {
			results[index] = synthetic.GenerateWrong(request.Describe(index), salt)
		}
	}
	return results
}

// Verify implements encoder.Verifier. A wrong worker says the opposite of the truth, which is the worst case.
func (e *timerEncoder) Verify(ctx context.Context, sample encoder.Sample) error {
	if !e.clock.SleepUntil(ctx, e.plan.GetEncodeEnd(e.worker, e.clock.Now(), int64(e.plan.DecodeCost*encoder.CountCheckPixels(sample.Info)))) {
		return ctx.Err()
	}
	err := synthetic.Verify(sample)
	switch {
	case !e.worker.Wrong.Contains(e.clock.Now()):
		return err
	case err == nil:
		return encoder.ErrWrongPictures
	}
	return nil
}

// computeEnd follows the plan, except that an encode that a long pause interrupts completes just
// before the pause ends. The result is too late either way, but this way the worker uploads it
// before a server can cancel the job, which is the worst case for the servers.
func (e *timerEncoder) computeEnd(start time.Duration, pixelCount int64) time.Duration {
	end := e.plan.GetEncodeEnd(e.worker, start, pixelCount)
	for _, change := range e.worker.Changes {
		if change.IsPause() && change.End-change.Start >= zombiePauseDuration && start < change.End && end > change.Start {
			return change.End - zombieLeadTime
		}
	}
	return end
}
