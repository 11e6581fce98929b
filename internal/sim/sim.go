// Package sim runs a scenario in virtual time on the product's scheduler, shedding and playlist
// packages. Workers, the network, storage, commits and failover are modelled. A run is a
// deterministic function of its plan and options.
package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/report"
	"github.com/pocket-arena/sparecast/internal/scenario"
	"github.com/pocket-arena/sparecast/internal/scheduler"
)

const (
	shardCount = 64
	// drainTime lets the last segments be decided.
	drainTime = 10 * time.Second
)

type simulation struct {
	clock
	Options
	plan   *scenario.Plan
	model  Model
	random *rand.Rand
	// costFactors scale the pixels of each rendition to encode work.
	costFactors []float64

	playlistSettings playlist.Settings
	channels         []*simulatedChannel
	channelsByID     map[channel.ID]*simulatedChannel
	servers          []*server
	owners           [shardCount]*server // A failed server keeps its shards until the takeover.
	controllerServer *server
	connections      []*connection // By WorkerID - 1.

	fetchCount  int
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
	for ; s.now < plan.Duration+drainTime && s.err == nil; s.now += resolution {
		s.runStep()
		for _, server := range s.servers {
			server.runPolicy()
		}
		s.runStep()
		if s.now%time.Second == 0 && ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	if s.err != nil {
		return nil, s.err
	}
	return s.buildReport(), nil
}

func newSimulation(plan *scenario.Plan, options Options) (*simulation, error) {
	if err := options.applyDefaults(plan); err != nil {
		return nil, err
	}
	s := &simulation{
		clock: clock{pending: map[time.Duration]*[]func(){}}, Options: options, plan: plan, model: options.Parameters.Model,
		random:           rand.New(rand.NewPCG(uint64(plan.Seed), 0x73696d)),
		playlistSettings: playlist.Settings{Ladder: plan.Ladder, ReconnectWindow: time.Minute},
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

// drawDelay returns an exponential delay.
func (s *simulation) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// drawServiceTime returns a delay that is half constant and half exponential.
func (s *simulation) drawServiceTime(mean time.Duration) time.Duration {
	return mean/2 + s.drawDelay(mean/2)
}

func (s *simulation) getConnection(id scheduler.WorkerID) *connection { return s.connections[id-1] }

func (s *simulation) buildReport() *report.Report {
	timeline := s.plan.ComputeTimeline()
	getSecond := func(at time.Duration) scenario.Second { return timeline[min(int(at/time.Second), len(timeline)-1)] }
	return report.Build(s.accumulator.GetTotals(), report.Run{
		Settings: report.Settings{Tool: "sim", Scenario: s.ScenarioName, Seed: s.plan.Seed, Policy: s.Policy, Scale: s.plan.Scale, Encoder: "model"},
		Capacity: func(at time.Duration) float64 { return getSecond(at).Capacity },
		Demand:   func(at time.Duration) float64 { return getSecond(at).Demand },
		Verdict:  s.shedOrder.buildVerdict(s.plan.Ladder),
	})
}
