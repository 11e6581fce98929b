package sim

import (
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
	claimFactor       float64    // Of its reported slots and speed; 1 unless it lies.
	attempts          []*attempt // Not yet encoded, in order of assignment.
	attemptStorage    [4]*attempt
	heldSlices        []heldSlice
	heartbeatDueAt    time.Duration
	heartbeatCallback func()
	downlink, uplink  link
	cores             scenario.SharedCores
}

type attempt struct {
	job.Bundle
	threads               int
	isFetched, isEncoding bool
	work                  float64 // Of each thread, in pixels of a slot of speed 1.
	startedAt, encodeTime time.Duration
	resultSize            int
	previouslyLost        int64 // The result of addThreads at its start.
}

func (s *simulation) scheduleWorker(spec *scenario.Worker) {
	w := &worker{Worker: *spec, sim: s, claimFactor: 1}
	if share := s.model.LyingShare; int(float64(spec.Index+1)*share) > int(float64(spec.Index)*share) {
		w.claimFactor = s.model.LieFactor
	}
	w.attempts = w.attemptStorage[:0]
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
	w.attempts = slices.DeleteFunc(w.attempts, func(a *attempt) bool { return !a.isEncoding })
	hello := scheduler.Worker{ID: c.id, Pool: w.Pool, CanStream: true, Slots: int(float64(w.Slots) * w.claimFactor), Running: w.appendProgress(nil, w.home.now)}
	if w.home.now > 0 { // The pool of the first instant was connected before the run.
		destination.runOnCPU(nil, s.Parameters.CPU.Connection, func() {})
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
		running := w.appendProgress(nil, w.home.now-w.RoundTrip/2)
		c.receiveMessage(func(p policy, now time.Duration) { p.RecordHeartbeat(now, c.id, running) })
	}
	w.scheduleHeartbeat()
}

func (w *worker) appendProgress(running []scheduler.Progress, at time.Duration) []scheduler.Progress {
	for _, a := range w.attempts {
		if !a.isEncoding {
			running = append(running, scheduler.Progress{Bundle: a.Bundle})
			continue
		}
		seconds := (at - a.startedAt).Seconds()
		for _, change := range w.Changes {
			seconds -= (1 - change.Factor) * max(0, min(change.End, at)-max(change.Start, a.startedAt)).Seconds()
		}
		running = append(running, scheduler.Progress{Bundle: a.Bundle, Fraction: (seconds*w.Speed*w.sim.plan.SlotPixelRate - float64(w.addThreads(0, 0)-a.previouslyLost)) / a.work})
	}
	return running
}
