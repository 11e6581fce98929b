package dispatch

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
)

const (
	// silenceThreshold is the silence after which nothing more is written to a worker.
	silenceThreshold = 3 * workerproto.HeartbeatInterval
	// sessionTimeout is the silence after which a session ends. Its leases have expired long before;
	// until then the worker can resume with its measured speed.
	sessionTimeout = timing.Session
	// verifierTimeout is the silence after which a worker's check ends without a verdict. A round waits for all its
	// verifiers, so two that wait for sessionTimeout would keep a wrong worker for over 60 s.
	verifierTimeout = 2 * timing.Failure
	// supervisionInterval bounds the time for which a revoked or expired token keeps its sessions.
	supervisionInterval = timing.Failure / 2
	// reconnectDivisor bounds the share of the workers that reconnect for new encoder settings in one supervisionInterval.
	reconnectDivisor = 100
	// A drain releases its workers in drainStepCount steps, so that their joins leave CPU time for the handover of the shards.
	// The last step precedes the end of a stop, which takes at least 1 s.
	drainStepCount, drainStepInterval, minDrainStepSize = 8, timing.Poll, 32
)

// endReason is the label of sparecast_worker_sessions_ended_total.
type endReason string

const (
	endReasonDisconnected endReason = "disconnected"
	endReasonSilent       endReason = "silent"
	endReasonMoved        endReason = "moved"
	endReasonReleased     endReason = "released"
	endReasonRevoked      endReason = "revoked"
	endReasonQuarantined  endReason = "quarantined"
	endReasonReconfigured endReason = "reconfigured"
)

// superviseSessions ends the sessions that must not continue.
func (d *Dispatcher) superviseSessions(ctx context.Context) {
	ticker := time.NewTicker(supervisionInterval)
	defer ticker.Stop()
	for stepSize := 0; ; {
		view, viewChanged := d.options.Membership.GetView()
		var nextStep <-chan time.Time
		d.mutex.Lock()
		switch {
		case checkAvailability(view) == nil:
			stepSize = 0
		case canMoveWorkers(view):
			stepSize = max(stepSize, minDrainStepSize, 1+len(d.sessions)/drainStepCount)
			if d.releaseWorkers(stepSize); len(d.sessions) > 0 {
				nextStep = time.After(drainStepInterval)
			}
		default:
			d.releaseWorkers(len(d.sessions))
		}
		d.mutex.Unlock()
		select {
		case <-ticker.C:
			d.closeUnauthorizedSessions(ctx, d.closeStaleSessions())
		case <-nextStep:
		case <-viewChanged:
		case <-ctx.Done():
			return
		}
	}
}

// closeStaleSessions ends silent, quarantined and outdated sessions, and returns the join tokens of the others.
func (d *Dispatcher) closeStaleSessions() map[string]struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	d.quarantine.removeExpired(now)
	d.trialJobs.removeExpired(now)
	d.removeExpiredFeeds(now)
	for id, held := range d.held.jobs {
		if !d.scheduler.HasSegment(id.GetSegment()) {
			for slice := range held { // A delegated job is still open here, and may be recalled.
				d.scheduler.DiscardDelivery(now, id, slice)
			}
			d.held.removeJob(id)
		}
	}
	tokens := make(map[string]struct{})
	encoderSettings, reconnectCount := d.options.GetEncoder(), 1+len(d.sessions)/reconnectDivisor
	for _, s := range d.sessions {
		if now-s.lastHeard > verifierTimeout {
			s.endAllChecks()
		}
		switch {
		case now-s.lastHeard > sessionTimeout:
			d.closeSession(s, endReasonSilent)
		case d.quarantine.checkWorker(s.identity) != nil:
			d.closeSession(s, endReasonQuarantined)
		case s.encoderSettings != encoderSettings && reconnectCount > 0:
			reconnectCount--
			d.closeSession(s, endReasonReconfigured)
		default:
			tokens[s.joinToken] = struct{}{}
		}
	}
	return tokens
}

func (d *Dispatcher) closeUnauthorizedSessions(ctx context.Context, tokens map[string]struct{}) {
	for token := range tokens {
		_, status, _ := d.authenticateWorker(ctx, token)
		if status != http.StatusUnauthorized && status != http.StatusForbidden {
			continue
		}
		d.mutex.Lock()
		for _, s := range d.sessions {
			if s.joinToken == token {
				d.closeSession(s, endReasonRevoked)
			}
		}
		d.mutex.Unlock()
	}
}

// canMoveWorkers is false without a quorum, because the view is outdated. It is false on a slow server too: after a move
// a worker's transfers would continue through that server's links, and after a close it repeats them through another.
func canMoveWorkers(view *cluster.View) bool {
	return view.HasQuorum && !view.GetSelf().IsSlow() && len(view.ListEligible(view.Self)) > 0
}

// The methods below require the mutex.

// releaseWorkers moves up to maxCount workers to their successors, or else spreads them over the other servers.
// Unless canMoveWorkers, each chooses for itself.
func (d *Dispatcher) releaseWorkers(maxCount int) {
	view, _ := d.options.Membership.GetView()
	others, canMove := view.ListEligible(view.Self), canMoveWorkers(view)
	for _, s := range d.sessions {
		if maxCount--; maxCount < 0 {
			return
		}
		target, _ := view.FindServer(s.successor)
		if !canMove {
			target = cluster.Server{}
		} else if !target.IsEligible() {
			target = others[len(d.sessions)%len(others)]
		}
		d.moveWorker(s, target, endReasonReleased)
	}
}

// moveWorker tells a worker to join target, or any other server if target is zero. The worker
// closes the stream; closing it here could reset the connection before the message is read.
func (d *Dispatcher) moveWorker(s *session, target cluster.Server, reason endReason) {
	if target.Name == "" {
		d.closeSession(s, reason)
		return
	}
	d.removeSession(s, reason)
	s.queueMove(describeServer(target))
	s.startFlush()
	time.AfterFunc(sessionTimeout, s.stream.Close)
}

func (d *Dispatcher) closeSession(s *session, reason endReason) {
	d.removeSession(s, reason)
	go s.stream.Close() // Closing a TLS connection writes to it.
}

// removeSession takes the worker from the scheduler, which retries its jobs. It may be repeated.
func (d *Dispatcher) removeSession(s *session, reason endReason) {
	if d.sessions[s.id] != s {
		return
	}
	d.scheduler.RemoveWorker(monotonic.Now(), s.id) // It reports the slot time of the session's attempts.
	delete(d.sessions, s.id)
	delete(d.sessionsByIdentity, s.identity)
	d.verification.RemoveWorker(verification.WorkerID(s.id))
	s.endAllChecks()
	d.metrics.endedSessions.WithLabelValues(string(reason)).Inc()
}
