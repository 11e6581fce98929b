package worker

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A server's silence is counted in heartbeat ticks rather than in time, so that a pause of the
// worker is not blamed on the server.
const (
	// replyRequestTicks is the silence from which heartbeats request a reply.
	replyRequestTicks = 2
	// silenceLimitTicks is the silence at which the server is abandoned: 1 s after the first request.
	silenceLimitTicks = replyRequestTicks + 4
	// Those limits are lower for streamingMemory after a stream's part, because the next server needs workers within a part's deadline.
	streamingRequestTicks, streamingLimitTicks = 1, 4
	streamingMemory                            = media.TargetDuration
)

var errServerSilent = errors.New("server is silent")

// session is one control stream.
type session struct {
	worker         *Worker
	stream         *workerproto.Stream
	route          *route
	silentTicks    atomic.Int32 // Since the last message from the server.
	needsReply     atomic.Bool  // Set until the next heartbeat.
	streamingUntil atomic.Int64 // A monotonic time.
	// partStreams belongs to the goroutine that receives.
	partStreams map[job.StreamID]*partStream
}

// run serves the stream until it fails, or until the server moves the worker, which is no error.
// Attempts run under ctx and outlive the session, unlike streams.
func (s *session) run(ctx context.Context) error {
	s.route.ctx, s.route.abandon = context.WithCancelCause(context.Background())
	s.route.requestReply = func() {
		s.needsReply.Store(true)
		notify.Send(s.worker.heartbeatDue)
	}
	s.worker.setRoute(s.route)
	defer s.worker.setRoute(nil)

	sessionCtx, cancel := context.WithCancel(ctx)
	context.AfterFunc(sessionCtx, s.stream.Close)
	sendingDone := make(chan struct{})
	go func() {
		defer close(sendingDone)
		defer cancel()
		s.sendHeartbeats(sessionCtx)
	}()
	err := s.receiveUpdates(ctx, sessionCtx)
	cancel()
	<-sendingDone
	if err != nil {
		s.route.abandon(err)
	}
	// A server that has ended the session itself may soon have the worker again, and its connections still work.
	cause := context.Cause(s.route.ctx)
	if cause == nil || errors.Is(cause, errServerSilent) || !s.worker.directory.isOwnURL(s.route.endpoint) {
		s.worker.dataClient.CloseIdleConnections()
	}
	return cause
}

func (s *session) receiveUpdates(ctx, sessionCtx context.Context) error {
	w := s.worker
	for {
		var update workerproto.Update
		if err := s.stream.Receive(&update); err != nil {
			return err
		}
		s.silentTicks.Store(0)
		if update.Stream.ID != 0 {
			s.streamingUntil.Store(int64(monotonic.Now() + streamingMemory))
			if err := s.applyStreamInput(sessionCtx, &update.Stream); err != nil {
				return err
			}
			continue
		}
		s.route.forbidsHedges.Store(update.ForbidsHedges)
		s.route.heardAt.Store(int64(monotonic.Now()))
		for _, bundle := range update.Cancellations {
			w.cancelAttempt(bundle)
		}
		for _, capability := range update.Assignments {
			if err := w.startAttempt(ctx, capability, s.route.name, update.Thumbnails); err != nil {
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
// long: the few heartbeats before silenceLimitTicks fit into the socket's buffer.
func (s *session) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(workerproto.HeartbeatInterval)
	defer ticker.Stop()
	var heartbeat workerproto.Heartbeat
	var reported workerproto.EncoderStatus
	for {
		s.worker.fillHeartbeat(&heartbeat)
		heartbeat.Encoder = workerproto.EncoderStatus{}
		if status := describeEncoder(s.worker.encoder); status != reported { // The encoder is replaced only between sessions.
			heartbeat.Encoder, reported = status, status
		}
		requestTicks, limitTicks := int32(replyRequestTicks), int32(silenceLimitTicks)
		if monotonic.Now() < time.Duration(s.streamingUntil.Load()) {
			requestTicks, limitTicks = streamingRequestTicks, streamingLimitTicks
		}
		heartbeat.RequestsReply = s.needsReply.Swap(false) || s.silentTicks.Load() >= requestTicks
		if s.stream.Send(&heartbeat) != nil {
			return
		}
		sendTime := time.Now()
		s.worker.removeReportedAttempts()

		select {
		case <-ctx.Done():
			return
		case <-s.worker.heartbeatDue:
		case <-ticker.C:
			if s.silentTicks.Add(1) >= limitTicks {
				s.route.abandon(errServerSilent)
				return
			}
		}
		time.Sleep(workerproto.MinHeartbeatInterval - time.Since(sendTime))
	}
}
