package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A worker reports for how long each part has kept a stream's threads busy. That includes their waits for a core, which
// say nothing about its speed. Every stream computes from the save of each part on, so the server can tell which of them overlap.

// lateSharing is the least factor by which a stream without any result may have been slowed by something else than its worker's speed.
const lateSharing = 1.5

// streamSample is some delivered parts, and the time that they would have taken on cores of their own.
type streamSample struct {
	mediaSeconds, prerollSeconds, coreSeconds float64
}

// estimateCoreShare returns the mean share of a core that each thread of a stream has had during its latest part.
func (st *stream) estimateCoreShare() (share float64) {
	const sampleCount = 8
	w := st.worker
	if w.getSharing() == 1 {
		return 1
	}
	bundleThreads, span := min(w.countEncodingThreads(0), w.slots), min(st.partTime, st.feed.getPartDuration())
	for index := range time.Duration(sampleCount) {
		instant, threadCount := st.feed.fedAt+span*(2*index+1)/(2*sampleCount), st.Threads+bundleThreads
		for _, other := range w.streams {
			if other.isComputing(instant) && other != st && !other.precedes(st.feed, st.FirstIndex) && !st.precedes(other.feed, other.FirstIndex) {
				threadCount += other.Threads
			}
		}
		share += min(1, float64(w.slots)/float64(threadCount)) / sampleCount
	}
	return share
}

// isComputing extends the stream's latest part to an instant near now, with the period of its parts.
func (st *stream) isComputing(instant time.Duration) bool {
	period := st.feed.getPartDuration()
	isCatchingUp := st.countBacklog() > maxSteadyBacklog || st.nextIndex == st.FirstIndex && st.prerollSeconds > cutSeconds
	return (st.reserved != 0 || st.needed != 0) && (isCatchingUp || ((instant-st.feed.fedAt)%period+period)%period < st.partTime)
}

// getSharing returns the most by which the worker's other threads can slow a stream down.
func (w *worker) getSharing() float64 {
	threadCount := w.countEncodingThreads(0)
	for _, st := range w.streams {
		if st.reserved|st.needed != 0 {
			threadCount += st.Threads
		}
	}
	return max(1, float64(threadCount)/float64(max(1, w.slots)))
}

// recordPartTime takes the busy time of the stream's next part. The parts of a real encoder vary, so they count
// towards the speed when the stream ends, unless that is unknown or has clearly changed.
func (s *Scheduler) recordPartTime(st *stream, busyTime time.Duration, share float64) {
	w, f, duration := st.worker, st.feed, st.feed.Parts[st.nextIndex].Duration
	work, prerollWork := f.sumWork(st.Renditions)*duration.Seconds(), 0.0
	if st.nextIndex == st.FirstIndex {
		st.sample.prerollSeconds = st.prerollSeconds
		prerollWork = f.decodeWork * st.sample.prerollSeconds
	}
	if st.isOverlapped { // It has had between half of its usual share and all of it.
		expectedTime := toDuration((work + prerollWork) / (s.getSpeed(w) * speedups[st.Threads] * share))
		busyTime, st.isOverlapped = min(max(expectedTime, busyTime/2), busyTime), st.reserved == 0
	}
	st.partTime = time.Duration(float64(busyTime) * work / max(work+prerollWork, 1))
	if st.isBehind(slowPartFactor) && st.nextIndex > st.FirstIndex { // The earlier parts would hide a change.
		for _, other := range w.streams {
			s.recordStreamSpeed(other)
		}
	}
	st.sample.mediaSeconds, st.sample.coreSeconds = st.sample.mediaSeconds+duration.Seconds(), st.sample.coreSeconds+busyTime.Seconds()*share
	w.failureCount, w.provenSpeed = 0, max(w.provenSpeed, job.LookaheadShare*work/speedups[st.Threads]/max(s.now-max(st.deliveredAt, f.getSaveTime(st.nextIndex+1)), TickInterval).Seconds())
	slowdown := st.sample.coreSeconds * s.getSpeed(w) / st.estimateSampleWork()
	if !w.isMeasured() || st.isBehind(slowPartFactor) || math.Abs(math.Log(slowdown)) > maxLogError && st.sample.mediaSeconds > duration.Seconds() {
		s.recordStreamSpeed(st)
	}
}

// estimateSampleWork returns the work of each thread in st.sample.
func (st *stream) estimateSampleWork() float64 {
	return (st.feed.sumWork(st.Renditions)*st.sample.mediaSeconds + st.feed.decodeWork*st.sample.prerollSeconds) / speedups[st.Threads]
}

// recordStreamSpeed learns from st.sample, and empties it.
func (s *Scheduler) recordStreamSpeed(st *stream) {
	w, f, seconds := st.worker, st.feed, max(st.sample.coreSeconds, time.Microsecond.Seconds())
	if st.sample.mediaSeconds == 0 {
		return
	}
	if s.tuning.CostLearning && !w.isPenalized && st.sample.mediaSeconds >= st.deliveredDuration.Seconds()/2 && st.deliveredDuration > 0 {
		sample := encodeSample{usage: f.measureUsage(st.Renditions), seconds: seconds * speedups[st.Threads] / f.content.factor}
		sample.usage[decodeIndex] *= 1 + st.sample.prerollSeconds/st.sample.mediaSeconds
		for index := range sample.usage {
			sample.usage[index] *= st.sample.mediaSeconds
		}
		s.learnEncode(w, f.content, &sample, seconds)
		s.estimateFeedWork(f)
	}
	work := st.estimateSampleWork()
	if st.deliveredWork, st.sample = st.deliveredWork+work, (streamSample{}); !w.isPenalized {
		w.provenSpeed = max(w.provenSpeed, st.deliveredWork/max(s.now-st.startedAt, time.Microsecond).Seconds())
		previousSpeed := w.speed
		if s.recordSpeed(w, work/seconds, seconds); previousSpeed > 0 { // The few streams of a shed ladder would take long to prove a recovery.
			w.meter.scale(w.speed / previousSpeed)
		}
	}
}

// recordStreamSuccess credits the worker. The server cannot time an encode that waits for its input, so it takes the
// reported speed, as far as updateSpeed believes that.
func (s *Scheduler) recordStreamSuccess(st *stream) {
	w := st.worker
	if st.deliveredDuration == 0 {
		return
	}
	s.recordStreamSpeed(st)
	slotWork := st.deliveredWork * float64(st.Threads)
	w.addMeterSample(s.now, slotWork, slotWork/s.getSpeed(w))
	occupiedCount := w.countOccupiedSlots() + int(math.Ceil(w.streamLoad))
	w.meter.provenSlotCount = max(w.meter.provenSlotCount, occupiedCount, st.Threads)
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
		st.sample = streamSample{mediaSeconds: st.feed.getPartDuration().Seconds(), prerollSeconds: st.prerollSeconds}
		leastSeconds := min(s.now-st.startedAt, job.PartResultTimeout).Seconds() / max(w.getSharing(), lateSharing)
		st.sample.coreSeconds = max(leastSeconds, st.estimateSampleWork()/s.getSpeed(w))
	}
	s.recordStreamSpeed(st)
}
