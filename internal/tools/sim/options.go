package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// The names of the policies.
const (
	PolicySparecast = "sparecast" // The product's scheduler and shedding.
	PolicyFIFO      = "fifo"      // One queue in arrival order, with a visibility timeout.
	PolicyEDF       = "edf"       // Earliest deadline first, with leases.
	PolicyPriority  = "priority"  // Lowest rendition first, with leases and shedding by backlog.
)

// ListPolicies returns the values of Options.Policy.
func ListPolicies() []string { return []string{PolicySparecast, PolicyFIFO, PolicyEDF, PolicyPriority} }

// Options configures a run. A zero field selects its default.
type Options struct {
	ScenarioName string // For the report.
	Policy       string
	// ServerCount applies to PolicySparecast. A baseline gets one queue for all workers, which is its
	// best case, and no server faults.
	ServerCount int
	Parameters  *Parameters
}

// Parameters are the model's and the policies' adjustable values.
type Parameters struct {
	Model     Model            `yaml:"model"`
	CPU       CPUCosts         `yaml:"cpu"`
	Playlist  timeline.Timing  `yaml:"playlist"`
	Scheduler scheduler.Tuning `yaml:"scheduler"`
	Shedding  shedding.Tuning  `yaml:"shedding"`
	Baseline  BaselineTuning   `yaml:"baseline"`
}

// Model holds what a scenario does not specify about the environment.
type Model struct {
	// MessageDelay is the mean of an exponential delay of every message, besides a worker's round trip.
	MessageDelay time.Duration `yaml:"message_delay"`
	// StoreTime is the mean time to store a result on two servers.
	StoreTime time.Duration `yaml:"store_time"`
	// CommitInterval is the server setting commit_interval, in whole milliseconds.
	CommitInterval time.Duration `yaml:"commit_interval"`
	// CommitTime is the mean duration of a transaction.
	CommitTime time.Duration `yaml:"commit_time"`
	// ServerSlowdown multiplies MessageDelay, StoreTime and CommitTime on the first server, as an overloaded machine does.
	ServerSlowdown float64 `yaml:"server_slowdown"`
	// ServerCores is the CPU time per second of each server, which Parameters.CPU uses up. 0 is unlimited.
	ServerCores float64 `yaml:"server_cores"`
	// EncodeCosts are the relative encode times of the renditions, lowest first. If empty, encode
	// time is proportional to pixels. Otherwise the report weights pixels by their cost.
	EncodeCosts []float64 `yaml:"encode_costs"`
	// EconomyCost and SlowCost are the encode times with those efforts, relative to the full one. With 0 the encoder lacks the effort.
	EconomyCost float64 `yaml:"economy_cost"`
	SlowCost    float64 `yaml:"slow_cost"`
	// EncodeNoise is the standard deviation of the logarithm of each encode time.
	EncodeNoise float64 `yaml:"encode_noise"`
	// LyingShare is the share of the workers that report LieFactor times their slots and speed.
	LyingShare float64 `yaml:"lying_share"`
	LieFactor  float64 `yaml:"lie_factor"`
}

// BaselineTuning holds the baselines' parameters; journal/scheduling.md has the search behind the defaults.
type BaselineTuning struct {
	VisibilityTimeout time.Duration `yaml:"visibility_timeout"`
	// PolicyPriority sheds in proportion to the backlog: nothing at MinBacklog, and everything but
	// the lowest rendition at MaxBacklog.
	MinBacklog time.Duration `yaml:"min_backlog"`
	MaxBacklog time.Duration `yaml:"max_backlog"`
}

// NewDefaultParameters returns the product's tuning and the default model.
func NewDefaultParameters() *Parameters {
	tuning := scheduler.NewDefaultTuning()
	tuning.SlotMemory = 0 // As for the synthetic encoder. A scenario's load gives its slots any speed.
	return &Parameters{
		Model: Model{
			MessageDelay: 2 * time.Millisecond, StoreTime: 15 * time.Millisecond,
			CommitInterval: 100 * time.Millisecond, CommitTime: 15 * time.Millisecond, ServerSlowdown: 1, LieFactor: 10,
		},
		CPU: CPUCosts{
			Message: 28 * time.Microsecond, Connection: 2 * time.Millisecond, Source: 4300 * time.Microsecond,
			Fetch: 150 * time.Microsecond, Result: 110 * time.Microsecond, Step: 25 * time.Nanosecond,
			Part: 2500 * time.Microsecond, PartResult: 400 * time.Microsecond,
		},
		Playlist:  timeline.NewDefaultTiming(),
		Scheduler: tuning,
		Shedding:  shedding.NewDefaultTuning(),
		Baseline:  BaselineTuning{VisibilityTimeout: 30 * time.Second, MaxBacklog: time.Second},
	}
}

