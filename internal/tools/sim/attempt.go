package sim

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

func (w *worker) startAttempt(action scheduler.Action) {
	s, first := w.sim, action.Jobs[0]
	a := &attempt{Bundle: action.Bundle, threads: action.Threads}
	request := encoder.Request{Info: first.Info, Slice: a.Slice, Threads: a.threads}
	share := float64(first.Info.FindFrames(a.Slice).Count()) / float64(first.Info.FrameCount)
	for _, assigned := range action.Jobs {
		output := assigned.Output
		a.resultSize += int(float64(output.Bitrate) * share * first.Info.Duration.Seconds() / 8)
		output.Width = int(float64(output.Width) * s.costFactors[assigned.ID.Rendition] * s.model.getEffortCost(output.Effort))
		request.Outputs = append(request.Outputs, output)
	}
	a.work = float64(synthetic.ModelWorkPerThread(request, s.plan.DecodeCost)) * w.home.drawEncodeNoise(s.model.EncodeNoise)
	w.attempts = append(w.attempts, a)
	inputShare := first.Info.ComputeDecodeShare(a.Slice)
	w.home.statistics.attemptCount++
	w.home.recordAttemptEffort(action, share)
	w.home.statistics.fetchCount += inputShare
	w.home.runOnCPU(&w.member, s.Parameters.CPU.Fetch, func() {
		requestedAt := w.home.now + w.RoundTrip + 2*w.home.drawDelay(s.model.MessageDelay)
		w.scheduleAt(w.downlink.reserveTransfer(requestedAt, int(inputShare*float64(first.Source.Size)), w.LinkRate), func() {
			a.isFetched = true
			w.startEncodes()
		})
	})
}

func (w *worker) cancelAttempt(bundle job.Bundle) {
	w.attempts = slices.DeleteFunc(w.attempts, func(a *attempt) bool {
		if a.Bundle == bundle && a.isEncoding {
			w.addThreads(-a.threads, 0)
		}
		return a.Bundle == bundle
	})
	w.startEncodes()
}

func (w *worker) startEncodes() {
	freeSlots := w.Slots
	for _, a := range w.attempts {
		if a.isEncoding {
			freeSlots -= a.threads
		}
	}
	for _, a := range w.attempts {
		if !a.isFetched || a.isEncoding {
			continue
		}
		hasSlots := freeSlots >= max(1, min(a.threads, w.Slots))
		if freeSlots -= a.threads; hasSlots {
			a.isEncoding, a.startedAt, a.previouslyLost = true, w.home.now, w.addThreads(a.threads, 0)
			w.scheduleEncodeEnd(a.startedAt, int64(a.work)-a.previouslyLost, func() { w.finishEncode(a) })
		}
	}
}

func (w *worker) finishEncode(a *attempt) {
	if !slices.Contains(w.attempts, a) {
		return
	}
	c := w.connection
	a.encodeTime = time.Duration(float64(w.sim.plan.GetEncodeEnd(&w.Worker, a.startedAt, int64(a.work)+w.addThreads(0, 0)-a.previouslyLost)-a.startedAt) / w.claimFactor)
	w.cancelAttempt(a.Bundle)
	c.sendToServer(func(p policy, now time.Duration) { p.FinishEncode(now, c.id, a.Bundle, a.encodeTime) })
	w.scheduleAt(w.uplink.reserveTransfer(w.home.now, a.resultSize, w.LinkRate), func() { w.deliverResults(a) })
}

// deliverResults uploads through the worker's server, which forwards the slices of a segment that it does not schedule.
func (w *worker) deliverResults(a *attempt) {
	c, p, channel := w.connection, w.home, w.sim.channelsByID[a.Channel]
	receive := func() {
		receiver, owner := c.server, channel.getOwner()
		if !receiver.isRunning || !owner.isRunning {
			w.scheduleAt(p.now+uploadRetryDelay, func() { w.deliverResults(a) })
			return
		}
		if !a.Slice.IsWhole() && !receiver.policy.HasSegment(a.SegmentID) {
			receiver = owner
		}
		if !a.Slice.IsWhole() {
			w.heldSlices = append(slices.DeleteFunc(w.heldSlices, func(h heldSlice) bool { return h.guardedUntil < p.now }), heldSlice{attempt: a, guardedUntil: p.now + media.TargetDuration})
		}
		var complete job.RenditionSet
		for _, completion := range receiver.policy.RecordDelivery(p.now, c.id, a.Bundle, a.encodeTime) {
			complete |= job.NewRenditionSet(completion.Rendition)
		}
		if a.Slice.IsWhole() {
			complete = a.Renditions
		}
		for rendition := range complete.All() {
			channel.scheduleEvent(p.now+p.drawServiceTime(w.sim.model.StoreTime), func() { channel.offerResult(a.GetJob(rendition)) })
		}
	}
	p.scheduleAt(max(c.serverDeliveryAt, p.now+w.RoundTrip/2), func() {
		p.runOnCPU(nil, time.Duration(a.Renditions.Count())*w.sim.Parameters.CPU.Result, func() {
			if channel.home == p && w.home == p {
				receive()
			} else {
				p.deferToBarrier(receive)
			}
		})
	})
}

// heldSlice is a delivered slice that its worker keeps, in case the server that holds it is lost.
type heldSlice struct {
	*attempt
	guardedUntil time.Duration
}

// repeatSlices uploads the held slices again, after the loss of the worker's server.
func (w *worker) repeatSlices() {
	held := w.heldSlices
	w.heldSlices = nil
	for _, h := range held {
		if h.guardedUntil >= w.home.now {
			w.deliverResults(h.attempt)
		}
	}
}

// attemptStatistics count what the leases cost the servers.
type attemptStatistics struct{ segmentCount, attemptCount, fetchCount float64 }
