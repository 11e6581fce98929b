package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// reconnectJitter spreads the handshakes of the thousands of workers that lose a server together.
	reconnectJitter = timing.Heartbeat
	maxJoinBackoff  = 2 * timing.Failure
	// The handshake timeout doubles after each pass over the servers, and after maxTimeoutCount timeouts within one. So a silent
	// server is skipped quickly, and a distant or busy worker still connects, without a handshake per second in a large cluster.
	maxTimeoutCount     = 4
	minHandshakeTimeout = timing.Failure
	maxHandshakeTimeout = 8 * minHandshakeTimeout
	// probeRoundTripCount is that of a request on a new TLS connection. A join takes at least one.
	probeRoundTripCount = 3
	// maxIdleTimeoutCount consecutive timeouts on a host with spare cores show that an encoder hangs. A single
	// one may result from a pause of the worker, or from load that has just ended.
	maxIdleTimeoutCount = 2
)

// join tries servers until one accepts the worker. It returns no session if ctx is cancelled or the
// error is permanent.
func (w *Worker) join(ctx context.Context) (*session, *workerproto.Welcome, error) {
	backoff, timeout := reconnectJitter, minHandshakeTimeout
	for ctx.Err() == nil {
		session, welcome, failures := w.dialCandidates(ctx, append(w.directory.listCandidates(), w.directory.listFallbacks()...), &timeout)
		if session != nil {
			return session, welcome, nil
		}
		if err := findPermanentRefusal(failures); err != nil && !w.isAwaitingRestore(err) {
			return nil, nil, err
		}
		if slices.ContainsFunc(failures, func(failure error) bool { return httpapi.GetErrorStatus(failure) == http.StatusForbidden }) {
			w.encoder = nil // A quarantined worker checks its own pictures again before it returns.
			if w.options.OnRefusal != nil {
				w.options.OnRefusal()
			}
		}
		if ctx.Err() == nil {
			w.logger.Warn("no server accepted the worker; retrying", "error", errors.Join(failures...))
		}
		backoff, timeout = min(2*backoff, maxJoinBackoff), min(2*timeout, maxHandshakeTimeout)
		sleepUpTo(ctx, backoff)
	}
	return nil, nil, nil
}

// dialCandidates returns the session of the first candidate that accepts the worker. It raises *timeout after repeated timeouts.
func (w *Worker) dialCandidates(ctx context.Context, candidates []endpoint, timeout *time.Duration) (_ *session, _ *workerproto.Welcome, failures []error) {
	timeoutCount := 0
	for _, candidate := range candidates {
		session, welcome, err := w.dialServer(ctx, candidate, *timeout)
		if err == nil {
			return session, welcome, nil
		}
		w.directory.markJoinFailed(candidate)
		failures = append(failures, fmt.Errorf("join %s: %w", candidate.url, err))
		if errors.Is(err, context.DeadlineExceeded) {
			if timeoutCount++; timeoutCount%maxTimeoutCount == 0 {
				*timeout = min(2**timeout, maxHandshakeTimeout)
			}
		}
	}
	return nil, nil, failures
}

// adoptSession makes a session the worker's own. The previous one must have ended.
func (w *Worker) adoptSession(s *session, welcome *workerproto.Welcome) error {
	if err := w.applyWelcome(s.dialed, welcome); err != nil {
		s.stream.Close()
		return err
	}
	w.hasJoined = true
	for _, other := range welcome.Others {
		s.route.otherServers = append(s.route.otherServers, w.directory.locateServer(other))
	}
	w.directory.selectSuccessor(s.route.otherServers, s.successorName)
	return nil
}

// findPermanentRefusal returns a refusal of the token or the protocol version if every server that
// answered gave one. A single server may lag behind a new token or an upgrade. A worker keeps trying
// older servers, so that the first upgraded one has workers at once.
func findPermanentRefusal(failures []error) (permanent error) {
	for _, failure := range failures {
		switch httpapi.GetErrorStatus(failure) {
		case 0:
		case http.StatusUnauthorized, http.StatusUpgradeRequired:
			if strings.Contains(failure.Error(), workerproto.OlderServerAdvice) {
				return nil
			}
			permanent = failure
		default:
			return nil
		}
	}
	return permanent
}

