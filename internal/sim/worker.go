package sim

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/scenario"
	"github.com/pocket-arena/sparecast/internal/scheduler"
)

const (
	// connectionTimeout is the silence after which a server closes a worker's connection.
	connectionTimeout = 10 * time.Second
	// connectRoundTrips covers TCP, TLS and the first request.
	connectRoundTrips = 3
	uploadRetryDelay  = 100 * time.Millisecond
)

// worker models the worker role: it fetches sources at once, encodes in order, and uploads outside the slot.
type worker struct {
	*scenario.Worker
	sim              *simulation
	connection       *connection
	jobs             []*workerJob // Not yet encoded, in order of assignment.
	downlink, uplink link
	// The newest source fetch, which later jobs of the same segment share.
	fetchedSegment job.ID
	fetchedAt      time.Duration
}

type workerJob struct {
	*job.Job
	isFetched, isEncoding bool
	work                  float64 // In pixels of a slot of speed 1.
	fraction              float64
	observedAt            time.Duration // When fraction was computed.
}

func (s *simulation) scheduleWorker(spec *scenario.Worker) {
	w := &worker{Worker: spec, sim: s}
	w.scheduleAt(spec.Start, func() {
		w.connect(nil)
		w.scheduleAt(s.now+time.Duration(s.random.Int64N(int64(scheduler.DefaultHeartbeatInterval))), w.sendHeartbeat)
	})
	if spec.End < s.plan.Duration+drainTime {
		s.scheduleAt(spec.End, w.beginExit)
	}
	for _, change := range spec.Changes {
		if change.Factor == 0 && change.End-change.Start > connectionTimeout {
			s.scheduleAt(change.Start+connectionTimeout, w.closeConnection)
			w.scheduleAt(change.End, func() { w.connect(nil) })
		}
	}
}

// scheduleAt runs a callback on the worker: after the end of a pause, and never after its exit.
func (w *worker) scheduleAt(at time.Duration, callback func()) {
	for _, change := range w.Changes {
		if change.Factor == 0 && change.Contains(at) {
			at = change.End
		}
	}
	if at < w.GetStopTime() {
		w.sim.scheduleAt(at, callback)
	}
}

// connect attaches the worker to a server, or to a random one if that is nil or not running.
func (w *worker) connect(destination *server) {
	s := w.sim
	if destination == nil || !destination.isRunning {
		running := s.listRunningServers()
		destination = running[s.random.IntN(len(running))]
	}
	c := &connection{id: scheduler.WorkerID(len(s.connections) + 1), worker: w, server: destination}
	c.serverDeliveryAt = s.now + connectRoundTrips*(w.RoundTrip+2*s.model.MessageDelay)
	s.connections, w.connection = append(s.connections, c), c
	w.jobs = slices.DeleteFunc(w.jobs, func(j *workerJob) bool { return !j.isEncoding })
	hello := scheduler.Worker{ID: c.id, Pool: w.Pool, Slots: w.Slots, Running: w.listProgress()}
	c.sendToServer(func(p policy, now time.Duration) { p.AddWorker(now, hello) })
}

func (w *worker) closeConnection() {
	if c := w.connection; c != nil {
		c.sendToServer(func(p policy, now time.Duration) { p.RemoveWorker(now, c.id) })
	}
}

func (w *worker) beginExit() {
	s, closeAt := w.sim, w.GetStopTime()
	if w.Exit == scenario.ExitSilent {
		closeAt += connectionTimeout
	}
	s.scheduleAt(closeAt, w.closeConnection)
	if w.Exit == scenario.ExitNotice {
		w.scheduleAt(s.now, func() {
			c, grace := w.connection, w.GetStopTime()-s.now
			c.sendToServer(func(p policy, now time.Duration) { p.NotifyPreemption(now, c.id, grace) })
		})
	}
}