// SetValue applies an assignment of the form section.key=value, where value is YAML.
func (p *Parameters) SetValue(assignment string) error {
	path, value, hasValue := strings.Cut(assignment, "=")
	section, key, hasKey := strings.Cut(path, ".")
	if !hasValue || !hasKey || value == "" {
		return fmt.Errorf("parameter %q must have the form section.key=value", assignment)
	}
	decoder := yaml.NewDecoder(strings.NewReader(fmt.Sprintf("%q: {%q: %s}", section, key, value)))
	decoder.KnownFields(true)
	if err := decoder.Decode(p); err != nil {
		return fmt.Errorf("parameter %q: %w", assignment, err)
	}
	return nil
}

func (o *Options) applyDefaults(plan *scenario.Plan) error {
	o.Policy, o.ServerCount = cmp.Or(o.Policy, PolicySparecast), cmp.Or(o.ServerCount, 3)
	o.Parameters = cmp.Or(o.Parameters, NewDefaultParameters())
	model, baseline := o.Parameters.Model, o.Parameters.Baseline
	isInvalidCost := func(cost float64) bool { return !(cost > 0) || math.IsInf(cost, 0) }
	switch {
	case !slices.Contains(ListPolicies(), o.Policy):
		return fmt.Errorf("policy %q is unknown; expected one of %s", o.Policy, strings.Join(ListPolicies(), ", "))
	case o.ServerCount < 1 || o.ServerCount > shardCount:
		return fmt.Errorf("server count %d is outside 1 to %d", o.ServerCount, shardCount)
	case len(model.EncodeCosts) > 0 && (len(model.EncodeCosts) != len(plan.Ladder) || slices.ContainsFunc(model.EncodeCosts, isInvalidCost)):
		return fmt.Errorf("model.encode_costs is %v; expected %d positive numbers", model.EncodeCosts, len(plan.Ladder))
	case min(model.MessageDelay, model.StoreTime, model.CommitTime) < 0 || !(model.EncodeNoise >= 0 && model.EncodeNoise <= 2):
		return fmt.Errorf("model %+v needs durations of at least 0 and encode_noise from 0 to 2", model)
	case !(model.EconomyCost >= 0 && model.EconomyCost <= 1 && model.SlowCost >= 0 && model.SlowCost <= 100):
		return fmt.Errorf("model.economy_cost is %v and model.slow_cost is %v; expected 0 to 1 and 0 to 100", model.EconomyCost, model.SlowCost)
	case model.CommitInterval < resolution || model.CommitInterval%resolution != 0:
		return fmt.Errorf("model.commit_interval is %v; expected a positive multiple of %v", model.CommitInterval, resolution)
	case !(model.ServerSlowdown >= 1 && model.ServerSlowdown <= 1000):
		return fmt.Errorf("model.server_slowdown is %v; expected 1 to 1000", model.ServerSlowdown)
	case !(model.ServerCores == 0 || model.ServerCores >= 0.01 && model.ServerCores <= 1024) || o.Parameters.CPU.findMinimum() < 0:
		return fmt.Errorf("model.server_cores is %v and cpu is %+v; expected 0 or 0.01 to 1024 cores, and durations of at least 0", model.ServerCores, o.Parameters.CPU)
	case !(model.LyingShare >= 0 && model.LyingShare <= 1 && model.LieFactor >= 1 && model.LieFactor <= scheduler.MaxSlotCount):
		return fmt.Errorf("model %+v needs lying_share from 0 to 1 and lie_factor from 1 to %d", model, scheduler.MaxSlotCount)
	case baseline.VisibilityTimeout <= 0 || baseline.MaxBacklog <= baseline.MinBacklog:
		return fmt.Errorf("baseline %+v needs a positive visibility_timeout and max_backlog above min_backlog", baseline)
	}
	if o.Policy != PolicySparecast {
		o.ServerCount = 1
	}
	return o.Parameters.Playlist.Validate()
}
