package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
)

const (
	minFileSize = 16 * pageSize
	// minFileCount files fit on a disk of any size. Space is allocated and freed in whole files, so the
	// open and the partly expired ones must be a small share of it.
	minFileCount = 64
	// repairReserveDivisor gives the share of the store that repair leaves to new objects.
	repairReserveDivisor = 10
)

// computeReservedSpace returns the bytes of a filesystem that are left for the metadata database.
func computeReservedSpace(totalBytes int64) int64 { return min(2<<30, totalBytes/20) }

// measureFilesystem keeps the previous value after an error.
func (s *Store) measureFilesystem() {
	if available, total, err := s.options.Directory.GetSpace(); err == nil {
		s.filesystemBytes.Store(max(0, available-computeReservedSpace(total)))
	}
}

// isInReserve reports whether freed bytes would only refill the metadata's reserve.
func (s *Store) isInReserve() bool { return s.filesystemBytes.Load() == 0 }

// MeasureAvailableBytes returns how much the log files can grow before writes fail with ErrFull. It
// uses a recent measurement of the filesystem, so that a hung disk blocks no caller.
func (s *Store) MeasureAvailableBytes() (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeAvailableBytes()
}

// MeasureFreeBytes is MeasureAvailableBytes plus the spare files, or -1 if it is unknown.
func (s *Store) MeasureFreeBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	available, err := s.computeAvailableBytes()
	if err != nil {
		return -1
	}
	return available + s.sumSpareBytes()
}

// IsNearlyFull reports whether new objects have taken half of the space that repair leaves to them.
func (s *Store) IsNearlyFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isFreeSpaceBelow(2 * repairReserveDivisor)
}

// isFreeSpaceBelow compares with 1/divisor of the store's capacity. It requires s.mutex.
func (s *Store) isFreeSpaceBelow(divisor int64) bool {
	available, err := s.computeAvailableBytes()
	return err == nil && available+s.sumSpareBytes() < (available+s.status.DiskBytes)/divisor
}

// computeAvailableBytes requires s.mutex.
func (s *Store) computeAvailableBytes() (int64, error) {
	available := s.filesystemBytes.Load()
	if available < 0 {
		return 0, errors.New("the filesystem has not reported its available space")
	}
	if limit := s.options.MaxDiskBytes; limit > 0 {
		available = min(available, limit-s.status.DiskBytes)
	}
	return max(0, available), nil
}

// sumSpareBytes requires s.mutex.
func (s *Store) sumSpareBytes() (size int64) {
	for _, spare := range s.spares {
		size += spare.size
	}
	return size
}

// isFull requires s.mutex. It needs no write to become false, since a full disk may get none.
func (s *Store) isFull() bool {
	available, err := s.computeAvailableBytes()
	missingBytes := max(minFileSize, s.refusedFileSize) - available
	return err == nil && missingBytes > 0 && missingBytes > s.sumSpareBytes() ||
		s.refusedFileSize > 0 && time.Since(s.refusedAt) < failingThreshold // ENOSPC despite available bytes.
}

// computeMinFileSize returns the size of a file with one object: a locator, a header, the object and a summary.
func computeMinFileSize(objectSize int) int64 { return int64(buffer.AlignUp(objectSize) + 3*pageSize) }

// computeFileSize returns a power of two, so that a fluctuating capacity rarely resizes a recycled file.
func computeFileSize(capacity int64) int64 {
	return min(DefaultFileSize, int64(1)<<(bits.Len64(uint64(max(minFileSize, capacity/minFileCount)))-1))
}

// selectFileSize returns the size of a file that begins with request, or ErrFull.
//
// Repair does not get the last tenth of the disk, for lack of which live channels would stop. It goes
// from new to old, so the objects that it leaves out expire first.
func (s *Store) selectFileSize(request *putRequest) (int64, error) {
	s.measureFilesystem()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	available, err := s.computeAvailableBytes()
	if err != nil {
		return 0, err
	}
	capacity, freeBytes := s.status.DiskBytes+available, available+s.sumSpareBytes()
	if request.isRepair && !request.isMove {
		freeBytes = max(0, freeBytes-capacity/repairReserveDivisor)
	}
	minSize := computeMinFileSize(request.ref.Size)
	if freeBytes < minSize {
		return 0, fmt.Errorf("%w: the put needs %d bytes, and can use %d of the store's %d", ErrFull, minSize, freeBytes, capacity)
	}
	size := cmp.Or(int64(s.options.FileSize), computeFileSize(capacity))
	return max(minSize, min(size, freeBytes&^(pageSize-1))), nil
}

// resizeFile requires that no other goroutine writes to file.
func (s *Store) resizeFile(file *logFile, size int64) (err error) {
	if size > file.size {
		err = file.Allocate(size)
	} else if size < file.size {
		err = file.Truncate(size)
	}
	if err != nil {
		return fmt.Errorf("resize file %s from %d to %d bytes: %w", file.id, file.size, size, err)
	}
	s.recordFileSize(file, size)
	return nil
}

func (s *Store) recordFileSize(file *logFile, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.DiskBytes += size - file.size
	file.size = size
}

// truncateSealedFile frees the space behind a summary that ends at usedSize. It leaves up to an eighth
// of the file, because overwriting a recycled file is cheaper than allocating blocks.
func (s *Store) truncateSealedFile(file *logFile, usedSize int) {
	if file.size-int64(usedSize) <= file.size/8 {
		return
	}
	if s.measureFilesystem(); s.isInReserve() {
		return
	}
	if err := s.resizeFile(file, int64(usedSize)); err != nil {
		s.options.Logger.Warn("truncating a sealed log file failed", "error", err)
	}
}
