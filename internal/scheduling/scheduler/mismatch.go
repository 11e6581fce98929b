package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// rematchDelay is the time, per waiting segment, for which a mismatch holds without an event. The estimates
// behind it drift, so it has to end; this way the server repeats 1,000 a second, however many segments wait.
const rematchDelay = time.Millisecond

// lowestRematchFactor multiplies that rate for the lowest rendition alone.
const lowestRematchFactor = 8

// minOfferGain is the number of buckets, together about 9% of speed, by which an offer must exceed one that has failed.
const minOfferGain = 4

// offer summarizes the available workers.
type offer struct {
	// measuredBucket is that of the fastest measured worker, or leavingBucket.
	measuredBucket int
	// bucket also counts the assumed speed of the next worker in probeBucket.
	bucket int
	// hasBacklog limits the extra work of an attempt; see computeMaxWaste.
	hasBacklog bool
}

// mismatch records that jobs of a segment found no worker. The passage of time makes no job feasible, so they are not
// sized again until the offer improves, the segment changes (updateSegment), or endsAt.
type mismatch struct {
	jobs   job.RenditionSet
	offer  offer
	endsAt time.Duration
}

// hasBacklog ignores slow workers, which can be idle because they finish none of the waiting jobs.
func (s *Scheduler) hasBacklog() bool {
	return len(s.queue) > s.available.workerCount-s.available.slowCount
}

func (s *Scheduler) describeOffer() offer {
	o := offer{hasBacklog: s.hasBacklog()}
	if w := s.available.findFirstWorker(probeBucket - 1); w != nil && w.indexBucket != probeBucket {
		o.measuredBucket = w.indexBucket
	}
	o.bucket = o.measuredBucket
	if next := s.available.buckets[probeBucket].Front(); next != nil {
		o.bucket = max(o.bucket, computeBucket(s.getSpeed(next.Value.(*worker))))
	}
	return o
}

func (o offer) isBetterThan(other offer) bool {
	return o.measuredBucket >= other.measuredBucket+minOfferGain || o.bucket >= other.bucket+minOfferGain || other.hasBacklog && !o.hasBacklog
}

// excludesJobs reports whether sizing the jobs for the current offer would fail again.
func (m *mismatch) excludesJobs(jobs job.RenditionSet, current offer, now time.Duration) bool {
	if m.jobs != 0 && (now >= m.endsAt || current.isBetterThan(m.offer)) {
		m.jobs = 0
	}
	return jobs&^m.jobs == 0
}

func (s *Scheduler) recordMismatch(g *segment, jobs job.RenditionSet, current offer) {
	delay := time.Duration(len(s.queue)) * rematchDelay
	if jobs == job.LowestRendition {
		delay = min(delay, max(s.heartbeatInterval, delay/lowestRematchFactor))
	}
	if g.mismatch.jobs == 0 {
		g.mismatch.endsAt = s.now + delay
	}
	g.mismatch = mismatch{jobs: g.mismatch.jobs | jobs, offer: current, endsAt: min(g.mismatch.endsAt, s.now+delay)}
}
