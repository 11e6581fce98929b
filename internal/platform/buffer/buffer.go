// Package buffer provides bounded, reference-counted, page-aligned memory for objects. The same
// bytes are received into, written to disk from and served from one buffer, outside the Go heap.
package buffer

import (
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Alignment is the granularity of addresses, lengths and file offsets in direct I/O.
const Alignment = 4096

// AlignUp rounds size up to a multiple of Alignment.
func AlignUp(size int) int { return (size + Alignment - 1) &^ (Alignment - 1) }

// Buffer holds the bytes of one object. Its allocator fills it before sharing it.
type Buffer struct {
	data       []byte // The capacity is the reserved memory.
	references atomic.Int32
	pool       *Pool // nil if the buffer is on the Go heap.
	overflow   bool  // Set if data is a mapping of its own instead of a part of the ring.

	// Guarded by pool.mutex.
	offset   int
	next     *Buffer
	key      object.Key
	checksum uint64
}

// Wrap returns a buffer that is backed by data instead of a pool.
func Wrap(data []byte) *Buffer {
	b := &Buffer{data: data}
	b.references.Store(1)
	return b
}

// Bytes returns the content. It must not be used after Release.
func (b *Buffer) Bytes() []byte { return b.data }

// GetPages returns the content of a pooled buffer, padded with unspecified bytes to Alignment.
func (b *Buffer) GetPages() []byte { return b.data[:AlignUp(len(b.data))] }

// Retain adds a reference. The caller must already hold one.
func (b *Buffer) Retain() *Buffer {
	b.references.Add(1)
	return b
}

// Release drops one reference.
func (b *Buffer) Release() {
	data := b.data[:cap(b.data)]
	switch count := b.references.Add(-1); {
	case count < 0:
		panic("buffer: Release without a reference")
	case count > 0 || b.pool == nil:
	case b.overflow:
		UnmapMemory(data)
		b.pool.overflowBytes.Add(-int64(len(data)))
	default:
		b.pool.referencedBytes.Add(-int64(len(data)))
	}
}

// Truncate shortens a pooled buffer that has not been shared yet, and returns the rest to the pool.
func (b *Buffer) Truncate(size int) {
	if b.overflow {
		b.data = b.data[:size]
		return
	}
	p, capacity := b.pool, AlignUp(max(size, 1))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.referencedBytes.Add(int64(capacity - cap(b.data)))
	b.data = b.data[:size:capacity]
	if p.tail == b {
		p.cursor = b.offset + capacity
	}
}
