// Package worker is the role that runs on a borrowed machine. It keeps no state and only dials out.
//
// Jobs outlive sessions: when a server fails, the worker joins another, reports the jobs that it
// still holds, and transfers their bytes through the new server.
package worker

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// Worker encodes the jobs that servers assign to it.
type Worker struct {
	options  Options
	instance uint64
	logger   *slog.Logger
	// controlClient shares the connections of dataClient, so a refused or late join costs its server no second TLS handshake.
	controlClient, dataClient *http.Client
	// balancerClient opens a connection for each join, which a load balancer may send to another server.
	balancerClient *http.Client
	// heartbeatDue requests a heartbeat before the next periodic one.
	heartbeatDue chan struct{}
	// stopDue is signalled when a worker under notice has no job left or its grace period is over, and after encoderFailure.
	stopDue         chan struct{}
	attemptRoutines sync.WaitGroup

	// Only the goroutine that runs the sessions uses these fields.
	directory       directory
	hasJoined       bool
	hasReceivedJob  bool
	encoder         encoder.Encoder
	encoderSettings encoder.Settings

	mutex        sync.Mutex // Guards the fields below, and the mutable fields of each attempt.
	slots        int
	attempts     []*attempt // In order of assignment; a final one stays until it has been reported.
	streamCount  int
	stopDeadline time.Time // The end of the grace period; zero before a preemption notice.
	route        *route    // Nil between sessions.
	routeReady   chan struct{}
	totals       Totals
	// encoderFailure is the error of an encoder whose own pictures have turned wrong.
	encoderFailure error
}

// New validates the options and returns a worker that is not yet connected.
func New(options Options) (*Worker, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	transport, balancerTransport := options.newTransport(), options.newTransport()
	balancerTransport.DisableKeepAlives = true
	return &Worker{
		options:        options,
		instance:       rand.Uint64(),
		logger:         options.Logger,
		controlClient:  &http.Client{Transport: pki.WebSocketTransport{Transport: transport}},
		balancerClient: &http.Client{Transport: pki.WebSocketTransport{Transport: balancerTransport}},
		dataClient:     &http.Client{Transport: transport},
		heartbeatDue:   make(chan struct{}, 1),
		stopDue:        make(chan struct{}, 1),
		directory:      newDirectory(options.Servers),
		slots:          options.Slots,
		routeReady:     make(chan struct{}),
	}, nil
}

// Run works until ctx is cancelled, which abandons all jobs, or until Preempt has completed. It
// retries through any outage, and returns an error only if the cluster refuses the join token or
// the protocol version, or if its encoder cannot run here. Call it once.
func (w *Worker) Run(ctx context.Context) (err error) {
	defer func() { err = cmp.Or(w.encoderFailure, err) }() // No attempt is left then.
	defer w.dataClient.CloseIdleConnections()
	defer w.attemptRoutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-w.stopDue:
			cancel()
		case <-ctx.Done():
		}
	}()
	var current *session
	var welcome *workerproto.Welcome
	for {
		if current == nil {
			if current, welcome, err = w.join(ctx); current == nil {
				return err
			}
		}
		if err := w.adoptSession(current, welcome); errors.Is(err, context.Canceled) { // A preemption notice has ended the encoder's self-test.
			return nil
		} else if err != nil {
			return err
		}
		previous := current
		previous.start(ctx)
		if current, welcome = previous.supervise(ctx); current == nil && ctx.Err() != nil {
			return nil
		}
		w.directory.moveTarget = previous.moveTarget
		// The connections to a server stay, since the worker may soon return. Those through a load balancer may lead to the failed one.
		if !w.directory.isOwnURL(previous.route.endpoint) {
			w.dataClient.CloseIdleConnections()
		}
		if cause := context.Cause(previous.route.ctx); cause != nil {
			w.logger.Warn("session ended", "server", previous.route.name, "error", cause)
			if w.directory.markFailed(previous.route.endpoint); current == nil {
				sleepUpTo(ctx, reconnectJitter)
			}
		}
	}
}

// Preempt gives notice that the machine is reclaimed after gracePeriod. The worker tells its
// server, which at once takes back the jobs that do not fit into that time, and may assign
// waiting ones that do. Run returns as soon as the worker has no job. Preempt does not block.
func (w *Worker) Preempt(gracePeriod time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.stopDeadline.IsZero() {
		return
	}
	w.stopDeadline = time.Now().Add(gracePeriod)
	time.AfterFunc(gracePeriod, func() { notify.Send(w.stopDue) })
	notify.Send(w.heartbeatDue)
	w.stopIfIdle()
}

// SetSlots changes the number of cores that encodes may use. With 0 the worker stays connected and starts
// no job. Running encodes continue.
func (w *Worker) SetSlots(slots int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.slots = min(max(slots, 0), workerproto.MaxSlots)
	w.startEncodes()
	notify.Send(w.heartbeatDue)
}

// GetServer returns the name of the server to which the worker is attached, or "".
func (w *Worker) GetServer() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.route == nil {
		return ""
	}
	return w.route.name
}

// stopIfIdle ends Run once a worker under notice has nothing to do or report. The caller holds the mutex.
func (w *Worker) stopIfIdle() {
	if !w.stopDeadline.IsZero() && len(w.attempts)+w.streamCount == 0 {
		notify.Send(w.stopDue)
	}
}
