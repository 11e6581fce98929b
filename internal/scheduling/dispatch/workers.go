package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// maxLentGap is the longest interval between messages that counts as lent. After it, the worker may have joined another server.
const maxLentGap = timing.Failure

// maxUnspentTime exceeds the lifetime of an attempt, whose slot time is reported at its end.
const maxUnspentTime = timing.Session

// workersPerLock keeps a large page from delaying the scheduler.
const workersPerLock = 1000

// recordMessage is called for each message of the worker, before that changes the session. The caller holds the mutex.
func (s *session) recordMessage(now time.Duration) {
	if gap := now - s.lastHeard; gap <= maxLentGap {
		lent, maxUnspent := float64(s.slots)*gap.Seconds(), float64(s.slots)*maxUnspentTime.Seconds()
		s.usage.Lent, s.unspentSeconds = s.usage.Lent+lent, max(s.unspentSeconds, min(s.unspentSeconds+lent, maxUnspent))
	}
	s.lastHeard = now
}

// getPoolUsage returns the pool's sums since TakeUsage, which stay at one address. The caller holds the mutex.
func (d *Dispatcher) getPoolUsage(pool string) *lending.CoreSeconds {
	if d.usage[pool] == nil {
		d.usage[pool] = new(lending.CoreSeconds)
	}
	return d.usage[pool]
}

// recordSlotTime is scheduler.Options.OnSlotTime. The shares of a core that attempts get are estimates, so their sum
// is limited to what the worker has lent.
func (d *Dispatcher) recordSlotTime(id scheduler.WorkerID, seconds float64, isUsed bool) {
	s := d.sessions[id]
	if s == nil {
		return
	}
	seconds = min(seconds, s.unspentSeconds)
	if s.unspentSeconds -= seconds; isUsed {
		s.usage.Used += seconds
	} else {
		s.usage.Discarded += seconds
	}
}

// TakeUsage returns the usage by pool since its previous call.
func (d *Dispatcher) TakeUsage() map[string]lending.CoreSeconds {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	usages := map[string]lending.CoreSeconds{}
	for pool, usage := range d.usage {
		if *usage != (lending.CoreSeconds{}) {
			usages[pool], *usage = *usage, lending.CoreSeconds{}
		}
	}
	return usages
}

// ListWorkers returns a page of the attached workers. It selects them without the mutex.
func (d *Dispatcher) ListWorkers(query lending.WorkerQuery) (page lending.WorkerPage) {
	d.mutex.Lock()
	sessions := slices.AppendSeq(make([]*session, 0, len(d.sessions)), maps.Values(d.sessions))
	d.mutex.Unlock()
	var selected []*session
	var boundary string // No greater ID can be on the page.
	keepFirst := func() {
		slices.SortFunc(selected, func(a, b *session) int { return strings.Compare(a.listedID, b.listedID) })
		if len(selected) > query.Limit {
			selected, page.HasMore = selected[:query.Limit], true
			boundary = selected[query.Limit-1].listedID
		}
	}
	for _, s := range sessions {
		if cmp.Or(query.Pool, s.identity.Pool) != s.identity.Pool || !strings.Contains(strings.ToLower(s.identity.Name), strings.ToLower(query.Search)) {
			continue
		}
		if page.Total++; s.listedID > query.After && (boundary == "" || s.listedID < boundary) {
			if selected = append(selected, s); len(selected) > 2*query.Limit {
				keepFirst()
			}
		}
	}
	keepFirst()
	page.Workers = make([]lending.Worker, 0, len(selected))
	for chunk := range slices.Chunk(selected, workersPerLock) {
		d.mutex.Lock()
		now := monotonic.Now()
		for _, s := range chunk {
			page.Workers = append(page.Workers, s.describeWorker(now))
		}
		d.mutex.Unlock()
	}
	return page
}

func formatListedID(s *session) string {
	return fmt.Sprintf("%s/%s/%016x", s.identity.Pool, s.identity.Name, s.identity.Instance)
}

// describeWorker requires the mutex.
func (s *session) describeWorker(now time.Duration) lending.Worker {
	worker := lending.Worker{
		ID: s.listedID, Name: s.identity.Name, Pool: s.identity.Pool, State: "active", SlotCount: s.slots, JobCount: len(s.progress),
		Encoder: cmp.Or(s.encoderStatus.Program, s.encoderSettings.Kind), FallbackReason: s.encoderStatus.FallbackReason,
		ConnectedSeconds: int((now - s.joinedAt).Seconds()),
	}
	switch {
	case now-s.lastHeard > maxLentGap:
		worker.State = "silent"
	case s.isLeaving:
		worker.State = "leaving"
	case s.isOnTrial:
		worker.State = "on_trial"
	}
	return worker
}
