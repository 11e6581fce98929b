package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// streamTiming predicts when a stream delivers each part.
type streamTiming struct {
	feed                                        *feed
	startsAt, partTime, transferTime, tolerance time.Duration
	decodeShare                                 float64 // Of the stream's work.
	// hasSpareWorkers is set if the parts after an early end would run beside this stream, and not after it.
	hasSpareWorkers bool
}

// selectEnd returns the end with the least cost among those up to which every part is in time, or run.FirstIndex.
// A worker that is slower than the source thereby gets one GOP, or less, and the next worker the following one.
func (t *streamTiming) selectEnd(run job.Stream) (endIndex int, leastCost float64) {
	f, duration := t.feed, t.feed.getPartDuration()
	expectedCount := len(f.Parts)
	if !f.IsComplete {
		expectedCount = max(expectedCount+1, int((media.TargetDuration+duration/2)/duration))
	}
	getSaveTime := func(index int) time.Duration { return f.fedAt + duration*time.Duration(max(0, index+1-len(f.Parts))) }
	heldTime := time.Duration(job.LookaheadShare * float64(t.partTime))
	end := t.startsAt + time.Duration(f.estimatePreroll(run.FirstIndex)/duration.Seconds()*t.decodeShare*float64(t.partTime))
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
		cost, cutIndex := streamDelayCost*max(0, max(maxDelay, end-getSaveTime(index))-f.Extension).Seconds(), run.EndIndex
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
