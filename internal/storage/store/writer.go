package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

const (
	// commitInterval is the least time between the starts of two commits, unless more than a batch
	// waits. A commit has a fixed CPU cost, which larger batches share (journal/server-cpu.md).
	commitInterval = 20 * time.Millisecond
	stagingSize    = 2 << 20
	// failureBackoff is how long writes fail without a disk access after one has failed.
	failureBackoff = timing.Heartbeat
	// failingThreshold is how long writes fail, or one is in progress, before Status.Failing is set.
	failingThreshold = 2 * timing.Failure
)

// QueueTimeout is the longest wait of a put for a disk or a peer. A burst of segments that fits takes at
// most one segment duration. In a longer queue every put would be stored, and too late for its write.
const QueueTimeout = media.TargetDuration

// RepairLevel is the level of the puts that restore a copy of an older object.
const RepairLevel = priority.Lowest

type putRequest struct {
	ref     object.Ref
	content *buffer.Buffer
	done    func(error)
	// isRepair selects the log file; see writer.
	isRepair bool
	// isMove marks a repair that replaces an intact copy, in order to free its file.
	isMove bool
}

// Put stores content, which is pooled and has been verified against ref, and does not wait. It calls
// done exactly once, with nil only if the object is durable. done must not block. cancel ends the put
// with context.Canceled, unless its batch has begun.
func (s *Store) Put(ref object.Ref, content *buffer.Buffer, level priority.Level, done func(error)) (cancel func()) {
	return s.submitRequest(&putRequest{ref: ref, content: content, done: done, isRepair: level >= RepairLevel}, level)
}

func (s *Store) submitRequest(request *putRequest, level priority.Level) (cancel func()) {
	item, err := s.enqueue(request, level)
	if item == nil {
		request.done(err)
		return func() {}
	}
	notify.Send(s.writeReady)
	return func() {
		s.mutex.Lock()
		wasQueued := s.queue.Remove(item)
		if s.mutex.Unlock(); wasQueued {
			s.completeRequests([]*putRequest{item.Value}, context.Canceled)
		}
	}
}

