package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A stream keeps its worker for a whole segment, but mostly waits for parts. Its load is the slots that it uses on average.
// Bundles get the rest, and the worker's kernel divides a core equally between the two. So a core is shared only while
// the streams keep up with that; otherwise its rest is stranded, unless another stream fits into it.

// maxSteadyBacklog is the number of saved parts that a stream in real time has not delivered.
const maxSteadyBacklog = 2

// streamReserve is the share of their load that streams keep free. Unlike bundles, they have no queue that absorbs an error of the cut line.
const streamReserve = 0.04

// A part that takes slowPartFactor times its duration is no noise. From verySlowPartFactor on, the next ones are expected to take as long.
const slowPartFactor, verySlowPartFactor = 1.2, 1.7

// minGrowthShare is about the least that another rendition adds to a stream. A larger rest of a core is not stranded.
const minGrowthShare = 0.3

// minBundleShare is the least share of a core that streams must leave to a bundle.
const minBundleShare = 0.5

// The memory of a stream, in bytes: its process, and for each pixel of the source and of the outputs (journal/stream-admission.md).
const streamBaseMemory, sourcePixelMemory, outputPixelMemory = 20 << 20, 20, 50

// divideSlots returns the slots that the worker's streams leave to bundles, and the share of a core that each has.
func (w *worker) divideSlots() (bundleSlots int, share float64) {
	slotCount := float64(w.getUsableSlots())
	if w.streamLoad == 0 {
		return w.getUsableSlots(), 1
	}
	rest := max(0, slotCount-w.streamLoad)
	count := math.Round(rest)
	if count*fillShare > rest && w.maxThreadLoad*streamWorkMargin > slotCount/(math.Ceil(w.streamLoad)+count) {
		count--
	}
	if count == 0 {
		return 0, 1
	}
	return int(count), min(1, rest/count)
}

// countBlockedSlots returns the slots that the worker's streams use, strand or keep free. The more of the pool's work
// consists of streams, the fewer bundles there are for the rest of a shared core.
func (s *Scheduler) countBlockedSlots(w *worker) float64 {
	if w.streamLoad == 0 {
		return 0
	}
	slotCount := w.getUsableSlots()
	bundleSlots, share := w.divideSlots()
	blocked := float64(slotCount) - float64(bundleSlots)*share
	streamShare, used := s.streamUsage.getStreamShare(), min(w.streamLoad, float64(slotCount))
	stranded := min(math.Ceil(used)-used, minGrowthShare*w.streamLoad/float64(len(w.streams)))
	return streamReserve*w.streamLoad + blocked + streamShare*streamShare*(used+stranded-blocked)
}

// streamUsage holds the recent means of sums over the workers, in work per second.
type streamUsage struct {
	// blocked is what streams use or strand, and bundles what bundles use.
	blocked, bundles float64
	// useful is the demand that the first attempts satisfy, and spent their part of blocked.
	useful, spent float64
}

// getStreamShare returns the share of streams in the busy slots.
func (u *streamUsage) getStreamShare() float64 { return u.blocked / max(u.blocked+u.bundles, 1) }

// getEfficiency returns the useful share of the work of slots. That of streams follows their current placement: it
// changes with each move of the cut line, and a longer memory would make the line swing.
func (s *Scheduler) getEfficiency() float64 {
	u, efficiency := &s.streamUsage, s.model.getEfficiency()
	return efficiency + u.getStreamShare()*((u.useful+efficiency)/(u.spent+1)-efficiency)
}

// reviewStreamLoads measures streamUsage, and rebuilds spareCapacities. It is called by each sweep.
func (s *Scheduler) reviewStreamLoads() {
	const rate = float64(sweepInterval) / float64(media.TargetDuration/2)
	s.spareCapacities.removeWorkers()
	var current streamUsage
	for index := 0; index < len(s.workers) && s.streamUsage.blocked+float64(len(s.streams)) >= 1; index++ {
		w := s.workers[index]
		speed := s.getSpeed(w)
		blocked := speed * s.countBlockedSlots(w)
		current.blocked, current.bundles = current.blocked+blocked, current.bundles+speed*float64(min(len(w.attempts), w.slots))
		for _, st := range w.streams {
			if st.reserved != 0 && st.feed.lostCount == 0 && !st.isPreempted {
				current.useful, current.spent = current.useful+st.usefulWork, current.spent+blocked*st.load/w.streamLoad
			}
		}
		if (w.streamLoad > 0 || len(w.attempts) == 0) && s.acceptsStreams(w) {
			s.spareCapacities.insertWorker(w, (float64(w.getUsableSlots())-w.streamLoad)*speed)
		}
	}
	u := &s.streamUsage
	u.blocked, u.bundles = u.blocked+rate*(current.blocked-u.blocked), u.bundles+rate*(current.bundles-u.bundles)
	u.useful, u.spent = u.useful+rate*(current.useful-u.useful), u.spent+rate*(current.spent-u.spent)
}

