package virtual

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

var runsLargeClusters = flag.Bool("large", false, "run the tests of 20 servers or large pools, which take minutes")

// testWithLimitedLinks starts 420 channels at once on 20 servers. linkRate is in bits per second, before the payload is scaled.
func testWithLimitedLinks(t *testing.T, linkRate float64, duration time.Duration, viewerCount int, test func(*testing.T, *Run)) {
	if !*runsLargeClusters {
		t.Skip("needs -large")
	}
	const serverCount, memberCount, payloadScale = 20, 3, 0.04
	Test(t, Options{Seed: *firstSeed, ServerCount: serverCount + memberCount, Configure: func(c *config.Config) {
		_, c.MetadataOnly = c.FindMember()
	}}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers[memberCount:] {
			s.Host.SetRate(linkRate * payloadScale)
		}
		test(t, c.StartLoad(Load{PayloadScale: payloadScale, RoutesByHolder: true, Scenario: fmt.Sprintf(`
duration: %v
seed: %d
load: 0.9
channels: [{name: streams, count: 420}]
workers: [{name: runners, count: 700, speed: [0.6, 1.4]}]
viewers: {count: %d}
`, duration, *firstSeed, viewerCount)}))
	})
}

// Every link is about 85% full. Verdicts on late probes would move shards from server to server, at the cost of still more bytes.
func TestClusterWithNearlyFullLinksRecoversFromItsStart(t *testing.T) {
	const firstCountedSecond = 36
	testWithLimitedLinks(t, 900e6, 52*time.Second, 0, func(t *testing.T, r *Run) {
		for _, row := range r.WaitForResult().Timeline[firstCountedSecond:] {
			require.Less(t, row.SourcePublishMsMax, int64(4000), "slowest source at %d s", row.Second)
		}
	})
}

// After the fault the load tool reads a source of each channel again, which fills links that were 80% full for 8 s.
func TestClusterWithNearlyFullLinksSurvivesAPowerLoss(t *testing.T) {
	for name, test := range map[string]struct{ linkRate, minCapacityShare float64 }{"70% full": {1093e6, 0.95}, "80% full": {956e6, 0.7}} {
		t.Run(name, func(t *testing.T) {
			testWithLimitedLinks(t, test.linkRate, 48*time.Second, 20, func(t *testing.T, r *Run) {
				time.Sleep(time.Until(r.StartTime.Add(28 * time.Second)))
				r.RecordFault(r.Servers[7].URL, PowerLoss.Name)
				r.Servers[7].LosePower()
				result := r.WaitForResult()
				t.Logf("violations %v, stalls %.1f s, capacity_share %.2f, missed_share %.3f, slowest source %d ms",
					result.ViolationCounts, result.StallSeconds, result.CapacityShare, result.MissedShare, result.SourcePublishMsMax)
				require.NoError(t, result.Err())
				require.GreaterOrEqual(t, result.CapacityShare, test.minCapacityShare)
			})
		})
	}
}
