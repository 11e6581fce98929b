package shard

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

func TestExpiryContinuesAfterARestartOfAllServers(t *testing.T) {
	// With the short retention, the window and timeline.RemovalGrace decide.
	for retention, keptCounts := range map[time.Duration]struct{ min, max int }{2 * time.Minute: {30, 33}, time.Second: {17, 23}} {
		t.Run(fmt.Sprint(retention), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				var revisions []int64
				for range 2 {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					floors := make([]atomic.Int64, len(c.servers))
					for index, server := range c.servers {
						go server.PublishFloors(ctx, func() time.Duration { return retention }, func(published []int64) { floors[index].Store(published[1]) })
					}
					var firstOwner *testServer
					maxCount := keptCounts.max
					for range 35 {
						source := c.newSource(1, int64(len(revisions)))
						c.save(source)
						// Balancing may move the shard rebalanceDelay after the start. That takeover defers the window's trim again.
						if firstOwner == nil {
							firstOwner = c.getServer(c.findOwner())
						} else if firstOwner.shards[1].Load() == nil {
							maxCount = keptCounts.max + int(rebalanceDelay/media.TargetDuration)
						}
						revisions = append(revisions, source.Object.Revision)
						time.Sleep(media.TargetDuration)
						for index := 0; index < len(floors) && len(revisions) > maxCount; index++ {
							require.Greater(t, floors[index].Load(), revisions[len(revisions)-1-maxCount])
							require.LessOrEqual(t, floors[index].Load(), revisions[len(revisions)-keptCounts.min+1])
						}
					}
					cancel()
					for _, server := range c.servers {
						server.stop()
					}
					time.Sleep(time.Hour)
					for index := range c.servers {
						c.startServer(index)
					}
				}
			})
		})
	}
}

func TestHistoryOfALongRetentionStaysSmallAndErrsTowardThePast(t *testing.T) {
	const retention = 3 * time.Hour
	var h history
	for now := time.Second; now < 2*retention; now += floorPublicationInterval {
		h.addCheckpoint(checkpoint{at: now, revision: int64(now)}, retention)
		require.Less(t, len(h.checkpoints), oldCheckpointCount+30)
		if now > retention {
			require.InDelta(t, retention+retention/100, now-time.Duration(h.findCheckpoint(now-retention).revision), float64(retention/100))
			require.Less(t, now-h.findCheckpoint(now-timeline.RemovalGrace+floorPublicationInterval).at, timeline.RemovalGrace)
		}
	}
}
