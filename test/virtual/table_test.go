package virtual

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var channelCount = flag.Int("channels", 12, "number of channels in TestOneFault")

// Each fault hits the etcd leader and a follower. The limits are those of docs/guarantees.md. The link's rate keeps the ratio to the load that it has there.
func TestOneFault(t *testing.T) {
	const peakChannelCount = 3000
	share := float64(*channelCount) / peakChannelCount
	for _, fault := range []Fault{
		Crash, PowerLoss, Pause, EmptyDisk, Partition, PeerPartition, OneWayToPeers, InboundPartition,
		Delay, PeerDelay, SlowDisk, NewSlowLink(20e6 * share), PacketLoss,
	} {
		for role, leaderDistance := range map[string]int{"leader": 0, "follower": 1} {
			t.Run(fault.Name+"/"+role, func(t *testing.T) {
				t.Parallel()
				Test(t, Options{Seed: *firstSeed, ServerCount: 5}, func(t *testing.T, c *Cluster) {
					r := c.StartLoad(Load{Duration: 40 * time.Second, ChannelCount: *channelCount, PayloadScale: 0.005})
					target := c.Servers[(slices.Index(c.Servers, c.FindLeader())+leaderDistance)%len(c.group.memberNames)]
					r.RunFault(fault, target, 15*time.Second)
					result := r.WaitForResult()
					var gapCount int64
					for _, row := range result.Timeline {
						gapCount += row.Renditions["720p60"].Missed + row.Renditions["720p60"].Shed
					}
					t.Logf("%-50s slowest source %5d ms, longest append interval %5d ms, 720p60 gaps %3d", t.Name(), result.SourcePublishMsMax, result.AppendIntervalMsMax, gapCount)
					r.RequirePromises()
					assert.LessOrEqual(t, result.SourcePublishMsMax, int64(maxSourceMs))
					assert.LessOrEqual(t, result.AppendIntervalMsMax, int64(8000))
				})
			})
		}
	}
}
