package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

type faultKind struct {
	name   string
	scope  scope
	inject func(i *injector, target *localcluster.Server)
}

var faultKinds = []faultKind{
	{"crash", scopeServerFailure, func(i *injector, s *localcluster.Server) { s.Kill(); i.startAfter(s, 6*time.Second) }},
	{"quick-restart", scopeServerFailure, func(i *injector, s *localcluster.Server) { s.Kill(); i.startAfter(s, 0) }},
	{"short-pause", scopeServerFailure, func(i *injector, s *localcluster.Server) { i.pause(1300*time.Millisecond, s.Process) }},
	{"long-pause", scopeServerFailure, func(i *injector, s *localcluster.Server) { i.pause(35*time.Second, s.Process) }},
	{"partition", scopeServerFailure, func(i *injector, s *localcluster.Server) { i.partition(s, true, true) }},
	{"inbound-partition", scopeServerFailure, func(i *injector, s *localcluster.Server) { i.partition(s, true, false) }},
	{"outbound-partition", scopeServerFailure, func(i *injector, s *localcluster.Server) { i.partition(s, false, true) }},
	{"slow-link", scopeServerFailure, (*injector).delayLinks},
	{"empty-disk", scopeServerFailure, (*injector).replaceDisksInTurn},
	{"old-disk", scopeServerFailure, (*injector).restoreOldDisk},
	{"graceful-restart", scopeServer, (*injector).restartGracefully},
	{"rolling-restart", scopeServer, (*injector).restartAllServers},
	{"canceled-drain", scopeServer, (*injector).cancelDrain},
	{"crash-while-draining", scopeServerFailure, (*injector).crashDrainingServer},
	{"pause-while-draining", scopeServerFailure, (*injector).pauseDrainingServer},
	{"successor-crash", scopeServerFailure, (*injector).crashSuccessor},
	{"successor-pause", scopeServerFailure, (*injector).pauseSuccessor},
	{"cluster-crash", scopeCluster, (*injector).crashCluster},
	{"restart-beside-dead-member", scopeCluster, (*injector).restartBesideDeadMember},
	{"abusive-channels", scopeChannels, (*injector).abuseIngest},
	{"worker-loss", scopeWorkers, (*injector).loseWorkers},
	{"worker-loss-in-rebalancing", scopeWorkers, (*injector).loseWorkersDuringRebalancing},
}

type clusterStatus struct {
	Controller string
	ShardCount int `json:"shard_count"`
	Servers    []serverStatus
}

type serverStatus struct {
	Name            string
	Live            bool
	EtcdRole        string `json:"etcd_role"`
	Shards          []int
	WorkerCount     int `json:"worker_count"`
	UnderReplicated int `json:"under_replicated"`
}

// injector injects one fault at a time, each as soon as the cluster reports the previous one repaired.
type injector struct {
	*traffic
	t      *testing.T
	random *rand.Rand
	// failedServers are those of the current fault: its target, unless the fault selects others.
	failedServers []string
}

func (i *injector) injectFault(kind faultKind) fault {
	target := i.selectTarget(i.waitUntilRepaired())
	start := i.getTime()
	i.failedServers = []string{target.Name}
	kind.inject(i, target)
	i.waitUntilRepaired()
	result := fault{interval{start, i.getTime()}, kind.name, kind.scope, i.failedServers}
	if kind.scope > scopeWorkers {
		result.Name += " (" + target.Name + ")"
	}
	i.t.Logf("%v: %s", result.interval, result.Name)
	return result
}

// selectTarget returns the etcd leader, the controller or the owner of the most shards, unless -audit.delegate is set.
// With video it returns the delegate too, because that holds the slices.
func (i *injector) selectTarget(status clusterStatus) *localcluster.Server {
	name, role, maxShardCount := status.Controller, i.random.IntN(3), 0
	for _, s := range status.Servers {
		if role == 1 && s.EtcdRole == "leader" || role == 2 && len(s.Shards) > maxShardCount {
			name, maxShardCount = s.Name, len(s.Shards)
		}
	}
	if *targetsDelegate || i.cluster.encoder == "ffmpeg" {
		delegate := slices.MaxFunc(status.Servers, func(a, b serverStatus) int { return a.WorkerCount - b.WorkerCount })
		i.t.Logf("%s has %d of %d workers", delegate.Name, delegate.WorkerCount, len(i.cluster.GetWorkers()))
		name = delegate.Name
	}
	return i.cluster.servers[slices.IndexFunc(i.cluster.servers, func(s *localcluster.Server) bool { return s.Name == name })]
}

