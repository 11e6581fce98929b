package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// countingRegistry counts the lookups of channels.
type countingRegistry struct {
	Registry
	lookupCount *atomic.Int64
}

func (r countingRegistry) GetChannel(id channel.ID) (channel.Channel, bool) {
	r.lookupCount.Add(1)
	return r.Registry.GetChannel(id)
}

// Only its deletion removes a channel from its shard. Every commit and sweep visits it; the sweep's visits can be counted.
func TestIdleServersVisitNoChannelWhoseBroadcastHasEnded(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `\d+ visits of 20 offline channels`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const channelCount, idleDuration = 20, 30 * time.Second
			var lookupCount atomic.Int64
			c := startTestCluster(t, channelCount, nil, func(o *Options) { o.Registry = countingRegistry{o.Registry, &lookupCount} })
			for id := range channel.ID(channelCount) {
				c.save(c.newSource(id+1, 0))
			}
			time.Sleep(10 * time.Minute) // The broadcasts time out, and their segments expire.
			lookupCount.Store(0)
			time.Sleep(idleDuration)
			count := lookupCount.Load()
			require.LessOrEqual(t, count, int64(channelCount), "%d visits of %d offline channels in %v", count, channelCount, idleDuration)
		})
	})
}
