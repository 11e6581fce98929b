package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

type phase uint8

const (
	waiting phase = iota // For a slot.
	encoding
	uploading
)

// attempt is one bundle on one worker, from its assignment until its results have arrived.
type attempt struct {
	assignment
	segment *segment // Nil for a check, and for an inherited attempt whose jobs are not open here.
	worker  *worker
	phase   phase
	prediction
	// work is what the attempt takes of each of its slots. It is a copy, so that a heartbeat need not load usage.
	work float64
	// share is that of a core which streams left to each of its slots at its assignment. work includes the rest.
	share      float64
	assignedAt time.Duration
	// claimedEnd is the end of the encode that the worker's claims predicted; 0 if it had made none.
	claimedEnd time.Duration
	encodeTime time.Duration // As reported.
	// isInherited attempts began under another server, so their timing measures nothing.
	isInherited bool
	// isExploration is set if the bundle was assigned although it looked infeasible.
	isExploration bool
	// probeTimeout is the encode time within which the attempt resumes its suspended channel, or 0. It is cancelled at probeEndsAt.
	probeTimeout, probeEndsAt time.Duration
	// encodingSince is when the attempt is assumed to have got its slots.
	encodingSince time.Duration
	// isDelivered is set once the results have arrived for a job that was open.
	isDelivered bool
	// isCheck is set if the worker verifies a result. Such an attempt has no segment.
	isCheck bool
	// isFirstTry is set if no loss or long wait had shortened the time for the attempt.
	isFirstTry bool
	// hasSpeedChange is set if the worker's speed changed during the attempt, whose duration then measures nothing.
	hasSpeedChange bool
	paceDeviation  float64 // The largest; see paceNoise.
	// hadFreeSlot is set if only the transfer of the source delayed the encode.
	hadFreeSlot bool
	meterStart  meterReading
	usage       usage
}

// Completion names a job whose slices have all been delivered.
type Completion struct {
	Rendition int
	Slices    []media.Slice // They tile the segment, in order.
}

func (s *Scheduler) startAttempt(g *segment, sized assignment, w *worker) *attempt {
	s.counters.Assignments++
	if slices.ContainsFunc(g.attempts, func(other *attempt) bool { return !s.isReliable(other, sized.Renditions.GetFirst()) }) {
		s.counters.Hedges++
	} else if g.hasLostPart {
		s.counters.Retries++
	}
	if !sized.Slice.IsWhole() {
		s.counters.Slices++
	}
	a := s.addAttempt(w, sized)
	a.hadFreeSlot = w.slotsFreeAt[a.threads-1] <= s.now
	a.isInherited = slices.Contains(w.heldBundles, sized.Bundle)
	a.isFirstTry = !g.hasLostPart && !s.isLateStart(g, s.now)
	s.bindAttempt(a, g)
	if w.isMeasured() {
		a.claimedEnd = s.estimateClaimedEnd(a)
	}
	w.lastAssignedAt = s.now
	action := Action{Kind: ActionAssign, Worker: w.id, Bundle: a.Bundle, Threads: a.threads}
	for rendition := range a.Renditions.All() {
		action.Jobs = append(action.Jobs, &g.tasks[rendition].Job)
	}
	s.actions = append(s.actions, action)
	s.updateSegment(g)
	s.updateWorker(w)
	return a
}

func (s *Scheduler) addAttempt(w *worker, sized assignment) *attempt {
	a := &attempt{assignment: sized, worker: w, assignedAt: s.now, meterStart: w.readMeter(s.now), share: w.getBundleShare()}
	w.attempts = append(w.attempts, a)
	return a
}

func (s *Scheduler) bindAttempt(a *attempt, g *segment) {
	if a.segment == nil {
		a.segment, g.attempts = g, append(g.attempts, a)
	}
	a.usage = g.measureUsage(a.Renditions, a.Slice)
	a.work = s.getWork(a)
}

// inheritAttempt is the only path by which a bundle that a worker chose enters the state.
func (s *Scheduler) inheritAttempt(w *worker, progress Progress) {
	if slice := progress.Bundle.Slice; slice.Validate() != nil || slice.End == 0 || w.findAttempt(progress.Bundle) != nil {
		return
	}
	a := s.addAttempt(w, assignment{Bundle: progress.Bundle, threads: 1})
	a.isInherited, a.phase = true, encoding
	a.prediction = prediction{observedAt: s.now, fraction: clampFraction(progress.Fraction)}
	s.inherited[a.SegmentID] = append(s.inherited[a.SegmentID], a)
	if g := s.segments[a.SegmentID]; g != nil && g.open != 0 {
		s.adoptAttempts(g)
		s.updateSegment(g)
	}
}

// adoptAttempts binds the inherited attempts of a segment, again for each job that is added.
func (s *Scheduler) adoptAttempts(g *segment) {
	for _, a := range s.inherited[g.SegmentID] {
		if a.segment == nil {
			s.counters.AdoptedAttempts++
		}
		g.isHandedOver = false
		s.bindAttempt(a, g)
		s.updateWorker(a.worker)
	}
}

