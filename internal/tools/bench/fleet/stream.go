package fleet

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
)

// minSharingDelay is the least delay by other threads for which a timer is set again.
const minSharingDelay = time.Millisecond

// addThreads is scenario.SharedCores.AddThreads.
func (e *timerEncoder) addThreads(count, streamCount int) int64 {
	e.coresMutex.Lock()
	defer e.coresMutex.Unlock()
	return e.cores.AddThreads(e.plan, e.worker, e.clock.Now(), count, streamCount)
}

// EncodeParts implements encoder.PartEncoder.
func (e *timerEncoder) EncodeParts(ctx context.Context, request encoder.PartRequest) error {
	threads, salt := max(1, request.Threads), uint64(e.worker.Index)+1
	return synthetic.PartModel{
		DecodeCost: e.plan.DecodeCost,
		Compute: func(ctx context.Context, work int64) error {
			start, pixelCount := e.clock.Now(), synthetic.DivideWork(work, threads)-e.addThreads(threads, threads)
			defer e.addThreads(-threads, -threads)
			for {
				end := e.computeEnd(start, pixelCount+e.addThreads(0, 0))
				if end-e.clock.Now() < minSharingDelay {
					return nil
				} else if !e.clock.SleepUntil(ctx, end) {
					return ctx.Err()
				}
			}
		},
		Generate: func(description encoder.PartDescription) []byte {
			if e.worker.Wrong.Contains(e.clock.Now()) {
				return synthetic.MarkPart(synthetic.GenerateWrong(description.Description, salt), description)
			}
			return synthetic.GeneratePart(description, salt)
		},
	}.EncodeParts(ctx, request)
}
