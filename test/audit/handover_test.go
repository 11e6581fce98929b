package audit

import (
	"bytes"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

const (
	// handoverLinkDelay is a distance between the servers at which a handover lasts long enough to be interrupted.
	handoverLinkDelay = 8 * time.Millisecond
	// handoverOutage exceeds listingLimit, so a cluster that waits for the failed server violates it.
	handoverOutage = 12 * time.Second
)

func (i *injector) crashDrainingServer(server *localcluster.Server) {
	i.interruptHandover(server, func() { server.Kill(); i.startAfter(server, handoverOutage) })
}

func (i *injector) pauseDrainingServer(server *localcluster.Server) {
	i.interruptHandover(server, func() { i.pause(handoverOutage, server.Process) })
}

func (i *injector) crashSuccessor(server *localcluster.Server) {
	successor := i.selectOtherServer(server)
	i.failedServers = []string{successor.Name}
	i.interruptHandover(server, func() { successor.Kill(); i.startAfter(successor, handoverOutage) })
}

func (i *injector) pauseSuccessor(server *localcluster.Server) {
	successor := i.selectOtherServer(server)
	i.failedServers = []string{successor.Name}
	i.interruptHandover(server, func() { i.pause(handoverOutage, successor.Process) })
}

// cancelDrain ends a drain while the server still owns some of its shards.
func (i *injector) cancelDrain(server *localcluster.Server) {
	i.interruptHandover(server, func() {})
}

// restartAllServers begins each graceful restart as soon as the previous one is reported repaired.
func (i *injector) restartAllServers(first *localcluster.Server) {
	for offset := range i.cluster.servers {
		i.restartGracefully(i.cluster.servers[(first.Index+offset)%len(i.cluster.servers)])
		i.waitUntilRepaired()
	}
}

// interruptHandover drains server, calls interrupt once some but not all of its shards have moved, and ends the drain.
func (i *injector) interruptHandover(server *localcluster.Server, interrupt func()) {
	const minShardCount = 18
	var initialCount int
	// The weight of a server that earlier faults have made slow twice takes minutes to return.
	waitUntil(i.t, 6*time.Minute, "the server has its full weight", func() bool {
		metrics := i.cluster.sendAdmin(server.Index, http.MethodGet, "/metrics", "").body
		return bytes.Contains(metrics, []byte("\nsparecast_server_weight 1\n")) || i.countShards(server) >= minShardCount
	})
	waitUntil(i.t, 30*time.Second, "the server has its share of the shards", func() bool {
		initialCount = i.countShards(server)
		return initialCount >= minShardCount
	})
	i.setAllLinks(localcluster.Link{Delay: handoverLinkDelay})
	i.setDraining(server, http.MethodPost)
	remainingCount := initialCount
	for deadline := time.Now().Add(10 * time.Second); remainingCount >= initialCount && time.Now().Before(deadline); {
		remainingCount = i.countShards(server)
	}
	require.True(i.t, 0 < remainingCount && remainingCount < initialCount, "the handover is not in progress: %d of %d shards remain", remainingCount, initialCount)
	i.t.Logf("%.3f s: %s still owns %d of %d shards", i.getTime().Seconds(), server.Name, remainingCount, initialCount)
	interrupt()
	waitUntil(i.t, 30*time.Second, "the drain has ended", func() bool {
		return i.cluster.sendAdmin(server.Index, http.MethodDelete, getDrainPath(server), "").status == http.StatusOK
	})
	i.setAllLinks(localcluster.Link{})
}

func getDrainPath(server *localcluster.Server) string { return "/v1/servers/" + server.Name + "/drain" }

func (i *injector) setDraining(server *localcluster.Server, method string) {
	require.Equal(i.t, http.StatusOK, i.cluster.sendAdmin(server.Index, method, getDrainPath(server), "").status)
}

func (i *injector) setAllLinks(link localcluster.Link) {
	for _, server := range i.cluster.servers {
		require.NoError(i.t, i.cluster.SetServerLinks(server, link, link))
	}
}

func (i *injector) selectOtherServer(server *localcluster.Server) *localcluster.Server {
	serverCount := len(i.cluster.servers)
	return i.cluster.servers[(server.Index+1+i.random.IntN(serverCount-1))%serverCount]
}
