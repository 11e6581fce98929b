package origin

import (
	"bytes"
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// slowTransferAge is the age from which a response may be interrupted for a new one. Its viewer is stalling anyway.
	slowTransferAge = media.MaxSegmentDuration
	// generatedLifetime is how long generated content waits for further viewers, unless its memory is needed.
	generatedLifetime = 2 * media.TargetDuration
)

// transferSet bounds the memory that responses hold, since their clients decide when they end.
// Responses with the same content count once (journal/response-memory.md).
type transferSet struct {
	description string // For the refusal.
	maxBytes    int

	mutex     sync.Mutex
	usedBytes int
	contents  map[contentKey]*content
	// Both lists are of *transfer, oldest first. The elements of cached have no response, and only keep generated content.
	transfers, cached list.List
}

// contentKey has one of its fields. The zero value is for memory that no other response shares.
type contentKey struct {
	object    object.Key
	generated string
}

type content struct {
	key           contentKey
	size          int
	transferCount int
	// These fields are set only for generated content.
	result *batch.Result[[]byte]
	cancel context.CancelFunc
}

type transfer struct {
	set       *transferSet
	content   *content
	startTime time.Time
	interrupt func()
	element   *list.Element // Nil once it has ended.
}

func newTransferSet(description string, maxBytes int) *transferSet {
	return &transferSet{description: description, maxBytes: maxBytes, contents: map[contentKey]*content{}}
}

// add registers a response that holds size bytes, until transfer.end. interrupt must end it promptly.
func (s *transferSet) add(key contentKey, size int, interrupt func()) (*transfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addLocked(key, size, interrupt)
}

func (s *transferSet) addLocked(key contentKey, size int, interrupt func()) (*transfer, error) {
	c := s.contents[key]
	if c == nil {
		if !s.freeMemory(size) {
			return nil, fmt.Errorf("server is sending its limit of %d bytes of %s", s.maxBytes, s.description)
		}
		c = &content{key: key, size: size}
		s.usedBytes += size
		if key != (contentKey{}) {
			s.contents[key] = c
		}
	}
	return s.appendTransfer(&s.transfers, c, interrupt), nil
}

func (s *transferSet) appendTransfer(transfers *list.List, c *content, interrupt func()) *transfer {
	t := &transfer{set: s, content: c, startTime: time.Now(), interrupt: interrupt}
	t.element = transfers.PushBack(t)
	c.transferCount++
	return t
}

// freeMemory reports whether size further bytes fit. Any size fits into an empty set.
func (s *transferSet) freeMemory(size int) bool {
	for s.usedBytes+size > s.maxBytes && s.cached.Len() > 0 {
		s.cached.Front().Value.(*transfer).evict()
	}
	for s.usedBytes+size > s.maxBytes && s.transfers.Len() > 0 {
		oldest := s.transfers.Front().Value.(*transfer)
		if time.Since(oldest.startTime) < slowTransferAge {
			return false
		}
		oldest.evict()
	}
	return true
}

// addGenerated is add for the result of job, which runs once for all responses with its key.
func (s *transferSet) addGenerated(job generation, interrupt func()) (*transfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, err := s.addLocked(contentKey{generated: job.key}, job.size, interrupt)
	if err != nil || t.content.result != nil {
		return t, err
	}
	c := t.content
	ctx, cancel := context.WithCancel(context.Background())
	c.result, c.cancel = batch.NewResult[[]byte](), cancel
	go c.result.Compute(func() (data []byte, err error) {
		if data, err = job.generate(ctx); cap(data) > 2*len(data) {
			data = bytes.Clone(data)
		}
		s.finishGeneration(c, cap(data), err)
		return data, err
	})
	return t, nil
}

// finishGeneration replaces the estimated size. After a failure, the next request tries again.
func (s *transferSet) finishGeneration(c *content, size int, err error) {
	const overheadBytes = 512 // Bounds the number of tiny contents.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch size += len(c.key.generated) + overheadBytes; {
	case c.transferCount == 0:
	case err != nil:
		delete(s.contents, c.key)
	default:
		s.usedBytes, c.size = s.usedBytes+size-c.size, size
		cached := s.appendTransfer(&s.cached, c, nil)
		expiry := time.AfterFunc(generatedLifetime, cached.end)
		cached.interrupt = func() { expiry.Stop() } // The timer would retain the content.
	}
}

// waitForContent returns the bytes of a transfer from addGenerated. The caller must not modify them.
func (t *transfer) waitForContent(ctx context.Context) ([]byte, error) {
	return t.content.result.Wait(ctx)
}

// resetAge protects a transfer from interruption for another slowTransferAge.
func (t *transfer) resetAge() {
	t.set.mutex.Lock()
	defer t.set.mutex.Unlock()
	if t.element != nil {
		t.startTime = time.Now()
		t.set.transfers.MoveToBack(t.element)
	}
}

// end may be called more than once.
func (t *transfer) end() {
	t.set.mutex.Lock()
	defer t.set.mutex.Unlock()
	t.endLocked()
}

func (t *transfer) evict() {
	t.interrupt()
	t.endLocked()
}

func (t *transfer) endLocked() {
	if t.element == nil {
		return
	}
	s, c := t.set, t.content
	s.transfers.Remove(t.element) // Each list ignores an element of the other.
	s.cached.Remove(t.element)
	t.element = nil
	if c.transferCount--; c.transferCount > 0 {
		return
	}
	s.usedBytes -= c.size
	if s.contents[c.key] == c {
		delete(s.contents, c.key)
	}
	if c.cancel != nil {
		c.cancel()
	}
}
