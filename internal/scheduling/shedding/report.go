package shedding

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// ReportInterval is the period at which every server builds and sends a Report.
const ReportInterval = timing.Report

// Condition is the state of a server apart from its channels and workers.
type Condition struct {
	// Draining has the server's workers moved away.
	Draining bool `json:"draining,omitempty"`
	Saturation
	// Weight is cluster.Server.GetWeight. 0 stands for 1.
	Weight float64 `json:"weight,omitempty"`
}

func (c Condition) getWeight() float64 { return cmp.Or(c.Weight, 1) }

// Report is one server's message to the controller. Its size does not depend on the number of
// channels. It is complete, so a new controller needs nothing from its predecessor.
type Report struct {
	Server cluster.ServerID `json:"server"`
	Condition
	Load scheduler.Load `json:"load"`
	// Line is the controller's line as the server has it.
	Line         Line       `json:"line"`
	SlowLine     SlowLine   `json:"slow_line,omitzero"`
	Scheduler    Assignment `json:"scheduler,omitzero"` // In force on the server.
	ChannelCount int        `json:"channel_count"`
	// These counts are parts of ChannelCount.
	SlowChannelCount      int `json:"slow_channel_count,omitempty"`
	ProtectedChannelCount int `json:"protected_channel_count,omitempty"`
	EconomyChannelCount   int `json:"economy_channel_count,omitempty"`
	// Demand is the work per second of the full ladder at full effort, and Admitted the part that Line admits.
	Demand   float64 `json:"demand"`
	Admitted float64 `json:"admitted"`
	// SlowWork is the work per second that SlowLine adds to Admitted.
	SlowWork float64       `json:"slow_work,omitempty"`
	Groups   []DemandGroup `json:"groups"` // Sorted by rank.
	// PixelRates is the sorted union of ListPixelRates over the channels' ladders.
	PixelRates []int64 `json:"pixel_rates,omitempty"`
}

// Directive is the controller's answer to a Report.
type Directive struct {
	Line      Line       `json:"line"`
	SlowLine  SlowLine   `json:"slow_line,omitzero"`
	Moves     []Move     `json:"moves,omitempty"`
	Scheduler Assignment `json:"scheduler,omitzero"`
	// SuspendedChannels are the scheduler's Load.SuspendedChannels.
	SuspendedChannels []channel.ID `json:"suspended_channels,omitempty"`
	// Prior is set for a server that has measured no worker yet.
	Prior scheduler.Prior `json:"prior,omitzero"`
	// IsSaturated is set while at least half of the servers limit the admitted work, so that moving shards cannot help.
	IsSaturated bool `json:"saturated,omitempty"`
}

// Move asks the reporting server to release workers to another server.
type Move struct {
	To       cluster.ServerID `json:"to"`
	Capacity float64          `json:"capacity"`
}
