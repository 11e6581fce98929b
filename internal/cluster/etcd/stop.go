package etcd

// This file holds what a member does at a planned stop, so that the group can resume if another fails meanwhile.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const announceStopMethod = peer.Method[finalLog, struct{}]("/peer/v1/metadata/announce-stop")

// finalLog is the end of the log of an identity that has stopped for good, according to the process that ran it.
// It is kept only in memory, so no old disk can contradict it.
type finalLog struct {
	Name string   `json:"name"`
	ID   memberID `json:"id"`
	Last position `json:"last"`
}

// finalLogs holds the latest finalLog of each member, by name.
type finalLogs struct {
	mutex  sync.Mutex
	byName map[string]finalLog
}

func (f *finalLogs) store(log finalLog) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byName == nil {
		f.byName = map[string]finalLog{}
	}
	f.byName[log.Name] = log
}

func (f *finalLogs) list() []finalLog {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Values(f.byName))
}

// findFinalLog reports whether log is that of the identity which this process ran last, and has not gone back since.
func (s *supervisor) findFinalLog(log *raftLog) (finalLog, bool) {
	return finalLog{Name: s.options.Name, ID: log.id, Last: log.last}, log.id != 0 && log.id == s.lastID && log.last.Index >= s.lastIndex
}

// waitForDemotions delays a planned stop while this member is needed to take an unreachable one's vote.
func (s *supervisor) waitForDemotions(i *instance) {
	ctx, cancel := context.WithTimeout(i.ctx, absenceTimeout+admissionTimeout)
	defer cancel()
	for i.isReplicating() {
		members := i.getConfiguration()
		isUnsettled := func(name string) bool {
			id := members.findID(name)
			return id == 0 || (members[id] && members.countVoters() > s.countRequiredVoters(i))
		}
		missing := s.poller.fetchReports(ctx, successorTimeout).listMissing(s.listJoinedNames(i))
		if !slices.ContainsFunc(missing, isUnsettled) || !monotonic.Sleep(ctx, fastPollInterval) {
			return
		}
	}
}

// recordPlannedStop gives up the vote of this member, which has stopped. That needs a quorum of the others;
// without one, it tells them where its log ends. With either, they can prove that they hold every commit.
func (s *supervisor) recordPlannedStop() {
	if len(s.options.Members) == 1 {
		return
	}
	ctx := context.Background()
	if leader := s.poller.fetchReports(ctx, successorTimeout).findLeader(); leader != nil {
		err := requestReplacement(ctx, s.options, leader, newDemotion(s.options.Name, leader.Configuration))
		if s.options.Logger.Info("giving up the metadata vote", "error", err); err == nil {
			return
		}
	}
	log, _ := s.disk.findNewestLog() // The next start reports the damage.
	final, isFinal := s.findFinalLog(&log)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range s.options.Members {
		if isFinal && member.Name != s.options.Name {
			calls.Go(func() { _, _ = announceStopMethod.Call(ctx, s.options.PeerClient, member.PeerURL, final) }) // Some are down.
		}
	}
	calls.Wait()
}
