package scheduler

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// TickInterval is the period at which the caller must call Tick.
	TickInterval = 10 * time.Millisecond
	// DefaultHeartbeatInterval is the period of a worker's heartbeats unless one is configured.
	DefaultHeartbeatInterval = 250 * time.Millisecond
	// DefaultLeaseDuration is the shortest silence that ends a worker's leases unless one is configured.
	DefaultLeaseDuration = time.Second
	// MaxSlotCount is the largest slot count of one worker. A larger claim is reduced to it.
	MaxSlotCount = 256
)

// Options configures a Scheduler. A zero field selects its default.
type Options struct {
	HeartbeatInterval time.Duration
	// LeaseDuration is at least two heartbeat intervals. It is extended for a worker whose
	// heartbeats are irregular.
	LeaseDuration time.Duration
	Tuning        *Tuning
}

// Tuning holds the policy parameters. The simulator varies them to measure each mechanism;
// journal/scheduling.md has the results.
type Tuning struct {
	// RetryReserve is the time that a first attempt should leave before the deadline, so that
	// the job survives the loss of its worker.
	RetryReserve time.Duration `yaml:"retry_reserve"`
	// DeadlineMargin is the time that every attempt must be predicted to leave before the deadline.
	DeadlineMargin time.Duration `yaml:"deadline_margin"`
	// PriorityWait is the queueing time after which a job takes any worker ahead of higher renditions.
	PriorityWait time.Duration `yaml:"priority_wait"`
	// AffinityWait is how long a job may wait for a slot on a worker that already has its source.
	AffinityWait time.Duration `yaml:"affinity_wait"`
	// SpeedTiers reserves the faster workers for the higher renditions.
	SpeedTiers bool `yaml:"speed_tiers"`
	// Feasibility starts a job only on a worker that is predicted to finish it in time.
	Feasibility bool `yaml:"feasibility"`
	// AssignAhead assigns a job shortly before a slot is free, so that its transfer overlaps an encode.
	AssignAhead bool `yaml:"assign_ahead"`
	// Hedging starts a second attempt when the first is predicted late or its worker misses a heartbeat.
	Hedging bool `yaml:"hedging"`
	// Preemption cancels a higher rendition when a lower one would otherwise miss its deadline.
	Preemption bool `yaml:"preemption"`
	// CostLearning learns each rendition's cost per pixel.
	CostLearning bool `yaml:"cost_learning"`
}

// NewDefaultTuning returns the parameters that the product uses.
func NewDefaultTuning() Tuning {
	return Tuning{
		RetryReserve:   3 * time.Second,
		DeadlineMargin: 100 * time.Millisecond,
		PriorityWait:   1500 * time.Millisecond,
		AffinityWait:   time.Second,
		SpeedTiers:     true,
		Feasibility:    true,
		AssignAhead:    true,
		Hedging:        true,
		Preemption:     true,
		CostLearning:   true,
	}
}

func (o *Options) applyDefaults() error {
	o.HeartbeatInterval = cmp.Or(o.HeartbeatInterval, DefaultHeartbeatInterval)
	o.LeaseDuration = cmp.Or(o.LeaseDuration, DefaultLeaseDuration)
	if o.Tuning == nil {
		o.Tuning = new(NewDefaultTuning())
	}
	if o.HeartbeatInterval < TickInterval {
		return fmt.Errorf("heartbeat interval %v is below %v", o.HeartbeatInterval, TickInterval)
	}
	if o.LeaseDuration < 2*o.HeartbeatInterval {
		return fmt.Errorf("lease duration %v is below twice the heartbeat interval %v", o.LeaseDuration, o.HeartbeatInterval)
	}
	if t := o.Tuning; min(t.RetryReserve, t.DeadlineMargin, t.PriorityWait, t.AffinityWait) < 0 {
		return fmt.Errorf("scheduler tuning %+v has a negative duration", *t)
	}
	return nil
}
