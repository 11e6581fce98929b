package virtual

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

func countShards(c *Cluster, s *Server) int {
	servers := c.GetStatus().Servers
	return servers[slices.IndexFunc(servers, func(status admin.ServerStatus) bool { return status.Name == s.Name })].ShardCount
}

// Of seven servers, those at a distance of three are not neighbors.
func TestServersReachEachOtherAroundAFailedLink(t *testing.T) {
	for serverCount, distance := range map[int]int{3: 1, 7: 3} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{ServerCount: serverCount}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 50 * time.Second, ChannelCount: 20, WorkerCount: 3, SlotsPerWorker: 30})
				index := slices.Index(c.Servers, c.FindLeader()) + 1
				first, other := c.Servers[index%serverCount], c.Servers[(index+distance)%serverCount]
				recordRecovery := r.RecordFault(first.URL, "failed link")
				revert := c.Network.AddRules(nettest.Rule{From: first.Host, To: other.Host, LossShare: 1}, nettest.Rule{From: other.Host, To: first.Host, LossShare: 1})
				time.Sleep(12 * time.Second)
				missedCount := c.GetStatus().Renditions[0].Missed
				page, err := c.Admin.ListChannels(t.Context(), admin.ChannelQuery{})
				require.NoError(t, err)
				for _, channel := range page.Channels {
					for _, s := range []*Server{first, other} {
						status, text := c.FetchURL(s.URL+"/hls/"+channel.Name+"/source/index.m3u8", time.Second)
						require.Equal(t, http.StatusOK, status, text)
					}
				}
				requireUnready(t, c, 10*time.Second)
				revert()
				recordRecovery()
				time.Sleep(10 * time.Second)
				require.Equal(t, missedCount, c.GetStatus().Renditions[0].Missed)
				require.NoError(t, r.WaitForResult().Err())
				c.WaitUntilRepaired()
			})
		})
	}
}

func TestDistantServersNoticeAFailedLinkAtItsFirstUse(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 7}, func(t *testing.T, c *Cluster) {
		const channelCount = 120 // So that every server owns some.
		for index := range channelCount {
			createChannel(c, fmt.Sprint("c", index))
		}
		first, other := c.Servers[3], c.Servers[6]
		requireOwnersAnswer := func() {
			for index := range channelCount {
				for _, s := range []*Server{first, other} {
					status, text := c.FetchURL(fmt.Sprint(s.URL, "/hls/c", index, "/source/index.m3u8"), 100*time.Millisecond)
					require.Equal(t, http.StatusNotFound, status, text)
				}
			}
		}
		requireOwnersAnswer()
		c.Network.AddRules(nettest.Rule{From: first.Host, To: other.Host, LossShare: 1})
		for index := range channelCount {
			for _, s := range []*Server{first, other} {
				go c.FetchURL(fmt.Sprint(s.URL, "/hls/c", index, "/source/index.m3u8"), time.Second)
			}
		}
		time.Sleep(1500 * time.Millisecond)
		requireOwnersAnswer()
		require.Empty(t, listUnready(c))
	})
}

func TestSlowServerLosesItsShardsWhileAnotherDrains(t *testing.T) {
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 40 * time.Second})
		draining, slow := c.Servers[0], c.Servers[1]
		endDrain := Drain.Inject(c, draining)
		time.Sleep(5 * time.Second)
		recordRecovery := r.RecordFault(slow.URL, "delay")
		revert := impairPeerLinks(c, nettest.Rule{Delay: 200 * time.Millisecond}, slow)
		time.Sleep(1500 * time.Millisecond)
		require.Zero(t, countShards(c, slow))
		time.Sleep(10 * time.Second)
		revert()
		recordRecovery()
		endDrain()
		r.RequirePromises()
	})
}

// blockDials drops the SYN packets that isBlocked selects, and starts broadcasts that need new connections.
func blockDials(c *Cluster, isBlocked func(from, to *Server) bool) (revert func()) {
	time.Sleep(5 * time.Second)
	var rules []nettest.Rule
	for _, from := range c.Servers {
		for _, to := range c.Servers {
			rules = append(rules, nettest.Rule{From: from.Host, To: to.Host, BlocksDials: isBlocked(from, to)})
		}
	}
	revert = c.Network.AddRules(rules...)
	for index := range 30 {
		name := fmt.Sprint("channel-", index)
		startStream(c, c.Servers[index%2], name, createChannel(c, name), 3)
	}
	return revert
}

func TestServerThatAcceptsNoNewConnectionIsDrained(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		revert := blockDials(c, func(_, to *Server) bool { return to == c.Servers[1] })
		time.Sleep(14 * time.Second)
		requireUnready(t, c, 5*time.Second, c.Servers[1].Name)
		revert()
		c.WaitUntilRepaired()
	})
}

func TestBlockedDialsOfAllServersDrainNone(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		defer blockDials(c, func(_, _ *Server) bool { return true })()
		requireUnready(t, c, 20*time.Second)
	})
}

func TestServerThatOpensNoNewConnectionServesAllChannelsOrNone(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		faulty := c.Servers[1]
		defer blockDials(c, func(from, _ *Server) bool { return from == faulty })()
		time.Sleep(14 * time.Second)
		for index := range 30 {
			status, _ := c.FetchURL(fmt.Sprint(faulty.URL, "/hls/channel-", index, "/source/index.m3u8"), time.Second)
			require.True(t, status == http.StatusOK || !c.IsReady(faulty), "a ready server fails a live playlist")
		}
	})
}

func TestSlowServerLosesItsShardsWithinAboutHalfASecond(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		time.Sleep(5 * time.Second)
		followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *Server) bool { return s == c.FindLeader() })
		c.Network.AddRules(nettest.Rule{From: followers[0].Host, Delay: 160 * time.Millisecond})
		time.Sleep(800 * time.Millisecond)
		_, metrics := c.FetchURL(followers[1].URL+"/metrics", time.Second)
		require.Contains(t, metrics, fmt.Sprintf("\nsparecast_shards_owned %d\n", followers[1].Config.ShardCount/2))
	})
}
