package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// maxLostAttemptCount bounds the work that one job can consume without a result.
const maxLostAttemptCount = 2 * media.SliceUnitCount

// task is the scheduler's state of one open job.
type task struct {
	job.Job
	delivered []media.Slice
	// missing are the parts that neither a delivered slice nor a reliable attempt covers.
	missing                 partSet
	lostAttemptCount        int
	isComplete, isAbandoned bool
	inputErrors
}

// segment holds the jobs of one source segment, until expiryDelay after their deadline.
type segment struct {
	job.SegmentID
	info         *media.SegmentInfo
	layout       layout
	lowestOutput media.Output // Zero if that job was never open here.
	content      *contentCost
	isProtected  bool
	deadline     time.Duration
	tasks        [media.MaxRenditionCount]*task
	attempts     []*attempt

	open job.RenditionSet
	// finished jobs were closed with all their slices delivered.
	finished job.RenditionSet
	// pending jobs have missing parts. The segment is queued exactly while it has any.
	pending job.RenditionSet
	// deferred jobs do not fit into the capacity before the deadline; see planQueue.
	deferred job.RenditionSet
	mismatch mismatch

	addedAt, queuedAt time.Duration
	failedWorkers     []WorkerID
	inputFailures     []*attempt // Ended with an input error that is not refuted.
	hasLostPart       bool
	// isHandedOver segments are still scheduled by their previous owner. They run here too only on plentiful slots, or the lowest rendition
	// once it is urgent. That ends when an attempt or a slice arrives, because that server then no longer has its worker.
	isHandedOver bool
	isDelegated  bool
	// isDecodingCheap is set if a decode costs less than the rest of the lowest rendition's job.
	isDecodingCheap bool
	// suspension.go describes these.
	isOversized, hasProbe bool
	pixelRate             float64
	// isSurplus is set by reviewSurplus.
	isSurplus bool
	// preemptedAt is when streams last had to yield to it.
	preemptedAt time.Duration
}

// AddJob opens a job, unless it is past its deadline. If it is open already, it gets the new deadline,
// and is recalled if it was delegated. The jobs of one segment have the same deadline.
func (s *Scheduler) AddJob(now time.Duration, j job.Job) {
	s.advanceClock(now)
	rendition := j.ID.Rendition
	if j.Deadline <= s.now || rendition < 0 || rendition >= media.MaxRenditionCount {
		return
	}
	g := s.segments[j.ID.GetSegment()]
	if g == nil {
		g = &segment{SegmentID: j.ID.GetSegment(), content: s.model.useContent(s.now, j.ID.Channel), isProtected: j.IsProtected, isHandedOver: j.IsHandedOver, addedAt: s.now}
		s.segments[g.SegmentID], g.layout = g, newLayout(&j.Info)
		s.classifySource(g, &j.Info)
	}
	if g.tasks[rendition] == nil {
		g.tasks[rendition] = &task{Job: j}
		if rendition == 0 {
			g.lowestOutput = j.Output
			g.isDecodingCheap = 2*s.model.costs[decodeIndex]*countSourcePixels(&j.Info) < s.model.costs.estimateJobWork(&j.Info, 0, j.Output)
		}
		g.open |= job.NewRenditionSet(rendition)
		s.counters.AddedJobs++
		s.openJobCount++
	}
	if g.deadline != j.Deadline {
		s.setPending(g, 0) // The deadline is the queue's key.
		g.deadline = j.Deadline
		s.expiries = append(s.expiries, g)
	}
	g.info, g.isDelegated, g.tasks[rendition].isAbandoned = &g.tasks[rendition].Info, false, false
	s.adoptAttempts(g)
	s.updateSegment(g)
}

// CloseJob forgets a job whose entry is decided or whose shard has moved. An attempt is cancelled
// once none of its jobs is open.
func (s *Scheduler) CloseJob(now time.Duration, id job.ID) {
	s.advanceClock(now)
	if g, t := s.findTask(id); t != nil {
		s.closeTask(g, t)
	}
}

// HasSegment reports whether jobs of a segment are open here and have not been delegated.
func (s *Scheduler) HasSegment(id job.SegmentID) bool {
	g := s.segments[id]
	return g != nil && g.open != 0 && !g.isDelegated
}

