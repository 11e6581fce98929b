package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// At peak traffic a takeover can take 3 s, and outlast the deadlines of the results that were in flight. A segment
// without any result has the source as its fallback, which takes these viewers 12 s to download.
func TestSlowTakeoverStallsNoViewerOnASlowLink(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Scenario: `
duration: 65s
load: 0.8
channels: [{name: streams, count: 90}]
workers: [{name: runners, count: 150, speed: [0.6, 1.4]}]
viewers: {count: 180, link_mbps: [2, 2.1]}
`})
		busyMetadata := newMetadataFault("busy etcd", kvtest.Fault{RequestDelay: 900 * time.Millisecond})
		for _, fault := range []Fault{Crash, Partition} {
			leader := c.FindLeader()
			for _, s := range c.Servers {
				time.AfterFunc(3*time.Second, busyMetadata.Inject(c, s))
			}
			r.RunFault(fault, leader, 6*time.Second)
			time.Sleep(20 * time.Second)
		}
		require.Zero(t, r.RequirePromises().Renditions["160p30"].Missed)
	})
}
