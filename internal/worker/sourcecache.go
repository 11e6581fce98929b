package worker

import (
	"context"
	"sync"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// sourceCache lets the jobs of one segment share a fetch. It holds the sources that attempts use,
// and the one that was released last, because a segment's jobs tend to follow each other.
type sourceCache struct {
	mutex        sync.Mutex
	entries      map[object.Key]*sourceEntry
	lastReleased *sourceEntry // Holds one reference.
}

type sourceEntry struct {
	key            object.Key
	referenceCount int           // Guarded by the cache's mutex.
	lock           chan struct{} // A cancellable mutex that guards data.
	data           []byte
}

func (c *sourceCache) acquireEntry(key object.Key) *sourceEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = make(map[object.Key]*sourceEntry)
	}
	entry := c.entries[key]
	if entry == nil {
		entry = &sourceEntry{key: key, lock: make(chan struct{}, 1)}
		c.entries[key] = entry
	}
	entry.referenceCount++
	return entry
}

func (c *sourceCache) releaseEntry(entry *sourceEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.lastReleased
	c.lastReleased = entry
	if previous != nil {
		if previous.referenceCount--; previous.referenceCount == 0 {
			delete(c.entries, previous.key)
		}
	}
}

// load returns the entry's bytes. If one caller's fetch fails or is cancelled, the next runs its own.
func (e *sourceEntry) load(ctx context.Context, fetch func() ([]byte, error)) ([]byte, error) {
	select {
	case e.lock <- struct{}{}:
		defer func() { <-e.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if e.data == nil {
		data, err := fetch()
		if err != nil {
			return nil, err
		}
		e.data = data
	}
	return e.data, nil
}
