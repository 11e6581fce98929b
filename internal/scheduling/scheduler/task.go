package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// maxInputFailureCount is the number of input errors after which a job's input is rejected.
	maxInputFailureCount = 3
	// maxAttemptCount bounds the work that one job can consume.
	maxAttemptCount = 8
	// burstAllowance is how far a channel's media time may run ahead of real time before its
	// higher renditions yield to all other channels' jobs.
	burstAllowance = 3 * media.MaxSegmentDuration
	// maxBurstWait is how long such a job waits for an idle worker. After a segment duration, the
	// result of a later segment would close it anyway.
	maxBurstWait = media.TargetDuration / 2
	// expiryDelay is how long a job outlives its deadline if the caller does not close it. A result
	// that was accepted in time is reported only after its commit.
	expiryDelay = 2 * time.Second
)

// task is the scheduler's state of one open job.
type task struct {
	job.Job
	pixels   float64
	channel  *channelJobs
	segment  *segmentJobs
	attempts []*attempt
	queue    *taskQueue // Nil unless the task waits for a worker.
	queuedAt time.Duration

	attemptCount      int
	inputFailureCount int
	failedWorkers     []WorkerID
	isAbandoned       bool
	isDelegated       bool
	isClosed          bool
}

// channelJobs exists while a channel has unexpired jobs.
type channelJobs struct {
	taskCount int
	// pacedUntil is the instant at which a real-time source would have sent the segments seen so far.
	pacedUntil time.Duration
	latest     *segmentJobs
}

// segmentJobs is shared by the jobs of one source segment.
type segmentJobs struct {
	sequence int64
	isBurst  bool
	holders  []*worker // Workers that were given one of the jobs, and so fetch the source.
}

// AddJob opens a job. A job that is already open or past its deadline is ignored, except that a
// delegated one is recalled.
func (s *Scheduler) AddJob(now time.Duration, j job.Job) {
	s.advanceClock(now)
	if t := s.tasks[j.ID]; t != nil {
		s.recallTask(t)
		return
	}
	if j.Deadline <= s.now || !isValidRendition(j.ID) {
		return
	}
	t := &task{Job: j, pixels: float64(max(1, j.Output.CountPixels(j.Info.FrameCount))), channel: s.channels[j.ID.Channel]}
	if t.channel == nil {
		t.channel = &channelJobs{}
		s.channels[j.ID.Channel] = t.channel
	}
	t.segment = t.channel.addSegmentJob(s.now, &j)
	s.tasks[j.ID] = t
	s.expiries = append(s.expiries, t)
	s.tiers.recordDemand(j.ID.Rendition, s.getWork(t))
	s.counters.AddedJobs++
	s.adoptAttempt(t)
	s.updateTask(t)
	// This job's result will close its predecessor, possibly below a rendition that is published.
	if previous := s.tasks[job.ID{Channel: j.ID.Channel, Sequence: j.ID.Sequence - 1, Rendition: j.ID.Rendition}]; previous != nil && previous.queue != nil {
		previous.queue.urgentUntil = s.now + s.tuning.PriorityWait
	}
}

func isValidRendition(id job.ID) bool {
	return id.Rendition >= 0 && id.Rendition < media.MaxRenditionCount
}

func (c *channelJobs) addSegmentJob(now time.Duration, j *job.Job) *segmentJobs {
	c.taskCount++
	if c.latest == nil || c.latest.sequence != j.ID.Sequence {
		// The discount lets a real-time source regain its allowance after a burst.
		pacedUntil := max(c.pacedUntil, now) + j.Info.Duration*7/8
		c.latest = &segmentJobs{sequence: j.ID.Sequence, isBurst: pacedUntil > now+burstAllowance}
		if !c.latest.isBurst {
			c.pacedUntil = pacedUntil
		}
	}
	return c.latest
}

// CloseJob forgets a job whose entry is decided or whose shard has moved, and cancels its attempts.
func (s *Scheduler) CloseJob(now time.Duration, id job.ID) {
	s.advanceClock(now)
	if t := s.tasks[id]; t != nil {
		s.closeTask(t)
	}
}

func (s *Scheduler) closeTask(t *task) {
	if !t.isClosed && s.now >= t.Deadline && !t.isDelegated && !t.segment.isBurst {
		s.missedWork += s.getWork(t)
	}
	t.isClosed = true
	delete(s.tasks, t.ID)
	if t.queue != nil {
		t.queue.removeTask(t)
	}
	for len(t.attempts) > 0 {
		a := t.attempts[0]
		if a.isLate {
			s.recordLateAttempt(a)
		}
		s.cancelAttempt(a)
		s.updateWorker(a.worker)
	}
}

func (s *Scheduler) expireTasks() {
	for len(s.expiries) > 0 && s.expiries[0].Deadline+expiryDelay <= s.now {
		t := s.expiries[0]
		s.expiries[0], s.expiries = nil, s.expiries[1:]
		if !t.isClosed {
			s.closeTask(t)
		}
		if t.channel.taskCount--; t.channel.taskCount == 0 {
			delete(s.channels, t.ID.Channel)
		}
	}
}

// updateTask restores the invariant that a job is queued exactly while it can use another attempt.
func (s *Scheduler) updateTask(t *task) {
	needsAttempt := !t.isClosed && !t.isAbandoned && !t.isDelegated && t.attemptCount < maxAttemptCount &&
		!slices.ContainsFunc(t.attempts, s.isReliable)
	switch {
	case needsAttempt && t.queue == nil:
		queue := &s.queues[t.ID.Rendition]
		if t.segment.isBurst && t.ID.Rendition > 0 {
			queue = &s.burstQueue
		}
		t.queuedAt = s.now
		queue.insertTask(t)
		s.needsMatch = true
	case !needsAttempt && t.queue != nil:
		t.queue.removeTask(t)
	}
}

// isReliable reports whether the attempt's job needs no other attempt.
func (s *Scheduler) isReliable(a *attempt) bool {
	return !s.tuning.Hedging || !a.isLate && a.worker.liveness == responsive
}

// abandonInfeasibleJobs dequeues the jobs that even the fastest worker could not finish in time.
func (s *Scheduler) abandonInfeasibleJobs() {
	abandon := func(queue *taskQueue) {
		for len(queue.tasks) > 0 {
			t := queue.tasks[0]
			isStaleBurst := queue == &s.burstQueue && s.now-t.queuedAt > maxBurstWait
			if !isStaleBurst && s.now+s.estimateShortestEncode(s.getWork(t), s.tiers.topSpeed) < t.Deadline {
				return
			}
			t.isAbandoned = true
			queue.removeTask(t)
			s.counters.AbandonedJobs++
			if t.attemptCount == 0 && queue != &s.burstQueue {
				s.abandonedWork += s.getWork(t)
			}
		}
	}
	for rendition := range s.queues {
		abandon(&s.queues[rendition])
	}
	abandon(&s.burstQueue)
}

// estimateShortestEncode returns a lower bound of the encode time, or 0 where none is known.
func (s *Scheduler) estimateShortestEncode(work, topSpeed float64) time.Duration {
	if !s.tuning.Feasibility || topSpeed == 0 {
		return 0
	}
	return toDuration(work / topSpeed)
}

func (s *Scheduler) getWork(t *task) float64 { return t.pixels * s.model.costs[t.ID.Rendition] }