// endAttempt forgets an attempt, and queues its slice again if necessary. The caller updates the worker.
func (s *Scheduler) endAttempt(a *attempt) {
	isEnded := func(other *attempt) bool { return other == a }
	if a.phase == uploading {
		s.checkUpload(a)
	} else {
		s.checkEncode(a, 0)
	}
	s.accountAttempt(a)
	a.worker.readMeter(s.now)
	a.worker.attempts = slices.DeleteFunc(a.worker.attempts, isEnded)
	if a.isInherited {
		if s.inherited[a.SegmentID] = slices.DeleteFunc(s.inherited[a.SegmentID], isEnded); len(s.inherited[a.SegmentID]) == 0 {
			delete(s.inherited, a.SegmentID)
		}
	}
	g := a.segment
	if g == nil {
		return
	}
	g.attempts = slices.DeleteFunc(g.attempts, isEnded)
	for rendition := range (a.Renditions & g.open).All() {
		if t := g.tasks[rendition]; findTiling(a.Slice, t.delivered).missing != 0 {
			t.lostAttemptCount++
			g.hasLostPart = true
		}
	}
	s.updateSegment(g)
}

// cancelAttempt ends an attempt and tells the worker, unless the jobs belong to another server.
func (s *Scheduler) cancelAttempt(a *attempt) {
	if a.segment != nil {
		s.actions = append(s.actions, Action{Kind: ActionCancel, Worker: a.worker.id, Bundle: a.Bundle})
	}
	s.endAttempt(a)
}

// findReportedAttempt renews the lease of a worker that reports on a bundle, and returns its attempt.
func (s *Scheduler) findReportedAttempt(now time.Duration, workerID WorkerID, bundle job.Bundle) *attempt {
	if w := s.renewLease(now, workerID); w != nil {
		return w.findAttempt(bundle)
	}
	return nil
}

// FinishEncode reports that a bundle has left its slots after encodeTime, and is being uploaded.
// The worker's statement guides matching; only a delivery adds to its capacity.
func (s *Scheduler) FinishEncode(now time.Duration, workerID WorkerID, bundle job.Bundle, encodeTime time.Duration) {
	if a := s.findReportedAttempt(now, workerID, bundle); a != nil {
		s.finishEncode(a, encodeTime)
		if a.segment == nil {
			s.endAttempt(a)
		}
		s.reviewAttempts(a.worker)
	}
}

func (s *Scheduler) finishEncode(a *attempt, encodeTime time.Duration) {
	if a.phase == uploading {
		return
	}
	// An encode that is longer than the attempt began before it, even if Worker.Held does not list the bundle.
	a.isInherited = a.isInherited || encodeTime > s.now-a.assignedAt+TickInterval
	a.encodeTime = min(max(encodeTime, time.Microsecond), max(s.now-a.assignedAt, time.Microsecond))
	s.checkEncode(a, a.encodeTime)
	if a.segment != nil && !a.isInherited && !a.worker.isPenalized {
		s.recordEncode(a)
	}
	a.phase, a.endsAt = uploading, s.now
}

// RecordDelivery reports that a bundle's results have arrived and are valid, and returns the jobs that
// they complete. The caller stores and commits those, and then calls CloseJob or DiscardDelivery.
// The worker need not be attached, or hold a lease. encodeTime repeats that of FinishEncode, which the
// upload may have overtaken.
func (s *Scheduler) RecordDelivery(now time.Duration, workerID WorkerID, bundle job.Bundle, encodeTime time.Duration) (completed []Completion) {
	s.advanceClock(now)
	g := s.segments[bundle.SegmentID]
	if g != nil {
		completed, g.content.latestWorker = s.addSlice(g, bundle), workerID
	}
	if w := s.workersByID[workerID]; w != nil {
		if a := w.findAttempt(bundle); a != nil {
			if s.finishEncode(a, encodeTime); a.segment != nil {
				s.recordSuccess(a)
				a.isDelivered = a.Renditions&a.segment.open != 0
			}
			s.endAttempt(a)
			s.updateWorker(w)
			if a.encodeTime <= a.probeTimeout {
				s.resumeChannel(a.segment.content)
			}
		}
	}
	if g != nil {
		s.refuteInputErrors(g)
		s.cancelRedundantAttempts(g)
		s.updateSegment(g)
	}
	return completed
}

// RecordLowestDelivery is RecordDelivery for only the lowest rendition of a bundle whose upload continues.
func (s *Scheduler) RecordLowestDelivery(now time.Duration, bundle job.Bundle) (completed []Completion) {
	s.advanceClock(now)
	if g := s.segments[bundle.SegmentID]; g != nil {
		bundle.Renditions &= job.LowestRendition
		completed = s.addSlice(g, bundle)
		s.cancelRedundantAttempts(g)
		s.updateSegment(g)
	}
	return completed
}

func (s *Scheduler) addSlice(g *segment, bundle job.Bundle) (completed []Completion) {
	if !slices.ContainsFunc(g.attempts, func(a *attempt) bool { return a.Bundle == bundle }) {
		g.isHandedOver = false
	}
	for rendition := range (bundle.Renditions & g.open).All() {
		t := g.tasks[rendition]
		if !slices.Contains(t.delivered, bundle.Slice) {
			t.delivered = append(t.delivered, bundle.Slice)
		}
		if covered := findTiling(wholeSegment, t.delivered); covered.missing == 0 {
			if t.isComplete = true; rendition == 0 {
				s.recordLowestCompletion(g)
			}
			completed = append(completed, Completion{Rendition: rendition, Slices: covered.listSlices()})
		}
	}
	return completed
}

// DiscardDelivery reports that a job's result could not be stored or committed. The slice that had
// completed it needs another delivery.
func (s *Scheduler) DiscardDelivery(now time.Duration, id job.ID, slice media.Slice) {
	s.advanceClock(now)
	if g, t := s.findTask(id); t != nil {
		t.delivered = slices.DeleteFunc(t.delivered, func(other media.Slice) bool { return other == slice })
		t.isComplete, g.hasLostPart = false, true
		t.lostAttemptCount++
		s.updateSegment(g)
	}
}