func (s *Scheduler) findTask(id job.ID) (*segment, *task) {
	if g := s.segments[id.GetSegment()]; g != nil && id.Rendition >= 0 && id.Rendition < len(g.tasks) {
		return g, g.tasks[id.Rendition]
	}
	return nil, nil
}

func (s *Scheduler) closeTask(g *segment, t *task) {
	closed := job.NewRenditionSet(t.ID.Rendition)
	if !t.isComplete && s.now >= g.deadline && !g.isDelegated && !g.isSuspended() {
		s.missedWork += s.model.estimateUsefulWork(g, closed, wholeSegment)
	}
	g.tasks[t.ID.Rendition], g.open = nil, g.open&^closed
	s.openJobCount--
	if t.isComplete {
		g.finished |= closed
	}
	s.cancelRedundantAttempts(g)
	s.updateSegment(g)
}

// expireSegments closes the jobs that the caller has left open, such as another server's.
func (s *Scheduler) expireSegments() {
	for len(s.expiries) > 0 && s.expiries[0].deadline+expiryDelay <= s.now {
		g := s.expiries[0]
		s.expiries[0], s.expiries = nil, s.expiries[1:]
		for rendition := range g.open.All() {
			s.closeTask(g, g.tasks[rendition])
		}
		if s.segments[g.SegmentID] == g {
			delete(s.segments, g.SegmentID)
		}
	}
}

// cancelRedundantAttempts cancels the attempts that can add nothing to any open job.
func (s *Scheduler) cancelRedundantAttempts(g *segment) {
	for _, a := range slices.Backward(g.attempts) {
		isNeeded := false
		for rendition := range (a.Renditions & g.open).All() {
			t := g.tasks[rendition]
			isNeeded = isNeeded || !t.isComplete && findTiling(a.Slice, t.delivered).missing != 0
		}
		if !isNeeded {
			if a.isLate {
				s.recordLateAttempt(a)
			}
			s.cancelAttempt(a)
			s.updateWorker(a.worker)
		}
	}
}

// updateSegment derives the missing parts again. Every change to a segment or its attempts ends with a call to it.
func (s *Scheduler) updateSegment(g *segment) {
	var pending job.RenditionSet
	for rendition := range g.open.All() {
		t := g.tasks[rendition]
		s.sliceBuffer = append(s.sliceBuffer[:0], t.delivered...)
		for _, a := range g.attempts {
			if a.Renditions.Contains(rendition) && s.isReliable(a, rendition) {
				s.sliceBuffer = append(s.sliceBuffer, a.Slice)
			}
		}
		t.missing = findTiling(wholeSegment, s.sliceBuffer).missing
		if t.missing != 0 && !g.isDelegated && !g.isSuspended() && !t.isAbandoned && t.lostAttemptCount < maxLostAttemptCount {
			pending |= job.NewRenditionSet(rendition)
		}
	}
	g.mismatch.jobs = 0
	s.setPending(g, pending)
}

func (s *Scheduler) setPending(g *segment, pending job.RenditionSet) {
	switch {
	case pending != 0 && g.pending == 0:
		g.queuedAt, g.deferred = s.now, g.getUnplannedJobs()
		s.queue.insertSegment(g)
	case pending == 0 && g.pending != 0:
		s.queue.removeSegment(g)
	}
	g.pending, s.needsMatch = pending, s.needsMatch || pending != 0
}

// isReliable reports whether a job needs no other attempt for the attempt's slice. The lowest rendition
// does not take the risk of a bundle that is only just in time.
func (s *Scheduler) isReliable(a *attempt, rendition int) bool {
	return !s.tuning.Hedging || !a.isLate && (!a.isAtRisk || rendition > 0) && a.worker.liveness == responsive
}

// estimateMissingWork returns the work that a pending job needs besides its attempts.
func (s *Scheduler) estimateMissingWork(g *segment, rendition int) float64 {
	work := s.model.estimateUsefulWork(g, job.NewRenditionSet(rendition), wholeSegment)
	return work * g.tasks[rendition].missing.getShare()
}
