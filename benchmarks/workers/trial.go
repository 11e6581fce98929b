package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/checker"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// trial is one run of a fixed number of channels on a new cluster.
type trial struct {
	*benchmark
	cluster  *cluster
	clock    *runclock.Clock
	recorder history.Recorders
	observe  func(channel string)
	// prepared counts the channels that are not ready to publish.
	prepared sync.WaitGroup
	pairs    []Pair
}

// second is what the hosts and the controller reported for one second of a trial.
type second struct {
	Hosts                      []Sample
	Capacity, Demand, Admitted float64
	CutLine                    admin.CutLine
}

func (b *benchmark) listSettings(effort string) (settings []string) {
	if b.encoder.Kind == encoder.KindSynthetic {
		settings = append(settings, fmt.Sprintf("encoder.synthetic.rounds_per_pixel=%d", b.encoder.Synthetic.RoundsPerPixel))
	}
	if cost := b.encoder.Synthetic.DecodeCost; cost > 0 {
		settings = append(settings, fmt.Sprintf("encoder.synthetic.decode_cost=%v", cost))
	}
	if effort == "full" {
		settings = append(settings, "encoder.economy=false", "encoder.slow=false")
	}
	return append(settings, b.settings...)
}

func (b *benchmark) runTrial(ctx context.Context, effort string, channelCount int, seed uint64) (result *trialResult, err error) {
	t := &trial{benchmark: b, clock: runclock.New()}
	if t.cluster, err = startCluster(ctx, &b.options, b.listSettings(effort)); err != nil {
		return nil, err
	}
	defer t.cluster.stop()
	defer func() { err = errors.Join(err, b.hosts.stopWorkers()) }()
	if err := b.hosts.startWorkers(t.cluster.join); err != nil {
		return nil, err
	}
	if err := t.cluster.waitUntil(ctx, "all workers have joined", func(s admin.Status) bool { return s.CountWorkers() == len(b.hosts) }); err != nil {
		return nil, err
	}

	var names []string
	var ladder []history.Rendition
	for index, output := range b.source.outputs {
		names = append(names, media.NewDefaultLadder().GetName(index))
		ladder = append(ladder, history.Rendition{Name: names[index], Width: output.Width, Height: output.Height})
	}
	accumulator, err := report.NewAccumulator(report.Options{RenditionNames: names, Duration: b.duration})
	if err != nil {
		return nil, err
	}
	historyChecker, err := checker.New(checker.Options{Ladder: ladder, OnOutcome: accumulator.AddOutcome})
	if err != nil {
		return nil, err
	}
	results := newResultChecker(ctx, t.cluster, b.source)
	t.recorder = history.Recorders{historyChecker, accumulator, results}
	result = &trialResult{Effort: effort, ChannelCount: channelCount, Capacity: b.hosts.sumCapacity()}
	if result.Seconds, err = t.runLoad(ctx, names, channelCount, seed); err != nil {
		return nil, err
	}
	result.Pairs = t.pairs
	result.CheckedResultCount, result.DecodedResultCount, result.resultError = results.finish()
	if b.encoder.Kind == encoder.KindSynthetic { // Its calibration is brief, and so needs a second sample.
		if err := errors.Join(b.hosts.stopWorkers(), b.hosts.calibrate(b.buildCalibration(), 0.5)); err != nil {
			return nil, err
		}
		result.Capacity = b.hosts.sumCapacity()
	}
	verdict, err := checker.Merge(historyChecker.Finish())
	if err != nil {
		return nil, err
	}
	result.evaluate(b, accumulator.GetTotals(), verdict, int64(seed))
	return result, nil
}

func (t *trial) runLoad(ctx context.Context, renditionNames []string, channelCount int, seed uint64) (seconds []second, err error) {
	viewers, err := audience.New(audience.Options{Servers: t.cluster.join.Servers, TLSConfig: t.cluster.tlsConfig, Clock: t.clock, Recorder: t.recorder})
	if err != nil {
		return nil, err
	}
	defer viewers.Close()
	var observers sync.WaitGroup
	defer observers.Wait()
	observeCtx, stopObserving := context.WithCancel(ctx)
	defer stopObserving()
	observers.Go(func() { viewers.ProbeServers(observeCtx) })
	var mutex sync.Mutex
	t.observe = func(channel string) {
		mutex.Lock()
		defer mutex.Unlock()
		observer := viewers.NewObserver(channel, renditionNames)
		observers.Go(func() { observer.Run(observeCtx) })
	}

	group, ctx := errgroup.WithContext(ctx)
	t.prepared.Add(channelCount)
	for index := range channelCount {
		group.Go(func() error { return t.runChannel(ctx, index, rand.New(rand.NewPCG(seed, uint64(index)))) })
	}
	go func() {
		t.prepared.Wait()
		t.clock.Start()
	}()
	group.Go(func() (err error) {
		seconds, err = t.superviseHosts(ctx, rand.New(rand.NewPCG(seed, uint64(channelCount))))
		t.clock.SleepUntil(ctx, t.duration+part.TailDuration)
		return err
	})
	if work := t.ownWork; work.ProcessCount > 0 {
		group.Go(func() (err error) {
			if work.Duration = t.duration - report.WarmUp - report.CoolDown; t.clock.SleepUntil(ctx, report.WarmUp) {
				t.pairs, err = t.hosts.measureSlowdown(work)
			}
			return err
		})
	}
	err = group.Wait()
	return seconds, err
}

// superviseHosts takes the samples and applies the events, both on whole seconds.
func (t *trial) superviseHosts(ctx context.Context, random *rand.Rand) (seconds []second, err error) {
	for at := time.Duration(0); at <= t.duration && t.clock.SleepUntil(ctx, at); at += time.Second {
		samples, err := t.hosts.takeSamples()
		if err != nil {
			return nil, err
		}
		for _, e := range t.events {
			if e.at.Truncate(time.Second) == at {
				err = errors.Join(err, t.hosts.applyEvent(e, random))
			}
		}
		status, statusErr := t.cluster.admin.GetStatus(ctx)
		if err := errors.Join(err, statusErr); err != nil {
			return nil, err
		}
		seconds = append(seconds, second{samples, status.Capacity, status.Demand, status.Admitted, status.CutLine})
	}
	// The first sample covers the time before the start.
	return slices.Delete(seconds, 0, min(1, len(seconds))), ctx.Err()
}
