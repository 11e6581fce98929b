package ingest

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const chunkSize = 64 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

var (
	errSpoolFull = errors.New("memory for uploads in progress is exhausted")
	errEvicted   = newStatusError(http.StatusRequestTimeout,
		"upload is slower than real time, and the server needs its memory; send each segment within %v", media.MaxSegmentDuration)
)

// receiver bounds the memory of incomplete uploads, whose speed only their clients control.
//
// The store reserves a buffer for a whole body before it reads it, which saves a copy. Uploads get that
// up to maxReservedBytes. The others are spooled: they hold only the bytes that have arrived, and
// enter the store when they are complete. A full spool evicts uploads that are slower than real time.
type receiver struct {
	maxReservedBytes, maxSpooledBytes int

	mutex                       sync.Mutex
	reservedBytes, spooledBytes int
	incomplete                  list.List // Of *spool, oldest first.
}

// spool is one body in chunks.
type spool struct {
	startedAt time.Duration
	interrupt func()
	chunks    []*[chunkSize]byte

	// Guarded by receiver.mutex.
	element      *list.Element
	spooledBytes int
	isEvicted    bool
}

// receivedBody is the input of a replica.WriteRequest. release frees its share of the receiver, and is idempotent.
type receivedBody struct {
	reader  io.Reader
	size    int
	release func()
}

// receiveBody takes a body of size bytes, or -1 if that is unknown. interrupt makes reads of body fail.
func (r *receiver) receiveBody(body io.Reader, size int, interrupt func()) (receivedBody, error) {
	if size >= 0 && r.addReservedBytes(size) {
		return receivedBody{body, size, sync.OnceFunc(func() { r.addReservedBytes(-size) })}, nil
	}
	s := &spool{startedAt: monotonic.Now(), interrupt: interrupt}
	r.mutex.Lock()
	s.element = r.incomplete.PushBack(s)
	r.mutex.Unlock()

	buffers, size, err := r.readChunks(s, body)

	r.mutex.Lock()
	r.incomplete.Remove(s.element)
	if s.isEvicted {
		err = errEvicted
	}
	r.mutex.Unlock()
	release := sync.OnceFunc(func() { r.releaseSpool(s) })
	if err != nil {
		release()
		return receivedBody{}, err
	}
	return receivedBody{&buffers, size, release}, nil
}

func (r *receiver) addReservedBytes(size int) (isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAdded = r.reservedBytes+size <= r.maxReservedBytes; isAdded {
		r.reservedBytes += size
	}
	return isAdded
}

func (r *receiver) readChunks(s *spool, body io.Reader) (buffers net.Buffers, size int, err error) {
	for err == nil && size <= media.MaxSegmentSize {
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
	case size > media.MaxSegmentSize:
		return nil, 0, fmt.Errorf("%w: expected at most %d bytes", replica.ErrTooLarge, media.MaxSegmentSize)
	case err != io.EOF:
		return nil, 0, fmt.Errorf("%w after %d bytes: %w", replica.ErrTruncated, size, err)
	}
	return buffers, size, nil
}

func (r *receiver) addChunk(s *spool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for !s.isEvicted && r.spooledBytes+chunkSize > r.maxSpooledBytes {
		// Evicting a faster upload would let the retries of an overloaded server evict each other for ever.
		oldest := r.incomplete.Front().Value.(*spool) // The list holds s.
		if monotonic.Now()-oldest.startedAt <= media.MaxSegmentDuration {
			return errSpoolFull
		}
		r.incomplete.Remove(oldest.element)
		r.spooledBytes -= oldest.spooledBytes
		oldest.spooledBytes, oldest.isEvicted = 0, true
		oldest.interrupt()
	}
	if s.isEvicted {
		return errEvicted
	}
	r.spooledBytes += chunkSize
	s.spooledBytes += chunkSize
	s.chunks = append(s.chunks, chunkPool.Get().(*[chunkSize]byte))
	return nil
}

func (r *receiver) releaseSpool(s *spool) {
	for _, chunk := range s.chunks {
		chunkPool.Put(chunk)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spooledBytes -= s.spooledBytes
}
