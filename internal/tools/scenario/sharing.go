package scenario

import "time"

// SharedCores divides a worker's slots equally among its threads while a stream computes, as a kernel does.
// Otherwise a stream, which takes no slot, would cost a modelled worker nothing.
type SharedCores struct {
	threadCount, streamThreadCount int
	// lostPixels is what a thread that has run since the start has lost to the others until updatedAt.
	lostPixels float64
	updatedAt  time.Duration
}

// AddThreads changes the number of threads that compute, of which streamCount are a stream's.
// It returns the pixels that a thread has lost to the others since time 0.
func (c *SharedCores) AddThreads(plan *Plan, w *Worker, now time.Duration, count, streamCount int) int64 {
	if c.streamThreadCount > 0 && c.threadCount > w.Slots {
		c.lostPixels += (1 - float64(w.Slots)/float64(c.threadCount)) * plan.CountEncodedPixels(w, c.updatedAt, now)
	}
	c.threadCount, c.streamThreadCount, c.updatedAt = c.threadCount+count, c.streamThreadCount+streamCount, now
	return int64(c.lostPixels)
}
