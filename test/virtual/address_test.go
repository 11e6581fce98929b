package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// The other server is down at the start, so the wrong address shows only later.
func TestServerWithThePeerURLOfAnotherIsReportedAsSlow(t *testing.T) {
	Test(t, Options{ServerCount: 5}, func(t *testing.T, c *Cluster) {
		other, clone := c.Servers[3], c.Servers[4]
		other.Stop()
		clone.Stop()
		clone.Config.Advertise.PeerURL = other.Config.Advertise.PeerURL
		clone.Start()
		isSlow := func() bool {
			return slices.ContainsFunc(c.GetStatus().Problems, func(p admin.Problem) bool { return p.Title == "Server slow" })
		}
		// Accusations of the stopped process make any restarted server slow until the first probe.
		var slowCount int
		c.WaitUntil("the status has named a slow server for a second", func() bool {
			if slowCount++; !isSlow() {
				slowCount = 0
			}
			return slowCount > int(time.Second/pollInterval)
		})
		other.Start()
		c.WaitUntil("the other server is ready", func() bool { return c.IsReady(other) })
		requireUnready(t, c, conditionTimeout/3, clone.Name)
		require.True(t, isSlow())
		require.Zero(t, countShards(c, clone))
	})
}
