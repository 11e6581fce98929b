package integration

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// requestDrain repeats the request while it gets 503, as on a busy machine.
func (c *testCluster) requestDrain(through, target *localcluster.Server) (result response) {
	for result.status = http.StatusServiceUnavailable; result.status == http.StatusServiceUnavailable; {
		result = c.sendRequest(http.MethodPost, through.URL+"/v1/servers/"+target.Name+"/drain", "", "Authorization", "Bearer "+c.AdminToken)
	}
	return result
}

func TestDrainThatWouldEndTheQuorumIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 4})
	servers := c.GetServers()
	servers[2].Kill()
	c.waitUntil("the member is known to be down", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		return err == nil && status.HasQuorum && status.Metadata.Members[2].Role == "learner"
	})
	c.waitUntil("the drain is refused for the quorum", func() bool {
		result := c.requestDrain(servers[0], servers[0])
		require.Equal(t, http.StatusConflict, result.status, result.body)
		return strings.Contains(result.body, "would end the metadata quorum")
	})
	c.waitUntil("a client may drain", func() bool { return c.requestDrain(servers[0], servers[3]).status == http.StatusOK })
}

func TestAtMostOneOfSimultaneousDrainsIsAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers := c.GetServers()
	for acceptedRoundCount := 0; acceptedRoundCount < 3; {
		var requests sync.WaitGroup
		statuses := make([]int, len(servers))
		for index, server := range servers {
			requests.Go(func() { statuses[index] = c.requestDrain(server, server).status })
		}
		requests.Wait()
		slices.Sort(statuses)
		require.Equal(t, []int{http.StatusConflict, http.StatusConflict}, statuses[1:])
		if statuses[0] == http.StatusOK { // None is while a server is slow.
			acceptedRoundCount++
		}
		for _, server := range servers {
			c.waitUntil("the drain has ended", func() bool { return c.Admin.ResumeServer(t.Context(), server.Name) == nil })
		}
		c.waitUntilReady()
	}
}

func TestMetadataOnlyMembersDrainOneAtATimeAndReportOnlyEtcd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 4}, func(configuration *config.Config) {
		configuration.MetadataOnly = configuration.Name <= "server-2"
	})
	servers := c.GetServers()
	metrics := c.fetchURL(servers[0].URL + "/metrics").body
	require.Contains(t, metrics, "\nsparecast_metadata_configured_members 3\n")
	require.Contains(t, metrics, "\nsparecast_has_quorum ")
	require.NotContains(t, metrics, "sparecast_cluster_")
	require.NotContains(t, metrics, "sparecast_shards_unowned")
	require.Contains(t, c.fetchURL(servers[0].URL+"/v1/channels", "Authorization", "Bearer "+c.AdminToken).body, "metadata_only")

	c.waitUntil("the drain is accepted", func() bool { return c.requestDrain(servers[3], servers[0]).status == http.StatusOK })
	c.runCommand("server", "drain", servers[0].Name)
	require.False(t, servers[0].IsReady(t.Context()))
	require.Equal(t, http.StatusConflict, c.requestDrain(servers[3], servers[1]).status)
	c.runCommand("server", "resume", servers[0].Name)
	c.waitUntilReady()
}

// The other members poll the moved one at its old address until their own restart, which begins with a drain.
func TestMovedMemberCountsForTheQuorumOfADrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	moved, other := c.GetServers()[0], c.GetServers()[1]
	moved.Kill()
	require.NoError(t, moved.Wipe())
	text, err := os.ReadFile(moved.ConfigPath)
	require.NoError(t, err)
	address := moved.Config.Listen.Peer
	text = bytes.ReplaceAll(text, []byte(address), []byte(strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)))
	require.NoError(t, os.WriteFile(moved.ConfigPath, text, 0o600))
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitUntilReady(t.Context()))
	c.waitUntil("the drain is accepted", func() bool { return c.requestDrain(other, other).status == http.StatusOK })
	c.waitUntil("the status lets the drain command return", func() bool { return c.fetchMetadataStatus(other).CheckStop(other.Name, nil) == nil })
}

func (c *testCluster) fetchMetadataStatus(through *localcluster.Server) admin.MetadataStatus {
	var status admin.Status
	c.waitUntil("the status is served", func() bool {
		result := c.sendRequest(http.MethodGet, through.URL+"/v1/status", "", "Authorization", "Bearer "+c.AdminToken)
		return result.status == http.StatusOK && json.Unmarshal([]byte(result.body), &status) == nil
	})
	return status.Metadata
}

func TestDrainOfTheMemberBetweenTwoSeparatedOnesIsRefused(t *testing.T) {
	t.Parallel()
	// With localhost, each member's advertise.peer_url differs from its entry in members.
	for _, host := range []string{"127.0.0.1", "localhost"} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			requireRefusalBesideACutLink(t, startCluster(t, localcluster.Options{Partitionable: true}, func(configuration *config.Config) {
				configuration.Advertise.PeerURL = strings.Replace(configuration.Advertise.PeerURL, "127.0.0.1", host, 1)
			}))
		})
	}
}

func requireRefusalBesideACutLink(t *testing.T, c *testCluster) {
	servers := c.GetServers()
	var leaderIndex int
	c.waitUntil("a member leads", func() bool {
		leaderIndex = slices.IndexFunc(c.fetchMetadataStatus(servers[0]).Members, func(m admin.MemberStatus) bool { return m.Role == admin.EtcdLeader })
		return leaderIndex >= 0
	})
	first, second := servers[(leaderIndex+1)%3], servers[(leaderIndex+2)%3]
	for from, to := range map[*localcluster.Server]*localcluster.Server{first: second, second: first} {
		require.NoError(t, c.SetLink(from, to, localcluster.Link{IsBlocked: true}))
		c.waitUntil("the poll over the link fails", func() bool { return c.fetchMetadataStatus(from).Members[to.Index].State == "unreachable" })
	}
	for _, through := range servers {
		result := c.requestDrain(through, servers[leaderIndex])
		require.Equal(t, http.StatusConflict, result.status, result.body)
	}
}
