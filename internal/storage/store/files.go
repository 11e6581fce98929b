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

// isUnfitForRepairs reports whether an open file has only expired objects, or whether a later file has
// a copy that a repair may replace. Open would prefer that copy.
func (s *Store) isUnfitForRepairs(file *logFile) bool {
	if file == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.expiredCount == len(file.entries) || file.id.sequence < s.replacedSequence
}

// startFile makes a recycled or new file the file of tail. The name is durable before the first
// write, because the headers are valid only under that name.
func (w *writer) startFile(tail *logTail, firstRequest *putRequest) error {
	s := w.store
	size, err := s.selectFileSize(firstRequest)
	if err != nil {
		return err
	}
	w.sequence++
	file, err := s.acquireFile(fileID{w.sequence, rand.Uint64()}, size)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	} else if err != nil {
		return err
	}
	s.mutex.Lock()
	file.userCount = 1
	s.files[file.id.sequence] = file
	s.mutex.Unlock()
	*tail, w.needsHeadroom = logTail{file, pageSize}, true
	return s.options.Directory.Sync()
}

// acquireFile removes as many spares as the file needs to grow to size.
func (s *Store) acquireFile(id fileID, size int64) (*logFile, error) {
	available, err := s.MeasureAvailableBytes()
	if err != nil {
		return nil, err
	}
	file, err := s.recycleOrCreateFile(id)
	if err != nil {
		return nil, err
	}
	if s.isInReserve() {
		size = max(size, file.size)
	}
	for err == nil && file.size+available < size {
		spare := s.takeNewestSpare()
		if spare == nil { // runExpiry is removing it.
			break
		}
		available += spare.size
		err = s.removeFile(spare)
	}
	if err == nil {
		err = s.resizeFile(file, size)
	}
	if err != nil {
		return nil, errors.Join(err, s.removeFile(file))
	}
	return file, nil
}

// takeNewestSpare lets the surplus spares reach spareLifetime. It returns nil if there is none.
func (s *Store) takeNewestSpare() *logFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spares) == 0 {
		return nil
	}
	spare := s.spares[len(s.spares)-1]
	s.spares = s.spares[:len(s.spares)-1]
	return spare
}

func (s *Store) recycleOrCreateFile(id fileID) (*logFile, error) {
	spare := s.takeNewestSpare()
	if spare == nil {
		handle, err := s.options.Directory.OpenFile(id.String())
		return &logFile{File: handle, id: id}, err
	}
	if err := s.options.Directory.Rename(spare.id.String(), id.String()); err != nil {
		return nil, errors.Join(fmt.Errorf("recycle file %s: %w", spare.id, err), s.removeFile(spare))
	}
	return &logFile{File: spare.File, id: id, size: spare.size}, nil
}

// removeFile deletes a file that is in neither s.files nor s.spares. If the disk refuses, the file
// becomes a spare, so that a disk that works again has lost no space.
func (s *Store) removeFile(file *logFile) error {
	err := s.options.Directory.Remove(file.id.String())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		_ = file.Close() // Its content is no longer needed.
		s.recordFileSize(file, 0)
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.spareSince = time.Now()
	s.spares = append(s.spares, file)
	return err
}

// sealFile ends the writes to tail's file, if any. Its summary is written in the background.
func (s *Store) sealFile(tail *logTail) {
	file, offset := tail.file, tail.offset
	if tail.file = nil; file == nil {
		return
	}
	s.mutex.Lock()
	file.isSealed = true
	s.mutex.Unlock()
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
		return
	}
	s.truncateSealedFile(file, offset+size)
}
