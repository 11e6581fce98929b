package origin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// offlineChannels remembers the channels whose owner last answered that they are offline. It is a
// direct-mapped cache of random IDs: a collision only lets one more request reach an owner at once.
type offlineChannels struct {
	ids          [1 << 15]atomic.Uint64
	waitingCount atomic.Int64
}

func (c *offlineChannels) getSlot(id channel.ID) *atomic.Uint64 {
	return &c.ids[uint64(id)%uint64(len(c.ids))]
}

func (c *offlineChannels) contains(id channel.ID) bool { return c.getSlot(id).Load() == uint64(id) }

func (c *offlineChannels) recordAnswer(id channel.ID, err error) {
	if errors.Is(err, shard.ErrOffline) {
		c.getSlot(id).Store(uint64(id))
	} else if err == nil && c.contains(id) {
		c.getSlot(id).Store(0)
	}
}

// waitWhileOffline paces the repeated requests for an offline channel. They leave half of MaxRequests
// to the viewers of live channels.
func (o *Origin) waitWhileOffline(ctx context.Context, id channel.ID) error {
	if !o.offline.contains(id) || o.options.Registry.IsLive(id) {
		return nil
	}
	defer o.offline.waitingCount.Add(-1)
	if limit := (o.options.MaxRequests + 1) / 2; o.offline.waitingCount.Add(1) > int64(limit) {
		return fmt.Errorf("server has its limit of %d waiting requests for offline channels", limit)
	}
	return o.options.Pacer.WaitWhileOffline(ctx, func() bool { return !o.offline.contains(id) || o.options.Registry.IsLive(id) })
}
