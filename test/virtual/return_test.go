package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// The waits are those of docs/metadata.md, and the time for the weight that of docs/sizing.md.
func TestServerReturnsInTimeAfterRelapses(t *testing.T) {
	t.Parallel()
	const faultDuration, allowance, weightTime, minShardCount = 4 * time.Second, 3 * time.Second, 40 * time.Second, 18
	for _, fault := range []Fault{Crash, Pause, PeerPartition} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				s := c.Servers[0]
				time.Sleep(warmUp)
				for _, wait := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second} {
					revert := fault.Inject(c, s)
					time.Sleep(faultDuration)
					revert()
					revertTime := time.Now()
					c.WaitUntilRepaired()
					require.Less(t, time.Since(revertTime), wait+allowance)
				}
				returnTime := time.Now()
				c.WaitUntil("the server has its share of the shards", func() bool { return countShards(c, s) >= minShardCount })
				require.Less(t, time.Since(returnTime), weightTime)
			})
		})
	}
}

// Every server finds itself isolated after 0.45 s. That may delay renditions, but no source or viewer.
func TestBriefStopOfAllLinksBetweenServersBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{560 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{ServerCount: 4}, func(_ *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 30 * time.Second})
				var rules []nettest.Rule
				for _, from := range c.Servers {
					for _, to := range c.Servers {
						rules = append(rules, nettest.Rule{From: from.Host, To: to.Host, LossShare: 1})
					}
				}
				recordRecovery, revert := r.RecordFault("", "stop of all links"), c.Network.AddRules(rules...)
				time.Sleep(duration)
				revert()
				recordRecovery()
				r.RequirePromises()
			})
		})
	}
}
