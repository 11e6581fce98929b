package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// computeReservedSpace returns the bytes of a filesystem that are left for the metadata database.
func computeReservedSpace(totalBytes int64) int64 { return min(2<<30, totalBytes/20) }

// measureFilesystem keeps the previous value after an error.
func (s *Store) measureFilesystem() {
	if available, total, err := s.options.Directory.GetSpace(); err == nil {
		s.filesystemBytes.Store(max(0, available-computeReservedSpace(total)))
	}
}

// MeasureAvailableBytes returns how much the log files can grow before writes fail with ErrFull. It
// uses a recent measurement of the filesystem, so that a hung disk blocks no caller.
func (s *Store) MeasureAvailableBytes() (int64, error) {
	available := s.filesystemBytes.Load()
	if available < 0 {
		return 0, errors.New("the filesystem has not reported its available space")
	}
	if limit := s.options.MaxDiskBytes; limit > 0 {
		available = min(available, limit-s.GetStatus().DiskBytes)
	}
	return max(0, available), nil
}

// countFiles returns how many more files can be started, and how many the disk holds in all.
func (s *Store) countFiles() (freeCount, totalCount int64, err error) {
	s.measureFilesystem()
	available, err := s.MeasureAvailableBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	freeCount = available/int64(s.options.FileSize) + int64(len(s.spares))
	return freeCount, freeCount + int64(len(s.files)), err
}

// selectRepairTail keeps repair from taking the last tenth of the disk, for lack of which live channels
// would stop. Repair goes from new to old, so the objects that it leaves out expire first.
//
// New objects cannot use the rest of a file of repairs, so the last free file is shared with them.
func (w *writer) selectRepairTail(requests []*putRequest) (*logTail, error) {
	s := w.store
	if s.hasRoom(&w.repairTail, requests) {
		return &w.repairTail, nil
	}
	s.sealFile(&w.repairTail)
	freeCount, totalCount, err := s.countFiles()
	if err != nil || freeCount > max(1, totalCount/10) {
		return &w.repairTail, err
	}
	fileSize := int64(s.options.FileSize)
	freeBytes, reservedBytes := freeCount*fileSize, totalCount*fileSize/10
	canAppend := s.hasRoom(&w.newTail, requests) && !s.precedesReplacedCopy(w.newTail.file)
	if canAppend {
		freeBytes += fileSize - int64(w.newTail.offset)
	}
	for _, request := range requests {
		freeBytes -= int64(request.ref.Size)
	}
	if freeBytes < reservedBytes {
		return nil, fmt.Errorf("%w for repair: the last %d bytes are reserved for new objects", ErrFull, reservedBytes)
	}
	if !canAppend {
		s.sealFile(&w.newTail)
	}
	return &w.newTail, nil
}

// precedesReplacedCopy reports whether a later file has a copy that a repair may replace. Open would prefer that copy.
func (s *Store) precedesReplacedCopy(file *logFile) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.id.sequence < s.replacedSequence
}

// isUnfitForRepairs reports whether an open file has only expired objects, or precedes a replaced copy.
func (s *Store) isUnfitForRepairs(file *logFile) bool {
	if file == nil {
		return false
	}
	s.mutex.Lock()
	isExpired := file.expiredCount == len(file.entries)
	s.mutex.Unlock()
	return isExpired || s.precedesReplacedCopy(file)
}

// startFile makes a recycled or new file the file of tail. The name is durable before the first
// write, because the headers are valid only under that name.
func (w *writer) startFile(tail *logTail) error {
	s := w.store
	w.sequence++
	file, err := s.acquireFile(fileID{w.sequence, rand.Uint64()})
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	} else if err != nil {
		return err
	}
	s.mutex.Lock()
	file.userCount = 1
	s.files[file.id.sequence] = file
	s.mutex.Unlock()
	*tail = logTail{file, pageSize}
	return s.options.Directory.Sync()
}

func (s *Store) acquireFile(id fileID) (*logFile, error) {
	s.mutex.Lock()
	diskBytes := s.status.DiskBytes
	if len(s.spares) == 0 {
		s.mutex.Unlock()
		return s.createFile(id, diskBytes)
	}
	// Taking the newest spare lets the surplus ones reach spareLifetime.
	spare := s.spares[len(s.spares)-1]
	s.spares = s.spares[:len(s.spares)-1]
	s.mutex.Unlock()
	if err := s.options.Directory.Rename(spare.id.String(), id.String()); err != nil {
		s.removeFile(spare)
		return nil, fmt.Errorf("recycle file %s: %w", spare.id, err)
	}
	return &logFile{File: spare.File, id: id}, nil
}

func (s *Store) createFile(id fileID, diskBytes int64) (*logFile, error) {
	directory, size := s.options.Directory, int64(s.options.FileSize)
	if limit := s.options.MaxDiskBytes; limit > 0 && diskBytes+size > limit {
		return nil, fmt.Errorf("%w: %d bytes are in use, and the limit is %d", ErrFull, diskBytes, limit)
	}
	available, total, err := directory.GetSpace()
	if err != nil {
		return nil, err
	}
	if reserve := computeReservedSpace(total); available-size < reserve {
		return nil, fmt.Errorf("%w: the filesystem has %d bytes available, of which %d are reserved", ErrFull, available, reserve)
	}
	handle, err := directory.OpenFile(id.String())
	if err != nil {
		return nil, err
	}
	file := &logFile{File: handle, id: id}
	s.mutex.Lock()
	s.status.DiskBytes += size
	s.mutex.Unlock()
	if err := file.Allocate(size); err != nil {
		s.removeFile(file)
		return nil, fmt.Errorf("allocate %d bytes for file %s: %w", size, id, err)
	}
	return file, nil
}

// removeFile deletes a file that is in neither s.files nor s.spares. If the disk refuses, the file
// becomes a spare, so that a disk that works again has lost no space.
func (s *Store) removeFile(file *logFile) {
	err := s.options.Directory.Remove(file.id.String())
	removed := err == nil || errors.Is(err, fs.ErrNotExist)
	if removed {
		_ = file.Close() // Its content is no longer needed.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed {
		s.status.DiskBytes -= int64(s.options.FileSize)
	} else {
		file.spareSince = time.Now()
		s.spares = append(s.spares, file)
	}
}

// sealFile ends the writes to tail's file, if any. Its summary is written in the background.
func (s *Store) sealFile(tail *logTail) {
	file, offset := tail.file, tail.offset
	if tail.file = nil; file == nil {
		return
	}
	s.background.Go(func() {
		if len(file.entries) > 0 {
			s.writeSummary(file, offset)
		}
		s.releaseFile(file)
		notify.Send(s.expiryDue)
	})
}

// writeSummary lets the next Open skip the scan of a file whose entries are all durable. A failed or
// torn write only costs that scan.
func (s *Store) writeSummary(file *logFile, offset int) {
	size := buffer.AlignUp(getMaxHeaderSize(len(file.entries)))
	memory, err := buffer.MapMemory(pageSize + size)
	if err == nil {
		defer buffer.UnmapMemory(memory)
		locator, summary := memory[:pageSize], memory[pageSize:]
		encodeHeader(locator, file.id, 0, &header{summaryOffset: offset, summarySize: size})
		encodeHeader(summary, file.id, offset, &header{entries: file.entries})
		err = errors.Join(file.WriteVectorAt([][]byte{summary}, int64(offset)), file.WriteVectorAt([][]byte{locator}, 0), file.Sync())
	}
	if err != nil {
		s.options.Logger.Warn("writing a log file's summary failed", "file", file.id.String(), "error", err)
	}
}