// waitUntilRepaired uses the signals that the documents give an operator: /readyz and /v1/status.
func (i *injector) waitUntilRepaired() (status clusterStatus) {
	defer func() {
		if i.t.Failed() {
			i.t.Logf("the last status was %+v", status)
		}
	}()
	waitUntil(i.t, time.Minute, "all servers are ready and have two copies of everything", func() bool {
		for index, server := range i.cluster.servers {
			_, result := i.sendTo(i.cluster.client, index, request{url: "/v1/status", token: i.cluster.AdminToken, timeout: 3 * time.Second})
			status = decodeJSON[clusterStatus](result)
			if result.status != http.StatusOK || status.Controller == "" || !server.IsReady(i.ctx) {
				return false
			}
			for _, s := range status.Servers {
				if !s.Live || s.UnderReplicated > 0 {
					return false
				}
			}
		}
		return true
	})
	return status
}

func (i *injector) startAfter(server *localcluster.Server, delay time.Duration) {
	time.Sleep(delay)
	require.NoError(i.t, server.Start())
}

func (i *injector) pause(duration time.Duration, processes ...*localcluster.Process) {
	for _, process := range processes {
		require.NoError(i.t, process.Pause())
	}
	time.Sleep(duration)
	for _, process := range processes {
		require.NoError(i.t, process.Resume())
	}
}

// partition leaves the server reachable for clients.
func (i *injector) partition(server *localcluster.Server, isInboundBlocked, isOutboundBlocked bool) {
	require.NoError(i.t, i.cluster.SetServerLinks(server, localcluster.Link{IsBlocked: isInboundBlocked}, localcluster.Link{IsBlocked: isOutboundBlocked}))
	time.Sleep(10 * time.Second)
	require.NoError(i.t, i.cluster.Heal(server))
}

// delayLinks makes the server too slow to be useful, but hardly slow enough to count as failed.
func (i *injector) delayLinks(server *localcluster.Server) {
	slow := localcluster.Link{Delay: *linkDelay}
	require.NoError(i.t, i.cluster.SetServerLinks(server, slow, slow))
	time.Sleep(10 * time.Second)
	require.NoError(i.t, i.cluster.Heal(server))
}

// replaceDisksInTurn empties two disks, the second as soon as the first is reported repaired.
func (i *injector) replaceDisksInTurn(first *localcluster.Server) {
	second := i.cluster.servers[(first.Index+1)%len(i.cluster.servers)]
	i.failedServers = []string{first.Name, second.Name}
	for _, server := range []*localcluster.Server{first, second} {
		require.NoError(i.t, server.Wipe())
		i.startAfter(server, 0)
		i.waitUntilRepaired()
	}
}

func (i *injector) restoreOldDisk(server *localcluster.Server) {
	dataDirectory := server.Config.DataDirectory
	require.NoError(i.t, server.Pause())
	testenv.RunProgram(i.t, "cp", "-a", dataDirectory, dataDirectory+".old")
	require.NoError(i.t, server.Resume())
	time.Sleep(10 * time.Second)
	require.NoError(i.t, server.Wipe())
	require.NoError(i.t, os.Rename(dataDirectory+".old", dataDirectory))
	i.startAfter(server, 0)
}

func (i *injector) restartGracefully(server *localcluster.Server) {
	ctx, cancel := context.WithTimeout(i.ctx, 30*time.Second)
	defer cancel()
	require.NoError(i.t, server.Stop(ctx))
	i.startAfter(server, 0)
}

// crashCluster stops all servers at one instant and empties one disk. That leaves no cache and no
// time for a repair, so a segment survives only if two servers had stored it.
func (i *injector) crashCluster(target *localcluster.Server) {
	for _, server := range i.cluster.servers {
		require.NoError(i.t, server.Pause())
	}
	for _, server := range i.cluster.servers {
		server.Kill()
	}
	require.NoError(i.t, target.Wipe())
	for _, server := range i.cluster.servers {
		i.startAfter(server, 0)
	}
}

