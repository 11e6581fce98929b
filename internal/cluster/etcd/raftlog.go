package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Every scrub reads the current file of the log from its start. etcd's default is 64 MB.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// position is the last entry of a Raft log. Index is 0 if the log is empty.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// raftLog is the verified content of a stopped member's data directory.
type raftLog struct {
	directory  string
	clusterID  uint64
	id         memberID
	term       uint64          // The highest that the member has seen.
	checkpoint position        // Zero if there is none.
	entries    []*raftpb.Entry // Those after the checkpoint.
	last       position

	configuration configuration // After the last entry.
	// settled has the voters that no entry removes, and the last learner of each server that has no vote.
	settled configuration
	// unsettled has the identities that may or may not have a vote: their promotion is uncommitted, or their
	// removal is not followed by a committed successor. A server that is in neither has never joined.
	unsettled configuration
}

// readLog verifies every checksum in directory, and ignores a torn final write.
func readLog(directory string) (log raftLog, err error) {
	log.directory = directory
	if log.checkpoint, log.configuration, log.unsettled, err = describeCheckpoint(directory); err != nil {
		return raftLog{}, err
	}
	base := log.checkpoint.Index
	metadata, state, err := scanLog(directory, base, func(entry *raftpb.Entry) bool {
		// An entry replaces those from its index on.
		if log.entries = log.entries[:max(entry.GetIndex(), base+1)-base-1]; entry.GetIndex() > base {
			log.entries = append(log.entries, entry)
		}
		return true
	})
	if err != nil {
		return raftLog{}, err
	}
	if len(log.entries) > 0 && log.entries[0].GetTerm() < log.checkpoint.Term {
		log.entries = nil // They were never committed, and a snapshot has superseded them.
	}
	log.clusterID, log.id = metadata.GetClusterID(), memberID(metadata.GetNodeID())
	log.last, log.settled = log.checkpoint, maps.Clone(log.configuration)
	isElected := true
	for _, entry := range log.entries {
		log.last, isElected = position{Term: entry.GetTerm(), Index: entry.GetIndex()}, true
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return raftLog{}, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		isElected = change.GetId() != 0 // Only a recovery writes changes without a request ID.
		log.configuration.apply(&change)
		log.settleRole(&change, entry.GetIndex() <= state.GetCommit())
	}
	if len(log.entries) > 0 && isRecoveryRecord(log.entries[len(log.entries)-1]) {
		isElected = false
	}
	log.term = max(state.GetTerm(), log.last.Term)
	if !isElected && isCurrentFormat(directory) {
		// A recovery that won no election must not outrank one that did. Its source directory still exists.
		return raftLog{directory: directory, clusterID: log.clusterID, id: log.id, term: log.term}, nil
	}
	return log, nil
}

// hasOtherServer reports whether a server other than name has ever joined.
func (l *raftLog) hasOtherServer(name string) bool {
	for _, members := range []configuration{l.settled, l.unsettled} {
		for id := range members {
			if !id.belongsTo(name) {
				return true
			}
		}
	}
	return false
}

func (l *raftLog) settleRole(change *raftpb.ConfChange, isCommitted bool) {
	id, kind := memberID(change.GetNodeId()), change.GetType()
	isSameServer := func(other memberID, _ bool) bool { return other.getServerID() == id.getServerID() }
	isRoleReplaced := kind == raftpb.ConfChangeAddNode || (kind == raftpb.ConfChangeAddLearnerNode && isCommitted)
	if !isRoleReplaced && (kind != raftpb.ConfChangeRemoveNode || !l.settled[id]) {
		return
	}
	delete(l.settled, id)
	maps.DeleteFunc(l.settled, func(other memberID, isVoter bool) bool { return isSameServer(other, isVoter) && !isVoter })
	switch {
	case isRoleReplaced && isCommitted:
		maps.DeleteFunc(l.unsettled, isSameServer)
		l.settled.apply(change)
	case !l.settled.hasServer(id.getServerID()): // A recovery adds the successor of its leader first.
		l.unsettled[id] = true
	}
}

