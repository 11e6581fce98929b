package virtual

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// testInZones runs test on one server for each letter of zones, with roundTrip between different zones.
// Zone "w" has only a witness. Zones with one have five etcd members.
func testInZones(t *testing.T, zones string, roundTrip time.Duration, test func(*testing.T, *Cluster)) {
	options := Options{ServerCount: len(zones), Configure: func(c *config.Config) {
		c.Zone = string(zones[c.Name[1]-'1'])
		c.MetadataOnly = c.Zone == "w"
	}}
	if strings.Contains(zones, "w") {
		options.MemberCount = 5
	}
	Test(t, options, func(t *testing.T, c *Cluster) {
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

// zoneLossScenario loses a third of its workers at zoneLossTime. The others can carry all but the highest rendition.
const (
	zoneLossTime     = 20 * time.Second
	zoneLossScenario = `
duration: 50s
load: 0.8
channels: [{name: streams, count: 36}]
workers:
  - {name: lost, count: 20, speed: [0.6, 1.4]}
  - {name: remaining, count: 40, speed: [0.6, 1.4]}
viewers: {count: 72, link_mbps: [2, 30]}
events: [{at: 20s, action: kill, target: lost}]
`
)

func TestLossOfAZoneWithItsWorkersKeepsThePromises(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcabc", "abcaabbcc", "aabbw"} {
		for role, hasLeader := range map[string]bool{"leader": true, "followers": false} {
			t.Run(zones+"/"+role, func(t *testing.T) {
				t.Parallel()
				testInZones(t, zones, 40*time.Millisecond, func(t *testing.T, c *Cluster) {
					r := c.StartLoad(Load{Scenario: zoneLossScenario})
					leaderZone := c.FindLeader().Config.Zone
					lostZone := c.Servers[slices.IndexFunc(c.Servers, func(s *Server) bool { return (s.Config.Zone == leaderZone) == hasLeader })].Config.Zone
					time.Sleep(time.Until(r.StartTime.Add(zoneLossTime)))
					for _, s := range c.Servers {
						if s.Config.Zone == lostZone {
							if !s.Config.MetadataOnly {
								r.RecordFault(s.URL, PowerLoss.Name)
							}
							s.LosePower()
						}
					}
					result := r.WaitForResult()
					t.Logf("%-70s slowest source %5d ms, longest append interval %5d ms", t.Name(), result.SourcePublishMsMax, result.AppendIntervalMsMax)
					require.NoError(t, result.Err())
					require.LessOrEqual(t, result.SourcePublishMsMax, int64(4000))
				})
			})
		}
	}
}

// Both sites still reach the witness, and each accuses the other. About one run in 100 still has a stall, and two of three
// had one. See journal/bugs/partition-between-sites-stalls-viewers.md.
func TestPartitionBetweenTwoSitesRarelyStallsViewers(t *testing.T) {
	t.Parallel()
	const runCount, maxStalledRunCount = 10, 2
	stalledRunCount := 0
	for range runCount {
		testInZones(t, "aabbw", 40*time.Millisecond, func(_ *testing.T, c *Cluster) {
			r := c.StartLoad(Load{Scenario: `
duration: 30s
load: 0.6
channels: [{name: streams, count: 30, phase: aligned}]
workers: [{name: runners, count: 30, slots: 4}]
viewers: {count: 60, zipf: 0, link_mbps: [2, 30]}
`})
			for _, s := range c.Servers[:4] {
				r.RecordFault(s.URL, PeerPartition.Name)
			}
			time.Sleep(time.Until(r.StartTime.Add(15600 * time.Millisecond))) // The next segments arrive before the verdicts.
			cutLinks(c, c.Servers[:2], c.Servers[2:4])
			if r.WaitForResult().StallSeconds > 0 {
				stalledRunCount++
			}
		})
	}
	require.LessOrEqual(t, stalledRunCount, maxStalledRunCount, "runs in which viewers stall, of %d", runCount)
}
