// Package scenario reads scenario files and expands them into plans. A plan fixes every random
// draw, so the simulator and each process of the load tool run exactly the same load.
package scenario

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

// Exit is the way in which a member ends.
type Exit string

// The values of Exit.
const (
	ExitSilent Exit = "silent" // It stops sending, and its connections stay open.
	ExitReset  Exit = "reset"  // Its connections are reset.
	ExitNotice Exit = "notice" // A worker gets a grace period; a channel ends its broadcast.
)

// Action is what an event does to its target.
type Action string

// The values of Action.
const (
	ActionAdd       Action = "add"
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionSlow      Action = "slow"
	ActionRestart   Action = "restart"
	ActionWipe      Action = "wipe"
	ActionPartition Action = "partition"
)

// Event targets other than the name of a group or pool.
const (
	TargetWorkers      = "workers"
	TargetChannels     = "channels"
	TargetViewers      = "viewers"
	TargetIngestServer = "ingest_server"
	TargetJobServer    = "job_server"
	TargetRandomServer = "random_server"
	// TargetLeaderServer leads etcd, and TargetFollowerServer is a random other one.
	TargetLeaderServer   = "leader_server"
	TargetFollowerServer = "follower_server"
)

var serverTargets = []string{TargetIngestServer, TargetJobServer, TargetRandomServer, TargetLeaderServer, TargetFollowerServer}

const (
	phaseUniform = "uniform"
	phaseAligned = "aligned"
)

// Scenario is the content of a scenario file; docs/scenarios.md describes each key.
type Scenario struct {
	Duration Duration `yaml:"duration"`
	Seed     Integer  `yaml:"seed"`
	Load     float64  `yaml:"load"`
	// DecodeCost is the work of decoding one source pixel, relative to encoding one output pixel.
	DecodeCost float64        `yaml:"decode_cost"`
	Channels   []ChannelGroup `yaml:"channels"`
	Workers    []WorkerPool   `yaml:"workers"`
	Viewers    Viewers        `yaml:"viewers"`
	Events     []Event        `yaml:"events"`
}

// Group holds the keys that channel groups and worker pools share.
type Group struct {
	Name     string    `yaml:"name"`
	Count    Integer   `yaml:"count"`
	Lifetime *Duration `yaml:"lifetime"` // Nil is unlimited.
	Exit     Exit      `yaml:"exit"`
}

// ChannelGroup describes channels that are drawn from the same distributions.
type ChannelGroup struct {
	Group       `yaml:",inline"`
	Source      string   `yaml:"source"`
	BitrateMbps Range    `yaml:"bitrate_mbps"`
	Phase       string   `yaml:"phase"`
	Jitter      Duration `yaml:"jitter"`
	// KeyframeInterval is that of the source; 0 selects 2 s.
	KeyframeInterval Duration `yaml:"keyframe_interval"`
	Protected        bool     `yaml:"protected"`
	// LatencyMode is standard if it is empty.
	LatencyMode string `yaml:"latency_mode"`
	Record      bool   `yaml:"record"`
}

// WorkerPool describes workers that are drawn from the same distributions.
type WorkerPool struct {
	Group     `yaml:",inline"`
	Slots     Integer  `yaml:"slots"`
	Speed     Range    `yaml:"speed"`
	LinkMbps  Range    `yaml:"link_mbps"`
	RoundTrip Duration `yaml:"round_trip"`
	Notice    Duration `yaml:"notice"`
	// WrongFrom is the time from which the workers return wrong pictures and inverted verdicts. Nil is never.
	WrongFrom *Duration `yaml:"wrong_from"`
}

// Viewers describes the initial audience.
type Viewers struct {
	Count    Integer `yaml:"count"`
	Zipf     float64 `yaml:"zipf"`
	LinkMbps Range   `yaml:"link_mbps"`
	// CappedShare is the share of the viewers that never select the source.
	CappedShare float64 `yaml:"capped_share"`
	// Start is when the initial viewers join.
	Start Duration `yaml:"start"`
}

// Event is one timed action. A pointer is nil if its key is absent.
type Event struct {
	At          *Duration `yaml:"at"`
	Action      Action    `yaml:"action"`
	Target      string    `yaml:"target"`
	Fraction    float64   `yaml:"fraction"`
	Duration    *Duration `yaml:"duration"`
	Ramp        Duration  `yaml:"ramp"`
	Factor      *float64  `yaml:"factor"`
	Exit        Exit      `yaml:"exit"`
	Period      Duration  `yaml:"period"`
	RepeatCount Integer   `yaml:"repeat_count"`
}

// The next three methods set defaults. They take a function, because yaml.Node.Decode would
// accept unknown keys.

// UnmarshalYAML decodes a group over its defaults.
func (g *ChannelGroup) UnmarshalYAML(decode func(any) error) error {
	type channelGroup ChannelGroup
	*g = ChannelGroup{Group: Group{Exit: ExitSilent}, Source: "1080p60", BitrateMbps: Range{6, 6}, Phase: phaseUniform}
	return decode((*channelGroup)(g))
}

// UnmarshalYAML decodes a pool over its defaults.
func (p *WorkerPool) UnmarshalYAML(decode func(any) error) error {
	type workerPool WorkerPool
	*p = WorkerPool{Group: Group{Exit: ExitSilent}, Slots: 1, Speed: Range{1, 1}, LinkMbps: Range{1000, 1000}, Notice: Duration(5 * time.Second)}
	return decode((*workerPool)(p))
}

// UnmarshalYAML decodes an event over its defaults.
func (e *Event) UnmarshalYAML(decode func(any) error) error {
	type event Event
	*e = Event{Fraction: 1, RepeatCount: 1}
	return decode((*event)(e))
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse decodes and validates the text of a scenario file.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{Seed: 1, Viewers: Viewers{Zipf: 1, LinkMbps: Range{50, 50}}}
	if err := strictyaml.Decode(data, s); errors.Is(err, strictyaml.ErrEmpty) {
		return nil, errors.New("file is empty; expected the keys duration, load, channels and workers")
	} else if err != nil {
		return nil, err
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Values of ChannelGroup.LatencyMode.
const (
	latencyStandard = "standard"
	latencyLow      = "low"
)
