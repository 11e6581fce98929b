package etcd

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// position is the last entry of a Raft log. Index is 0 if the log is empty.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// raftLog summarizes the write-ahead log of a stopped member.
type raftLog struct {
	directory     string
	clusterID     uint64
	id            memberID
	term          uint64
	last          position
	snapshot      *walpb.Snapshot
	configuration configuration // After the last entry.
}

// createLog creates an empty log for id. Starting from it, etcd needs no handshake with its peers:
// it waits until a leader sends it the group's log or a snapshot.
func createLog(logger *zap.Logger, directory string, clusterID uint64, id memberID) error {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: new(uint64(id)), ClusterID: &clusterID})
	if err != nil {
		return err
	}
	file, err := wal.Create(logger, datadir.ToWALDir(directory), metadata)
	if err != nil {
		return fmt.Errorf("create the log in %s: %w", directory, err)
	}
	return file.Close()
}

// readLog verifies the log's checksums and ignores a torn final write.
func readLog(logger *zap.Logger, directory string) (raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(logger, datadir.ToWALDir(directory))
	if err != nil {
		return raftLog{}, err
	}
	if len(snapshots) == 0 {
		return raftLog{}, wal.ErrSnapshotNotFound
	}
	snapshot := snapshots[len(snapshots)-1]
	file, err := wal.OpenForRead(logger, datadir.ToWALDir(directory), snapshot)
	if err != nil {
		return raftLog{}, err
	}
	defer file.Close()
	encoded, state, entries, err := file.ReadAll()
	if err != nil {
		return raftLog{}, err
	}
	var metadata pb.Metadata
	if err := proto.Unmarshal(encoded, &metadata); err != nil {
		return raftLog{}, err
	}
	log := raftLog{
		directory: directory, clusterID: metadata.GetClusterID(), id: memberID(metadata.GetNodeID()), term: state.GetTerm(),
		last: position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, snapshot: snapshot, configuration: configuration{},
	}
	for _, id := range snapshot.GetConfState().GetLearners() {
		log.configuration[memberID(id)] = false
	}
	for _, id := range snapshot.GetConfState().GetVoters() {
		log.configuration[memberID(id)] = true
	}
	for _, entry := range entries {
		if err := log.applyEntry(entry); err != nil {
			return raftLog{}, err
		}
	}
	return log, nil
}

func (l *raftLog) applyEntry(entry *raftpb.Entry) error {
	l.last = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.Data, &change); err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
	}
	switch id := memberID(change.GetNodeId()); change.GetType() {
	case raftpb.ConfChangeAddNode:
		l.configuration[id] = true
	case raftpb.ConfChangeAddLearnerNode:
		l.configuration[id] = false
	case raftpb.ConfChangeRemoveNode:
		delete(l.configuration, id)
	}
	return nil
}

// reconfigure makes this log the authoritative one. It appends entries that replace every other
// member by a voter with the identity in ids, and marks the whole log as committed. All members
// must be stopped, no other log may be newer, and term must exceed every member's term.
//
// The new voters are empty, so only this member can win the first election, and it cannot commit
// anything before a majority holds the whole log.
func (l *raftLog) reconfigure(logger *zap.Logger, term uint64, self Member, others []Member, ids map[string]memberID) error {
	var entries []*raftpb.Entry
	for _, change := range l.planChanges(self, others, ids) {
		data, err := proto.Marshal(change)
		if err != nil {
			return err
		}
		index := l.last.Index + uint64(len(entries)) + 1
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: &index, Data: data})
	}
	file, err := l.openForAppend(logger)
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(logger, datadir.ToWALDir(l.directory)) {
		file, err = l.openForAppend(logger)
	}
	if err != nil {
		return fmt.Errorf("open the log in %s: %w", l.directory, err)
	}
	state := &raftpb.HardState{Term: &term, Commit: entries[len(entries)-1].Index}
	return errors.Join(file.Save(state, entries), file.Close())
}

func (l *raftLog) openForAppend(logger *zap.Logger) (*wal.WAL, error) {
	file, err := wal.Open(logger, datadir.ToWALDir(l.directory), l.snapshot)
	if err != nil {
		return nil, err
	}
	if _, _, _, err := file.ReadAll(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// planChanges starts with this member, because Raft refuses a configuration without voters. It then
// replaces one member at a time, because etcd refuses two members with the same URL.
func (l *raftLog) planChanges(self Member, others []Member, ids map[string]memberID) (changes []*raftpb.ConfChange) {
	add := func(kind raftpb.ConfChangeType, id memberID, member Member, isPromotion bool) {
		description, _ := json.Marshal(membership.ConfigChangeContext{Member: describeMember(id, member), IsPromote: isPromotion})
		changes = append(changes, &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id)), Context: description})
	}
	remove := func(isSelected func(memberID) bool) {
		for _, id := range slices.Sorted(maps.Keys(l.configuration)) {
			if id != l.id && isSelected(id) {
				add(raftpb.ConfChangeRemoveNode, id, Member{}, false)
			}
		}
	}
	remove(func(id memberID) bool { return id.belongsTo(self.Name) })
	if isVoter, isPresent := l.configuration[l.id]; !isVoter {
		add(raftpb.ConfChangeAddNode, l.id, self, isPresent)
	}
	add(raftpb.ConfChangeUpdateNode, l.id, self, false) // The URL may have changed.
	remove(func(id memberID) bool {
		return !id.belongsTo(self.Name) && !slices.ContainsFunc(others, func(m Member) bool { return id.belongsTo(m.Name) })
	})
	for _, member := range others {
		remove(func(id memberID) bool { return id.belongsTo(member.Name) })
		add(raftpb.ConfChangeAddNode, ids[member.Name], member, false)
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
