package sim

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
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
	member
	scenario.Worker
	sim               *simulation
	connection        *connection
	claimFactor       float64      // Of its reported slots and speed; 1 unless it lies.
	jobs              []*workerJob // Not yet encoded, in order of assignment.
	jobStorage        [4]*workerJob
	uploads           []job.ID // Encoded, and neither accepted nor refused.
	heartbeatDueAt    time.Duration
	heartbeatCallback func()
	downlink, uplink  link
	// The newest source fetch, which later jobs of the same segment share.
	fetchedSegment job.ID
	fetchedAt      time.Duration
}

type workerJob struct {
	id                    job.ID
	isFetched, isEncoding bool
	work                  float64 // In pixels of a slot of speed 1.
	startedAt             time.Duration
	resultSize            int
}

func (s *simulation) scheduleWorker(spec *scenario.Worker) {
	w := &worker{Worker: *spec, sim: s, claimFactor: 1}
	if share := s.model.LyingShare; int(float64(spec.Index+1)*share) > int(float64(spec.Index)*share) {
		w.claimFactor = s.model.LieFactor
	}
	w.jobs = w.jobStorage[:0]
	w.scheduleAtBarrier(spec.Start, func() {
		w.connect(nil)
		w.heartbeatDueAt = w.home.now + w.RoundTrip/2 - w.home.drawOffset(scheduler.DefaultHeartbeatInterval)
		w.heartbeatCallback = w.deliverHeartbeat
		w.scheduleHeartbeat()
	})
	if spec.End < s.plan.Duration+drainTime {
		s.barrier.scheduleAt(spec.End, w.beginExit)
	}
	for _, change := range spec.Changes {
		if change.Factor == 0 && change.End-change.Start > connectionTimeout {
			s.barrier.scheduleAt(change.Start+connectionTimeout, w.closeConnection)
			w.scheduleAtBarrier(change.End, func() { w.connect(nil) })
		}
	}
}

// findRunTime returns when the worker acts on an event: after the end of a pause, and never after its exit.
func (w *worker) findRunTime(at time.Duration) (runAt time.Duration, isAlive bool) {
	for _, change := range w.Changes {
		if change.Factor == 0 && change.Contains(at) {
			at = change.End
		}
	}
	return at, at < w.GetStopTime()
}

func (w *worker) scheduleAt(at time.Duration, callback func()) {
	if at, isAlive := w.findRunTime(at); isAlive {
		w.scheduleEvent(at, callback)
	}
}

func (w *worker) scheduleAtBarrier(at time.Duration, callback func()) {
	if at, isAlive := w.findRunTime(at); isAlive {
		w.sim.barrier.scheduleAt(at, callback)
	}
}

// connect attaches the worker to a server, or to a random one if that is nil or not running.
// It runs at a barrier.
func (w *worker) connect(destination *server) {
	s := w.sim
	if destination == nil || !destination.isRunning {
		running := s.listRunningServers()
		destination = running[s.barrier.random.IntN(len(running))]
	}
	w.home = destination.partition
	c := &connection{id: scheduler.WorkerID(len(s.connections) + 1), worker: w, server: destination}
	c.serverDeliveryAt = w.home.now + connectRoundTrips*(w.RoundTrip+2*s.model.MessageDelay)
	s.connections, w.connection = append(s.connections, c), c
	w.jobs = slices.DeleteFunc(w.jobs, func(j *workerJob) bool { return !j.isEncoding })
	hello := scheduler.Worker{ID: c.id, Pool: w.Pool, Slots: int(float64(w.Slots) * w.claimFactor), Running: w.appendProgress(nil, w.home.now)}
	hello.Held = slices.Clone(w.uploads)
	for _, j := range w.jobs {
		hello.Held = append(hello.Held, j.id)
	}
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
	s.barrier.scheduleAt(closeAt, w.closeConnection)
	if w.Exit == scenario.ExitNotice {
		w.scheduleAtBarrier(w.End, func() {
			c, grace := w.connection, w.GetStopTime()-w.home.now
			c.sendToServer(func(p policy, now time.Duration) { p.NotifyPreemption(now, c.id, grace) })
		})
	}
}

// scheduleHeartbeat schedules only the arrival of the next heartbeat, not its sending, because
// heartbeats are most of a run's events.
func (w *worker) scheduleHeartbeat() {
	s := w.sim
	w.heartbeatDueAt = max(w.heartbeatDueAt+scheduler.DefaultHeartbeatInterval, w.home.now+resolution)
	w.scheduleAt(w.heartbeatDueAt+w.home.drawDelay(s.model.MessageDelay), w.heartbeatCallback)
}

