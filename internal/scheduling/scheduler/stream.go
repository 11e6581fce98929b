package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// streamHedgeTime is the time before a part's deadline from which its lowest rendition gets a second stream.
const streamHedgeTime = 300 * time.Millisecond

// stream is one job.Stream on one worker. After its segment's last part it stays as a reservation, which keeps
// its share of the worker for the channel's next segment: in a full pool, no other may be free in time.
type stream struct {
	job.Stream
	feed   *feed
	worker *worker
	// needed are the renditions whose parts are taken from it. It is empty exactly in a reservation.
	needed job.RenditionSet
	// reserved are the renditions for which it holds a share of the worker. It is empty once a successor has taken that.
	reserved  job.RenditionSet
	nextIndex int
	// steadyLoad is the slots that it takes in real time, and load its part of worker.streamLoad.
	steadyLoad, load float64
	// demand is the work per second with which shedding counts its renditions, and usefulWork the part that its speed allows.
	demand, usefulWork float64
	prerollSeconds     float64
	partTime           time.Duration // As planned, and then as last reported.
	// isLate is set while its next part is within streamHedgeTime of its deadline.
	isLate bool
	// isSucceeded is set once the next segment has been matched, so that it needs no reservation.
	isSucceeded bool
	isPreempted bool
	// isSaturated is set if its threads are slower than the source, and isOverlapped while it shares them with its predecessor or successor.
	isSaturated, isOverlapped bool

	startedAt, deliveredAt time.Duration
	// The delivered parts have taken busyTime. They are in sample until the worker's speed has them, and then in deliveredWork, which is for each thread.
	deliveredDuration, busyTime time.Duration
	sample                      streamSample
	deliveredWork               float64
}

func (s *Scheduler) startStream(f *feed, planned *streamPlan) {
	s.lastStreamID++
	w := planned.worker
	if planned.mayPreempt {
		s.preemptForStream(planned)
	}
	st := &stream{
		Stream: planned.Stream, feed: f, worker: w, needed: planned.Renditions, reserved: planned.Renditions, nextIndex: planned.FirstIndex,
		demand: s.estimateDemand(f, planned.Renditions), prerollSeconds: f.estimatePreroll(planned.FirstIndex),
		partTime: planned.partTime, startedAt: s.now, deliveredAt: s.now,
	}
	f.isLowestAbandoned = f.isLowestAbandoned && !st.needed.Contains(0)
	st.ID, st.SegmentID = s.lastStreamID, f.SegmentID
	s.counters.Assignments++
	if st.FirstIndex > 0 || st.EndIndex < media.MaxPartCount {
		s.counters.Slices++
	}
	if f.lostCount > 0 {
		s.counters.Retries++
	}
	for _, other := range w.streams {
		if other.precedes(f, st.FirstIndex) {
			other.reserved, other.isOverlapped, st.isOverlapped = 0, true, st.isOverlapped || other.needed != 0
		}
	}
	s.streams[st.ID], f.streams, w.streams, w.lastAssignedAt = st, append(f.streams, st), append(w.streams, st), s.now
	s.actions = append(s.actions, Action{Kind: ActionStartStream, Worker: w.id, Stream: st.Stream})
	s.updateWorkerLoad(w)
	s.updateFeed(f)
}

// RecordStreamPart reports that a stream's next part has arrived after busyTime, and returns the renditions to store and offer
// to the owner. The first stream to deliver a part keeps that rendition. If that fails, call RefuseStream.
func (s *Scheduler) RecordStreamPart(now time.Duration, id job.StreamID, busyTime time.Duration) job.RenditionSet {
	st := s.streams[id]
	if st == nil || st.needed == 0 || st.nextIndex >= len(st.feed.Parts) {
		return 0
	}
	s.renewLease(now, st.worker.id)
	f, index, taken := st.feed, st.nextIndex, st.needed
	for _, other := range slices.Backward(f.streams) {
		if other != st && other.nextIndex <= index && index < other.EndIndex {
			s.yieldParts(other, taken, index)
		}
	}
	for rendition := range taken.All() {
		f.settled[rendition] |= job.NewPartMask(index, index+1)
	}
	busyTime = min(max(busyTime, 0), s.now-st.startedAt-st.busyTime)
	share := st.estimateCoreShare()
	s.accountSlotTime(st.worker, float64(st.Threads)*busyTime.Seconds()*share, true)
	st.deliveredDuration, st.busyTime = st.deliveredDuration+f.Parts[index].Duration, st.busyTime+busyTime
	s.recordPartTime(st, busyTime, share)
	st.nextIndex, st.deliveredAt, st.isLate = index+1, s.now, false
	if st.nextIndex == st.EndIndex || f.IsComplete && st.nextIndex == len(f.Parts) {
		s.finishStream(st)
	} else if s.updateWorkerLoad(st.worker); st.isBehind(slowPartFactor) {
		s.relieveWorker(st.worker)
		s.reviewStreamEnd(st)
	}
	s.updateFeed(f)
	return taken
}

