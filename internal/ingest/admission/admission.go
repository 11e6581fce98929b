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
)

const (
	// SampleInterval is the expected time between calls of Controller.AddSample and Pacer.AddSample.
	SampleInterval = 250 * time.Millisecond
	// windowLength samples cover one segment of every channel.
	windowLength = 16
	// lagLength is the number of samples by which the cost of a channel's jobs follows its start.
	lagLength = 2
	// reservationTimeout is how long an admitted broadcast counts as load without having a segment.
	reservationTimeout = 20 * time.Second
	// priorityRange is the largest share by which a priority raises or lowers the limit.
	priorityRange = 0.25
)

// Options configure a Controller.
type Options struct {
	// MaxChannels is a fixed limit for every priority.
	MaxChannels int
	// MaxUtilization is the share of each resource that may be in use after the loss of one server.
	// 0 leaves only MaxChannels.
	MaxUtilization float64
	// EstimateUsage returns what one channel with source segments of this size is expected to use.
	EstimateUsage func(segmentSize int) Usage
}

// Request asks for the admission of a channel that is not live.
type Request struct {
	Channel     channel.ID
	Priority    int
	SegmentSize int // Bytes of a source segment.
	// IngestRefusal, if set, is why the receiving server has no room.
	IngestRefusal string `json:",omitempty"`
}

// Sample is the state of this server during the last SampleInterval.
type Sample struct {
	Usage       Usage
	Channels    []channel.ID // Live, in the owned shards.
	ServerCount int          // Eligible servers.
}

// Controller admits the channels of the shards that this server owns. Measurements lag behind
// admissions, so it adds the expected usage of every channel that they do not show yet.
type Controller struct {
	options Options

	mutex  sync.Mutex
	window [lagLength + windowLength]Sample // Newest last.
	// usage and channelCount summarize window. idleUsage is the latest usage without channels.
	usage, idleUsage Usage
	channelCount     float64
	latest           Sample
	reservations     map[channel.ID]time.Duration // Expiry times.
}

// NewController returns a controller for an idle server.
func NewController(options Options) (*Controller, error) {
	if options.MaxChannels < 1 || !(options.MaxUtilization >= 0 && options.MaxUtilization <= 1) || options.EstimateUsage == nil {
		return nil, fmt.Errorf("MaxChannels is %d and MaxUtilization %v; expected at least 1, 0 to 1, and an EstimateUsage", options.MaxChannels, options.MaxUtilization)
	}
	return &Controller{options: options, reservations: map[channel.ID]time.Duration{}}, nil
}

// AddSample records a measurement.
func (c *Controller) AddSample(now time.Duration, sample Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range sample.Channels {
		delete(c.reservations, id)
	}
	maps.DeleteFunc(c.reservations, func(_ channel.ID, expiry time.Duration) bool { return now > expiry })
	copy(c.window[:], c.window[1:])
	c.latest, c.window[len(c.window)-1] = sample, sample
	c.usage, c.channelCount = summarizeWindow(&c.window)
	if c.channelCount == 0 && len(sample.Channels) == 0 {
		c.idleUsage = c.usage
	}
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
	count := len(c.latest.Channels) + len(c.reservations) + 1
	if count > c.options.MaxChannels {
		return fmt.Errorf("%w: the channel's server has reached limits.channels, %d", channel.ErrOverloaded, c.options.MaxChannels)
	}
	usage, estimate := c.usage, c.options.EstimateUsage(request.SegmentSize)
	// The cost per channel is a mean over the measured channels and the estimates of the others. The
	// measurement alone would charge all of them with the fixed costs of the first few.
	unmeasuredCount := max(1, float64(count)-c.channelCount)
	for resource := range firstQueueResource {
		measured := max(0, c.usage[resource]-c.idleUsage[resource])
		usage[resource] += unmeasuredCount * (measured + unmeasuredCount*estimate[resource]) / (c.channelCount + unmeasuredCount)
	}
	if excess := c.describeExcess(usage, request.Priority); excess != "" {
		return fmt.Errorf("%w: the channel's server would use %s", channel.ErrOverloaded, excess)
	}
	c.reservations[request.Channel] = now + reservationTimeout
	return nil
}

// GetIngestRefusal returns why this server should not receive another broadcast, or "".
func (c *Controller) GetIngestRefusal(priority int) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if excess := c.describeExcess(c.usage, priority); excess != "" {
		return "the receiving server uses " + excess
	}
	return ""
}

// GetUsage returns the usage of the last few seconds.
func (c *Controller) GetUsage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usage
}

func (c *Controller) describeExcess(usage Usage, priority int) string {
	// Fewer than three servers survive no loss, but need room for bursts all the same.
	serverCount := float64(max(3, c.latest.ServerCount))
	limit := c.options.MaxUtilization * (serverCount - 1) / serverCount
	// The factor rises strictly with the priority, so a lower one is always refused first.
	limit *= 1 + priorityRange*float64(priority)/(math.Abs(float64(priority))+1)
	for resource, share := range usage {
		if limit > 0 && share > limit {
			return fmt.Sprintf("%.0f%% of its %v; the limit for priority %d is %.0f%%", 100*share, Resource(resource), priority, 100*limit)
		}
	}
	return ""
}
