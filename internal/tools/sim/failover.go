package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

const (
	// takeoverDelay is the time from a server's failure until others own its shards.
	takeoverDelay = 1500 * time.Millisecond
	// serverSilenceTimeout is the time after which a worker leaves a server that does not answer.
	serverSilenceTimeout = 1500 * time.Millisecond
	// maxReconnectDelay spreads the reconnects of a failed server's workers.
	maxReconnectDelay = 250 * time.Millisecond
	// A returned server receives one shard per shardReturnInterval, beginning after shardReturnDelay.
	shardReturnDelay    = 8 * time.Second
	shardReturnInterval = 400 * time.Millisecond
)

func (s *simulation) startServers() {
	for index := range s.ServerCount {
		s.partitions = append(s.partitions, newPartition(s.plan.Seed, index+1))
		s.partitions[index].cpu.coreCount = s.model.ServerCores
		s.servers = append(s.servers, s.startServer(cluster.ServerID(index+1)))
	}
	s.partitions[0].slowdown = s.model.ServerSlowdown
	for shard := range s.owners {
		s.owners[shard] = s.servers[shard%len(s.servers)]
	}
	s.controllerServer = s.servers[0]
	for _, event := range s.plan.ServerEvents {
		s.barrier.scheduleAt(event.At, func() { s.failServer(event) })
	}
}

func (s *simulation) listRunningServers() []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return !v.isRunning })
}

// failServer models every fault as the loss of the server's soft state. The faults differ in how
// soon its workers and its peers notice. Load is nearly even, so every target is a random server.
func (s *simulation) failServer(event scenario.ServerEvent) {
	running := s.listRunningServers()
	if len(running) < 2 {
		return
	}
	failed := running[int(event.Draw)%len(running)]
	failed.isRunning = false
	s.accumulator.Record(history.ServerFault{Action: string(event.Action), Time: event.At})
	workerDelay, peerDelay := time.Duration(0), takeoverDelay
	switch event.Action {
	case scenario.ActionPause, scenario.ActionPartition:
		workerDelay = serverSilenceTimeout
	case scenario.ActionRestart:
		peerDelay = 2 * s.model.CommitInterval
		failed.reportDrain()
	}
	for _, c := range s.connections {
		if w := c.worker; c.server == failed && w.connection == c {
			w.scheduleAtBarrier(s.barrier.now+workerDelay+s.barrier.drawOffset(maxReconnectDelay), func() {
				if w.connection == c {
					w.connect(nil)
					w.repeatSlices()
				}
			})
		}
	}
	s.barrier.scheduleAt(s.barrier.now+peerDelay, func() { s.takeOver(failed, event.Action != scenario.ActionRestart) })
	s.barrier.scheduleAt(s.barrier.now+event.Duration, func() {
		returned := s.startServer(failed.id)
		s.servers[failed.id-1] = returned
		s.barrier.scheduleAt(s.barrier.now+shardReturnDelay, func() { s.returnShard(returned) })
	})
}

func (s *simulation) takeOver(failed *server, isFailover bool) {
	running := s.listRunningServers()
	s.controllerServer = slices.MinFunc(running, func(a, b *server) int { return cmp.Compare(a.startedAt, b.startedAt) })
	for shard, owner := range s.owners {
		if owner == failed {
			s.moveShard(shard, slices.MinFunc(running, s.compareShardCounts), isFailover)
		}
	}
}

func (s *simulation) returnShard(returned *server) {
	if !returned.isRunning {
		return
	}
	if donor := slices.MaxFunc(s.listRunningServers(), s.compareShardCounts); s.compareShardCounts(donor, returned) > 1 {
		s.moveShard(slices.Index(s.owners[:], donor), returned, false)
		s.barrier.scheduleAt(s.barrier.now+shardReturnInterval, func() { s.returnShard(returned) })
	}
}

// compareShardCounts returns how many more shards a has than b.
func (s *simulation) compareShardCounts(a, b *server) (difference int) {
	for _, owner := range s.owners {
		if owner == a {
			difference++
		}
		if owner == b {
			difference--
		}
	}
	return difference
}

// moveShard leaves the shard's jobs with the previous owner's scheduler, whose attempts may still win.
func (s *simulation) moveShard(shard int, destination *server, isFailover bool) {
	previous := s.owners[shard]
	s.owners[shard] = destination
	for _, c := range s.channels {
		if c.id.GetShard(shardCount) == shard {
			previous.tracker.ReleaseChannel(c.id)
			if c.hasParts() && !previous.tracker.GetScheduler().IsSole {
				previous.dropFeeds(c)
			}
			c.recoverJobs(isFailover, previous.isRunning)
			if isFailover { // The failed server had as many publishers as channels.
				destination.runOnCPU(nil, s.Parameters.CPU.Connection, func() {})
			}
		}
	}
}
