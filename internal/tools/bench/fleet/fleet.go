// Package fleet runs the workers of a plan. They are the product's worker code, each on its own
// connections; only their encode time is a timer.
package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
	"github.com/pocket-arena/sparecast/internal/worker"
)

const (
	joinTimeout = time.Minute
	// joinConcurrency keeps the initial handshakes within the servers' listen backlogs.
	joinConcurrency = 128
)

// Options configures a Fleet.
type Options struct {
	Plan         *scenario.Plan
	Workers      []*scenario.Worker // The elements of Plan.Workers that this process runs.
	NamePrefix   string
	PayloadScale float64 // Multiplies each link's rate.
	Servers      []string
	JoinToken    string
	TLSConfig    *tls.Config
	Dial         link.DialFunc // Optional.
	Clock        *runclock.Clock

	// The callbacks are called concurrently, and must not block.
	OnAssignment func(worker.Assignment)
	OnUpload     func(worker.Upload)
	OnPartUpload func(upload worker.PartUpload, isLinkImpaired bool)
	OnPhase      func(phase report.Phase, server string, duration time.Duration) // Optional.
	// OnError receives the error of a worker that stopped before its planned exit.
	OnError func(error)
	// Recorder is optional. It receives each history.WorkerFault.
	Recorder history.Recorder
}

// Fleet is the set of workers of one process.
type Fleet struct {
	options  Options
	routines sync.WaitGroup
}

// New validates the options and returns a Fleet whose workers have not started.
func New(options Options) (*Fleet, error) {
	if options.Plan == nil || options.Clock == nil || options.OnError == nil || options.PayloadScale <= 0 {
		return nil, errors.New("fleet needs a Plan, a Clock, OnError and a positive PayloadScale")
	}
	if options.OnPhase == nil {
		options.OnPhase = func(report.Phase, string, time.Duration) {}
	}
	return &Fleet{options: options}, nil
}

// Start returns once the initial workers have joined. All workers then follow the plan from the
// start of the clock, until ctx ends.
func (f *Fleet) Start(ctx context.Context) error {
	joinCtx, cancel := context.WithTimeoutCause(ctx, joinTimeout, fmt.Errorf("timeout after %v", joinTimeout))
	defer cancel()
	pendingJoins := make(chan struct{}, joinConcurrency)
	acquireJoinSlot := func() error {
		select {
		case pendingJoins <- struct{}{}:
			return nil
		case <-joinCtx.Done():
			return fmt.Errorf("connect the initial workers: %w", context.Cause(joinCtx))
		}
	}
	for _, planned := range f.options.Workers {
		onJoin := func() {}
		if planned.Start == 0 {
			if err := acquireJoinSlot(); err != nil {
				return err
			}
			onJoin = sync.OnceFunc(func() { <-pendingJoins })
		}
		f.routines.Go(func() {
			if planned.Start > 0 && !f.options.Clock.SleepUntil(ctx, planned.Start) {
				return
			}
			if err := f.runWorker(ctx, planned, onJoin); err != nil {
				f.options.OnError(fmt.Errorf("worker %s: %w", planned.Name, err))
			}
		})
	}
	for range joinConcurrency { // All slots are free once every initial worker has joined.
		if err := acquireJoinSlot(); err != nil {
			return err
		}
	}
	return nil
}

// Wait returns when all workers have stopped.
func (f *Fleet) Wait() { f.routines.Wait() }

func (f *Fleet) runWorker(ctx context.Context, planned *scenario.Worker, onJoin func()) error {
	options := &f.options
	network := link.New(link.Options{Rate: planned.LinkRate * options.PayloadScale, RoundTrip: planned.RoundTrip, Dial: options.Dial})
	fault := &faultRecord{planned: planned, options: options}
	defer fault.recordEvent()
	w, err := worker.New(worker.Options{
		Servers: options.Servers, JoinToken: options.JoinToken, TLSConfig: options.TLSConfig,
		Name: options.NamePrefix + planned.Name, Slots: planned.Slots, DialContext: network.DialContext,
		OnAssignment: options.OnAssignment, OnUpload: fault.observeUpload, OnPartUpload: fault.observePartUpload, OnRefusal: fault.observeRefusal,
		OnFetch: func(duration time.Duration) { options.OnPhase(report.PhaseFetch, "", duration) },
		NewEncoder: func(settings encoder.Settings) (encoder.Encoder, error) {
			if settings.Kind != encoder.KindSynthetic {
				return nil, fmt.Errorf("the load tool needs encoder.kind %s", encoder.KindSynthetic)
			}
			onJoin()
			return &timerEncoder{plan: options.Plan, worker: planned, clock: options.Clock, onPhase: options.OnPhase}, nil
		},
	})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	f.routines.Go(func() {
		defer stop()
		if f.followPlan(ctx, planned, w, network) && planned.Exit == scenario.ExitSilent {
			network.Silence()
		} else {
			network.Reset()
		}
	})
	return w.Run(ctx)
}

// followPlan applies a worker's pauses and notice. It returns true at the worker's planned stop,
// and false if ctx ends earlier.
func (f *Fleet) followPlan(ctx context.Context, planned *scenario.Worker, w *worker.Worker, network *link.Link) bool {
	clock := f.options.Clock
	for _, change := range planned.Changes {
		if change.IsPause() && clock.SleepUntil(ctx, change.Start) {
			network.Pause()
			if change.End <= planned.End && clock.SleepUntil(ctx, change.End) {
				network.Resume()
			}
		}
	}
	if planned.Exit == scenario.ExitNotice && clock.SleepUntil(ctx, planned.End) {
		w.Preempt(planned.Notice)
	}
	return clock.SleepUntil(ctx, planned.GetStopTime())
}
