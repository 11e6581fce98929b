package scheduler

import (
	"container/heap"
	"container/list"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// WorkerID names one connection of a worker. It is never 0 and never reused.
type WorkerID uint64

// Worker is what a worker states when it connects.
type Worker struct {
	ID    WorkerID
	Pool  string
	Slots int
	// Running lists the bundles that the worker received from an earlier server and is still encoding.
	Running []Progress
	// Held lists all bundles that it has from an earlier server, including those that it is uploading.
	Held []job.Bundle
	// Unreachable is a server to which the worker has failed to move, or 0.
	Unreachable cluster.ServerID
	// IsOnTrial withholds jobs until EndTrial. The worker can still be moved, and take checks.
	IsOnTrial bool
	// CanStream is set if the worker's release takes a job.Stream.
	CanStream bool
}

// Progress says how far one encode is.
type Progress struct {
	Bundle   job.Bundle
	Fraction float64 // In [0, 1].
}

const (
	// initialSlotLimit is the number of slots that a worker may use before it has delivered results.
	initialSlotLimit = 4
	// assignAheadMargin is added to a worker's transfer time to absorb prediction errors.
	assignAheadMargin = 4 * TickInterval
	// maxAssignmentsPerSlot bounds the bundles that one worker has not delivered, uploads included.
	maxAssignmentsPerSlot = 8
)

type worker struct {
	id    WorkerID
	pool  *pool
	slots int // As claimed.
	// slotLimit grows with accepted results and shrinks with late ones, like a congestion window,
	// so a false slot count captures few jobs.
	slotLimit int
	attempts  []*attempt // In order of assignment.
	// attemptStorage backs attempts for most workers, which saves a cache miss per heartbeat.
	attemptStorage [4]*attempt
	// heldBundles is Worker.Held. If one of them is assigned here too, its result may arrive at once.
	heldBundles []job.Bundle
	canStream   bool
	streams     []*stream
	// streamLoad is in slots, and maxThreadLoad is the most of one thread; see streamload.go.
	streamLoad, maxThreadLoad float64
	relievedAt                time.Duration // By relieveWorker.

	lease
	trust
	speedEstimate
	meter capacityMeter
	pace  paceMeter
	// fetchTime is the delay from an assignment to the start of its encode, as seen by the server.
	fetchTime time.Duration
	// uploadTime is the delay from the end of an encode to the delivery of its results.
	uploadTime time.Duration

	failureCount   int           // Consecutive.
	failedAt       time.Duration // Of the last one counted.
	suspendedUntil time.Duration
	refutedUntil   time.Duration // Until then, its input errors are not credible.
	isLeaving      bool
	stopAt         time.Duration // Of a worker that is leaving.
	isRemoved      bool
	isOnTrial      bool
	destination    cluster.ServerID // Set while the worker drains in order to move.
	unreachable    cluster.ServerID // As in Worker.
	addedAt        time.Duration

	// Until underusedUntil, only the busy slots are capacity, because a very slow worker was idle beside a backlog.
	underusedUntil time.Duration
	lastAssignedAt time.Duration
	freeAt         time.Duration // When the next slot is predicted to be free.
	// slotsFreeAt continues freeAt with the following slots, up to threadLimit.
	slotsFreeAt   [MaxThreadCount]time.Duration
	threadLimit   int
	freeSlotCount int
	availableAt   time.Duration // When to check next whether a job should be assigned.

	// A worker is in at most one of Scheduler.available and Scheduler.busy.
	indexElement *list.Element
	isSlow       bool // As of its insertion into Scheduler.available.
	indexBucket  int
	heapIndex    int
	listIndex    int
}

func (w *worker) getUsableSlots() int { return min(w.slots, w.slotLimit) }

func (w *worker) hasRoom() bool { return len(w.attempts) < maxAssignmentsPerSlot*w.getBundleSlots() }

// countOccupiedSlots may exceed the number of slots, because it includes the transfers. It leaves out
// a check, whose time the capacity meter thereby charges to the jobs.
func (w *worker) countOccupiedSlots() (count int) {
	for _, a := range w.attempts {
		if !a.isCheck {
			count += a.threads
		}
	}
	return count
}

func (w *worker) isSpeedStale(now time.Duration) bool {
	return len(w.attempts) == 0 && now-w.lastAssignedAt > staleAge
}

// isUsable reports whether the worker counts as capacity of this server.
func (w *worker) isUsable(now time.Duration) bool {
	return w.isReady(now) && !w.isLeaving
}

func (w *worker) isActive(now time.Duration) bool { return w.isReady(now) && !w.isOnTrial }

func (w *worker) isReady(now time.Duration) bool {
	return w.liveness != expired && !w.isRemoved && w.destination == 0 && now >= w.suspendedUntil && w.slots > 0
}

func (w *worker) findAttempt(bundle job.Bundle) *attempt {
	for _, a := range w.attempts {
		if a.Bundle == bundle {
			return a
		}
	}
	return nil
}

// AddWorker attaches a worker. Its running jobs occupy slots, and count as attempts if those jobs
// are open here or are added later.
func (s *Scheduler) AddWorker(now time.Duration, hello Worker) {
	s.RemoveWorker(now, hello.ID)
	w := &worker{
		id: hello.ID, pool: s.usePool(hello.Pool), slots: min(max(hello.Slots, 0), MaxSlotCount), slotLimit: initialSlotLimit,
		lease: lease{renewedAt: s.leaseClock}, heapIndex: -1, listIndex: len(s.workers), unreachable: hello.Unreachable, addedAt: s.now,
		heldBundles: hello.Held, isOnTrial: hello.IsOnTrial, canStream: hello.CanStream,
	}
	w.attempts = w.attemptStorage[:0]
	if w.pool.isMeasured() {
		w.fetchTime, w.uploadTime = w.pool.FetchTime, w.pool.UploadTime
	}
	s.workersByID[w.id] = w
	s.workers = append(s.workers, w)
	for _, progress := range hello.Running[:min(len(hello.Running), w.slots)] {
		s.inheritAttempt(w, progress)
	}
	// The inherited attempts must not hide the free slots. After a failover, many of its bundles have left their slots and wait for an upload.
	w.slotLimit += max(len(w.attempts), min(len(hello.Held), w.slots))
	s.updateWorker(w)
}

// RemoveWorker detaches a worker whose connection has ended, and queues its jobs again.
func (s *Scheduler) RemoveWorker(now time.Duration, id WorkerID) {
	s.advanceClock(now)
	if w := s.workersByID[id]; w != nil {
		s.removeWorker(w)
	}
}

func (s *Scheduler) removeWorker(w *worker) {
	if w.liveness != expired {
		s.recordLoss(w, 1)
	}
	w.isRemoved = true
	for len(w.attempts) > 0 {
		s.endAttempt(w.attempts[0])
	}
	s.reviewWorkerStreams(w)
	s.updateWorker(w)
	delete(s.workersByID, w.id)
	last := len(s.workers) - 1
	s.workers[w.listIndex], s.workers[last].listIndex = s.workers[last], w.listIndex
	s.workers = slices.Delete(s.workers, last, last+1)
}

// SetSlots changes a worker's slot count; 0 pauses it. Jobs that already have a slot keep it.
func (s *Scheduler) SetSlots(now time.Duration, id WorkerID, slots int) {
	if w := s.renewLease(now, id); w != nil {
		w.slots = min(max(slots, 0), MaxSlotCount)
		s.cancelAttempts(w, func(a *attempt) bool { return a.phase == waiting })
		if w.slots == 0 {
			s.reviewQueuedInputErrors()
		}
	}
}

// updateWorker predicts the worker's attempts again, and files it as available, busy or neither.
// Every change to a worker or its attempts ends with a call to it.
func (s *Scheduler) updateWorker(w *worker) {
	s.predictAttempts(w)
	s.indexWorker(w)
}

func (s *Scheduler) indexWorker(w *worker) {
	acceptsJobs := w.isActive(s.now) && w.liveness == responsive && w.hasRoom() && (len(w.attempts) == 0 || !s.isUntried(w))
	availableAt := w.freeAt
	if s.tuning.AssignAhead && w.isMeasured() {
		availableAt -= w.fetchTime*3/2 + assignAheadMargin // The estimate tends to the fastest fetches.
		// One transfer per slot at a time, or short jobs would queue up on a slow link.
		if index := len(w.attempts) - max(1, w.getBundleSlots()); index >= 0 {
			availableAt = max(availableAt, min(w.freeAt, w.attempts[index].assignedAt+w.fetchTime))
		}
	}
	isAvailable := acceptsJobs && availableAt <= s.now

	switch isBusy := acceptsJobs && !isAvailable; {
	case isBusy && w.heapIndex < 0:
		w.availableAt = availableAt
		heap.Push(&s.busy, w)
	case isBusy:
		// An early wake-up is harmless, so most heartbeats leave the heap alone.
		if availableAt < w.availableAt-TickInterval || w.availableAt <= s.now {
			w.availableAt = availableAt
			heap.Fix(&s.busy, w.heapIndex)
		}
	case w.heapIndex >= 0:
		heap.Remove(&s.busy, w.heapIndex)
	}

	bucket := w.bucket
	if w.isLeaving {
		bucket = leavingBucket
	} else if !w.isMeasured() || w.isSpeedStale(s.now) {
		bucket = probeBucket
		// A stall of this server makes the transfers of all its workers look too slow for any job.
		w.fetchTime, w.uploadTime = min(w.fetchTime, s.leaseDuration), min(w.uploadTime, s.leaseDuration)
	}
	isSlow := s.getSpeed(w) < s.slowSpeed
	if !isAvailable || bucket != w.indexBucket || isSlow != w.isSlow {
		s.available.removeWorker(w)
	}
	if isAvailable && w.indexElement == nil {
		w.isSlow = isSlow
		s.available.insertWorker(w, bucket)
		s.needsMatch = true
	}
}
