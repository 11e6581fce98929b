package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	// acceptLossMethod lets a member lead a recovery without proof, during the stop that the request identifies.
	acceptLossMethod = peer.Method[uint64, struct{}]("/peer/v1/metadata/accept-loss")
	// forcedTermGap makes the log of a forced recovery outrank that of the missing member, should it return.
	forcedTermGap = 1 << 16
)

// ErrNotForceable is wrapped by ForceRecovery if the group needs no operator, or needs more than a confirmation.
var ErrNotForceable = errors.New("recovery cannot be forced")

// ForceRecovery restarts the group from the reachable members although they may lack commits. It returns once there is a leader.
func (s *Store) ForceRecovery(ctx context.Context) error {
	source, err := s.poller.fetchReports(ctx, reportTimeout).selectRecoverySource(s.options.listMemberNames())
	switch {
	case err == nil && source.HasFailed:
		return fmt.Errorf("%w: %s", ErrNotForceable, describeFailedSource(source))
	case err == nil:
		return fmt.Errorf("%w: the members are resuming by themselves", ErrNotForceable)
	case !errors.Is(err, errNoProof):
		return fmt.Errorf("%w: %w", ErrNotForceable, err)
	}
	member, _ := s.options.findMember(source.Name)
	if _, err := acceptLossMethod.Call(ctx, s.options.PeerClient, member.PeerURL, source.StopID); err != nil {
		return err
	}
	for s.poller.getReports().findLeader() == nil {
		if !monotonic.Sleep(ctx, decisionInterval) {
			return fmt.Errorf("wait for a leader: %w", ctx.Err())
		}
	}
	return nil
}

// recoverGroup restarts the group from log, which is empty on the first start of a cluster.
//
// It gives every member a new identity, in the role that planRoles returns, and invites those that are
// stopped. The others are empty, so only this one can win the first election.
func (s *supervisor) recoverGroup(log raftLog, stopped reports, termGap uint64) (*instance, error) {
	roles, err := stopped.planRoles(stopped[s.options.Name], s.options.listMemberNames())
	if err != nil {
		return nil, err
	}
	s.options.Logger.Info("starting the metadata group from this member's log", "term", log.last.Term, "index", log.last.Index, "member_count", len(stopped))
	next, invitations, emptyCount := configuration{}, map[string]invitation{}, 0
	for name, isVoter := range roles {
		next[newMemberID(name)] = isVoter
	}
	for name, r := range stopped {
		log.term = max(log.term, r.Term, r.Last.Term)
		if name != s.options.Name && roles[name] {
			invitations[name] = invitation{StopID: r.StopID, ID: next.findID(name)}
		}
		if r.Last.Index == 0 {
			emptyCount++
		}
	}
	if log.last.Index > 0 && emptyCount > len(stopped)/2 {
		s.options.Logger.Error("a majority of the metadata members has no data; the last commits may be lost", "empty_count", emptyCount)
	}
	log.id, log.term = next.findID(s.options.Name), log.term+termGap
	log.appendEntry(raftpb.EntryNormal, encodeRecoveryRecord())
	for _, change := range planChanges(log.configuration, next, s.options) {
		data, _ := proto.Marshal(change) // No field can fail.
		log.appendEntry(raftpb.EntryConfChange, data)
	}
	return s.start(log, invitations)
}

func (l *raftLog) appendEntry(kind raftpb.EntryType, data []byte) {
	l.last = position{Term: l.term, Index: l.last.Index + 1}
	l.entries = append(l.entries, &raftpb.Entry{Type: kind.Enum(), Term: new(l.term), Index: new(l.last.Index), Data: data})
}

// planChanges adds this member first, because Raft refuses a configuration without voters. It has a
// temporary URL until its predecessor is removed, because etcd refuses two members with the same one.
func planChanges(previous, next configuration, options *Options) (changes []*raftpb.ConfChange) {
	add := func(kind raftpb.ConfChangeType, id memberID, member Member) {
		described := describeMember(id, member)
		described.IsLearner = kind == raftpb.ConfChangeAddLearnerNode
		description, _ := json.Marshal(membership.ConfigChangeContext{Member: described})
		changes = append(changes, &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id)), Context: description})
	}
	self, _ := options.findMember(options.Name)
	selfID := next.findID(self.Name)
	add(raftpb.ConfChangeAddNode, selfID, Member{Name: self.Name, EtcdPeerURL: fmt.Sprintf("http://%x.invalid:1", selfID)})
	for _, id := range slices.Sorted(maps.Keys(previous)) {
		add(raftpb.ConfChangeRemoveNode, id, Member{})
	}
	add(raftpb.ConfChangeUpdateNode, selfID, self)
	for _, member := range options.Members {
		switch id := next.findID(member.Name); {
		case id == 0 || id == selfID:
		case next[id]:
			add(raftpb.ConfChangeAddNode, id, member)
		default:
			add(raftpb.ConfChangeAddLearnerNode, id, member)
		}
	}
	return changes
}

func describeMember(id memberID, member Member) membership.Member {
	return membership.Member{
		ID:             types.ID(id),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{member.EtcdPeerURL}},
		Attributes:     membership.Attributes{Name: member.Name},
	}
}

// copyTo stores the log in a new directory, with every entry marked as committed, and loads its checkpoint
// into database. From an empty log, etcd needs no handshake: it waits for a leader's entries or snapshot.
func (l *raftLog) copyTo(logger *zap.Logger, directory string, clusterID uint64, database io.Writer) error {
	if l.checkpoint.Index > 0 {
		if err := writeCheckpoint(directory, func(file io.Writer) (int64, error) {
			return copyCheckpoint(io.MultiWriter(file, database), l.directory)
		}); err != nil {
			return err
		}
	}
	metadata, _ := proto.Marshal(&pb.Metadata{NodeID: new(uint64(l.id)), ClusterID: &clusterID}) // No field can fail.
	// A child that is forked now would hold the lock on the log's file until its exec, so etcd could not open that file.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := wal.Create(logger, getLogDirectory(directory), metadata)
	if err != nil {
		return fmt.Errorf("create the log in %s: %w", directory, err)
	}
	if l.checkpoint.Index > 0 { // etcd takes the members from the database.
		err = file.SaveSnapshot(&walpb.Snapshot{Term: &l.checkpoint.Term, Index: &l.checkpoint.Index, ConfState: &raftpb.ConfState{}})
	}
	return errors.Join(err, file.Save(&raftpb.HardState{Term: &l.term, Commit: &l.last.Index}, l.entries), file.Close())
}