// IsStreaming reports whether a stream's next part would be taken. After the last one, no action says so.
func (s *Scheduler) IsStreaming(id job.StreamID) bool {
	return s.streams[id] != nil && s.streams[id].needed != 0
}

// yieldParts takes renditions from a stream whose part at index another one has delivered. It may finish its earlier parts.
func (s *Scheduler) yieldParts(st *stream, renditions job.RenditionSet, index int) {
	switch {
	case st.needed&renditions == 0:
	case st.nextIndex < index:
		s.shortenStream(st, index)
	case st.needed&^renditions == 0:
		if st.isLate {
			s.recordLateStream(st)
		}
		s.cancelStream(st)
	default:
		st.needed &^= renditions
	}
}

// RefuseStream reports that the owner has closed some renditions of a stream, which may have ended, or that they could not
// be stored. The parts in the range of refused were delivered, but are missing again unless the owner has taken them.
func (s *Scheduler) RefuseStream(now time.Duration, refused job.Stream, taken job.PartMasks) {
	s.advanceClock(now)
	f, parts := s.feeds[refused.SegmentID], job.NewPartMask(refused.FirstIndex, refused.EndIndex)
	if f == nil {
		return
	}
	var lost job.PartMask
	for rendition := range refused.Renditions.All() {
		f.settled[rendition], lost = f.settled[rendition]&^parts, lost|parts&^taken[rendition]
		f.Taken[rendition] |= taken[rendition]
	}
	st := s.streams[refused.ID]
	isRunning := st != nil && st.needed&refused.Renditions != 0
	if isRunning || lost != 0 {
		f.lostCount, f.retryAt = f.lostCount+1, 0
	}
	if isRunning && st.needed&^refused.Renditions == 0 {
		s.cancelStream(st)
	} else if isRunning {
		st.needed &^= refused.Renditions
	}
	s.updateFeed(f)
}

// FailStream reports that a stream has ended with an error.
func (s *Scheduler) FailStream(now time.Duration, id job.StreamID, failure Failure) {
	s.advanceClock(now)
	if st := s.streams[id]; st != nil && st.needed != 0 {
		s.counters.FailedAttempts++
		if st.feed.hasInputError = st.feed.hasInputError || failure == FailureInput; failure == FailureWorker {
			s.recordWorkerFailure(st.worker, st.startedAt)
		}
		s.loseStream(st)
	}
}

// reviewStream applies the passage of time.
func (s *Scheduler) reviewStream(st *stream) {
	switch f := st.feed; {
	case st.needed == 0:
		if s.now-st.deliveredAt > job.LookaheadTimeout {
			s.removeStream(st)
		}
	case st.nextIndex >= len(f.Parts): // Its encoder holds nothing back.
		if s.now-f.fedAt > job.MaxSourceStall {
			s.cancelStream(st)
		}
	case s.now >= f.getCutoff(st.nextIndex, st.needed):
		s.counters.AbortedAttempts++
		s.recordLateStream(st)
		s.loseStream(st)
	case !f.IsComplete && s.now-f.fedAt > job.MaxSourceStall && st.EndIndex > len(f.Parts):
		s.shortenStream(st, len(f.Parts)) // The encoder then releases the newest part.
	case st.needed.Contains(0) && s.now >= f.getCutoff(st.nextIndex, 0)-streamHedgeTime && s.mayHedge(st):
		st.isLate = true
		s.updateFeed(f)
	}
}