func (c configuration) apply(change *raftpb.ConfChange) {
	switch id := memberID(change.GetNodeId()); change.GetType() {
	case raftpb.ConfChangeAddNode:
		c[id] = true
	case raftpb.ConfChangeAddLearnerNode:
		c[id] = false
	case raftpb.ConfChangeRemoveNode:
		delete(c, id)
	}
}

func listLogFiles(directory string) ([]string, error) {
	names, err := fileutil.ReadDir(getLogDirectory(directory), fileutil.WithExt(".wal"))
	for index, name := range names {
		names[index] = filepath.Join(getLogDirectory(directory), name)
	}
	return names, err
}

// scanLog passes the entries to visit in the order in which they were written, until it returns false.
// Entries up to checkpointIndex may be missing. Unlike etcd's reader, it holds one entry at a time, and
// detects a damaged record type, which the checksum does not cover.
func scanLog(directory string, checkpointIndex uint64, visit func(*raftpb.Entry) bool) (*pb.Metadata, *raftpb.HardState, error) {
	paths, err := listLogFiles(directory)
	var readers []fileutil.FileReader
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, nil, err
		}
		defer file.Close()
		evictFromCache(file)
		readers = append(readers, fileutil.NewFileReader(file))
	}
	decoder, metadata, state := wal.NewDecoder(readers...), &pb.Metadata{}, &raftpb.HardState{}
	for record, lastIndex := new(walpb.Record), checkpointIndex; err == nil; {
		if err = decoder.Decode(record); err != nil {
			break
		}
		switch record.GetType() {
		case wal.CrcType:
			if previous := decoder.LastCRC(); previous != 0 {
				err = record.Validate(previous)
			}
			decoder.UpdateCRC(record.GetCrc())
		case wal.MetadataType:
			err = decodeRecord(record, metadata)
		case wal.SnapshotType:
			err = decodeRecord(record, &walpb.Snapshot{})
		case wal.StateType:
			previousTerm := state.GetTerm()
			if err = decodeRecord(record, state); state.GetTerm() < previousTerm {
				err = fmt.Errorf("term %d follows term %d", state.GetTerm(), previousTerm)
			}
		case wal.EntryType:
			entry := &raftpb.Entry{}
			// In a state that is read as an entry, the term is a vote: 0 or a memberID.
			if err = decodeRecord(record, entry); entry.GetIndex() > lastIndex+1 || entry.GetTerm() == 0 || entry.GetTerm() > math.MaxUint32 {
				err = fmt.Errorf("entry %d of term %d follows entry %d", entry.GetIndex(), entry.GetTerm(), lastIndex)
			}
			if lastIndex = max(entry.GetIndex(), checkpointIndex); err == nil && !visit(entry) {
				err = io.EOF
			}
		default:
			err = fmt.Errorf("record type is %d", record.GetType())
		}
	}
	if (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) && metadata.GetNodeID() != 0 {
		return metadata, state, nil
	}
	return nil, nil, fmt.Errorf("read the log in %s: %w", directory, err)
}

func decodeRecord(record *walpb.Record, message proto.Message) error {
	if err := proto.Unmarshal(record.Data, message); err != nil || len(message.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("a record of type %d holds no %T", record.GetType(), message)
	}
	return nil
}

// truncateLog removes the files that hold no entry after checkpointIndex.
func truncateLog(directory string, checkpointIndex uint64) error {
	paths, err := listLogFiles(directory)
	for ; err == nil && len(paths) > 1; paths = paths[1:] {
		var sequence, firstIndex uint64
		if _, err := fmt.Sscanf(filepath.Base(paths[1]), "%016x-%016x.wal", &sequence, &firstIndex); err != nil || firstIndex > checkpointIndex {
			return err
		}
		err = errors.Join(os.Remove(paths[0]), syncPaths(filepath.Dir(paths[0]))) // In order, so that no gap remains.
	}
	return err
}
