package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// A member verifies its files and writes a checkpoint every minScrubInterval, or less often if that
	// would exceed maxCheckpointRate bytes per second. A recovery replays the log of one interval.
	minScrubInterval  = timing.Housekeeping / 4
	maxCheckpointRate = 16 << 20
)

// scrubDisk keeps the member's files verified and its log short. Damage there cannot reach the running
// member or its peers, but the next recovery would lack this copy.
func (s *supervisor) scrubDisk(i *instance) {
	for !i.isCaughtUp() {
		if !monotonic.Sleep(i.ctx, observeInterval) {
			return
		}
	}
	// A leader may apply an entry before its own log has it, so each pass expects the index that preceded its delay.
	for delay := maxConfirmationAge; ; {
		expectedIndex := i.server.AppliedIndex()
		if !monotonic.Sleep(i.ctx, delay) {
			return
		}
		if err := i.run(func() error { return s.scrubOnce(i, expectedIndex) }); err != nil {
			i.cancel(err)
		}
		delay = max(cmp.Or(s.options.scrubInterval, minScrubInterval), time.Duration(i.observation.Load().databaseSize/maxCheckpointRate)*time.Second)
	}
}

func (s *supervisor) scrubOnce(i *instance, expectedIndex uint64) error {
	i.checkpointMutex.Lock()
	defer i.checkpointMutex.Unlock()
	if s.detectDeletedLog(); i.ctx.Err() != nil || i.isLogDeleted.Load() {
		return nil
	}
	damage := i.verifyFiles(expectedIndex)
	if damage != nil && !i.isDamaged.Load() {
		s.reportDamage(damage)
	}
	if index := i.server.AppliedIndex(); index > i.checkpointIndex || (damage != nil && index == i.checkpointIndex) {
		snapshot := i.server.Backend().Snapshot() // It includes at least index.
		if err := errors.Join(writeCheckpoint(i.directory, snapshot.WriteTo), snapshot.Close()); err != nil {
			return fmt.Errorf("write a checkpoint: %w", err)
		}
		i.checkpointIndex = index
		if err := truncateLog(i.directory, index); err != nil {
			return err
		}
	}
	if damage != nil {
		damage = i.verifyFiles(expectedIndex)
	}
	i.isDamaged.Store(damage != nil)
	i.isVerified.Store(damage == nil)
	return nil
}

// detectDeletedLog is cheap enough to run often. etcd notices no deletion, because writes to an unlinked file succeed.
func (s *supervisor) detectDeletedLog() {
	i := s.instance.Load()
	if i == nil {
		return
	}
	paths, err := listLogFiles(i.directory)
	if len(paths) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) && i.ctx.Err() == nil {
		// etcd lists this directory every 30 s, and fails without it, which would discard the member's memory.
		_ = os.MkdirAll(datadir.ToSnapDir(getRuntimeDirectory(i.directory)), 0o700)
		if !i.isLogDeleted.Swap(true) {
			s.reportDamage(fmt.Errorf("the log in %s was deleted", i.directory))
		}
	}
}

func (i *instance) verifyFiles(expectedIndex uint64) error {
	if _, err := copyCheckpoint(io.Discard, i.directory); err != nil {
		return err
	}
	var lastIndex uint64
	// The scan ends before the entries that etcd may be writing.
	_, _, err := scanLog(i.directory, i.checkpointIndex, func(entry *raftpb.Entry) bool {
		lastIndex = entry.GetIndex()
		return lastIndex < expectedIndex
	})
	if err == nil && lastIndex < expectedIndex && (lastIndex > 0 || i.checkpointIndex < expectedIndex) {
		err = fmt.Errorf("the log in %s ends at index %d, expected at least %d", i.directory, lastIndex, expectedIndex)
	}
	return err
}

func (s *supervisor) reportDamage(damage error) {
	s.damageCount.Add(1)
	s.options.Logger.Error("this server's copy of the metadata is damaged; replacing it", "error", damage)
}
