package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A server's silence is counted in heartbeat ticks rather than in time, so that a pause of the
// worker is not blamed on the server.
const (
	// replyRequestTicks is the silence from which heartbeats request a reply.
	replyRequestTicks = 2
	// silenceLimitTicks is the silence at which the worker looks for another server: 1 s after the first request.
	silenceLimitTicks = replyRequestTicks + 4
	// Those limits are lower for streamingMemory after a stream's part, because the next server needs workers within a part's deadline.
	streamingRequestTicks, streamingLimitTicks = 1, 4
	streamingMemory                            = media.TargetDuration
	// preconnectInterval is below the transport's IdleConnTimeout.
	preconnectInterval = 2 * timing.Session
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
	// dialed is the candidate that has led to the server. Unlike the route, it may have no name.
	dialed endpoint
	// successorName is the value of workerproto.SuccessorHeader.
	successorName string
	// silent is signalled at each tick from the silence limit on, and the next message calls cancelJoin, if it is set.
	silent     chan struct{}
	cancelJoin atomic.Pointer[context.CancelFunc]
	// These belong to the goroutine that receives, until done is closed.
	partStreams map[job.StreamID]*partStream
	moveTarget  workerproto.Server
	done        chan struct{}
}

// start serves the stream until it fails, the route is abandoned, or the server moves the worker, and then closes s.done.
// Attempts run under ctx and outlive the session, unlike streams.
func (s *session) start(ctx context.Context) {
	s.silent, s.done = make(chan struct{}, 1), make(chan struct{})
	s.route.ctx, s.route.abandon = context.WithCancelCause(context.Background())
	s.route.requestReply = func() {
		s.needsReply.Store(true)
		notify.Send(s.worker.heartbeatDue)
	}
	s.worker.setRoute(s.route)

	sessionCtx, cancel := context.WithCancel(ctx)
	context.AfterFunc(s.route.ctx, cancel)
	context.AfterFunc(sessionCtx, s.stream.Close)
	sendingDone := make(chan struct{})
	go func() {
		defer close(sendingDone)
		defer cancel()
		s.sendHeartbeats(sessionCtx)
	}()
	go func() {
		defer close(s.done)
		defer s.worker.setRoute(nil)
		err := s.receiveUpdates(ctx, sessionCtx)
		cancel()
		<-sendingDone
		if err != nil {
			s.route.abandon(err)
		}
	}()
}

// supervise returns when the session has ended. While the server is silent, it joins another one, and returns that
// session. A message that arrives first keeps the worker here, so a server that is merely late loses no connection.
func (s *session) supervise(ctx context.Context) (*session, *workerproto.Welcome) {
	w := s.worker
	preconnectTimer := time.NewTimer(httpapi.DrawPreconnectDelay())
	defer preconnectTimer.Stop()
	for {
		select {
		case <-s.done:
			return nil, nil
		case <-preconnectTimer.C:
			// The handshakes of a failed server's workers would otherwise coincide with the takeover (journal/failover-delay.md).
			if successor := w.directory.successor; w.directory.isOwnURL(successor) && !s.route.forbidsHedges.Load() {
				w.attemptRoutines.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
					defer cancel()
					_ = s.route.probeServer(ctx, successor) // Only the idle connection matters.
				})
			}
			preconnectTimer.Reset(preconnectInterval)
		case <-s.silent:
			next, welcome, isHeard := s.joinOtherServer(ctx)
			if isHeard {
				continue
			}
			s.route.abandon(errServerSilent)
			<-s.done
			if next == nil { // The worker's own network may have changed.
				w.dataClient.CloseIdleConnections()
			}
			return next, welcome
		}
	}
}

// joinOtherServer tries each other server once, until this session's server is heard.
func (s *session) joinOtherServer(parent context.Context) (next *session, welcome *workerproto.Welcome, isHeard bool) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	s.cancelJoin.Store(&cancel)
	defer s.cancelJoin.Store(nil)
	if s.silentTicks.Load() < streamingLimitTicks {
		return nil, nil, true
	}
	others := slices.DeleteFunc(s.worker.directory.listCandidates(), func(e endpoint) bool { return e == s.route.endpoint || e.name == "" })
	next, welcome, _ = s.worker.dialCandidates(ctx, others[:min(len(others), maxTimeoutCount)], new(minHandshakeTimeout))
	return next, welcome, next == nil && ctx.Err() != nil && parent.Err() == nil
}

func (s *session) receiveUpdates(ctx, sessionCtx context.Context) error {
	w := s.worker
	for {
		var update workerproto.Update
		if err := s.stream.Receive(&update); err != nil {
			return err
		}
		s.silentTicks.Store(0)
		if cancelJoin := s.cancelJoin.Load(); cancelJoin != nil {
			(*cancelJoin)()
		}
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
			s.moveTarget = update.MoveTo
			return nil
		}
	}
}

// sendHeartbeats returns when the stream fails. Send does not block for
// long: the few heartbeats before a silent server is abandoned fit into the socket's buffer.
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
				notify.Send(s.silent)
			}
		}
		time.Sleep(workerproto.MinHeartbeatInterval - time.Since(sendTime))
	}
}
