package origin

import (
	"container/list"
	"fmt"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// slowTransferAge is the age from which a response may be interrupted for a new one. Its viewer is stalling anyway.
const slowTransferAge = media.MaxSegmentDuration

// transferSet bounds the memory that segment responses hold. They share the buffer pool with uploads
// and with workers' source fetches, and their clients decide when they end.
type transferSet struct {
	maxBytes int

	mutex       sync.Mutex
	usedBytes   int
	transfers   list.List          // Of *transfer, oldest first.
	readerCount map[object.Key]int // Nil if the responses share no memory.
}

type transfer struct {
	refs      []object.Ref
	startTime time.Time
	interrupt func()
	element   *list.Element // Nil once removed.
}

// add registers a response with the objects refs, until remove. interrupt must end it promptly.
func (s *transferSet) add(refs []object.Ref, interrupt func()) (remove func(), err error) {
	t := &transfer{refs: refs, startTime: time.Now(), interrupt: interrupt}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.element = s.transfers.PushBack(t)
	s.countReader(t, 1)
	for s.usedBytes > s.maxBytes && s.transfers.Len() > 1 {
		oldest := s.transfers.Front().Value.(*transfer)
		if t.startTime.Sub(oldest.startTime) < slowTransferAge {
			s.remove(t)
			return nil, fmt.Errorf("server is sending its limit of %d bytes of segments", s.maxBytes)
		}
		oldest.interrupt()
		s.remove(oldest)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.remove(t)
	}, nil
}

func (s *transferSet) remove(t *transfer) {
	if t.element != nil {
		s.transfers.Remove(t.element)
		t.element = nil
		s.countReader(t, -1)
	}
}

// countReader adds change, 1 or -1. Responses share a stored object, but not one joined with a preroll.
func (s *transferSet) countReader(t *transfer, change int) {
	if ref := t.refs[0]; len(t.refs) == 1 && s.readerCount != nil {
		before := s.readerCount[ref.Key]
		if s.readerCount[ref.Key] += change; before+change == 0 {
			delete(s.readerCount, ref.Key)
		} else if before > 0 {
			return
		}
	}
	s.usedBytes += change * sumSizes(t.refs)
}

func sumSizes(refs []object.Ref) (size int) {
	for _, ref := range refs {
		size += ref.Size
	}
	return size
}
