package worker

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/workerproto"
)

// silenceLimit is the number of heartbeat intervals without a reply after which a server is
// abandoned. Counting ticks rather than time keeps a pause of the worker from being blamed on the server.
const silenceLimit = 4

var errServerSilent = errors.New("server is silent")

// session is one control stream.
type session struct {
	worker *Worker
	stream *workerproto.Stream
	route  *route
	// unansweredTicks counts the ticks from the oldest unanswered request for a reply; 0 without one.
	unansweredTicks atomic.Int32
}

// run serves the stream until it fails, or until the server moves the worker, which is no error.
// Attempts run under ctx and outlive the session.
func (s *session) run(ctx context.Context) error {
	s.route.ctx, s.route.abandon = context.WithCancelCause(context.Background())
	s.worker.setRoute(s.route)
	defer s.worker.dataClient.CloseIdleConnections()
	defer s.worker.setRoute(nil)

	sessionCtx, cancel := context.WithCancel(ctx)
	context.AfterFunc(sessionCtx, s.stream.Close)
	sendingDone := make(chan struct{})
	go func() {
		defer close(sendingDone)
		defer cancel()
		s.sendHeartbeats(sessionCtx)
	}()
	err := s.receiveUpdates(ctx)
	cancel()
	<-sendingDone
	if err != nil {
		s.route.abandon(err)
	}
	return context.Cause(s.route.ctx)
}

func (s *session) receiveUpdates(ctx context.Context) error {
	w := s.worker
	for {
		var update workerproto.Update
		if err := s.stream.Receive(&update); err != nil {
			return err
		}
		s.unansweredTicks.Store(0)
		for _, id := range update.Cancellations {
			w.cancelAttempt(id)
		}
		for _, capability := range update.Assignments {
			if err := w.startAttempt(ctx, capability, s.route.name); err != nil {
				return fmt.Errorf("assignment: %w", err)
			}
		}
		if update.MoveTo.Name != "" {
			w.directory.moveTarget = update.MoveTo
			return nil
		}
	}
}

// sendHeartbeats returns when the stream fails or the server is silent. Send does not block for
// long: the few heartbeats before silenceLimit fit into the socket's buffer.
func (s *session) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(workerproto.HeartbeatInterval)
	defer ticker.Stop()
	var heartbeat workerproto.Heartbeat
	for tickCount, isPeriodic := 0, false; ; {
		s.worker.fillHeartbeat(&heartbeat)
		heartbeat.RequestsReply = isPeriodic && tickCount%2 == 0
		if heartbeat.RequestsReply {
			s.unansweredTicks.CompareAndSwap(0, 1)
		}
		if s.stream.Send(&heartbeat) != nil {
			return
		}
		sendTime := time.Now()
		s.worker.removeReportedAttempts()

		select {
		case <-ctx.Done():
			return
		case <-s.worker.heartbeatDue:
			isPeriodic = false
		case <-ticker.C:
			tickCount, isPeriodic = tickCount+1, true
			ticks := s.unansweredTicks.Load()
			if ticks >= silenceLimit {
				s.route.abandon(errServerSilent)
				return
			} else if ticks > 0 {
				s.unansweredTicks.CompareAndSwap(ticks, ticks+1)
			}
		}
		time.Sleep(workerproto.MinHeartbeatInterval - time.Since(sendTime))
	}
}
