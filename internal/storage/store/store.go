// Package store keeps write-once objects on one server's disk, in log files that are recycled whole.
//
// A file has 64 MiB, or less on a disk below 4 GiB, and is written with O_DIRECT where possible. An object has
// at most 32 MiB. The writes of 20 ms share one sync; on a slow disk, batches shrink so that etcd's syncs
// complete. Repaired copies have files of their own, which expire with the originals.
//
// etcd holds the ages of recent revisions and floors, so expiry continues right after a restart, also of the
// whole cluster. At its start, a server discards the objects whose revision the cluster has not reached, such
// as those of an earlier cluster on the same disk.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// Errors that callers distinguish with errors.Is.
var (
	ErrNotFound   = errors.New("object is not stored")
	ErrExpired    = errors.New("object's revision is below its floor")
	ErrCorrupt    = errors.New("stored copy is corrupt")
	ErrUnreadable = errors.New("stored copy is unreadable")
	ErrFull       = errors.New("disk is full")
	ErrBusy       = errors.New("disk queue is full")
	ErrStalled    = errors.New("disk does not answer")
	ErrClosed     = errors.New("store is closed")
)

// DefaultFileSize is the size of the log files on a large disk, and bounds the size of an object on any.
const DefaultFileSize = 64 << 20

// Options configures a Store.
type Options struct {
	// Directory is closed by Store.Close, or by Open if it fails.
	Directory vfs.Directory
	Pool      *buffer.Pool
	// FileSize is the unit in which space is allocated and freed, and bounds the size of an object.
	// With 0, the unit follows the disk's capacity, up to DefaultFileSize.
	FileSize int
	// MaxDiskBytes is at least 2*FileSize, or 0 for the filesystem's capacity.
	MaxDiskBytes int64
	// MaxHeadroomBytes bounds the spare files that are allocated before they are needed.
	MaxHeadroomBytes int64
	// MaxQueuedBytes bounds the buffer memory that waits for the disk. Half of it is reserved for the highest level.
	MaxQueuedBytes int64
	Logger         *slog.Logger
}

// Status is a snapshot of a store's counters.
type Status struct {
	Objects      int
	DiskBytes    int64
	Writes       int64 // Objects made durable since Open.
	WrittenBytes int64
	// RepairedBytes is the part of WrittenBytes that was put at RepairLevel.
	RepairedBytes int64
	Corruptions   int64 // Copies dropped since Open.
	// Failing is set while writes have failed for a few seconds, for another reason than a full disk, or
	// while a disk operation has been in progress for as long. The stored objects are then at risk.
	Failing bool
	// Full is set while there is no space for another file, or for the new object that was last refused.
	Full bool
	// Unwritable is Full or Failing, but ignores old failures, because an idle disk gets no write that would end them.
	Unwritable bool
	// LongestWait is for how long the oldest queued put has waited for the disk.
	LongestWait time.Duration
}

// logFile's mutable fields are guarded by Store.mutex.
type logFile struct {
	vfs.File
	id      fileID
	size    int64   // Its part of Status.DiskBytes.
	entries []entry // Durable; append-only.
	// expiredCount entries at the start of entries are out of the index: below their floors, or replaced by a later copy.
	expiredCount int
	userCount    int  // Readers, and the writer until the file is sealed.
	isSealed     bool // It gets no further entries.
	spareSince   time.Time
}

// location has no pointer, so the garbage collector does not scan the index.
type location struct {
	sequence   uint64
	entryIndex int
}

// Store is safe for concurrent use. No disk access happens under its mutex.
type Store struct {
	options    Options
	floors     atomic.Pointer[[]int64]
	writeReady chan struct{}
	expiryDue  chan struct{}
	closing    chan struct{}
	background sync.WaitGroup
	stalls     stallDetector
	// extentPool keeps verification from cycling through options.Pool, which would evict its cache and make all of it resident.
	extentPool *buffer.Pool
	// filesystemBytes is what the filesystem has available above its reserve, or -1 if unknown.
	filesystemBytes atomic.Int64
	unreadable      []*logFile // After Open, used only by runExpiry.
	// recoveredSequence is the latest file that Open has found.
	recoveredSequence uint64

	mutex sync.Mutex
	// index is keyed by Key.Nonce, which is random; the entry has the whole key.
	index       map[uint64]location
	files       map[uint64]*logFile // By sequence number.
	spares      []*logFile          // Files without live objects, oldest first.
	queue       priority.Queue[*putRequest]
	queuedBytes int64
	// replacedSequence is the latest file with a copy that was dropped or put again.
	replacedSequence uint64
	// maxRecoveredRevision is the argument of DiscardForeignObjects, or 0.
	maxRecoveredRevision int64
	// refusedFileSize is what the latest write needed if it failed for lack of space, at refusedAt, or 0.
	refusedFileSize int64
	refusedAt       time.Time
	failedAt        time.Time // Of the latest write, while status.Failing is set.
	closed          bool
	status          Status
}

// Open recovers the objects in options.Directory.
func Open(options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Directory == nil {
		return nil, errors.New("option Directory is nil")
	}
	extentPool, err := buffer.NewPool(2 * maxExtentSize)
	if err != nil {
		return nil, err
	}
	s := &Store{
		options: options, extentPool: extentPool, files: map[uint64]*logFile{},
		writeReady: make(chan struct{}, 1), expiryDue: make(chan struct{}, 1), closing: make(chan struct{}),
	}
	s.options.Directory = timedDirectory{options.Directory, &s.stalls}
	s.floors.Store(new([]int64))
	w, err := s.prepareWriter()
	if err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	s.filesystemBytes.Store(-1)
	s.measureFilesystem()
	s.background.Go(w.run)
	s.background.Go(s.runExpiry)
	s.background.Go(s.runCompaction)
	return s, nil
}

