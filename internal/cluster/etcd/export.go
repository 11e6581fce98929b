package etcd

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
)

// exportDirectoryName sorts after the directories of the current format. It therefore loses the tie
// in findNewestLog, which removes it before the next commit.
const exportDirectoryName = dataDirectoryPrefix + "version-1"

// exportForRollback copies the log of a stopped member into a directory of format version 1, while the cluster
// has that version. After a rollback, a member of a larger group copies the leader's data instead.
func (s *supervisor) exportForRollback() error {
	if len(s.options.Members) > 1 || s.options.Format.GetVersion() > 1 {
		return nil
	}
	log, unreadable := s.disk.findNewestLog()
	if unreadable != nil || !isCurrentFormat(log.directory) {
		return unreadable
	}
	staging := filepath.Join(s.disk.root, "export")
	if err := errors.Join(os.RemoveAll(staging), os.MkdirAll(datadir.ToSnapDir(staging), 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if log.checkpoint.Index > 0 {
		database, err := os.OpenFile(datadir.ToBackendFileName(staging), os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		_, err = copyCheckpoint(database, log.directory)
		if err := errors.Join(err, database.Sync(), database.Close()); err != nil {
			return err
		}
	}
	members := &raftpb.ConfState{} // That format takes them from the log.
	for id, isVoter := range log.configuration {
		if isVoter {
			members.Voters = append(members.Voters, uint64(id))
		} else {
			members.Learners = append(members.Learners, uint64(id))
		}
	}
	g := newGuard(s.options.Logger)
	if err := g.run(func() error { return log.writeEntries(g.logger, staging, s.disk.clusterID, members) }); err != nil {
		return err
	}
	if err := syncPaths(datadir.ToSnapDir(staging), datadir.ToMemberDir(staging), staging); err != nil {
		return err
	}
	return errors.Join(os.Rename(staging, filepath.Join(s.disk.root, exportDirectoryName)), syncPaths(s.disk.root))
}
