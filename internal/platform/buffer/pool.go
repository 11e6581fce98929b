package buffer

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// ErrExhausted means that an allocation would exceed the pool's bound.
var ErrExhausted = errors.New("buffer memory is exhausted")

// Purpose decides how much of the overflow area an allocation may use.
type Purpose int

// Reads may fill half of the overflow area. The other half is reserved for writes.
const (
	ForRead Purpose = iota
	ForWrite
)

// maxSkipCount bounds the referenced buffers that one allocation passes before it uses overflow.
const maxSkipCount = 256

// The cursor starts its next pass early after cacheLifetime and minPassSize bytes. Workers and edge caches have
// read an object by then, so a longer ring would only be resident memory.
const cacheLifetime, minPassSize = 3 * media.TargetDuration, 64 << 20

// Pool is an allocator and a first-in, first-out cache.
//
// Three quarters of its memory are a ring. A cursor moves around it, evicts the unreferenced buffers
// in its way and skips the others, so objects of any size share it without size classes. Slow readers
// can fragment the ring until nothing fits. The last quarter is therefore an overflow area, mapped
// per buffer. Overflow buffers are never cached, so a reader cannot acquire the memory of a write.
type Pool struct {
	ring            []byte
	overflowLimit   int64
	overflowBytes   atomic.Int64
	referencedBytes atomic.Int64

	mutex  sync.Mutex
	cursor int
	// passStartedAt is when the cursor was last at 0. It is a value of monotonic.Now.
	passStartedAt time.Duration
	// head and tail delimit the list of the ring's buffers, in the order in which the cursor reaches them.
	head, tail *Buffer
	// A reference count rises from 0 only through cache, under mutex, so eviction cannot race with it.
	cache map[object.Key]*Buffer
}

// NewPool returns a pool that never uses more than maxBytes.
func NewPool(maxBytes int64) (*Pool, error) {
	if maxBytes < 4*Alignment {
		return nil, fmt.Errorf("maxBytes is %d, expected at least %d", maxBytes, 4*Alignment)
	}
	ring, err := MapMemory(int(maxBytes/4*3) &^ (Alignment - 1))
	if err != nil {
		return nil, err
	}
	p := &Pool{ring: ring, overflowLimit: maxBytes / 4, cache: map[object.Key]*Buffer{}, passStartedAt: monotonic.Now()}
	runtime.AddCleanup(p, UnmapMemory, ring) // Every buffer points to its pool.
	return p, nil
}

// GetUsedBytes returns the memory of all referenced buffers.
func (p *Pool) GetUsedBytes() int64 { return p.referencedBytes.Load() + p.overflowBytes.Load() }

// Allocate returns a buffer of size bytes with one reference and unspecified content. It never waits.
func (p *Pool) Allocate(size int, purpose Purpose) (*Buffer, error) {
	b := &Buffer{pool: p}
	b.references.Store(1)
	capacity := AlignUp(max(size, 1))
	if p.insertIntoRing(b, size, capacity) {
		return b, nil
	}
	limit := p.overflowLimit
	if purpose == ForRead {
		limit /= 2
	}
	err := ErrExhausted
	if p.overflowBytes.Add(int64(capacity)) <= limit {
		b.data, err = MapMemory(capacity)
	}
	if err != nil {
		p.overflowBytes.Add(-int64(capacity))
		return nil, fmt.Errorf("allocate %d bytes: %w", size, err)
	}
	b.data, b.overflow = b.data[:size], true
	return b, nil
}

func (p *Pool) insertIntoRing(b *Buffer, size, capacity int) bool {
	if p.referencedBytes.Load()+int64(capacity) > int64(len(p.ring)) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for skipCount := 0; skipCount < maxSkipCount; {
		end := p.cursor + capacity
		switch {
		case p.head != nil && p.head.offset >= p.cursor && p.head.offset < end:
			oldest := p.popHead()
			if oldest.references.Load() > 0 {
				p.pushTail(oldest)
				skipCount++
			} else if p.cache[oldest.key] == oldest {
				delete(p.cache, oldest.key)
			}
		case end > len(p.ring), p.isPassComplete():
			p.cursor, p.passStartedAt = 0, monotonic.Now()
		default:
			b.offset, b.data = p.cursor, p.ring[p.cursor:p.cursor+size:end]
			p.pushTail(b)
			p.referencedBytes.Add(int64(capacity))
			return true
		}
	}
	return false
}

// isPassComplete reports whether the cursor is beyond all buffers, and has been on its way for long enough.
func (p *Pool) isPassComplete() bool {
	return p.cursor >= minPassSize && p.head != nil && p.head.offset < p.cursor && monotonic.Now()-p.passStartedAt >= cacheLifetime
}

func (p *Pool) popHead() *Buffer {
	b := p.head
	if p.head, b.next = b.next, nil; p.head == nil {
		p.tail = nil
	}
	return b
}

// pushTail moves the cursor past b.
func (p *Pool) pushTail(b *Buffer) {
	if p.tail == nil {
		p.head = b
	} else {
		p.tail.next = b
	}
	p.tail, p.cursor = b, b.offset+cap(b.data)
}

// AddToCache lets FindCached return b until its memory is reused. The caller holds a reference to b
// and has verified its content against ref.
func (p *Pool) AddToCache(ref object.Ref, b *Buffer) {
	if b.overflow {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b.key, b.checksum = ref.Key, ref.Checksum
	p.cache[ref.Key] = b
}

// FindCached returns a new reference to the cached content of ref, or nil.
func (p *Pool) FindCached(ref object.Ref) *Buffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b := p.cache[ref.Key]
	if b == nil || b.checksum != ref.Checksum || len(b.data) != ref.Size {
		return nil
	}
	if b.references.Add(1) == 1 {
		p.referencedBytes.Add(int64(cap(b.data)))
	}
	return b
}
