package virtual

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

// stallMetadata makes etcd unreachable for all servers, and leaves their probes alone.
func stallMetadata(c *Cluster, duration time.Duration) {
	for _, s := range c.Servers {
		time.AfterFunc(duration, MetadataPartition.Inject(c, s))
	}
}

func TestLateEtcdCostsNoShardAndNoWorker(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: 40 * time.Second})
		time.Sleep(20 * time.Second)
		listChanges := func() (lines []string) {
			for _, s := range c.Servers {
				_, metrics := c.FetchURL(s.URL+"/metrics", time.Second)
				lines = append(lines, regexp.MustCompile(`(?m)^sparecast_shard_claims_total .*|^sparecast_worker_sessions_ended_total.*released.*`).FindAllString(metrics, -1)...)
			}
			return lines
		}
		before := listChanges()
		require.NotEmpty(t, before)
		stallMetadata(c, 5*time.Second)
		requireUnready(t, c, 8*time.Second)
		require.Equal(t, before, listChanges())
	})
}

func TestServersGiveUpTheQuorumOnceEtcdStaysLate(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		stallMetadata(c, 12*time.Second)
		time.Sleep(10200 * time.Millisecond)
		requireUnready(t, c, time.Second, "s1", "s2", "s3")
		c.WaitUntilRepaired()
	})
}

// The two servers hear each other, but no majority of the members.
func TestMinorityGivesUpTheQuorumWithoutTheLatenessTimeout(t *testing.T) {
	t.Parallel()
	Test(t, Options{ServerCount: 5}, func(t *testing.T, c *Cluster) {
		for _, inside := range c.Servers[3:] {
			for _, outside := range c.Servers[:3] {
				c.Network.AddRules(nettest.Rule{From: inside.Host, To: outside.Host, LossShare: 1}, nettest.Rule{From: outside.Host, To: inside.Host, LossShare: 1})
			}
		}
		time.Sleep(2600 * time.Millisecond)
		for _, s := range c.Servers[3:] {
			_, metrics := c.FetchURL(s.URL+"/metrics", time.Second)
			require.Contains(t, metrics, "\nsparecast_has_quorum 0\n")
		}
	})
}

// A publisher's timeout alone would take 1 s.
func TestHedgeFollowsTheVerdictOnASilentServer(t *testing.T) {
	for _, fault := range []Fault{Pause, PeerPartition, PowerLoss} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				index := 0
				if c.FindLeader() == c.Servers[0] {
					index = 1
				}
				p, _ := startPublisher(t, c, "news", index)
				fault.Inject(c, c.Servers[index])
				start := time.Now()
				_, err := p.Publish(t.Context(), opaqueSegment)
				require.NoError(t, err)
				require.Less(t, time.Since(start), 900*time.Millisecond)
			})
		})
	}
}