// isAwaitingRestore reports whether refusal shows that the cluster has lost the worker's token with its disks.
func (w *Worker) isAwaitingRestore(refusal error) bool {
	return w.hasJoined && strings.Contains(refusal.Error(), workerproto.UnknownTokenAdvice)
}

func (w *Worker) dialServer(ctx context.Context, target endpoint, timeout time.Duration) (*session, *workerproto.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	header := newRequestHeader(target, w.options.JoinToken)
	header.Set(workerproto.ProtocolHeader, workerproto.SupportedVersions.String())
	header.Set(workerproto.WorkerHeader, w.options.Name)
	header.Set(workerproto.InstanceHeader, strconv.FormatUint(w.instance, 16))
	if name := w.directory.getUnreachableTarget(); name != "" {
		header.Set(workerproto.UnreachableHeader, name)
	}
	if !w.hasReceivedJob {
		header.Set(workerproto.NewWorkerHeader, "true")
	}
	client := w.controlClient
	if !w.directory.isOwnURL(target) {
		client = w.balancerClient
	}
	start := time.Now()
	//nolint:bodyclose // Dial closes the body.
	connection, response, err := websocket.Dial(ctx, target.url+workerproto.SessionPath,
		&websocket.DialOptions{HTTPClient: client, HTTPHeader: header})
	if err != nil {
		if response != nil {
			err = httpapi.ReadError(response)
		}
		return nil, nil, err
	}

	version, err := strconv.ParseUint(response.Header.Get(workerproto.ProtocolHeader), 10, 8)
	stream := workerproto.NewStream(connection, byte(version), workerproto.MaxPartMessageSize)
	defer context.AfterFunc(ctx, stream.Close)()
	var welcome workerproto.Welcome
	if err == nil {
		err = stream.Receive(&welcome)
	}
	if err != nil {
		stream.Close()
		return nil, nil, fmt.Errorf("read the server's welcome: %w", err)
	}
	probeLimit := timing.Poll + probeRoundTripCount*time.Since(start)
	joined := &route{
		endpoint:    endpoint{url: target.url, name: welcome.Self.Name},
		probeServer: func(ctx context.Context, server endpoint) error { return w.probeServer(ctx, server, probeLimit) },
	}
	return &session{
		worker: w, stream: stream, route: joined, partStreams: map[job.StreamID]*partStream{},
		dialed: target, successorName: response.Header.Get(workerproto.SuccessorHeader),
	}, &welcome, nil
}

func (w *Worker) applyWelcome(source endpoint, welcome *workerproto.Welcome) error {
	if w.encoder == nil || welcome.Encoder != w.encoderSettings {
		created, err := w.createEncoder(welcome.Encoder)
		if err != nil {
			return fmt.Errorf("the cluster's encoder %q cannot run on this worker: %w", welcome.Encoder.Kind, err)
		}
		w.encoder, w.encoderSettings = created, welcome.Encoder
	}
	w.directory.markJoined(source, welcome)
	if w.options.OnServerURL != nil {
		for _, server := range w.directory.servers {
			w.options.OnServerURL(server.URL)
		}
		for _, url := range w.directory.configuredURLs {
			w.options.OnServerURL(url)
		}
	}
	w.logger.Info("joined server", "server", welcome.Self.Name, "url", source.url, "encoder", welcome.Encoder.Kind)
	return nil
}

// createEncoder repeats the encoder's self-test for as long as the host's own load explains its timeouts.
func (w *Worker) createEncoder(settings encoder.Settings) (encoder.Encoder, error) {
	for idleTimeoutCount := 0; ; {
		created, err := w.options.NewEncoder(settings)
		if !errors.Is(err, encoder.ErrTimeout) {
			return created, err
		}
		w.mutex.Lock()
		slots := w.slots
		w.mutex.Unlock()
		if idleTimeoutCount++; slots == 0 {
			idleTimeoutCount = 0
		} else if idleTimeoutCount == maxIdleTimeoutCount {
			return nil, err
		}
		w.logger.Warn("the encoder's self-test timed out; retrying", "slots", slots, "error", err)
	}
}

// sleepUpTo waits for a random time below limit, or until ctx is cancelled.
func sleepUpTo(ctx context.Context, limit time.Duration) {
	monotonic.Sleep(ctx, rand.N(limit))
}
