package etcd

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	slowSyncLatency  = timing.Poll
	successorTimeout = timing.Heartbeat // A slower member does not succeed the leader.
	// The followers of a slow leader campaign turnTickCount apart, each once per roundTickCount.
	turnTickCount  = int(timing.Heartbeat / timing.Tick)
	roundTickCount = int(timing.Failure / timing.Tick)
)

func (s *supervisor) isSlow(id memberID) bool {
	return s.options.IsSlow != nil && s.options.IsSlow(id.getServerID())
}

// deposeSlowLeader starts an election when the leader's server is slow or silent. Raft would keep a
// leader as long as some of its heartbeats arrive, and a transfer would have to cross its links.
func (s *supervisor) deposeSlowLeader(i *instance) {
	var leader memberID // The last one, so that the next member takes its turn after a lost election.
	tickCount := 0
	monotonic.Repeat(i.ctx, timing.Tick, func() {
		if current := memberID(i.server.Lead()); current != 0 {
			leader = current
		}
		if leader == i.id || !i.isCaughtUp() || !s.isSlow(leader) || s.isSlow(i.id) {
			tickCount = 0
			return
		}
		turn := slices.Index(slices.DeleteFunc(s.options.listMemberNames(), leader.belongsTo), s.options.Name)
		if tickCount%roundTickCount == turn*turnTickCount%roundTickCount {
			// This is the message with which a leader hands over its role. Any voter may campaign at any time.
			err := i.server.Process(i.ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader)), To: new(uint64(i.id))})
			s.options.Logger.Info("campaigning against a slow metadata leader", "error", err)
		}
		tickCount++
	})
}

// resignIfDiskIsSlow gives up the leadership if another member's disk is much faster.
func (s *supervisor) resignIfDiskIsSlow(i *instance) {
	if latency := time.Duration(s.syncLatency.Load()); latency > slowSyncLatency {
		s.resign(i, latency/4)
	}
}

// resignBeforeStop spares the others an election, if it can.
func (s *supervisor) resignBeforeStop(i *instance) { s.resign(i, math.MaxInt64) }

// resign transfers the leadership to the caught-up follower with the fastest disk below maxLatency, if there is one.
func (s *supervisor) resign(i *instance, maxLatency time.Duration) {
	if !i.isLeader() {
		return
	}
	var successor *report
	for _, r := range s.poller.fetchReports(i.ctx, successorTimeout) {
		if r.ID != i.id && r.IsCaughtUp && r.LeaderID == i.id && r.CommitLatency < maxLatency && !s.isSlow(r.ID) {
			successor, maxLatency = r, r.CommitLatency
		}
	}
	if successor == nil {
		return
	}
	ctx, cancel := context.WithTimeout(i.ctx, timing.Failure)
	defer cancel()
	err := i.run(func() error { return i.server.MoveLeader(ctx, uint64(i.id), uint64(successor.ID)) })
	s.options.Logger.Info("transferring metadata leadership", "successor", successor.Name, "error", err)
}
