// Package bench runs a scenario against real servers and checks the promises. This package is the
// coordinator: it starts the parts that generate the load (package part), injects server faults,
// measures the servers and merges the results. docs/bench.md describes a run.
package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/rpc"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/bench/part"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// exchangeInterval is far below the time for which a checker waits for a segment's events.
	exchangeInterval = 250 * time.Millisecond
	progressInterval = 5 * time.Second
	// maxLocalConnections is about the number of ephemeral ports for one destination.
	maxLocalConnections = 28_000
)

type run struct {
	options      Options
	viewerSample float64
	clock        *runclock.Clock
	selector     serverSelector
	meter        usageMeter
	parts        []*rpc.Client
	firstError   sync.Once
	stoppedAt    time.Duration // 0 unless the run ended before its plan.
	// pendingEvents holds, by part, the worker events that the next exchange delivers.
	pendingEvents []part.WorkerEvents
}

// Run executes a plan. An error means that there is no result; see Result.Err for the verdict.
// If ctx ends after time 0, the result covers the time until then, and is at best invalid.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{
		options: options, viewerSample: options.selectViewerSample(), clock: runclock.New(),
		selector: serverSelector{servers: options.Cluster.ListServers(), isFailed: map[int]bool{}},
	}
	partCount := options.PartCount
	if partCount == 0 {
		partCount = part.CountRequiredParts(options.Plan, !options.ExternalWorkers, len(r.selector.servers), part.GetDescriptorLimit())
	}
	r.printPlan(partCount)
	disconnect, err := r.connectParts(ctx, partCount)
	if err != nil {
		return nil, err
	}
	defer disconnect()
	if err := r.startParts(ctx); err != nil {
		return nil, err
	}
	if err := r.followPlan(ctx); ctx.Err() != nil {
		r.stoppedAt = max(r.clock.Now().Truncate(time.Second), time.Second)
		r.printf("stopping; a second signal discards the report")
	} else if err != nil {
		return nil, err
	}
	return r.collectResult(context.WithoutCancel(ctx))
}

func (r *run) printf(format string, arguments ...any) {
	fmt.Fprintf(r.options.Output, "%6.1fs  %s\n", r.clock.Now().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *run) printPlan(partCount int) {
	options, plan, serverCount := &r.options, r.options.Plan, len(r.selector.servers)
	r.printf("%s: duration %v, seed %d, scale %g, payload scale %g, viewer sample %.3g, servers %d, parts %d",
		options.ScenarioName, plan.Duration, plan.Seed, plan.Scale, options.PayloadScale, r.viewerSample, serverCount, partCount)
	if !options.ExternalWorkers {
		r.printf("a slot of speed 1 takes %.3g ns per pixel, or %.2f s for one segment's ladder",
			1e9/plan.SlotPixelRate, plan.Channels[0].GetDemand()*media.TargetDuration.Seconds()/plan.SlotPixelRate)
	}
	if len(plan.ServerEvents) > 0 {
		serverCount = max(1, serverCount-1)
	}
	count, limit := part.CountConnections(plan, !options.ExternalWorkers)/serverCount, min(maxLocalConnections, part.GetDescriptorLimit())
	if options.ListenAddress == "" && count > limit {
		r.printf("warning: a server may get %d connections, but descriptors and ports allow %d; add servers", count, limit)
	}
}

// startParts returns at time 0, with the channels created and the initial workers connected.
func (r *run) startParts(ctx context.Context) error {
	options, plan, namePrefix := &r.options, r.options.Plan, ""
	if options.IsClusterShared {
		namePrefix = "bench-" + strings.ToLower(rand.Text()[:6]) + "-"
	}
	directories, err := callParts[part.ChannelDirectory](ctx, r.parts, part.MethodPrepare, func(index int) any {
		return part.Assignment{
			Version: part.ProtocolVersion, Index: index, Count: len(r.parts),
			ScenarioText: options.ScenarioText, Scale: plan.Scale, Seed: plan.Seed, Duration: plan.Duration, Ladder: plan.Ladder,
			NamePrefix: namePrefix, PayloadScale: options.PayloadScale, ViewerSample: r.viewerSample,
			ExternalWorkers: options.ExternalWorkers, DeletesChannels: options.IsClusterShared, HolderURLs: options.mapHolderURLs(),
		}
	})
	if err != nil {
		return err
	}
	allChannels := part.ChannelDirectory{}
	for _, directory := range directories {
		maps.Copy(allChannels, directory)
	}
	if _, err := callParts[part.Empty](ctx, r.parts, part.MethodSetChannels, sendToAll(allChannels)); err != nil {
		return err
	}
	r.pendingEvents = make([]part.WorkerEvents, len(r.parts))
	r.clock.Start()
	_, err = callParts[part.Empty](ctx, r.parts, part.MethodStart, sendToAll(part.Empty{}))
	return err
}

// followPlan returns when the parts have observed the end of the plan.
func (r *run) followPlan(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	r.scheduleFaults(ctx, group)
	group.Go(func() error {
		r.measureUsage(ctx)
		return nil
	})
	group.Go(func() error {
		nextLineTime := progressInterval
		for r.clock.Now() < r.options.Plan.Duration+part.TailDuration {
			if !r.clock.SleepUntil(ctx, r.clock.Now()+exchangeInterval) {
				return context.Cause(ctx)
			}
			coverage, err := r.exchangeEvents(context.WithoutCancel(ctx)) // An abandoned exchange would lose events.
			if err != nil {
				return err
			}
			if r.clock.Now() >= nextLineTime {
				nextLineTime += progressInterval
				r.printf("uploads %d, results %d, playlists %d, fetches %d; segments checked %d, violations %d", coverage.UploadCount,
					coverage.ResultCount, coverage.PlaylistCount, coverage.FetchCount, coverage.SegmentCount, coverage.ViolationCount)
			}
			if err := r.options.Cluster.CheckServers(); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// exchangeEvents delivers the pending worker events, collects new ones, and returns the progress.
func (r *run) exchangeEvents(ctx context.Context) (coverage history.Coverage, err error) {
	outgoing, startTime := r.pendingEvents, r.clock.Now()
	replies, err := callParts[part.Progress](ctx, r.parts, part.MethodExchange, func(index int) any { return outgoing[index] })
	r.pendingEvents = make([]part.WorkerEvents, len(r.parts))
	for index := range r.pendingEvents {
		r.pendingEvents[index].Watermark.Time = startTime
	}
	for _, reply := range replies {
		coverage.Add(reply.Coverage)
		if len(reply.Errors) > 0 {
			r.firstError.Do(func() { r.printf("the run will be invalid: %s", reply.Errors[0]) })
		}
		r.selector.addActivity(r.clock.Now(), reply.Activity)
		for index, events := range reply.EventsByPart {
			r.pendingEvents[index].Append(events)
		}
	}
	return coverage, err
}