func (s *Store) enqueue(request *putRequest, level priority.Level) (*priority.Item[*putRequest], error) {
	ref := request.ref
	if limit := cmp.Or(s.options.FileSize, DefaultFileSize) - 4*pageSize; ref.Size > limit || ref.Size != len(request.content.Bytes()) {
		return nil, fmt.Errorf("ref.Size is %d, expected the content's length %d and at most %d", ref.Size, len(request.content.Bytes()), limit)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, nonceUsed := s.index[ref.Nonce]
	file, _ := s.findEntry(ref)
	switch {
	case s.closed:
		return nil, ErrClosed
	case s.IsExpired(ref.Key):
		return nil, ErrExpired
	case file != nil && !s.isFailing() && !request.isMove:
		return nil, nil
	case request.isRepair && s.stalls.isStalled(): // Unlike a write, a repair has no hedge.
		return nil, ErrStalled
	case file == nil && nonceUsed:
		return nil, fmt.Errorf("nonce %016x belongs to another object", ref.Nonce)
	case s.queuedBytes >= s.options.MaxQueuedBytes, level > priority.Highest && s.queuedBytes >= s.options.MaxQueuedBytes/2:
		return nil, ErrBusy
	}
	if file != nil && !request.isMove { // After a move, Open may use either copy.
		s.replacedSequence = max(s.replacedSequence, file.id.sequence)
	}
	request.content.Retain()
	s.queuedBytes += int64(buffer.AlignUp(ref.Size))
	return s.queue.Push(level, request), nil
}

// writer is the state of the one goroutine that appends to the log. A page that holds a confirmed
// object is never written again before its file is recycled, so a torn write cannot damage it.
//
// Repaired copies have files of their own. A file is freed with its last object,
// so among new objects they would stay for another retention.
type writer struct {
	store                   *Store
	sequence                uint64 // The highest in use.
	newTail, repairTail     logTail
	sizer                   batchSizer
	needsHeadroom           bool // A file has been started since allocateHeadroom.
	failure                 error
	firstFailedAt, failedAt time.Time // Of the current series of failures.

	staging []byte // A batch's header and packed objects.
	entries []entry
	vector  [][]byte
}

// logTail is the position of the next batch.
type logTail struct {
	file   *logFile // nil before the first write and after a failure.
	offset int      // The end of file's last batch.
}

func (w *writer) run() {
	s := w.store
	defer buffer.UnmapMemory(w.staging)
	defer s.sealFile(&w.newTail)
	defer s.sealFile(&w.repairTail)
	var requests []*putRequest
	for isBacklogged, closed := false, false; isBacklogged || !closed; {
		if !isBacklogged {
			select {
			case <-s.writeReady:
			case <-s.closing:
			}
		}
		start := time.Now()
		requests, isBacklogged, closed = s.takeRequests(requests[:0], w.sizer.getLimit())
		if s.isUnfitForRepairs(w.repairTail.file) {
			s.sealFile(&w.repairTail)
		}
		w.commitRequests(requests)
		if w.needsHeadroom && w.failure == nil {
			w.allocateHeadroom()
		}
		clear(requests)
		if len(requests) > 0 && !isBacklogged {
			time.Sleep(commitInterval - time.Since(start))
		}
	}
}

// takeRequests appends the most urgent requests that have maxSize bytes together, and at least one.
// It fails those that have waited for too long.
func (s *Store) takeRequests(requests []*putRequest, maxSize int) (_ []*putRequest, isBacklogged, closed bool) {
	s.mutex.Lock()
	overdue, item := s.queue.RemoveOlderThan(QueueTimeout), s.queue.Peek()
	for ; item != nil; item = s.queue.Peek() {
		if maxSize -= item.Value.ref.Size; maxSize < 0 && len(requests) > 0 {
			break
		}
		s.queue.Remove(item)
		requests = append(requests, item.Value)
	}
	closed = s.closed
	if s.mutex.Unlock(); len(overdue) > 0 {
		s.completeRequests(overdue, fmt.Errorf("%w: the put has waited for %v", ErrBusy, QueueTimeout))
	}
	return requests, item != nil, closed
}

// commitRequests completes requests. It writes a repaired object once, although all its holders send it at the same time.
func (w *writer) commitRequests(requests []*putRequest) {
	s, isRepaired := w.store, map[object.Key]bool{}
	var duplicates []*putRequest
	requests = slices.DeleteFunc(requests, func(r *putRequest) bool {
		isDuplicate := r.isRepair && !r.isMove && (isRepaired[r.ref.Key] || s.hasSafeCopy(r.ref))
		if isDuplicate {
			duplicates = append(duplicates, r)
		} else if r.isRepair {
			isRepaired[r.ref.Key] = true
		}
		return isDuplicate
	})
	for len(requests) > 0 {
		count, err := w.commitBatch(requests)
		s.completeRequests(requests[:count], err)
		requests = requests[count:]
	}
	for duplicate := range slices.Chunk(duplicates, 1) {
		var err error
		if !s.hasSafeCopy(duplicate[0].ref) {
			_, err = w.commitBatch(duplicate)
		}
		s.completeRequests(duplicate, err)
	}
}

// hasSafeCopy reports whether ref is durable on a disk that is not failing.
func (s *Store) hasSafeCopy(ref object.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, _ := s.findEntry(ref)
	return file != nil && !s.isFailing()
}

// commitBatch writes the first count requests, or fails them.
func (w *writer) commitBatch(requests []*putRequest) (count int, err error) {
	if w.failure != nil && time.Since(w.failedAt) < failureBackoff {
		return len(requests), w.failure
	}
	s, tail, isRepair := w.store, &w.newTail, requests[0].isRepair
	if end := slices.IndexFunc(requests, func(r *putRequest) bool { return r.isRepair != isRepair }); end > 0 {
		requests = requests[:end]
	}
	if isRepair {
		tail = &w.repairTail
	}
	if !s.hasRoom(tail, requests) {
		s.sealFile(tail)
		err = w.startFile(tail, requests[0])
	}
	if isRepair && errors.Is(err, ErrFull) { // New objects may still fit, so they get no backoff.
		return len(requests), err
	}
	if err == nil {
		count = s.countFittingRequests(tail, requests)
		err = w.writeBatch(tail, requests[:count])
	}
	if w.recordOutcome(requests[0], err); err != nil {
		s.sealFile(tail) // The next attempt uses another file, in case only this one is damaged.
		return len(requests), err
	}
	return count, nil
}

func (w *writer) recordOutcome(firstRequest *putRequest, err error) {
	s := w.store
	switch {
	case err == nil && w.failure == nil:
		return
	case err == nil:
		s.options.Logger.Info("disk writes succeed again")
	case w.failure == nil:
		s.options.Logger.Error("disk writes fail", "error", err)
		w.firstFailedAt = time.Now()
	}
	w.failure, w.failedAt = err, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFull := errors.Is(err, ErrFull) || errors.Is(err, syscall.ENOSPC)
	if s.refusedFileSize = 0; isFull {
		s.refusedFileSize, s.refusedAt = computeMinFileSize(firstRequest.ref.Size), w.failedAt
	}
	s.status.Failing = err != nil && !isFull && time.Since(w.firstFailedAt) > failingThreshold
	s.failedAt = w.failedAt
}

// hasRoom reports whether the first of requests fits into the file of tail.
func (s *Store) hasRoom(tail *logTail, requests []*putRequest) bool {
	return tail.file != nil && s.countFittingRequests(tail, requests[:1]) > 0
}

// countFittingRequests returns how many requests form a batch that leaves room for the summary.
func (s *Store) countFittingRequests(tail *logTail, requests []*putRequest) int {
	packedSize, alignedSize, vectorLength := 0, 0, 1
	for index, request := range requests {
		if request.ref.Size < packingLimit {
			packedSize += request.ref.Size
		} else {
			alignedSize += buffer.AlignUp(request.ref.Size)
			vectorLength++
		}
		stagedSize := buffer.AlignUp(getMaxHeaderSize(index+1) + packedSize)
		summarySize := buffer.AlignUp(getMaxHeaderSize(len(tail.file.entries) + index + 1))
		if stagedSize > stagingSize || vectorLength > vfs.MaxVectorLength ||
			int64(tail.offset+stagedSize+alignedSize+summarySize) > tail.file.size {
			return index
		}
	}
	return len(requests)
}

func (w *writer) writeBatch(tail *logTail, requests []*putRequest) error {
	w.entries, w.vector = w.entries[:0], append(w.vector[:0], nil)
	size := getMaxHeaderSize(len(requests))
	clear(w.staging[:size])
	for _, request := range requests {
		if request.ref.Size < packingLimit {
			w.entries = append(w.entries, entry{request.ref, tail.offset + size})
			size += copy(w.staging[size:], request.content.Bytes())
		}
	}
	clear(w.staging[size:buffer.AlignUp(size)])
	size = buffer.AlignUp(size)
	w.vector[0] = w.staging[:size]
	for _, request := range requests {
		if request.ref.Size >= packingLimit {
			w.entries = append(w.entries, entry{request.ref, tail.offset + size})
			w.vector = append(w.vector, request.content.GetPages())
			size += buffer.AlignUp(request.ref.Size)
		}
	}
	encodeHeader(w.staging, tail.file.id, tail.offset, &header{entries: w.entries})
	start := time.Now()
	err := tail.file.WriteVectorAt(w.vector, int64(tail.offset))
	if err == nil {
		err = tail.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("write file %s at offset %d: %w", tail.file.id, tail.offset, err)
	}
	tail.offset += size
	w.sizer.addBatch(size, time.Since(start))

	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range w.entries {
		s.index[e.Nonce] = location{tail.file.id.sequence, len(tail.file.entries)}
		tail.file.entries = append(tail.file.entries, e)
		s.status.Writes++
		s.status.WrittenBytes += int64(e.Size)
		if requests[0].isRepair {
			s.status.RepairedBytes += int64(e.Size)
		}
	}
	return nil
}

func (s *Store) completeRequests(requests []*putRequest, err error) {
	s.mutex.Lock()
	for _, request := range requests {
		s.queuedBytes -= int64(buffer.AlignUp(request.ref.Size))
	}
	s.mutex.Unlock()
	for _, request := range requests {
		request.content.Release()
		request.done(err)
	}
}
