package store

// Shards share log files, so one whose floor stands still would keep every file that it has an object in. On a disk
// that is running out of space, the remaining objects of mostly expired files therefore move to the files of repairs.

import (
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// compactionInterval is the period of the scans. A file is compacted once two of them have found it mostly expired.
	compactionInterval = timing.Session / 2
	// Compaction runs while less than 1/compactionFreeDivisor of the store is free.
	compactionFreeDivisor = 4
	// maxMoveBytes bounds the memory of the objects that are being moved, besides the last one.
	maxMoveBytes = 2 << 20
)

func (s *Store) runCompaction() {
	ticker := time.NewTicker(compactionInterval)
	defer ticker.Stop()
	for previous := map[fileID][]object.Ref{}; ; {
		select {
		case <-s.closing:
			return
		case <-ticker.C:
		}
		current := s.listSparseFiles()
		for id, refs := range current {
			if previous[id] == nil {
				continue
			}
			if err := s.moveObjects(id, refs); errors.Is(err, ErrClosed) {
				return
			} else if err != nil {
				s.options.Logger.Debug("compacting a log file failed", "file", id.String(), "error", err)
			}
		}
		previous = current
	}
}

// listSparseFiles returns the unexpired objects of each sealed file in which they are at most half of the bytes, while space is short.
func (s *Store) listSparseFiles() map[fileID][]object.Ref {
	s.mutex.Lock()
	entriesByFile := map[fileID][]entry{}
	if s.isFreeSpaceBelow(compactionFreeDivisor) {
		for sequence, file := range s.files {
			// DiscardForeignObjects would not find an object that has moved.
			if file.isSealed && (sequence > s.recoveredSequence || s.maxRecoveredRevision > 0) {
				entriesByFile[file.id] = file.entries
			}
		}
	}
	s.mutex.Unlock()
	sparseFiles := map[fileID][]object.Ref{}
	for id, entries := range entriesByFile {
		var liveBytes, expiredBytes int
		for _, e := range entries {
			if s.IsExpired(e.Key) {
				expiredBytes += e.Size
			} else {
				liveBytes += e.Size
			}
		}
		for index := 0; index < len(entries) && liveBytes <= expiredBytes; index++ {
			if !s.IsExpired(entries[index].Key) {
				sparseFiles[id] = append(sparseFiles[id], entries[index].Ref)
			}
		}
	}
	return sparseFiles
}

// moveObjects writes again those of refs whose current copy is in the file source. It leaves a corrupt one to the scrubber, which reports it.
func (s *Store) moveObjects(source fileID, refs []object.Ref) (err error) {
	for len(refs) > 0 && err == nil {
		var outcomes []chan error
		for size := 0; len(refs) > 0 && size < maxMoveBytes && err == nil; refs = refs[1:] {
			s.mutex.Lock()
			file, _ := s.findEntry(refs[0])
			if s.mutex.Unlock(); file == nil || file.id != source {
				continue
			}
			content, readErr := s.readObject(refs[0], func(*logFile, entry) {})
			if err = readErr; err == nil {
				outcome := make(chan error, 1)
				s.submitRequest(&putRequest{ref: refs[0], content: content, done: func(err error) { outcome <- err }, isRepair: true, isMove: true}, RepairLevel)
				content.Release()
				outcomes, size = append(outcomes, outcome), size+max(refs[0].Size, pageSize)
			}
		}
		for _, outcome := range outcomes {
			err = errors.Join(err, <-outcome)
		}
	}
	return err
}
