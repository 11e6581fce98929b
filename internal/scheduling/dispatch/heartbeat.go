package dispatch

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// heartbeatBurst lets the heartbeats that queued during a stall of the server pass at once.
const heartbeatBurst = 100

// runSession serves a control stream until it fails or is closed.
func (d *Dispatcher) runSession(s *session, welcome *workerproto.Welcome) {
	defer s.stream.Close()
	s.encoderSettings, s.listedID, s.joinedAt = welcome.Encoder, formatListedID(s), monotonic.Now()
	var heartbeat workerproto.Heartbeat
	timeout := time.AfterFunc(sessionTimeout, s.stream.Close)
	err := s.stream.Send(welcome)
	if err == nil {
		err = s.stream.Receive(&heartbeat)
	}
	if timeout.Stop(); err == nil && !d.addSession(s, &heartbeat) {
		return
	}

	limiter := rate.NewLimiter(rate.Every(workerproto.MinHeartbeatInterval/2), heartbeatBurst)
	for err == nil {
		received := heartbeat
		if received.Stream.ID != 0 {
			d.mutex.runOrPost(func() { d.recordStreamOutput(s, &received.Stream) })
		} else {
			d.mutex.runOrPost(func() { d.recordHeartbeat(s, &received) })
		}
		// Replying on this goroutine saves a wake-up, and delays only this worker.
		if s.claimFlush(heartbeat.RequestsReply) {
			s.flushOutbox()
		}
		if isExpected := received.Stream.ID != 0 && s.expectedOutputCount.Add(-1) >= 0; !isExpected && !limiter.Allow() {
			_ = limiter.Wait(context.Background()) // Fails only with a context that can end.
		}
		heartbeat = workerproto.Heartbeat{}
		err = s.stream.Receive(&heartbeat)
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if errors.Is(err, wire.ErrMalformed) {
		d.quarantineWorker(s.identity, err)
	}
	d.removeSession(s, endReasonDisconnected)
}

// addSession registers the worker that its first heartbeat describes, unless no session may start.
func (d *Dispatcher) addSession(s *session, heartbeat *workerproto.Heartbeat) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.sessionsByIdentity[s.identity]; previous != nil {
		d.closeSession(previous, endReasonDisconnected)
	}
	if d.checkSessionStart() != nil {
		return false
	}
	d.lastWorkerID++
	s.usage = d.getPoolUsage(s.identity.Pool)
	s.id, s.slots, s.lastHeard = d.lastWorkerID, heartbeat.Slots, monotonic.Now()
	d.sessions[s.id], d.sessionsByIdentity[s.identity] = s, s
	hello := scheduler.Worker{ID: s.id, Pool: s.identity.Pool, Slots: s.slots, Unreachable: s.unreachable, Running: appendProgress(nil, heartbeat)}
	hello.CanStream = s.canStream()
	for _, attempt := range heartbeat.Attempts {
		hello.Held = append(hello.Held, attempt.Bundle)
	}
	if s.isNew && d.quarantine.hasPool(s.identity.Pool) {
		s.isOnTrial, hello.IsOnTrial, d.dueTrials = true, true, append(d.dueTrials, s)
	}
	d.scheduler.AddWorker(s.lastHeard, hello)
	s.encodedBundles, s.previousBundles = make(map[job.Bundle]bool), make(map[job.Bundle]bool)
	s.checks = make(map[job.Bundle]chan workerproto.State)
	d.verification.AddWorker(verification.WorkerID(s.id), formatWorkerName(s.identity))
	return true
}

// recordHeartbeat turns the differences from the previous heartbeat into scheduler events. The caller holds the mutex.
func (d *Dispatcher) recordHeartbeat(s *session, heartbeat *workerproto.Heartbeat) {
	if d.sessions[s.id] != s {
		return
	}
	now := monotonic.Now()
	s.recordMessage(now)
	if heartbeat.Encoder.Program != "" {
		s.encoderStatus = heartbeat.Encoder
	}
	if heartbeat.Slots != s.slots {
		s.slots = heartbeat.Slots
		d.scheduler.SetSlots(now, s.id, s.slots)
	}
	s.encodedBundles, s.previousBundles = s.previousBundles, s.encodedBundles
	clear(s.encodedBundles)
	for _, attempt := range heartbeat.Attempts {
		if attempt.EncodeTime > 0 {
			if !s.previousBundles[attempt.Bundle] {
				d.scheduler.FinishEncode(now, s.id, attempt.Bundle, attempt.EncodeTime)
			}
			s.encodedBundles[attempt.Bundle] = true
		}
		if attempt.State.IsFinal() {
			s.endCheck(attempt.Bundle, attempt.State)
			s.endTrialAttempt(attempt.Bundle, object.Ref{})
		}
		switch attempt.State {
		case workerproto.StateFailed:
			d.scheduler.FailAttempt(now, s.id, attempt.Bundle, scheduler.FailureWorker)
		case workerproto.StateInvalidInput:
			d.scheduler.FailAttempt(now, s.id, attempt.Bundle, scheduler.FailureInput)
		case workerproto.StateFinished, workerproto.StateRightPictures, workerproto.StateWrongPictures:
			// The scheduler still holds a finished attempt only if it is a check, or another server had assigned it.
			d.scheduler.ReturnBundle(now, s.id, attempt.Bundle)
		}
	}
	s.progress = appendProgress(s.progress[:0], heartbeat)
	d.scheduler.RecordHeartbeat(now, s.id, s.progress)
	if heartbeat.GracePeriod > 0 && !s.isLeaving {
		s.isLeaving = true
		d.scheduler.NotifyPreemption(now, s.id, heartbeat.GracePeriod)
	}
}

// appendProgress appends the attempts that occupy a slot or wait for one.
func appendProgress(progress []scheduler.Progress, heartbeat *workerproto.Heartbeat) []scheduler.Progress {
	for _, attempt := range heartbeat.Attempts {
		if attempt.State < workerproto.StateUploading {
			progress = append(progress, scheduler.Progress{Bundle: attempt.Bundle, Fraction: float64(attempt.Progress) / workerproto.ProgressScale})
		}
	}
	return progress
}
