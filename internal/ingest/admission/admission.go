// Package admission keeps a server's load within its capacity. It refuses new broadcasts, and delays
// viewers' requests; it never takes anything from a live channel.
package admission

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// SampleInterval is the expected time between calls of Controller.AddSample and Pacer.AddSample.
	SampleInterval = timing.Report
	// reservationTimeout is how long an admitted broadcast counts as load without having a segment.
	reservationTimeout = 2 * timing.Session
	// priorityRange is the largest share by which a priority raises or lowers the limit.
	priorityRange = 0.25
)

// Options configure a Controller.
type Options struct {
	// MaxChannels is a fixed limit for every priority.
	MaxChannels int
	// MaxUtilization is the share of each resource that may be in use after the loss of one server or zone.
	// 0 leaves only MaxChannels.
	MaxUtilization float64
	// EstimateUsage returns what one channel is expected to use.
	EstimateUsage func(LiveChannel) Usage
}

// Request asks for the admission of a channel that is not live.
type Request struct {
	Channel       channel.ID
	Priority      int
	SegmentSize   int  // Bytes of a source segment.
	HasLowLatency bool `json:",omitempty"`
	// IngestRefusal, if set, is why the receiving server has no room.
	IngestRefusal string `json:",omitempty"`
	// Broadcast and Index are set for a segment above index 0, which can resume a broadcast that has timed out.
	Broadcast string `json:",omitempty"`
	Index     int64  `json:",omitempty"`
}

// LiveChannel is a live channel of the owned shards.
type LiveChannel struct {
	ID            channel.ID
	SegmentSize   int // Bytes of source per media.TargetDuration.
	HasLowLatency bool
}

// Sample is the state of this server during the last SampleInterval.
type Sample struct {
	Usage Usage
	// ViewerCPU is an upper bound on the part of Usage[CPU] that pacing can take back from viewers.
	ViewerCPU float64
	// ForeignCPU is the share of the cores that others used, and that this server cannot take back.
	ForeignCPU float64
	// RevokedCPU is the part of ForeignCPU that a quota withholds.
	RevokedCPU float64
	Channels   []LiveChannel
	Layout     Layout
	// IsOutOfService is set while this server has no quorum or is slow, and so does not do its channels' work.
	IsOutOfService bool
	// SourceCount is the number of source segments that the owned shards have saved.
	SourceCount int
}

// Controller admits the channels of the shards that this server owns. A channel counts from its
// admission, so a flood cannot outrun the measurements.
type Controller struct {
	options Options

	mutex        sync.Mutex
	model        usageModel
	reservations map[channel.ID]reservation
	// liveEstimate sums the estimates of the live channels; totalEstimate adds the reservations.
	liveEstimate, totalEstimate Usage
	liveCount                   int
	layout                      Layout
	sourceCounts                [2 * windowLength]int // Of the samples, newest last.
}

// reservation is an admitted channel that is not live yet.
type reservation struct {
	estimate  Usage
	expiresAt time.Duration
}

// NewController returns a controller for an idle server.
func NewController(options Options) (*Controller, error) {
	if options.MaxChannels < 1 || !(options.MaxUtilization >= 0 && options.MaxUtilization <= 1) || options.EstimateUsage == nil {
		return nil, fmt.Errorf("MaxChannels is %d and MaxUtilization %v; expected at least 1, 0 to 1, and an EstimateUsage", options.MaxChannels, options.MaxUtilization)
	}
	return &Controller{options: options, reservations: map[channel.ID]reservation{}}, nil
}

// AddSample records a measurement.
func (c *Controller) AddSample(now time.Duration, sample Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.liveEstimate, c.liveCount, c.layout = Usage{}, len(sample.Channels), sample.Layout
	for _, live := range sample.Channels {
		delete(c.reservations, live.ID)
		c.liveEstimate.add(c.options.EstimateUsage(live), 1)
	}
	maps.DeleteFunc(c.reservations, func(_ channel.ID, r reservation) bool { return now > r.expiresAt })
	c.totalEstimate = c.liveEstimate
	for _, r := range c.reservations {
		c.totalEstimate.add(r.estimate, 1)
	}
	copy(c.sourceCounts[:], c.sourceCounts[1:])
	c.sourceCounts[len(c.sourceCounts)-1] = sample.SourceCount
	c.model.addMeasurement(measurement{sample.Usage, c.liveEstimate, sample.ViewerCPU, sample.ForeignCPU, sample.RevokedCPU, sample.IsOutOfService})
}

// Admit reserves room for a channel, or returns an error that wraps channel.ErrOverloaded.
func (c *Controller) Admit(now time.Duration, request Request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isReserved := c.reservations[request.Channel]; isReserved {
		return nil
	}
	if request.IngestRefusal != "" {
		return fmt.Errorf("%w: %s", channel.ErrOverloaded, request.IngestRefusal)
	}
	if c.liveCount+len(c.reservations) >= c.options.MaxChannels {
		return fmt.Errorf("%w: the channel's server has reached limits.channels, %d", channel.ErrOverloaded, c.options.MaxChannels)
	}
	total, target := c.totalEstimate, LiveChannel{request.Channel, request.SegmentSize, request.HasLowLatency}
	total.add(c.options.EstimateUsage(target), 1)
	if excess := c.describeExcess(c.model.predictUsage(total), request.Priority); excess != "" {
		return fmt.Errorf("%w: the channel's server would use %s", channel.ErrOverloaded, excess)
	}
	c.addReservation(now, target)
	return nil
}

// AddLiveChannels counts the channels of a shard that this server has taken over, until the next sample
// lists them. The starts that have waited for the takeover arrive before that sample.
func (c *Controller) AddLiveChannels(now time.Duration, channels []LiveChannel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, live := range channels {
		c.addReservation(now, live)
	}
}

func (c *Controller) addReservation(now time.Duration, target LiveChannel) {
	estimate := c.options.EstimateUsage(target)
	c.totalEstimate.add(c.reservations[target.ID].estimate, -1)
	c.totalEstimate.add(estimate, 1)
	c.reservations[target.ID] = reservation{estimate, now + reservationTimeout}
}

// HasSpareCPU reports whether this server may take shards from a healthy owner.
func (c *Controller) HasSpareCPU() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	usage := c.model.predictUsage(c.totalEstimate)
	return c.describeExcess(Usage{CPU: usage[CPU], CPUQueue: usage[CPUQueue]}, 0) == ""
}

// GetIngestRefusal returns why this server should not receive another broadcast, or "".
func (c *Controller) GetIngestRefusal(priority int) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if excess := c.describeExcess(c.model.predictUsage(c.liveEstimate), priority); excess != "" {
		return "the receiving server uses " + excess
	}
	return ""
}

// GetUsage returns the usage that admission attributes to the live channels.
func (c *Controller) GetUsage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.model.predictUsage(c.liveEstimate)
}

func (c *Controller) computeLimit() float64 {
	return c.options.MaxUtilization * c.layout.computeUsableShare()
}

func (c *Controller) describeExcess(usage Usage, priority int) string {
	limit := c.computeLimit()
	// The factor rises strictly with the priority, so a lower one is always refused first.
	limit *= 1 + priorityRange*float64(priority)/(math.Abs(float64(priority))+1)
	for resource, share := range usage {
		if limit > 0 && share > limit {
			return fmt.Sprintf("%.0f%% of its %v; the limit for priority %d is %.0f%%", 100*share, Resource(resource), priority, 100*limit)
		}
	}
	return ""
}
