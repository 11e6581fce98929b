package virtual

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

var (
	blackHole = nettest.Rule{MaxPacketSize: 12_000} // It passes the cluster status, but no source.
	longPath  = nettest.Rule{Delay: 400 * time.Millisecond}
)

func startPool(c *Cluster, workerCount int, load float64) {
	c.StartLoad(newPoolLoad(workerCount, load))
}

// newPoolLoad returns 8 channels, whose demand is load times the capacity of the workers.
func newPoolLoad(workerCount int, load float64) Load {
	return Load{PayloadScale: 0.05, Scenario: fmt.Sprintf(`
duration: 5m
load: %v
channels: [{name: streams, count: 8}]
workers: [{name: runners, count: %d, slots: 4}]
`, load, workerCount)}
}

// degradePath applies the rules to the packets between the clients and each of servers.
func degradePath(c *Cluster, inbound, outbound nettest.Rule, servers ...*Server) (revert func()) {
	var rules []nettest.Rule
	for _, s := range servers {
		inbound.From, inbound.To, outbound.From, outbound.To = c.clientHost, s.Host, s.Host, c.clientHost
		rules = append(rules, inbound, outbound)
	}
	return c.Network.AddRules(rules...)
}

// listDelegates returns the servers that have the most workers in turn during duration.
func listDelegates(c *Cluster, duration time.Duration) (names []string) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		for _, s := range c.GetStatus().Servers {
			if s.WorkerCount > 2 {
				names = append(names, s.Name)
				break
			}
		}
	}
	return slices.Compact(names)
}

func requireLowestRendition(t *testing.T, c *Cluster) {
	t.Helper()
	before := c.GetStatus().Renditions[0]
	time.Sleep(20 * time.Second)
	after := c.GetStatus().Renditions[0]
	require.Equal(t, before.Missed+before.Shed, after.Missed+after.Shed, "gaps in the lowest rendition")
	require.GreaterOrEqual(t, after.Published-before.Published, int64(32))
}

// requireAllRenditions lasts until every worker has compared its detour with the direct path again.
func requireAllRenditions(t *testing.T, c *Cluster) {
	t.Helper()
	before := c.GetStatus().Renditions
	time.Sleep(time.Minute)
	for index, after := range c.GetStatus().Renditions {
		require.Equal(t, before[index].Missed+before[index].Shed, after.Missed+after.Shed, "gaps in %s", after.Name)
	}
}

func TestSmallPoolLeavesADegradedPath(t *testing.T) {
	for name, testCase := range map[string]struct {
		inbound, outbound nettest.Rule
		serverCount       int
	}{
		"fetches":     {outbound: blackHole, serverCount: 1},
		"uploads":     {inbound: nettest.Rule{MaxPacketSize: 3000}, serverCount: 1},
		"delay":       {inbound: longPath, outbound: longPath, serverCount: 1},
		"two servers": {inbound: blackHole, outbound: blackHole, serverCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				startPool(c, 4, 0.6)
				delegate := c.FindBusiest()
				others := slices.DeleteFunc(slices.Clone(c.Servers), func(s *Server) bool { return s == delegate })
				degradePath(c, testCase.inbound, testCase.outbound, append(others[:testCase.serverCount-1], delegate)...)
				time.Sleep(time.Duration(7*testCase.serverCount) * time.Second) // The publishers share the path, and a late source has less time.
				requireLowestRendition(t, c)
				if testCase.inbound != longPath { // A delay of the control stream costs capacity.
					requireAllRenditions(t, c)
				}
			})
		})
	}
}

func TestSlowPathsToAllServersMoveNoWorker(t *testing.T) {
	for name, rules := range map[string][2]nettest.Rule{"black hole": {{}, blackHole}, "delay": {longPath, longPath}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				startPool(c, 4, 1.5)
				revert := degradePath(c, rules[0], rules[1], c.Servers...)
				delegates := listDelegates(c, 100*time.Second)
				require.Len(t, delegates, 1)
				revert()
				require.Equal(t, delegates, listDelegates(c, 90*time.Second))
				degradePath(c, blackHole, blackHole, c.FindBusiest())
				time.Sleep(7 * time.Second)
				requireLowestRendition(t, c)
			})
		})
	}
}

func TestShortfallMovesNoDelegate(t *testing.T) {
	for _, load := range []float64{2, 60} {
		t.Run(fmt.Sprint("load ", load), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				startPool(c, 4, load)
				require.Len(t, listDelegates(c, time.Minute), 1)
				require.Positive(t, c.GetStatus().Renditions[3].Shed)
			})
		})
	}
}

func TestDividedPoolLeavesADegradedPath(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		startPool(c, 90, 0.6)
		// Channel IDs are random, so the server with the most workers may own no channel.
		owner := slices.MaxFunc(c.GetStatus().Servers, func(a, b admin.ServerStatus) int {
			return cmp.Compare(a.Renditions[0].Published, b.Renditions[0].Published)
		})
		degradePath(c, blackHole, blackHole, c.FindServer(owner.Name))
		time.Sleep(14 * time.Second)
		for range 4 {
			requireLowestRendition(t, c)
		}
	})
}

// Shedding relieves the link within maxGapCount, and no detour may delay that.
func TestSmallPoolWithAFullLinkKeepsTheLowestRendition(t *testing.T) {
	t.Parallel()
	const maxGapCount = 12
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		pool := c.Network.AddHost("pool")
		load := newPoolLoad(4, 0.6)
		load.WorkerHost = pool
		c.StartLoad(load)
		pool.SetRate(4.5e6)
		time.Sleep(time.Minute)
		lowest := c.GetStatus().Renditions[0]
		require.LessOrEqual(t, lowest.Missed+lowest.Shed, int64(maxGapCount), "%d gaps in the lowest rendition", lowest.Missed+lowest.Shed)
	})
}

func TestOneOfSixServersWithABadPathToTheWorkersCostsNoRendition(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 6}, func(t *testing.T, c *Cluster) {
		pool := c.Network.AddHost("pool")
		r := c.StartLoad(Load{PayloadScale: 0.02, WorkerHost: pool, Scenario: `
duration: 44s
load: 0.7
channels: [{name: streams, count: 60}]
workers: [{name: runners, count: 100}]
`})
		time.Sleep(8 * time.Second)
		inbound, outbound := blackHole, blackHole
		inbound.From, inbound.To, outbound.From, outbound.To = pool, c.Servers[2].Host, c.Servers[2].Host, pool
		c.Network.AddRules(inbound, outbound)
		for name, counts := range r.WaitForResult().Renditions {
			require.Zero(t, counts.Shed+counts.Missed, "gaps in %s", name)
		}
	})
}
