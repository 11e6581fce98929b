// Package wallclock tells the date and time even if one server's clock is wrong, from the median of the neighbors' clocks.
package wallclock

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	pollInterval = 2 * time.Second
	// maxError is the difference from the median up to which the local clock counts as right.
	maxError = time.Second
)

var getWallClock = peer.Method[struct{}, int64]("/peer/v1/archive/clock")

// Reading brackets the time, in Unix nanoseconds. What is stamped with Latest and expires by Earliest never expires early.
type Reading struct {
	Earliest, Latest int64
	IsConfirmed      bool // Another server has answered.
}

// Clock is safe for concurrent use.
type Clock struct {
	Membership cluster.Membership
	PeerClient *http.Client
	// ReadLocal, if set, replaces time.Now for this server's own clock.
	ReadLocal func() time.Time

	// origin is the median's time at which monotonic.Now was 0, in Unix nanoseconds, or 0 before the first poll.
	origin atomic.Int64
}

func (c *Clock) readLocal() time.Time {
	if c.ReadLocal != nil {
		return c.ReadLocal()
	}
	return time.Now()
}

// RegisterPeerRoutes lets the neighbors read this server's own clock.
func (c *Clock) RegisterPeerRoutes(router httpapi.Router) {
	getWallClock.Handle(router, func(context.Context, struct{}) (int64, error) { return c.readLocal().UnixNano(), nil })
}

// Read returns the lower and the upper median of this server's and its neighbors' clocks. If no neighbor answers, their
// earlier median stands in for them.
func (c *Clock) Read(ctx context.Context) Reading {
	ctx, cancel := context.WithTimeout(ctx, timing.Report)
	defer cancel()
	view, _ := c.Membership.GetView()
	neighbors := view.ListNeighbors()
	times := make([]int64, len(neighbors))
	var group sync.WaitGroup
	for index, neighbor := range neighbors {
		if neighbor.IsLive() {
			group.Go(func() { times[index], _ = getWallClock.Call(ctx, c.PeerClient, neighbor.PeerURL, struct{}{}) })
		}
	}
	group.Wait()
	times = append(slices.DeleteFunc(times, func(t int64) bool { return t == 0 }), c.readLocal().UnixNano())
	isConfirmed := len(times) > 1
	if !isConfirmed {
		times = append(times, c.GetTime().UnixNano())
	}
	slices.Sort(times)
	return Reading{Earliest: times[(len(times)-1)/2], Latest: times[len(times)/2], IsConfirmed: isConfirmed}
}

// GetTime returns the local time without blocking, or the neighbors' if the two differ. It has no monotonic reading.
func (c *Clock) GetTime() time.Time {
	local, origin := c.readLocal().Round(0), c.origin.Load()
	if median := time.Unix(0, origin).Add(monotonic.Now()); origin != 0 && local.Sub(median).Abs() > maxError {
		return median
	}
	return local
}

// Update polls the neighbors once. Of two clocks that disagree, it follows the one that is nearer to the earlier median.
func (c *Clock) Update(ctx context.Context) {
	start := monotonic.Now()
	reading := c.Read(ctx)
	now := monotonic.Now()
	if !reading.IsConfirmed || now-start > maxError { // A pause of this process has outdated the answers.
		return
	}
	previous := c.GetTime()
	median := slices.MinFunc([]int64{reading.Earliest, reading.Latest}, func(a, b int64) int {
		return cmp.Compare(previous.Sub(time.Unix(0, a)).Abs(), previous.Sub(time.Unix(0, b)).Abs())
	})
	c.origin.Store(median - int64(now))
}

// Run repeats Update until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	monotonic.Repeat(ctx, pollInterval, func() { c.Update(ctx) })
}
