// Package sim runs a scenario in virtual time on the product's scheduler, shedding and playlist
// packages. Workers, the network, storage, commits and failover are modelled. A run is a
// deterministic function of its plan and options.
package sim

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const (
	shardCount = 64
	// drainTime lets the last segments be decided.
	drainTime = 10 * time.Second
)

type simulation struct {
	// barrier holds the events that involve several partitions. They run at the end of their window.
	barrier    *partition
	partitions []*partition // By ServerID - 1.
	Options
	plan  *scenario.Plan
	model Model
	// costFactors scale the pixels of each rendition to encode work.
	costFactors []float64

	playlistSettings timeline.Settings
	channels         []*simulatedChannel
	channelsByID     map[channel.ID]*simulatedChannel
	servers          []*server
	owners           [shardCount]*server // A failed server keeps its shards until the takeover.
	controllerServer *server
	connections      []*connection // By WorkerID - 1.

	accumulator *report.Accumulator
	shedOrder   shedOrderCheck
	err         error // The first failure of a state machine; it ends the run.
}

// Run simulates a plan and returns its report.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*report.Report, error) {
	s, err := newSimulation(plan, options)
	if err != nil {
		return nil, err
	}
	windowEnd := newRendezvous(len(s.servers))
	finishWindow := func() {
		s.runBarrier()
		s.recordError(context.Cause(ctx))
	}
	var runners sync.WaitGroup
	for index := range s.servers {
		runners.Go(func() {
			for s.barrier.now < plan.Duration+drainTime && s.err == nil {
				s.servers[index].runUntil(s.barrier.now + window)
				windowEnd.wait(finishWindow)
			}
		})
	}
	runners.Wait()
	if s.err != nil {
		return nil, s.err
	}
	return s.buildReport(), nil
}

func (s *simulation) runBarrier() {
	end := s.barrier.now + window
	for _, p := range s.partitions {
		for _, callback := range p.deferred {
			s.barrier.scheduleAt(0, callback)
		}
		p.deferred = p.deferred[:0]
	}
	for s.barrier.now < end {
		s.barrier.runStep()
		s.barrier.advanceStep()
	}
}

func newSimulation(plan *scenario.Plan, options Options) (*simulation, error) {
	if err := options.applyDefaults(plan); err != nil {
		return nil, err
	}
	s := &simulation{
		barrier: newPartition(plan.Seed, 0), Options: options, plan: plan, model: options.Parameters.Model,
		playlistSettings: timeline.Settings{Ladder: plan.Ladder, GetReconnectWindow: func() time.Duration { return time.Minute }, Timing: options.Parameters.Playlist},
		channelsByID:     map[channel.ID]*simulatedChannel{},
	}
	s.costFactors = computeCostFactors(plan.Ladder, s.model.EncodeCosts)
	var names []string
	for _, rendition := range plan.Ladder {
		names = append(names, rendition.Name)
	}
	var err error
	if s.accumulator, err = report.NewAccumulator(report.Options{RenditionNames: names, Duration: plan.Duration}); err != nil {
		return nil, err
	}
	s.startServers()
	for index := range plan.Workers {
		s.scheduleWorker(&plan.Workers[index])
	}
	for index := range plan.Channels {
		s.scheduleChannel(&plan.Channels[index])
	}
	return s, s.err
}

// computeCostFactors keeps the work of a full ladder equal to its pixels, so that a scenario's load
// keeps its meaning.
func computeCostFactors(ladder media.Ladder, costs []float64) []float64 {
	getPixelRate := func(r media.Rendition) float64 { return float64(r.Width*r.Height) * r.FrameRate }
	var totalCost, totalPixelRate float64
	for index, cost := range costs {
		totalCost += cost
		totalPixelRate += getPixelRate(ladder[index])
	}
	factors := make([]float64, len(ladder))
	for index, rendition := range ladder {
		factors[index] = 1
		if len(costs) > 0 {
			factors[index] = costs[index] / totalCost * totalPixelRate / getPixelRate(rendition)
		}
	}
	return factors
}

func (s *simulation) recordError(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *simulation) getConnection(id scheduler.WorkerID) *connection { return s.connections[id-1] }

func (s *simulation) buildReport() *report.Report {
	timeline := s.plan.ComputeTimeline()
	getSecond := func(at time.Duration) scenario.Second { return timeline[min(int(at/time.Second), len(timeline)-1)] }
	built := report.Build(s.accumulator.GetTotals(), report.Run{
		Settings: report.Settings{Tool: "sim", Scenario: s.ScenarioName, Seed: s.plan.Seed, Policy: s.Policy, Scale: s.plan.Scale, Encoder: "model"},
		Capacity: func(at time.Duration) float64 { return getSecond(at).Capacity },
		Demand:   func(at time.Duration) float64 { return getSecond(at).Demand },
		Events:   s.plan.Events,
		Verdict:  s.shedOrder.buildVerdict(s.plan.Ladder),
	})
	var total attemptStatistics
	for _, p := range s.partitions {
		total.segmentCount += p.statistics.segmentCount
		total.attemptCount += p.statistics.attemptCount
		total.fetchCount += p.statistics.fetchCount
	}
	built.AttemptsPerSegment, built.FetchesPerSegment = total.attemptCount/max(1, total.segmentCount), total.fetchCount/max(1, total.segmentCount)
	built.Efforts = s.summarizeEfforts()
	return built
}
