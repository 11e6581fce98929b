package virtual

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

func listUnready(c *Cluster) (names []string) {
	for _, s := range c.Servers {
		if !c.IsReady(s) {
			names = append(names, s.Name)
		}
	}
	return names
}

// requireUnready checks for duration that exactly the expected servers fail /readyz.
func requireUnready(t *testing.T, c *Cluster, duration time.Duration, expected ...string) {
	t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(pollInterval) {
		require.Equal(t, expected, listUnready(c))
	}
}

// impairPeerLinks applies rule to what the given servers send to other servers.
func impairPeerLinks(c *Cluster, rule nettest.Rule, servers ...*Server) (revert func()) {
	var rules []nettest.Rule
	for _, s := range servers {
		for _, other := range c.Servers {
			rule.From, rule.To = s.Host, other.Host
			rules = append(rules, rule)
		}
	}
	return c.Network.AddRules(rules...)
}

func TestOnlyTheFaultyServerIsDrained(t *testing.T) {
	for name, test := range map[string]struct {
		rule          nettest.Rule
		detectionTime time.Duration
	}{
		"delay":     {nettest.Rule{Delay: 200 * time.Millisecond}, time.Second},
		"loss":      {nettest.Rule{LossShare: 0.3}, 3 * time.Second},
		"partition": {blocked, time.Second},
	} {
		for _, serverCount := range []int{3, 9} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				Test(t, Options{ServerCount: serverCount}, func(t *testing.T, c *Cluster) {
					faulty := c.FindLeader()
					revert := impairPeerLinks(c, test.rule, faulty)
					time.Sleep(test.detectionTime)
					require.NotEqual(t, faulty, c.FindLeader())
					requireUnready(t, c, 5*time.Second, faulty.Name)
					revert()
					c.WaitUntilRepaired()
				})
			})
		}
	}
}

func TestNextFaultIsDetectedRightAfterARepair(t *testing.T) {
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, s := range c.Servers {
			revert := impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, s)
			time.Sleep(time.Second)
			requireUnready(t, c, time.Second, s.Name)
			revert()
			c.WaitUntilRepaired()
		}
	})
}

// One lost packet makes a probe late, and its link is then not clean for a while.
func TestSlowLeaderIsDetectedAfterALateProbeBetweenTheOthers(t *testing.T) {
	Test(t, Options{Seed: *firstSeed}, func(_ *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 55 * time.Second})
		time.Sleep(20 * time.Second)
		leader := c.FindLeader()
		others := slices.DeleteFunc(slices.Clone(c.Servers), func(s *Server) bool { return s == leader })
		revert := c.Network.AddRules(nettest.Rule{From: others[0].Host, To: others[1].Host, Delay: 200 * time.Millisecond})
		time.Sleep(60 * time.Millisecond)
		revert()
		time.Sleep(time.Second)
		r.RunFault(PeerDelay, leader, 20*time.Second)
		r.RequirePromises()
	})
}

func TestSlowServerReturnsWhenAnotherFails(t *testing.T) {
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, c.Servers[0])
		time.Sleep(time.Second)
		requireUnready(t, c, time.Second, "s1")
		c.Servers[1].Kill()
		time.Sleep(3 * time.Second)
		requireUnready(t, c, 10*time.Second, "s2")
	})
}

func TestServerOutlivesMostOfItsNeighbors(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 7}, func(t *testing.T, c *Cluster) {
		c.Servers[4].Stop()
		c.Servers[5].Stop()
		time.Sleep(5 * time.Second)
		c.Servers[2].Kill()
		time.Sleep(time.Second)
		requireUnready(t, c, 5*time.Second, "s3", "s5", "s6")
	})
}

func TestSlowServerIsDetectedBesideStoppedOnes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		serverCount int
		slow        string
		stopped     []string
	}{{5, "s3", []string{"s4", "s5"}}, {8, "s6", []string{"s4", "s5", "s7", "s8"}}} {
		t.Run(fmt.Sprint(test.serverCount, " servers"), func(t *testing.T) {
			Test(t, Options{ServerCount: test.serverCount}, func(t *testing.T, c *Cluster) {
				for _, name := range test.stopped {
					c.FindServer(name).Stop()
					time.Sleep(2 * time.Second)
				}
				requireUnready(t, c, 2*time.Second, test.stopped...)
				impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, c.FindServer(test.slow))
				time.Sleep(time.Second)
				requireUnready(t, c, 3*time.Second, slices.Sorted(slices.Values(append(test.stopped, test.slow)))...)
			})
		})
	}
}

func TestServersThatBecomeSlowTogetherNeverDrain(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		Test(t, Options{ServerCount: serverCount}, func(t *testing.T, c *Cluster) {
			for index, s := range c.Servers {
				impairPeerLinks(c, nettest.Rule{Delay: time.Duration(100+20*index) * time.Millisecond}, s)
			}
			requireUnready(t, c, 15*time.Second)
		})
	}
}

func TestOneBadLinkDrainsNeitherEnd(t *testing.T) {
	Test(t, Options{ServerCount: 5}, func(t *testing.T, c *Cluster) {
		c.Network.AddRules(nettest.Rule{From: c.Servers[3].Host, To: c.Servers[4].Host, LossShare: 1})
		requireUnready(t, c, 10*time.Second)
	})
}

func TestShortStallDrainsNoServer(t *testing.T) {
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for range 10 {
			revert := Pause.Inject(c, c.Servers[0])
			time.Sleep(300 * time.Millisecond)
			revert()
			requireUnready(t, c, 2500*time.Millisecond)
		}
	})
}

func TestSlowServerResetsOnlyViewers(t *testing.T) {
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		sendRequest := func(path string) net.Conn {
			conn, err := c.Clients.DialContext(t.Context(), "tcp", "s1:80")
			require.NoError(t, err)
			require.NoError(t, conn.SetDeadline(time.Now().Add(2*time.Second)))
			_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: s1\r\n\r\n", path)
			require.NoError(t, err)
			return conn
		}
		viewer, other := sendRequest("/hls/unknown/master.m3u8"), sendRequest("/healthz")
		reused := sendRequest("/hls/unknown/master.m3u8")
		_, err := fmt.Fprintf(reused, "PUT /v1/viewers HTTP/1.1\r\nHost: s1\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{", adminToken)
		require.NoError(t, err)
		Delay.Inject(c, c.Servers[0])
		_, err = io.ReadAll(viewer)
		require.ErrorIs(t, err, syscall.ECONNRESET)
		for _, conn := range []net.Conn{other, reused} {
			require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
			_, err = io.ReadAll(conn)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	})
}

// The server's links are slow exactly while it owns shards, as if they were too narrow for its load.
// See journal/bugs/slow-server-returns.md.
func TestServerThatIsSlowUnderLoadReturnsLessAndLessOften(t *testing.T) {
	t.Parallel()
	// An absence that doubles from 2 s allows 5 returns within duration.
	const duration, maxReturnCount = 150 * time.Second, 5
	Test(t, Options{ServerCount: 4}, func(t *testing.T, c *Cluster) {
		slow, returnCount := c.Servers[3], -1
		c.WaitUntil("the server owns shards", func() bool { return countShards(c, slow) > 0 })
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(pollInterval) {
			if countShards(c, slow) > 0 {
				returnCount++
				revert := impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, slow)
				c.WaitUntil("the server is unready and has no shards", func() bool { return !c.IsReady(slow) && countShards(c, slow) == 0 })
				revert()
			}
		}
		require.LessOrEqual(t, returnCount, maxReturnCount, "the server took shards back %d times in %v", returnCount, duration)
	})
}