func (w *worker) getBundleSlots() int {
	bundleSlots, _ := w.divideSlots()
	return bundleSlots
}

func (w *worker) getBundleShare() float64 {
	_, share := w.divideSlots()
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

// countBacklog returns the number of saved parts that the stream has yet to deliver.
func (st *stream) countBacklog() int {
	if st.needed == 0 {
		return 0
	}
	return max(0, min(st.EndIndex, len(st.feed.Parts))-st.nextIndex)
}

// isWhole reports whether the stream has all parts of its segment.
func (st *stream) isWhole() bool { return st.FirstIndex == 0 && st.EndIndex == media.MaxPartCount }

// isBehind reports whether the stream's latest part has taken over factor times its duration.
func (st *stream) isBehind(factor float64) bool {
	return st.partTime.Seconds() > factor*st.feed.getPartDuration().Seconds()
}

// computeStreamLoad returns the slots whose cores or memory a stream of the renditions takes in real time.
func (s *Scheduler) computeStreamLoad(w *worker, f *feed, renditions job.RenditionSet, threadCount int, margin float64) float64 {
	if renditions == 0 {
		return 0
	}
	threadLoad := min(1, margin*f.sumWork(renditions)/(s.getSpeed(w)*speedups[threadCount]))
	return max(threadLoad*float64(threadCount), s.computeMemoryLoad(f, renditions, threadCount))
}

// computeMemoryLoad leaves what exceeds the slots of its threads to the worker's spare memory, as for a bundle.
func (s *Scheduler) computeMemoryLoad(f *feed, renditions job.RenditionSet, threadCount int) float64 {
	if s.tuning.SlotMemory == 0 {
		return 0
	}
	size := streamBaseMemory + sourcePixelMemory*float64(f.Info.Width)*float64(f.Info.Height)
	for rendition := range renditions.All() {
		size += outputPixelMemory * float64(f.Outputs[rendition].Width) * float64(f.Outputs[rendition].Height)
	}
	return min(float64(threadCount), size/float64(s.tuning.SlotMemory))
}

// addCatchUpLoad returns the load with which a stream also works off lateSeconds of media within catchUpTime.
func addCatchUpLoad(steadyLoad, lateSeconds float64, catchUpTime time.Duration, threadCount int) float64 {
	return min(float64(threadCount), steadyLoad*(1+lateSeconds/catchUpTime.Seconds()))
}

// estimateLateSeconds returns the media whose work a stream of the renditions has to do before the part at nextIndex is in real time.
func (f *feed) estimateLateSeconds(renditions job.RenditionSet, backlog int, prerollSeconds float64) float64 {
	return float64(max(0, backlog))*f.getPartDuration().Seconds() + prerollSeconds*f.decodeWork/f.sumWork(renditions)
}

// updateWorkerLoad derives the loads of the worker's streams again.
func (s *Scheduler) updateWorkerLoad(w *worker) {
	w.streamLoad, w.maxThreadLoad = 0, 0
	for _, st := range w.streams {
		f, prerollSeconds := st.feed, 0.0
		if st.nextIndex == st.FirstIndex {
			prerollSeconds = st.prerollSeconds
		}
		st.steadyLoad = s.computeStreamLoad(w, f, st.reserved, st.Threads, f.getLoadMargin())
		st.load = addCatchUpLoad(st.steadyLoad, f.estimateLateSeconds(st.reserved, st.countBacklog()-maxSteadyBacklog, prerollSeconds), media.TargetDuration/2, st.Threads)
		if lateCount := st.countBacklog() - maxSteadyBacklog + 1; st.reserved == 0 && lateCount > 0 {
			st.load = s.computeStreamLoad(w, f, st.Renditions, st.Threads, 1) * float64(lateCount) * f.getPartDuration().Seconds() / (media.TargetDuration / 2).Seconds()
		}
		w.streamLoad, w.maxThreadLoad = w.streamLoad+st.load, max(w.maxThreadLoad, st.steadyLoad/float64(st.Threads))
		pace := s.getSpeed(w) * speedups[st.Threads] / f.sumWork(st.Renditions)
		st.usefulWork, st.isSaturated = st.demand*min(1, pace), pace < fillShare
	}
	s.updateWorker(w)
}
