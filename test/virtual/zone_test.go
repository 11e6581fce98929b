package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// testInZones runs test on one server for each letter of zones, with roundTrip between different zones.
func testInZones(t *testing.T, zones string, roundTrip time.Duration, test func(*testing.T, *Cluster)) {
	assignZone := func(c *config.Config) { c.Zone = string(zones[c.Name[1]-'1']) }
	Test(t, Options{ServerCount: len(zones), Configure: assignZone}, func(t *testing.T, c *Cluster) {
		for _, from := range c.Servers {
			for _, to := range c.Servers {
				if from.Config.Zone != to.Config.Zone {
					c.Network.AddRules(nettest.Rule{From: from.Host, To: to.Host, Delay: roundTrip / 2})
				}
			}
		}
		test(t, c)
	})
}

func TestLossOfADistantZoneLosesNoSource(t *testing.T) {
	t.Parallel()
	testInZones(t, "abcabc", 80*time.Millisecond, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 30 * time.Second, ChannelCount: 24})
		require.False(t, slices.ContainsFunc(c.GetStatus().Problems, func(p admin.Problem) bool { return p.Title == "Depends on one zone" }))
		require.NoError(t, r.WaitForResult().Err())
		sources := r.FetchSources(c.Servers[0]) // Only this server's cache gets them all.
		c.Servers[0].LosePower()
		c.Servers[3].LosePower()
		c.WaitUntil("the other zones have a quorum", func() bool { return c.IsReady(c.Servers[1]) })
		r.RequireSources(c.Servers[1], sources)
	})
}

// Every write needs the third server, for as long as that is responsive and writable.
func TestFailureOfAZonesOnlyServerKeepsThePromises(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{PowerLoss, Pause, Drain, FullDisk, SlowDisk, StalledDisk, PeerPartition, PacketLoss, NewSlowLink(100e3)} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			testInZones(t, "aab", 40*time.Millisecond, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 40 * time.Second})
				require.True(t, slices.ContainsFunc(c.GetStatus().Problems, func(p admin.Problem) bool { return p.Title == "Depends on one zone" }))
				r.RunFault(fault, c.Servers[2], 12*time.Second)
				require.LessOrEqual(t, r.RequirePromises().SourcePublishMsMax, int64(maxSourceMs))
			})
		})
	}
}