func (w *worker) deliverHeartbeat() {
	if c := w.connection; c.server.isRunning {
		w.home.progress = w.appendProgress(w.home.progress[:0], w.home.now-w.RoundTrip/2)
		c.server.usePolicy().RecordHeartbeat(w.home.now, c.id, w.home.progress)
	}
	w.scheduleHeartbeat()
}

func (w *worker) appendProgress(running []scheduler.Progress, at time.Duration) []scheduler.Progress {
	for _, j := range w.jobs {
		if !j.isEncoding {
			continue
		}
		seconds := (at - j.startedAt).Seconds()
		for _, change := range w.Changes {
			seconds -= (1 - change.Factor) * max(0, min(change.End, at)-max(change.Start, j.startedAt)).Seconds()
		}
		running = append(running, scheduler.Progress{Job: j.id, Fraction: seconds * w.Speed * w.sim.plan.SlotPixelRate / j.work})
	}
	return running
}

func (w *worker) startJob(assigned *job.Job) {
	s := w.sim
	noise := s.model.EncodeNoise
	j := &workerJob{id: assigned.ID, resultSize: int(float64(assigned.Output.Bitrate) * assigned.Info.Duration.Seconds() / 8)}
	j.work = float64(assigned.Output.CountPixels(assigned.Info.FrameCount)) * s.costFactors[j.id.Rendition]
	if noise > 0 {
		j.work *= math.Exp(noise*w.home.random.NormFloat64() - noise*noise/2)
	}
	w.jobs = append(w.jobs, j)
	if segment := (job.ID{Channel: j.id.Channel, Sequence: j.id.Sequence}); segment != w.fetchedSegment {
		w.fetchedSegment = segment
		w.fetchedAt = w.downlink.reserveTransfer(w.home.now+w.RoundTrip+2*w.home.drawDelay(s.model.MessageDelay), assigned.Source.Size, w.LinkRate)
	}
	w.scheduleAt(max(w.home.now, w.fetchedAt), func() {
		j.isFetched = true
		w.startEncodes()
	})
}

func (w *worker) cancelJob(id job.ID) {
	w.jobs = slices.DeleteFunc(w.jobs, func(j *workerJob) bool { return j.id == id })
	w.startEncodes()
}

func (w *worker) startEncodes() {
	for _, j := range w.jobs[:min(len(w.jobs), w.Slots)] {
		if j.isFetched && !j.isEncoding {
			startedAt := w.home.now
			j.isEncoding, j.startedAt = true, startedAt
			endsAt := w.sim.plan.GetEncodeEnd(&w.Worker, startedAt, int64(j.work))
			w.scheduleAt(endsAt, func() { w.finishEncode(j, time.Duration(float64(endsAt-startedAt)/w.claimFactor)) })
		}
	}
}

func (w *worker) finishEncode(j *workerJob, encodeTime time.Duration) {
	if !slices.Contains(w.jobs, j) {
		return
	}
	c := w.connection
	w.cancelJob(j.id)
	w.uploads = append(w.uploads, j.id)
	c.sendToServer(func(p policy, now time.Duration) { p.FinishEncode(now, c.id, j.id, encodeTime) })
	w.scheduleAt(w.uplink.reserveTransfer(w.home.now, j.resultSize, w.LinkRate), func() { w.deliverResult(j) })
}

// deliverResult stores an uploaded result through the worker's server, and offers it to the owner.
func (w *worker) deliverResult(j *workerJob) {
	c, p, channel := w.connection, w.home, w.sim.channelsByID[j.id.Channel]
	offerResult := func() {
		if !c.server.isRunning || !channel.getOwner().isRunning {
			w.scheduleAt(p.now+uploadRetryDelay, func() { w.deliverResult(j) })
			return
		}
		w.uploads = slices.DeleteFunc(w.uploads, func(id job.ID) bool { return id == j.id })
		if channel.acceptResult(j.id, c) {
			c.server.usePolicy().RecordDelivery(p.now, c.id, j.id)
		} else {
			c.server.usePolicy().ReturnJob(p.now, c.id, j.id)
		}
	}
	p.scheduleAt(max(c.serverDeliveryAt, p.now+w.RoundTrip/2)+p.drawServiceTime(w.sim.model.StoreTime), func() {
		if channel.home == p && w.home == p {
			offerResult()
		} else {
			p.deferToBarrier(offerResult)
		}
	})
}
