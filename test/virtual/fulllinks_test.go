package virtual

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

var runsLargeClusters = flag.Bool("large", false, "run the tests of 20 servers, which take minutes")

// Every link is about 85% full. Verdicts on late probes would move shards from server to server, at the cost of still more bytes.
func TestClusterWithNearlyFullLinksRecoversFromItsStart(t *testing.T) {
	if !*runsLargeClusters {
		t.Skip("needs -large")
	}
	const serverCount, memberCount, payloadScale, firstCountedSecond = 20, 3, 0.04, 36
	Test(t, Options{Seed: *firstSeed, ServerCount: serverCount + memberCount, Configure: func(c *config.Config) {
		_, c.MetadataOnly = c.FindMember()
	}}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers[memberCount:] {
			s.Host.SetRate(900e6 * payloadScale)
		}
		r := c.StartLoad(Load{PayloadScale: payloadScale, RoutesByHolder: true, Scenario: fmt.Sprintf(`
duration: 52s
seed: %d
load: 0.9
channels: [{name: streams, count: 420}]
workers: [{name: runners, count: 700, speed: [0.6, 1.4]}]
`, *firstSeed)})
		for _, row := range r.WaitForResult().Timeline[firstCountedSecond:] {
			require.Less(t, row.SourcePublishMsMax, int64(4000), "slowest source at %d s", row.Second)
		}
	})
}