// reviewStreamEnd shortens a stream that is behind its source to the parts that it can still deliver in time, so that its successor starts early.
func (s *Scheduler) reviewStreamEnd(st *stream) {
	f, rest := st.feed, st.Stream
	if st.needed == 0 || st.isPreempted || !st.isBehind(verySlowPartFactor) && st.countBacklog() < maxSteadyBacklog {
		return
	}
	rest.FirstIndex, rest.Renditions = st.nextIndex, st.needed
	timing := s.newStreamTiming(streamRequest{Stream: rest, feed: f}, st.worker)
	timing.tolerance += s.tuning.DeadlineMargin
	timing.isRunning, timing.delayCost, timing.partTime = true, 0, toDuration(f.sumWork(st.Renditions)*f.getPartDuration().Seconds()/(s.getSpeed(st.worker)*speedups[st.Threads]))
	if st.isBehind(verySlowPartFactor) {
		timing.partTime = max(timing.partTime, st.partTime)
	} else if s.now-st.worker.relievedAt > job.PartResultTimeout {
		timing.partTime = max(timing.partTime, min(st.partTime, time.Duration(float64(st.busyTime)*f.getPartDuration().Seconds()/st.deliveredDuration.Seconds())))
	}
	// Without the others, the lowest rendition catches up even on a busy worker, from which it may take the slots.
	sharesLowest := st.needed.Contains(0) && st.needed != job.LowestRendition
	switch endIndex, _ := timing.selectEnd(rest); {
	case !timing.hasSpareWorkers && !sharesLowest:
	case st.needed.Contains(0) && st.countBacklog() > 0 && s.now+timing.partTime+s.tuning.DeadlineMargin > f.getCutoff(st.nextIndex, st.needed):
		s.loseStream(st)
	case max(endIndex, st.nextIndex+1) < st.EndIndex:
		s.shortenStream(st, max(endIndex, st.nextIndex+1))
	}
}

// mayHedge allows one hedge at a time, and none for a stream that has just started or delivered: it is catching up.
func (s *Scheduler) mayHedge(st *stream) bool {
	f, expectedTime := st.feed, min(st.partTime, st.feed.getPartDuration())
	if st.nextIndex == st.FirstIndex {
		expectedTime += time.Duration(float64(expectedTime) * (job.LookaheadShare + f.estimateLateSeconds(st.Renditions, 0, st.prerollSeconds)/f.getPartDuration().Seconds()))
	}
	return s.tuning.Hedging && !s.isCongested() && !f.isSurplus && s.now-st.deliveredAt > expectedTime+streamHedgeTime &&
		!slices.ContainsFunc(st.feed.streams, func(other *stream) bool { return other.isLate })
}

// shortenStream lowers a stream's EndIndex to an index above its next part.
func (s *Scheduler) shortenStream(st *stream, endIndex int) {
	st.EndIndex = endIndex
	s.actions = append(s.actions, Action{Kind: ActionShortenStream, Worker: st.worker.id, Stream: st.Stream})
	s.updateFeed(st.feed)
}

// finishStream follows a stream's last part.
func (s *Scheduler) finishStream(st *stream) {
	s.recordStreamSuccess(st)
	isCut := st.EndIndex < len(st.feed.Parts) || !st.feed.IsComplete
	if st.needed = 0; st.reserved == 0 || st.isSucceeded || isCut && !st.isPreempted || st.isSaturated && !st.isWhole() {
		s.removeStream(st)
	} else {
		s.updateWorkerLoad(st.worker)
	}
}

// loseStream cancels a stream whose parts another worker should take.
func (s *Scheduler) loseStream(st *stream) {
	if f := st.feed; st.needed != 0 {
		f.lostCount, f.failedWorkers = f.lostCount+1, append(f.failedWorkers, st.worker.id)
	}
	s.cancelStream(st)
}

func (s *Scheduler) cancelStream(st *stream) {
	if st.needed != 0 {
		s.accountCancelledStream(st)
		s.actions = append(s.actions, Action{Kind: ActionCancelStream, Worker: st.worker.id, Stream: st.Stream})
	}
	s.removeStream(st)
}

func (s *Scheduler) removeStream(st *stream) {
	isRemoved := func(other *stream) bool { return other == st }
	f, w := st.feed, st.worker
	delete(s.streams, st.ID)
	f.streams, w.streams, f.retryAt = slices.DeleteFunc(f.streams, isRemoved), slices.DeleteFunc(w.streams, isRemoved), 0
	s.updateWorkerLoad(w)
	s.updateFeed(f)
}

// reviewWorkerStreams follows a change of a worker's liveness, and its removal.
func (s *Scheduler) reviewWorkerStreams(w *worker) {
	for _, st := range slices.Backward(w.streams) {
		if w.isRemoved || w.liveness == expired {
			s.loseStream(st)
		} else {
			s.updateFeed(st.feed)
		}
	}
}

// shortenWorkerStreams ends the streams of a worker under notice with the saved parts, unless they end before it stops.
func (s *Scheduler) shortenWorkerStreams(w *worker) {
	for _, st := range w.streams {
		f := st.feed
		if st.needed != 0 && st.nextIndex < len(f.Parts) && st.EndIndex > len(f.Parts) && f.fedAt+media.MaxSegmentDuration-f.Info.Duration+job.PartResultTimeout > w.stopAt {
			s.shortenStream(st, len(f.Parts))
		}
	}
}