func (s *Store) prepareWriter() (*writer, error) {
	switch o := s.options; {
	case o.Pool == nil:
		return nil, errors.New("option Pool is nil")
	case o.FileSize != 0 && o.FileSize < minFileSize || o.FileSize%pageSize != 0:
		return nil, fmt.Errorf("option FileSize is %d, expected 0, or a multiple of %d and at least %d", o.FileSize, pageSize, minFileSize)
	case o.MaxDiskBytes != 0 && o.MaxDiskBytes < 2*int64(o.FileSize):
		return nil, fmt.Errorf("option MaxDiskBytes is %d, expected 0 or at least %d", o.MaxDiskBytes, 2*o.FileSize)
	case o.MaxQueuedBytes <= 0:
		return nil, fmt.Errorf("option MaxQueuedBytes is %d, expected a positive value", o.MaxQueuedBytes)
	}
	sequence, err := s.recoverFiles()
	if err != nil {
		return nil, err
	}
	s.recoveredSequence = sequence
	staging, err := buffer.MapMemory(stagingSize)
	return &writer{store: s, sequence: sequence, staging: staging, sizer: batchSizer{limit: maxBatchSize}}, err
}

// Close completes the queued writes and the reads in progress, and releases the directory.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	close(s.closing)
	s.background.Wait()
	return s.closeFiles()
}

func (s *Store) closeFiles() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	for _, file := range s.spares {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, s.options.Directory.Close())
}

// GetStatus returns the current counters.
func (s *Store) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.LongestWait = s.queue.GetLongestWait()
	status.Objects, status.Failing, status.Full = len(s.index), s.isFailing(), s.isFull()
	status.Unwritable = status.Full || s.stalls.isStalled() || status.Failing && time.Since(s.failedAt) < timing.Session
	return status
}

// isFailing requires s.mutex.
func (s *Store) isFailing() bool { return s.status.Failing || s.stalls.isStalled() }

// findEntry requires s.mutex. It ignores ref.Holders, and returns a nil file if ref is not stored.
func (s *Store) findEntry(ref object.Ref) (*logFile, entry) {
	if at, found := s.index[ref.Nonce]; found {
		file := s.files[at.sequence]
		if e := file.entries[at.entryIndex]; e.Key == ref.Key && e.Size == ref.Size && e.Checksum == ref.Checksum {
			return file, e
		}
	}
	return nil, entry{}
}

// HasObject reports whether ref is durable here.
func (s *Store) HasObject(ref object.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, _ := s.findEntry(ref)
	return file != nil
}

// ListObjects returns the unexpired objects in no particular order. It may include dropped copies,
// and has an object once for each time that it was written.
func (s *Store) ListObjects() []object.Ref {
	return s.SelectObjects(func(*object.Ref) bool { return true })
}

// SelectObjects is ListObjects for those that isSelected accepts. It must not modify its argument.
func (s *Store) SelectObjects(isSelected func(*object.Ref) bool) (refs []object.Ref) {
	s.mutex.Lock()
	lists := make([][]entry, 0, len(s.files))
	for _, file := range s.files {
		lists = append(lists, file.entries[file.expiredCount:])
	}
	s.mutex.Unlock()
	for _, entries := range lists {
		for index := range entries {
			if ref := &entries[index].Ref; !s.IsExpired(ref.Key) && isSelected(ref) {
				refs = append(refs, *ref)
			}
		}
	}
	return refs
}

// Get reads an object from disk and verifies it. A corrupt copy is dropped, so that Put can replace it.
func (s *Store) Get(ref object.Ref) (*buffer.Buffer, error) {
	return s.readObject(ref, func(file *logFile, e entry) { s.dropEntry(file, e) })
}

func (s *Store) readObject(ref object.Ref, handleCorruption func(*logFile, entry)) (*buffer.Buffer, error) {
	s.mutex.Lock()
	file, e := s.findEntry(ref)
	if s.closed {
		s.mutex.Unlock()
		return nil, ErrClosed
	} else if file == nil {
		s.mutex.Unlock()
		return nil, ErrNotFound
	}
	file.userCount++
	s.background.Add(1)
	s.mutex.Unlock()
	defer s.background.Done()
	defer s.releaseFile(file)

	padding := e.offset % pageSize
	content, err := s.options.Pool.Allocate(padding+e.Size, buffer.ForRead)
	if err != nil {
		return nil, err
	}
	if _, err := file.ReadAt(content.GetPages(), int64(e.offset-padding)); err != nil {
		content.Release()
		return nil, fmt.Errorf("read file %s at offset %d: %w", file.id, e.offset, err)
	}
	if padding > 0 {
		copy(content.Bytes(), content.Bytes()[padding:])
		content.Truncate(e.Size)
	}
	if object.ComputeChecksum(content.Bytes()) != e.Checksum {
		content.Release()
		handleCorruption(file, e)
		return nil, fmt.Errorf("%w: file %s, offset %d", ErrCorrupt, file.id, e.offset)
	}
	return content, nil
}

// dropEntry reports whether e was the current copy of its object.
func (s *Store) dropEntry(file *logFile, e entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if currentFile, current := s.findEntry(e.Ref); currentFile != file || current != e {
		return false
	}
	delete(s.index, e.Nonce)
	s.status.Corruptions++
	s.replacedSequence = max(s.replacedSequence, file.id.sequence)
	return true
}

func (s *Store) releaseFile(file *logFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.userCount--
}