func (w *worker) sendHeartbeat() {
	c, running := w.connection, w.listProgress()
	c.sendToServer(func(p policy, now time.Duration) { p.RecordHeartbeat(now, c.id, running) })
	w.scheduleAt(w.sim.now+scheduler.DefaultHeartbeatInterval, w.sendHeartbeat)
}

func (w *worker) listProgress() (running []scheduler.Progress) {
	now := w.sim.now
	for _, j := range w.jobs {
		if !j.isEncoding {
			continue
		}
		seconds := (now - j.observedAt).Seconds()
		for _, change := range w.Changes {
			seconds -= (1 - change.Factor) * max(0, min(change.End, now)-max(change.Start, j.observedAt)).Seconds()
		}
		j.fraction, j.observedAt = j.fraction+seconds*w.Speed*w.sim.plan.SlotPixelRate/j.work, now
		running = append(running, scheduler.Progress{Job: j.ID, Fraction: j.fraction})
	}
	return running
}

func (w *worker) startJob(assigned *job.Job) {
	s := w.sim
	noise := s.model.EncodeNoise
	j := &workerJob{Job: assigned, work: float64(assigned.Output.CountPixels(assigned.Info.FrameCount)) * s.costFactors[assigned.ID.Rendition]}
	if noise > 0 {
		j.work *= math.Exp(noise*s.random.NormFloat64() - noise*noise/2)
	}
	w.jobs = append(w.jobs, j)
	if segment := (job.ID{Channel: j.ID.Channel, Sequence: j.ID.Sequence}); segment != w.fetchedSegment {
		w.fetchedSegment = segment
		w.fetchedAt = w.downlink.reserveTransfer(s.now+w.RoundTrip+2*s.drawDelay(s.model.MessageDelay), j.Source.Size, w.LinkRate)
		s.fetchCount++
	}
	w.scheduleAt(max(s.now, w.fetchedAt), func() {
		j.isFetched = true
		w.startEncodes()
	})
}

func (w *worker) cancelJob(id job.ID) {
	w.jobs = slices.DeleteFunc(w.jobs, func(j *workerJob) bool { return j.ID == id })
	w.startEncodes()
}

func (w *worker) startEncodes() {
	for _, j := range w.jobs[:min(len(w.jobs), w.Slots)] {
		if j.isFetched && !j.isEncoding {
			startedAt := w.sim.now
			j.isEncoding, j.observedAt = true, startedAt
			endsAt := w.sim.plan.GetEncodeEnd(w.Worker, startedAt, int64(j.work))
			w.scheduleAt(endsAt, func() { w.finishEncode(j, endsAt-startedAt) })
		}
	}
}

func (w *worker) finishEncode(j *workerJob, encodeTime time.Duration) {
	if !slices.Contains(w.jobs, j) {
		return
	}
	s, c := w.sim, w.connection
	w.cancelJob(j.ID)
	c.sendToServer(func(p policy, now time.Duration) { p.FinishEncode(now, c.id, j.ID, encodeTime) })
	size := int(float64(j.Output.Bitrate) * j.Info.Duration.Seconds() / 8)
	w.scheduleAt(w.uplink.reserveTransfer(s.now, size, w.LinkRate), func() { w.deliverResult(j) })
}

// deliverResult stores an uploaded result through the worker's server, and offers it to the owner.
func (w *worker) deliverResult(j *workerJob) {
	s, c := w.sim, w.connection
	s.scheduleAt(max(c.serverDeliveryAt, s.now+w.RoundTrip/2)+s.drawServiceTime(s.model.StoreTime), func() {
		channel := s.channelsByID[j.ID.Channel]
		switch {
		case !c.server.isRunning || !channel.getOwner().isRunning:
			w.scheduleAt(s.now+uploadRetryDelay, func() { w.deliverResult(j) })
		case channel.acceptResult(j.ID):
			c.server.usePolicy().AcceptResult(s.now, c.id, j.ID)
		default:
			c.server.usePolicy().ReturnJob(s.now, c.id, j.ID)
		}
	})
}
