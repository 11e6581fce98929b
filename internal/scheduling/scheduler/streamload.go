package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A stream keeps its worker for a whole segment, but mostly waits for parts. Its load is the slots that it uses on average.
// Bundles get the rest, and the worker's kernel divides a core equally between the two. So a core is shared only while
// streams need at most half of it; a smaller rest is stranded, unless another stream fits into it.

// maxSteadyBacklog is the number of saved parts that a stream in real time has not delivered.
const maxSteadyBacklog = 2

// lateSharing is the least factor by which a stream without any result may have been slowed by something else than its worker's speed.
const lateSharing = 1.5

// divideSlots returns the slots that streams with the given load leave to bundles, and the share of a core that each has.
func divideSlots(slotCount int, streamLoad float64) (bundleSlots int, share float64) {
	if streamLoad == 0 {
		return slotCount, 1
	}
	rest := float64(slotCount) - streamLoad
	if bundleSlots = int(math.Round(max(0, rest))); bundleSlots == 0 {
		return 0, 1
	}
	return bundleSlots, min(1, rest/float64(bundleSlots))
}

// countBlockedSlots returns the slots that streams with the given load use or strand. The more of the pool's work
// consists of streams, the fewer bundles there are for the rest of a shared core.
func (s *Scheduler) countBlockedSlots(w *worker, streamLoad float64) float64 {
	if streamLoad == 0 {
		return 0
	}
	slotCount := w.getUsableSlots()
	bundleSlots, share := divideSlots(slotCount, streamLoad)
	blocked := float64(slotCount) - float64(bundleSlots)*share
	return blocked + s.streamShare*s.streamShare*(math.Ceil(blocked)-blocked)
}

// measureStreamShare is called by each sweep.
func (s *Scheduler) measureStreamShare() {
	const rate = float64(sweepInterval) / float64(media.TargetDuration)
	if len(s.streams) == 0 {
		s.streamShare -= rate * s.streamShare
		return
	}
	var streamSlots, bundleSlots float64
	for _, w := range s.workers {
		streamSlots, bundleSlots = streamSlots+w.streamLoad, bundleSlots+float64(min(len(w.attempts), w.slots))
	}
	s.streamShare += rate * (streamSlots/max(streamSlots+bundleSlots, 0.01) - s.streamShare)
}

func (w *worker) getBundleSlots() int {
	bundleSlots, _ := divideSlots(w.getUsableSlots(), w.streamLoad)
	return bundleSlots
}

func (w *worker) getBundleShare() float64 {
	_, share := divideSlots(w.getUsableSlots(), w.streamLoad)
	return share
}

// countEncodingThreads returns the threads of the bundles that will still need a slot at instant.
func (w *worker) countEncodingThreads(instant time.Duration) (count int) {
	for _, a := range w.attempts {
		if a.phase != uploading && a.endsAt > instant {
			count += a.threads
		}
	}
	return count
}

// getSharing returns the most by which the worker's other threads can slow a stream down.
func (w *worker) getSharing() float64 {
	threadCount := w.countEncodingThreads(0)
	for _, st := range w.streams {
		if st.needed != 0 && st.steadyLoad > 0 {
			threadCount += st.Threads
		}
	}
	return max(1, float64(threadCount)/float64(max(1, w.slots)))
}

// updateStreamLoad gives a stream that is behind its source all of its threads.
func (s *Scheduler) updateStreamLoad(st *stream) {
	load := st.steadyLoad
	if min(st.EndIndex, len(st.feed.Parts))-st.nextIndex > maxSteadyBacklog {
		load = float64(st.Threads)
	}
	if load != st.load {
		st.load = load
		s.updateWorkerLoad(st.worker)
	}
}

func (s *Scheduler) updateWorkerLoad(w *worker) {
	w.streamLoad = 0
	for _, st := range w.streams {
		w.streamLoad += st.load
	}
	s.updateWorker(w)
}

// recordStreamSpeed learns from the parts that a stream has delivered, and returns their work for each thread.
func (s *Scheduler) recordStreamSpeed(st *stream) (work float64) {
	w, f, seconds := st.worker, st.feed, max(st.busyTime, time.Microsecond).Seconds()
	sample := encodeSample{usage: st.usage, seconds: seconds * speedups[st.Threads] / f.content.factor}
	for index := range sample.usage {
		sample.usage[index] *= st.deliveredDuration.Seconds()
	}
	sample.usage[decodeIndex] += st.usage[decodeIndex] * f.estimatePreroll(st.FirstIndex)
	getWork := func() float64 {
		return s.model.costs.computeWork(&sample.usage) * f.content.factor / speedups[st.Threads]
	}
	if w.isPenalized {
		return getWork()
	}
	if s.tuning.CostLearning && st.maxSharing == 1 {
		s.learnEncode(w, f.content, &sample, seconds)
	}
	// A shared core only bounds the speed.
	work = getWork()
	w.provenSpeed = max(w.provenSpeed, work/max(s.now-st.startedAt, time.Microsecond).Seconds())
	s.recordSpeed(w, min(max(s.getSpeed(w), work/seconds), st.maxSharing*work/seconds), seconds)
	return work
}

// recordStreamSuccess credits the worker. The server cannot time an encode that waits for its input, so it takes the
// reported speed, as far as updateSpeed believes that.
func (s *Scheduler) recordStreamSuccess(st *stream) {
	w := st.worker
	if st.deliveredDuration == 0 {
		return
	}
	w.failureCount = 0
	slotWork := s.recordStreamSpeed(st) * float64(st.Threads)
	w.addMeterSample(s.now, slotWork, slotWork/s.getSpeed(w))
	occupiedCount := w.countOccupiedSlots() + int(math.Ceil(w.streamLoad))
	w.meter.provenSlotCount = max(w.meter.provenSlotCount, occupiedCount, st.Threads)
	if st.feed.lostCount == 0 && w.streamLoad > 0 {
		s.model.usefulWork += s.estimateDemand(st.feed, st.Renditions) * st.deliveredDuration.Seconds()
		s.model.spentWork += slotWork * max(1, s.countBlockedSlots(w, w.streamLoad)/w.streamLoad)
	}
	s.raiseSlotLimit(w, occupiedCount)
	s.learnSlotSpeed(w)
}

// recordLateStream is recordLateAttempt for a stream. Without a delivered part, only the time that has passed bounds the speed.
func (s *Scheduler) recordLateStream(st *stream) {
	w := st.worker
	if w.liveness != responsive || s.isCongested() || !s.recordWorkerFailure(w, st.startedAt) {
		return
	}
	if st.deliveredDuration == 0 {
		st.deliveredDuration, st.busyTime = st.feed.getPartDuration(), min(s.now-st.startedAt, job.PartResultTimeout)
		st.maxSharing = max(st.maxSharing, w.getSharing(), lateSharing)
	}
	s.recordStreamSpeed(st)
}
