package store

// The space that a constant load needs varies with the sizes of its objects and the bursts of their expiry.
// Another program can take all that the filesystem has available, so a store in use holds spare files for that variation.

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// maxHeadroomFileCount limits the headroom to a sixteenth of a small disk.
const maxHeadroomFileCount = minFileCount / 16

// computeHeadroom requires s.mutex.
func (s *Store) computeHeadroom() (headroomBytes, fileSize int64) {
	available, _ := s.computeAvailableBytes() // 0 after an error.
	fileSize = computeFileSize(s.status.DiskBytes + available)
	switch {
	case len(s.files) == 0:
		return 0, fileSize
	case s.isInReserve():
		return s.options.MaxHeadroomBytes, fileSize
	}
	return min(s.options.MaxHeadroomBytes, maxHeadroomFileCount*fileSize), fileSize
}

// countHeadroomSpares returns how many of the oldest spares form the headroom. It requires s.mutex.
func (s *Store) countHeadroomSpares() (count int) {
	for missingBytes, _ := s.computeHeadroom(); missingBytes > 0 && count < len(s.spares); count++ {
		missingBytes -= s.spares[count].size
	}
	return count
}

// selectHeadroomFileSize returns 0 if the headroom is complete or cannot grow.
func (s *Store) selectHeadroomFileSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	headroomBytes, fileSize := s.computeHeadroom()
	if available, _ := s.computeAvailableBytes(); s.sumSpareBytes() >= headroomBytes || available < fileSize {
		return 0
	}
	return fileSize
}

// allocateHeadroom fails no write. The next file's start completes what it leaves.
func (w *writer) allocateHeadroom() {
	s := w.store
	w.needsHeadroom = false
	for range maxHeadroomFileCount {
		s.measureFilesystem()
		size := s.selectHeadroomFileSize()
		if size == 0 {
			return
		}
		w.sequence++
		if err := s.createSpare(fileID{w.sequence, rand.Uint64()}, size); err != nil {
			s.options.Logger.Warn("allocating a spare log file failed", "error", err)
			return
		}
	}
}

func (s *Store) createSpare(id fileID, size int64) error {
	handle, err := s.options.Directory.OpenFile(id.String())
	if err != nil {
		return err
	}
	spare := &logFile{File: handle, id: id, spareSince: time.Now()}
	if err := s.resizeFile(spare, size); err != nil {
		return errors.Join(err, s.removeFile(spare))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spares = slices.Insert(s.spares, 0, spare) // It is used last, because a recycled file is cheaper to write.
	return nil
}