// restartBesideDeadMember crashes the other two servers once the target has lost its vote. They must resume without it.
func (i *injector) restartBesideDeadMember(dead *localcluster.Server) {
	const demotionTime, resumeLimit = 6 * time.Second, 15 * time.Second
	dead.Kill()
	time.Sleep(demotionTime)
	survivors := slices.DeleteFunc(slices.Clone(i.cluster.servers), func(s *localcluster.Server) bool { return s == dead })
	for _, server := range survivors {
		server.Kill()
	}
	for _, server := range survivors {
		i.startAfter(server, 0)
	}
	start := time.Now()
	waitUntil(i.t, resumeLimit, "the survivors are ready", func() bool { return survivors[0].IsReady(i.ctx) && survivors[1].IsReady(i.ctx) })
	i.t.Logf("the survivors were ready after %v", time.Since(start).Round(time.Millisecond))
	i.startAfter(dead, 0)
}

// abuseIngest adds channels that the history omits: two that publish as fast as the servers allow, and one with 400 stalled uploads of 3 MB.
func (i *injector) abuseIngest(target *localcluster.Server) {
	ctx, cancel := context.WithTimeout(i.ctx, 10*time.Second)
	defer cancel()
	var publishers sync.WaitGroup
	for range 2 {
		name := fmt.Sprint("fast-", rand.Int())
		key := i.cluster.createChannel(i.t, name)
		publishers.Go(func() {
			for index := 0; sleep(ctx, 5*time.Millisecond); {
				if isSuccess(i.cluster.putSegment(index%3, key, fmt.Sprintf("%s/b/%d", name, index), fmt.Sprint(name, index)).status) {
					index++
				}
			}
			i.cluster.sendAdmin(0, http.MethodDelete, "/v1/channels/"+name, "")
		})
	}
	name := fmt.Sprint("slow-", rand.Int())
	header := formatHeader("PUT /v1/ingest/"+name+"/b/0"+opaqueQuery, i.cluster.createChannel(i.t, name), 3_000_000)
	for range 400 {
		defer i.cluster.dial(i.t, target.Config.Listen.HTTP, true, header+"x").Close()
	}
	publishers.Wait()
}

// loseWorkers leaves three workers. Of the others, three crash and the rest wake up with expired jobs.
func (i *injector) loseWorkers(*localcluster.Server) {
	workers := i.cluster.GetWorkers()
	require.Greater(i.t, len(workers), 6, "-audit.workers is too small for a loss of workers")
	for _, worker := range workers[3:6] {
		worker.Kill()
	}
	i.pause(30*time.Second, workers[6:]...)
	for _, worker := range workers[3:6] {
		require.NoError(i.t, worker.Start())
	}
}

// loseWorkersDuringRebalancing drains a server and ends the drain. The workers are lost once the
// server has taken back its first shards, so that the others move while jobs miss their deadlines.
func (i *injector) loseWorkersDuringRebalancing(server *localcluster.Server) {
	const minMovedCount = 10
	i.setDraining(server, http.MethodPost)
	waitUntil(i.t, 10*time.Second, "the drained server has no shard", func() bool { return i.countShards(server) == 0 })
	time.Sleep(listingLimit)
	i.setDraining(server, http.MethodDelete)
	var countBeforeLoss int
	waitUntil(i.t, 20*time.Second, "rebalancing has begun", func() bool {
		countBeforeLoss = i.countShards(server)
		return countBeforeLoss > 1
	})
	countAfterLoss := make(chan int, 1)
	time.AfterFunc(listingLimit, func() { countAfterLoss <- i.countShards(server) })
	i.loseWorkers(server)
	require.GreaterOrEqual(i.t, <-countAfterLoss-countBeforeLoss, minMovedCount, "shards that moved within %v of the loss", listingLimit)
}

// countShards returns -1 if the server does not answer.
func (i *injector) countShards(server *localcluster.Server) int {
	for _, s := range i.cluster.getStatus(server.Index).Servers {
		if s.Name == server.Name {
			return len(s.Shards)
		}
	}
	return -1
}
