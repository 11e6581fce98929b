package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// streamTiming predicts when a stream delivers each part.
type streamTiming struct {
	feed                                        *feed
	startsAt, partTime, transferTime, tolerance time.Duration
	decodeShare                                 float64 // Of the stream's work.
	// hasSpareWorkers is set if the parts after an early end would run beside this stream, and not after it.
	hasSpareWorkers bool
	isRunning       bool // Its preroll is decoded.
	delayCost       float64
}

// newStreamTiming leaves partTime to the caller.
func (s *Scheduler) newStreamTiming(request streamRequest, w *worker) streamTiming {
	f, sliceTransferTime := request.feed, max(w.fetchTime, w.uploadTime)
	timing := streamTiming{
		feed: f, startsAt: s.now, tolerance: request.tolerance - s.tuning.DeadlineMargin, decodeShare: f.decodeWork / f.sumWork(request.Renditions),
		transferTime:    max(min(sliceTransferTime, maxStreamTransferTime), sliceTransferTime/partsPerSlice),
		hasSpareWorkers: len(s.workers) > maxExhaustiveCount || s.available.workerCount > 1, delayCost: fullDelayCost,
	}
	if request.Renditions == job.LowestRendition || request.Renditions.Contains(0) && f.lostCount > 0 {
		timing.tolerance += job.LowestPartGrace
	}
	if s.hasIdleSlots {
		timing.delayCost = idleDelayCost
	}
	return timing
}

// selectEnd returns the end with the least cost among those up to which every part is in time, or run.FirstIndex.
// A worker that is slower than the source thereby gets one GOP, or less, and the next worker the following one.
func (t *streamTiming) selectEnd(run job.Stream) (endIndex int, leastCost float64) {
	f, duration := t.feed, t.feed.getPartDuration()
	expectedCount := f.estimatePartCount()
	getSaveTime := func(index int) time.Duration { return f.fedAt + duration*time.Duration(max(0, index+1-len(f.Parts))) }
	heldTime := time.Duration(job.LookaheadShare * float64(t.partTime))
	end := t.startsAt
	if !t.isRunning {
		end += time.Duration(f.estimatePreroll(run.FirstIndex) / duration.Seconds() * t.decodeShare * float64(t.partTime))
	}
	endIndex, leastCost = run.FirstIndex, math.Inf(1)
	var deadline, maxDelay time.Duration
	for index, lastIndex := run.FirstIndex, min(run.EndIndex, expectedCount)-1; index <= lastIndex; index++ {
		if deadline = max(deadline+duration*3/4, getSaveTime(index)+job.PartResultTimeout+f.Extension); index < len(f.Parts) {
			deadline = f.Deadlines[index]
		}
		end = max(end, getSaveTime(index)) + t.partTime
		if end+2*t.transferTime > deadline+t.tolerance {
			break
		}
		cost, cutIndex := t.delayCost*max(0, max(maxDelay, end-getSaveTime(index))-f.Extension).Seconds(), run.EndIndex
		if index < lastIndex {
			cutIndex = index + 1
			cost += (cutSeconds + t.decodeShare*f.estimatePreroll(cutIndex)) / (duration.Seconds() * float64(cutIndex-run.FirstIndex))
			if !t.hasSpareWorkers {
				cost += float64(lastIndex - index)
			}
		}
		if cost <= leastCost {
			endIndex, leastCost = cutIndex, cost
		}
		if end = max(end, getSaveTime(index+1)+heldTime); end+2*t.transferTime > deadline+t.tolerance {
			break
		}
		maxDelay = max(maxDelay, end-getSaveTime(index))
	}
	return endIndex, leastCost
}
