package part

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/bench/broadcaster"
	"github.com/pocket-arena/sparecast/internal/tools/bench/fleet"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// prepareLoad starts every actor, each of which waits for the clock, and connects the initial workers.
func (p *Part) prepareLoad() (err error) {
	options, assignment := &p.options, &p.assignment
	p.broadcaster, err = broadcaster.New(broadcaster.Options{
		Plan: p.plan, PayloadScale: assignment.PayloadScale,
		Servers: options.Servers, TLSConfig: options.TLSConfig, Dial: options.Dial, Clock: p.clock, Recorder: p.recorder, OnOverload: p.health.countOverload,
	})
	if err != nil {
		return err
	}
	p.audience, err = audience.New(audience.Options{
		Servers: options.Servers, AdminToken: options.AdminToken, TLSConfig: options.TLSConfig, Dial: options.Dial, Clock: p.clock, Recorder: p.recorder,
		HolderURLs: p.assignment.HolderURLs,
	})
	if err != nil {
		return err
	}
	var workers []*scenario.Worker
	for index := assignment.Index; index < len(p.plan.Workers) && !assignment.ExternalWorkers; index += assignment.Count {
		workers = append(workers, &p.plan.Workers[index])
	}
	if options.DialFromWorker == nil {
		options.DialFromWorker = options.Dial
	}
	p.fleet, err = fleet.New(fleet.Options{
		Plan: p.plan, Workers: workers, NamePrefix: assignment.NamePrefix, PayloadScale: assignment.PayloadScale,
		Servers: options.Servers, JoinToken: options.JoinToken, TLSConfig: options.TLSConfig, Dial: options.DialFromWorker, Clock: p.clock,
		OnAssignment: p.activity.addAssignment, OnUpload: p.activity.addUpload, OnPartUpload: p.activity.addPartUpload, OnPhase: p.accumulator.AddPhase,
		OnError: p.health.addError, Recorder: p.recorder,
	})
	if err != nil {
		return err
	}
	machine, err := host.Open()
	if err != nil {
		return err
	}

	p.load.Go(func() { p.health.measureSteal(p.ctx, p.clock, machine) })
	p.load.Go(func() { p.health.measureLag(p.ctx, p.clock) })
	p.load.Go(func() { p.audience.ProbeServers(p.ctx) })
	p.load.Go(p.updateViewerCounts)
	for _, c := range p.channels {
		var renditions []string
		for _, rendition := range p.plan.Ladder[:len(c.planned.Outputs)] {
			renditions = append(renditions, rendition.Name)
		}
		c.observer = p.audience.NewObserver(c.name, renditions)
		p.load.Go(func() { p.runChannel(c) })
	}
	return p.fleet.Start(p.ctx)
}

func (p *Part) runChannel(c *liveChannel) {
	broadcasts := c.planned.Broadcasts
	if !p.clock.SleepUntil(p.ctx, broadcasts[0].Start) {
		return
	}
	for _, viewer := range p.plan.SampleViewers(c.planned.Rank, p.assignment.ViewerSample) {
		p.load.Go(func() { p.runViewer(c, viewer) })
	}
	observeCtx, stopObserving := context.WithCancel(p.ctx)
	defer stopObserving()
	err := p.broadcaster.Publish(p.ctx, broadcaster.Channel{
		Planned: c.planned, Name: c.name, StreamKey: c.streamKey,
		OnFirstAttempt: func() { p.load.Go(func() { c.observer.Run(observeCtx) }) },
	})
	if err != nil {
		p.health.addError(err)
	}
	p.clock.SleepUntil(p.ctx, p.clock.Now()+TailDuration)
}

// runViewer watches a channel while the viewer is present. It waits for the first broadcast, and sits
// through each reconnect after which it has time to resume.
func (p *Part) runViewer(c *liveChannel, viewer scenario.Viewer) {
	leaveTime := min(viewer.End, p.plan.Duration)
	var start, end time.Duration
	for _, broadcast := range c.planned.Broadcasts {
		if end == 0 && viewer.Start < broadcast.End {
			start, end = max(viewer.Start, broadcast.FirstSegment)+rand.N(time.Second), broadcast.End
		} else if end > 0 && broadcast.FirstSegment+audience.StartTimeout < min(leaveTime, broadcast.End) {
			end = broadcast.End
		}
	}
	if end = min(end, leaveTime); start < end && p.clock.SleepUntil(p.ctx, start) {
		ctx, cancel := p.clock.WithDeadline(p.ctx, end)
		defer cancel()
		p.audience.Watch(ctx, audience.Viewer{
			Channel: c.name, LinkRate: viewer.LinkRate * p.assignment.PayloadScale, Weight: 1 / p.assignment.ViewerSample, IsCapped: viewer.IsCapped,
		})
	}
}
