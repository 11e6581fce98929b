package scheduler

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// TickInterval is the period at which the caller must call Tick.
	TickInterval = 10 * time.Millisecond
	// DefaultHeartbeatInterval is the period of a worker's heartbeats unless one is configured.
	DefaultHeartbeatInterval = timing.Report
	// DefaultLeaseDuration is the shortest silence that ends a worker's leases unless one is configured.
	DefaultLeaseDuration = 4 * DefaultHeartbeatInterval
	// MaxSlotCount is the largest slot count of one worker. A larger claim is reduced to it.
	MaxSlotCount = 256
)

// Options configures a Scheduler. A zero field selects its default.
type Options struct {
	HeartbeatInterval time.Duration
	// LeaseDuration is at least two heartbeat intervals. It is extended for a worker whose
	// heartbeats are irregular.
	LeaseDuration time.Duration
	// Costs are assumed until they are learned. The default is NewPixelCosts.
	Costs  *Costs
	Tuning *Tuning
	// OnSlotTime, if set, receives the slot time of each attempt that ends, and whether its result was used.
	OnSlotTime func(worker WorkerID, seconds float64, isUsed bool)
}

// Tuning holds the policy parameters. The simulator varies them to measure each mechanism;
// journal/bundles-and-slices.md has the results.
type Tuning struct {
	// AttemptShare is the share of the time until the deadline that an attempt should take. The rest is for a retry.
	AttemptShare float64 `yaml:"attempt_share"`
	// DelayCost is the share of extra work that is worth spending to save one second beyond that.
	DelayCost float64 `yaml:"delay_cost"`
	// PlanShare is the share of the time until its deadline in which a waiting job must fit, or be deferred.
	PlanShare float64 `yaml:"plan_share"`
	// DeadlineMargin is the time that every attempt must be predicted to leave for storing its results.
	DeadlineMargin time.Duration `yaml:"deadline_margin"`
	// UrgentTime is the time before its deadline from which the lowest rendition runs alone and first.
	UrgentTime time.Duration `yaml:"urgent_time"`
	// MaxThreads is the largest number of slots of one attempt, 1 to MaxThreadCount.
	MaxThreads int `yaml:"max_threads"`
	// ChoiceCount is the number of waiting segments from which a worker chooses in a backlog. With 0 it takes the earliest.
	ChoiceCount int `yaml:"choice_count"`
	// Bundling lets the jobs of a segment share an attempt.
	Bundling bool `yaml:"bundling"`
	// Slicing divides a job among attempts by time.
	Slicing bool `yaml:"slicing"`
	// AssignAhead assigns a job shortly before a slot is free, so that its transfer overlaps an encode.
	AssignAhead bool `yaml:"assign_ahead"`
	// Hedging starts a second attempt when the first is predicted late or its worker misses a heartbeat.
	Hedging bool `yaml:"hedging"`
	// Preemption cancels a higher rendition when the lowest would otherwise miss its deadline.
	Preemption bool `yaml:"preemption"`
	// SlotMemory is the bytes that the streams of a worker may hold for each slot. 0 is for an encoder that holds no frames.
	SlotMemory int `yaml:"slot_memory"`
	// CostLearning learns the costs of decoding, of each rendition and of each channel's content.
	CostLearning bool `yaml:"cost_learning"`
}

// NewDefaultTuning returns the parameters that the product uses.
func NewDefaultTuning() Tuning {
	return Tuning{
		AttemptShare:   0.58,
		DelayCost:      0.2,
		PlanShare:      0.65,
		DeadlineMargin: 15 * TickInterval,
		UrgentTime:     2 * DefaultLeaseDuration,
		MaxThreads:     MaxThreadCount,
		ChoiceCount:    20,
		SlotMemory:     256 << 20,
		Bundling:       true,
		Slicing:        true,
		AssignAhead:    true,
		Hedging:        true,
		Preemption:     true,
		CostLearning:   true,
	}
}

func (o *Options) applyDefaults() error {
	o.HeartbeatInterval = cmp.Or(o.HeartbeatInterval, DefaultHeartbeatInterval)
	o.LeaseDuration = cmp.Or(o.LeaseDuration, DefaultLeaseDuration)
	if o.Costs == nil {
		o.Costs = new(NewPixelCosts())
	}
	if o.Tuning == nil {
		o.Tuning = new(NewDefaultTuning())
	}
	if o.HeartbeatInterval < TickInterval {
		return fmt.Errorf("heartbeat interval %v is below %v", o.HeartbeatInterval, TickInterval)
	}
	if o.LeaseDuration < 2*o.HeartbeatInterval {
		return fmt.Errorf("lease duration %v is below twice the heartbeat interval %v", o.LeaseDuration, o.HeartbeatInterval)
	}
	switch t := o.Tuning; {
	case min(t.DeadlineMargin, t.UrgentTime) < 0 || t.ChoiceCount < 0 || !(min(t.AttemptShare, t.DelayCost, t.PlanShare) >= 0):
		return fmt.Errorf("scheduler tuning %+v has a negative value", *t)
	case t.MaxThreads < 1 || t.MaxThreads > MaxThreadCount:
		return fmt.Errorf("max_threads is %d, expected 1 to %d", t.MaxThreads, MaxThreadCount)
	}
	return nil
}
