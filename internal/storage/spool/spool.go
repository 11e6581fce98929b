// Package spool bounds the memory of uploads on their way into the store.
package spool

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	chunkSize = 64 << 10
	// stallTimeout is the time without a further chunk after which an upload is stalled: it is below 1 Mbit/s.
	stallTimeout = timing.Failure / 2
)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Errors of ReceiveBody.
var (
	ErrFull    = errors.New("memory for uploads in progress is exhausted")
	ErrEvicted = errors.New("upload is too slow, and the server needs its memory")
)

// Receiver bounds the memory of incomplete uploads, whose speed only their clients control.
//
// The store reserves a buffer for a whole body before it reads it, which saves a copy. Uploads get that
// up to MaxReservedBytes. The others are spooled: they hold only the bytes that have arrived, and
// enter the store when they are complete. A full spool evicts uploads that are stalled or older than EvictionAge.
type Receiver struct {
	MaxReservedBytes, MaxSpooledBytes int
	EvictionAge                       time.Duration

	mutex                       sync.Mutex
	reservedBytes, spooledBytes int
	incomplete                  list.List // Of *spool, oldest first.
	byProgress                  list.List // Those that hold a chunk, by ascending progressAt.
}

// spool is one body in chunks.
type spool struct {
	startedAt time.Duration
	interrupt func()
	chunks    []*[chunkSize]byte

	// Guarded by Receiver.mutex.
	element, progressElement *list.Element
	progressAt               time.Duration // When the newest chunk was added.
	spooledBytes             int
	isEvicted                bool
}

// Body is the input of a replica.WriteRequest. Release frees its share of the Receiver, and is idempotent.
type Body struct {
	Reader  io.Reader
	Size    int
	Release func()
}

// ReceiveBody takes a body of size bytes, or -1 if that is unknown. interrupt makes reads of body fail.
func (r *Receiver) ReceiveBody(body io.Reader, size int, interrupt func()) (Body, error) {
	if size >= 0 && r.addReservedBytes(size) {
		return Body{body, size, sync.OnceFunc(func() { r.addReservedBytes(-size) })}, nil
	}
	s := &spool{startedAt: monotonic.Now(), interrupt: interrupt}
	r.mutex.Lock()
	s.element = r.incomplete.PushBack(s)
	r.mutex.Unlock()

	buffers, size, err := r.readChunks(s, body, max(size, media.MaxSegmentSize))

	r.mutex.Lock()
	r.removeSpool(s)
	if s.isEvicted {
		err = fmt.Errorf("%w; send each segment within %v", ErrEvicted, r.EvictionAge)
	}
	r.mutex.Unlock()
	release := sync.OnceFunc(func() { r.releaseSpool(s) })
	if err != nil {
		release()
		return Body{}, err
	}
	return Body{&buffers, size, release}, nil
}

func (r *Receiver) addReservedBytes(size int) (isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAdded = r.reservedBytes+size <= r.MaxReservedBytes; isAdded {
		r.reservedBytes += size
	}
	return isAdded
}

func (r *Receiver) readChunks(s *spool, body io.Reader, maxSize int) (buffers net.Buffers, size int, err error) {
	for err == nil && size <= maxSize {
		if size == len(s.chunks)*chunkSize {
			if err := r.addChunk(s); err != nil {
				return nil, 0, err
			}
			buffers = append(buffers, nil)
		}
		index, offset := size/chunkSize, size%chunkSize
		var count int
		count, err = body.Read(s.chunks[index][offset:])
		buffers[index], size = s.chunks[index][:offset+count], size+count
	}
	switch {
	case size > maxSize:
		return nil, 0, fmt.Errorf("%w: expected at most %d bytes", replica.ErrTooLarge, maxSize)
	case err != io.EOF:
		return nil, 0, fmt.Errorf("%w after %d bytes: %w", replica.ErrTruncated, size, err)
	}
	return buffers, size, nil
}

func (r *Receiver) addChunk(s *spool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for !s.isEvicted && r.spooledBytes+chunkSize > r.MaxSpooledBytes {
		now, oldest, idlest := monotonic.Now(), r.incomplete.Front().Value.(*spool), s // The list holds s.
		if front := r.byProgress.Front(); front != nil {
			idlest = front.Value.(*spool)
		}
		switch {
		case idlest != s && now-idlest.progressAt >= stallTimeout:
			r.evictSpool(idlest)
		case now-oldest.startedAt > r.EvictionAge:
			r.evictSpool(oldest)
		case idlest != s && idlest.progressAt < s.startedAt:
			// idlest has been silent throughout this upload. Within stallTimeout it continues or is evicted.
			delay := min(timing.Tick, idlest.progressAt+stallTimeout-now)
			r.mutex.Unlock()
			time.Sleep(delay)
			r.mutex.Lock()
		default:
			// Evicting a faster upload would let the retries of an overloaded server evict each other for ever.
			return ErrFull
		}
	}
	if s.isEvicted {
		return ErrEvicted
	}
	r.spooledBytes += chunkSize
	s.spooledBytes += chunkSize
	s.chunks = append(s.chunks, chunkPool.Get().(*[chunkSize]byte))
	if s.progressAt = monotonic.Now(); s.progressElement == nil {
		s.progressElement = r.byProgress.PushBack(s)
	}
	r.byProgress.MoveToBack(s.progressElement)
	return nil
}

func (r *Receiver) evictSpool(s *spool) {
	r.removeSpool(s)
	r.spooledBytes -= s.spooledBytes
	s.spooledBytes, s.isEvicted = 0, true
	s.interrupt()
}

func (r *Receiver) removeSpool(s *spool) {
	r.incomplete.Remove(s.element)
	if s.progressElement != nil {
		r.byProgress.Remove(s.progressElement)
	}
}

func (r *Receiver) releaseSpool(s *spool) {
	for _, chunk := range s.chunks {
		chunkPool.Put(chunk)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spooledBytes -= s.spooledBytes
}
