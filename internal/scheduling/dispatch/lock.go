package dispatch

import "sync"

// postingMutex is a mutex whose next holder first runs the operations that were posted to it, in order.
//
// A commit adds or closes hundreds of jobs. If each of those calls waited for the lock, behind the heartbeats
// of thousands of workers, a busy scheduler would hold up sources and playlists for seconds (journal/scaling.md).
type postingMutex struct {
	mutex sync.Mutex
	spare []func() // Guarded by mutex.

	postedMutex sync.Mutex
	posted      []func()
}

// post never waits for the lock. To every later holder, the operation appears to have run at once.
func (m *postingMutex) post(operation func()) {
	m.postedMutex.Lock()
	defer m.postedMutex.Unlock()
	m.posted = append(m.posted, operation)
}

// runOrPost is post, but runs the operation at once if the lock is free.
func (m *postingMutex) runOrPost(operation func()) {
	if !m.mutex.TryLock() {
		m.post(operation)
		return
	}
	defer m.mutex.Unlock()
	m.runPosted()
	operation()
}

func (m *postingMutex) Lock() {
	m.mutex.Lock()
	m.runPosted()
}

func (m *postingMutex) runPosted() {
	m.postedMutex.Lock()
	operations := m.posted
	m.posted, m.spare = m.spare[:0], operations
	m.postedMutex.Unlock()
	for _, operation := range operations {
		operation()
	}
	clear(operations)
}

func (m *postingMutex) Unlock() { m.mutex.Unlock() }
