package membership

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// clock relates store revisions, the cluster's logical time, to this process's monotonic instants.
// Its resolution is one heartbeat interval, and every answer errs toward the past.
type clock struct {
	history  time.Duration
	revision atomic.Int64

	mutex   sync.RWMutex
	samples []sample // No field decreases.
}

// sample records that the store was at revision at some instant between sent and received.
type sample struct {
	sent, received time.Duration
	revision       int64
}

// GetRevision returns the newest revision known to this server.
func (c *clock) GetRevision() int64 { return c.revision.Load() }

// GetInstantBefore returns a monotonic instant that is no later than the commit of revision. It
// fails if revision precedes the oldest sample.
func (c *clock) GetInstantBefore(revision int64) (instant time.Duration, ok bool) {
	found, ok := c.findLast(func(s sample) bool { return s.revision < revision })
	return found.sent, ok
}

// GetRevisionAt returns the newest revision that was known at least age ago, or 0 if there is none.
func (c *clock) GetRevisionAt(age time.Duration) int64 {
	limit := monotonic.Now() - age
	found, _ := c.findLast(func(s sample) bool { return s.received <= limit })
	return found.revision
}

// GetServedTime returns a lower bound on the time since the later of the commit of revision and the end of
// the last outage, which is a period of more than maxGap without a sample.
func (c *clock) GetServedTime(revision int64, maxGap time.Duration) time.Duration {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	now := monotonic.Now()
	start := now
	for _, s := range slices.Backward(c.samples) {
		if s.revision < revision || start-s.received > maxGap {
			break
		}
		start = s.received
	}
	return now - start
}

func (c *clock) findLast(isMatch func(sample) bool) (sample, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := sort.Search(len(c.samples), func(index int) bool { return !isMatch(c.samples[index]) })
	if count == 0 {
		return sample{}, false
	}
	return c.samples[count-1], true
}

func (c *clock) advanceRevision(revision int64) {
	for known := c.revision.Load(); known < revision && !c.revision.CompareAndSwap(known, revision); {
		known = c.revision.Load()
	}
}

func (c *clock) addSample(sent time.Duration, revision int64) {
	c.advanceRevision(revision)
	now := monotonic.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = append(c.samples, sample{sent: sent, received: now, revision: revision})
	// One sample older than history remains, so that GetRevisionAt(history) has an answer.
	for len(c.samples) > 1 && now-c.samples[1].received >= c.history {
		c.samples = c.samples[1:]
	}
}

// SampleAge is a sample in a form that does not depend on a process's clock.
type SampleAge struct {
	Sent, Received time.Duration // How long before ListSamples.
	Revision       int64
}

// ListSamples returns the clock's history, for MergeSamples on another server.
func (c *clock) ListSamples() []SampleAge {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	now, ages := monotonic.Now(), make([]SampleAge, len(c.samples))
	for index, s := range c.samples {
		ages[index] = SampleAge{Sent: now - s.sent, Received: now - s.received, Revision: s.revision}
	}
	return ages
}

// MergeSamples adds the history of another server, which must have listed ages after the instant
// requestedAt. Each of its intervals widens by the duration of the request.
func (c *clock) MergeSamples(ages []SampleAge, requestedAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.samples) == 0 {
		return
	}
	now, newest := monotonic.Now(), c.samples[len(c.samples)-1]
	for _, age := range ages {
		if age.Revision < newest.revision { // A heartbeat in flight may precede the later ones.
			c.samples = append(c.samples, sample{sent: requestedAt - age.Sent, received: now - age.Received, revision: age.Revision})
		}
	}
	slices.SortStableFunc(c.samples, func(a, b sample) int { return cmp.Compare(a.revision, b.revision) })
	c.samples = slices.CompactFunc(c.samples, func(a, b sample) bool { return a.revision == b.revision })
	// Revisions increase with time, so each sample also bounds its neighbors.
	for index, last := 1, len(c.samples)-1; index <= last; index++ {
		c.samples[index].sent = max(c.samples[index].sent, c.samples[index-1].sent)
		c.samples[last-index].received = min(c.samples[last-index].received, c.samples[last-index+1].received)
	}
}
