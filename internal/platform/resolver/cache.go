package resolver

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// staleAnswerDelay is how long a lookup may take before the previous answer is used, as in RFC 8767.
const staleAnswerDelay = timing.Poll

type query struct{ network, host string }

// cache keeps the latest answer to each query. It never shrinks, because only operators choose host names.
type cache struct {
	lookup  LookupFunc
	mutex   sync.Mutex
	entries map[query]*entry
}

type entry struct {
	addresses []netip.Addr // Empty if the name has none.
	isKnown   bool
	// refreshed is closed at the end of the running lookup, and nil without one.
	refreshed chan struct{}
	staleTime time.Time
}

// findAddresses starts a lookup, which outlasts the dial that needed it, so that the next dial has its answer.
func (c *cache) findAddresses(q query) (addresses []netip.Addr, isKnown bool) {
	c.mutex.Lock()
	if c.entries[q] == nil {
		c.entries[q] = &entry{}
	}
	e := c.entries[q]
	if e.refreshed == nil {
		e.refreshed, e.staleTime = make(chan struct{}), time.Now().Add(staleAnswerDelay)
		go c.refreshEntry(q, e)
	}
	refreshed := e.refreshed
	var timeout <-chan time.Time
	if e.isKnown {
		timeout = time.After(time.Until(e.staleTime))
	}
	c.mutex.Unlock()

	select {
	case <-refreshed:
	case <-timeout:
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return e.addresses, e.isKnown
}

func (c *cache) refreshEntry(q query, e *entry) {
	addresses, err := c.lookup(context.Background(), q.network, q.host) // The system's resolver has its own timeouts.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil || isNotFound(err) {
		e.addresses, e.isKnown = addresses, true
	}
	close(e.refreshed)
	e.refreshed = nil
}
