package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
)

// minSharingDelay is the least delay by other threads for which a timer is set again.
const minSharingDelay = time.Millisecond

// sharedCores divides a worker's slots equally among its threads while a stream computes, as a kernel does.
// Otherwise a stream, which takes no slot, would cost a timer nothing.
type sharedCores struct {
	mutex                          sync.Mutex
	threadCount, streamThreadCount int
	// lostPixels is what a thread that has run since the start has lost to the others until updatedAt.
	lostPixels float64
	updatedAt  time.Duration
}

// addThreads changes the numbers of threads that compute, and returns sharedCores.lostPixels.
func (e *timerEncoder) addThreads(count, streamCount int) int64 {
	c := &e.cores
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := e.clock.Now()
	if c.streamThreadCount > 0 && c.threadCount > e.worker.Slots {
		c.lostPixels += (1 - float64(e.worker.Slots)/float64(c.threadCount)) * e.plan.CountEncodedPixels(e.worker, c.updatedAt, now)
	}
	c.threadCount, c.streamThreadCount, c.updatedAt = c.threadCount+count, c.streamThreadCount+streamCount, now
	return int64(c.lostPixels)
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
