package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// streamEncode is a worker's execution of a stream, with the timing of synthetic.PartModel.
type streamEncode struct {
	stream *stream // The worker reads only its constant fields.
	// decodeWork and encodeWork are those of each thread for one part.
	decodeWork, encodeWork float64
	resultSize             int

	waitingIndexes []int // media.MaxPartCount stands for the end.
	// isHolding is set while the lookahead keeps the end of a part.
	isHolding, isComputing, isCancelled bool
	busyTime                            time.Duration
}

func (v *server) newStreamEncode(s *stream) *streamEncode {
	info, frames := &s.feed.Info, media.FrameRange{End: s.feed.Info.FrameCount / len(s.feed.Parts)}
	e, work := &streamEncode{stream: s}, 0.0
	for rendition := range s.Renditions.All() {
		output := s.feed.Outputs[rendition]
		work += float64(output.Width*output.Height*output.SelectFrames(frames).Count()) * v.sim.costFactors[rendition] * v.sim.model.getEffortCost(output.Effort)
		e.resultSize += int(float64(output.Bitrate) * s.feed.Parts[0].Duration.Seconds() / 8)
	}
	noise := v.drawEncodeNoise(v.sim.model.EncodeNoise)
	e.decodeWork = noise * float64(synthetic.DivideWork(int64(v.sim.plan.DecodeCost*float64(info.Width*info.Height*frames.Count())), s.Threads))
	e.encodeWork = noise * float64(synthetic.DivideWork(int64(work), s.Threads))
	return e
}

func (w *worker) receivePart(e *streamEncode, index, size int) {
	w.scheduleAt(w.downlink.reserveTransfer(w.home.now, size, w.LinkRate), func() {
		e.waitingIndexes = append(e.waitingIndexes, index)
		w.continueStream(e)
	})
}

func (w *worker) cancelStream(e *streamEncode) {
	if e.isCancelled = true; e.isComputing {
		e.isComputing = false
		w.addThreads(-e.stream.Threads, -e.stream.Threads)
	}
}

func (w *worker) continueStream(e *streamEncode) {
	if e.isComputing || e.isCancelled || len(e.waitingIndexes) == 0 || w.connection != e.stream.connection {
		return
	}
	partWork, index := e.decodeWork+e.encodeWork, e.waitingIndexes[0]
	switch {
	case e.isHolding:
		e.isHolding = false
		w.computeStream(e, job.LookaheadShare*partWork, func() { w.sendResult(e) })
	case index < e.stream.FirstIndex:
		e.waitingIndexes = e.waitingIndexes[1:]
		w.computeStream(e, e.decodeWork, func() {})
	case index < media.MaxPartCount:
		e.waitingIndexes, e.isHolding = e.waitingIndexes[1:], true
		w.computeStream(e, (1-job.LookaheadShare)*partWork, func() {})
	}
}

func (w *worker) computeStream(e *streamEncode, work float64, onEnd func()) {
	threads, startedAt := e.stream.Threads, w.home.now
	e.isComputing = true
	w.scheduleEncodeEnd(startedAt, int64(work)-w.addThreads(threads, threads), func() {
		if e.isComputing {
			e.isComputing, e.busyTime = false, e.busyTime+w.home.now-startedAt
			w.addThreads(-threads, -threads)
			onEnd()
			w.continueStream(e)
		}
	})
}

func (w *worker) sendResult(e *streamEncode) {
	c, busyTime := e.stream.connection, time.Duration(float64(e.busyTime)/w.claimFactor)
	e.busyTime = 0
	w.scheduleAt(w.uplink.reserveTransfer(w.home.now, e.resultSize, w.LinkRate), func() {
		if w.connection == c {
			c.sendToServer(func(policy, time.Duration) { e.stream.receiveResult(busyTime) })
		}
	})
}

// addThreads is scenario.SharedCores.AddThreads.
func (w *worker) addThreads(count, streamCount int) int64 {
	return w.cores.AddThreads(w.sim.plan, &w.Worker, w.home.now, count, streamCount)
}

// scheduleEncodeEnd calls onEnd once a thread has encoded pixelCount and all that it has lost to others since time 0.
func (w *worker) scheduleEncodeEnd(startedAt time.Duration, pixelCount int64, onEnd func()) {
	lostCount := w.addThreads(0, 0)
	w.scheduleAt(w.sim.plan.GetEncodeEnd(&w.Worker, startedAt, pixelCount+lostCount), func() {
		if w.addThreads(0, 0) == lostCount {
			onEnd()
		} else {
			w.scheduleEncodeEnd(startedAt, pixelCount, onEnd)
		}
	})
}
