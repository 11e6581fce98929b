package admission

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// handshakeTokens is the cost of a new connection with TLS.
	handshakeTokens = 25
	// maxHandshakeWait is long because a refused client connects again at once, and a waiting one does not.
	maxHandshakeWait = timing.Session - timing.Failure
	// maxWaitingHandshakes, per core, keeps them from filling the listener's limit on connections.
	maxWaitingHandshakes = 2048
)

var (
	errHandshakeRate      = errors.New("server is saturated, and has its limit of TLS handshakes")
	errHandshakeAbandoned = errors.New("client has closed the connection before the TLS handshake")
)

// WaitForHandshake returns when a client's TLS handshake may proceed. A client whose request is late opens
// another connection, so without this limit a short overload would sustain itself. The newest goes first:
// in a queue that is longer than the clients' timeouts, every handshake would be for one that is about to give up.
func (p *Pacer) WaitForHandshake(ctx context.Context, isAbandoned func() bool) error {
	if p.gate.isActive() {
		if err := p.handshakeStack.acquire(ctx); err != nil {
			return err
		}
		defer p.handshakeStack.release()
		if isAbandoned() {
			return errHandshakeAbandoned
		}
		if limiter := p.handshakes.limiter.Load(); limiter != nil {
			if err := limiter.WaitN(ctx, handshakeTokens); err != nil {
				return err
			}
		}
		runtime.Gosched()
	}
	p.handshakes.tokenCount.Add(handshakeTokens)
	return nil
}

// stackSemaphore is a semaphore whose newest waiter goes first.
type stackSemaphore struct {
	maxWaiterCount int

	mutex     sync.Mutex
	freeCount int
	waiters   list.List // Of chan error, newest last. A waiter is removed when it is sent its result.
}

func (s *stackSemaphore) acquire(ctx context.Context) error {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return nil
	}
	if s.waiters.Len() >= s.maxWaiterCount {
		s.wakeWaiter(s.waiters.Front(), errHandshakeRate)
	}
	result := make(chan error, 1)
	waiter := s.waiters.PushBack(result)
	s.mutex.Unlock()

	err := errHandshakeRate
	select {
	case err := <-result:
		return err
	case <-time.After(maxHandshakeWait):
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(result) == 0 {
		s.wakeWaiter(waiter, err)
	}
	return <-result
}

func (s *stackSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if newest := s.waiters.Back(); newest != nil {
		s.wakeWaiter(newest, nil)
	} else {
		s.freeCount++
	}
}

// wakeWaiter requires the mutex.
func (s *stackSemaphore) wakeWaiter(waiter *list.Element, err error) {
	s.waiters.Remove(waiter).(chan error) <- err
}
