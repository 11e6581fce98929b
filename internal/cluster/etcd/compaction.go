package etcd

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// A compaction visits every key, on all members at the same time, however little it frees (journal/pool-usage.md).
const (
	compactionInterval = timing.Session / 2
	// A database above smallDatabaseSize is compacted once a growthDivisor-th of it is new.
	smallDatabaseSize, growthDivisor = 8 << 20, 16
	// maxCompactionIntervals bounds the time until members compare their hashes, and until deleted keys are freed.
	maxCompactionIntervals = int(timing.Housekeeping / compactionInterval)
)

// compactionPacer decides which intervals end with a compaction. With the zero value, the first one does.
type compactionPacer struct {
	mutex                 sync.Mutex
	usedSize, minUsedSize int64 // Of the database: now, and since the last compaction.
	intervalCount         int
}

func (p *compactionPacer) recordUsedSize(usedSize int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedSize, p.minUsedSize = usedSize, min(p.minUsedSize, usedSize)
}

// endInterval reports whether to compact.
func (p *compactionPacer) endInterval() (isDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.intervalCount++
	hasGrown := p.usedSize-p.minUsedSize >= p.usedSize/growthDivisor
	if isDue = p.usedSize <= smallDatabaseSize || hasGrown || p.intervalCount >= maxCompactionIntervals; isDue {
		p.minUsedSize, p.intervalCount = p.usedSize, 0
	}
	return isDue
}

// compactHistory retains at least one interval of history. A watch that lags further takes a new snapshot.
func (s *supervisor) compactHistory(i *instance) {
	var previous, compacted int64
	monotonic.Repeat(i.ctx, compactionInterval, func() {
		if !i.isLeader() {
			return
		}
		ctx, cancel := context.WithTimeout(i.ctx, compactionInterval)
		defer cancel()
		if previous > compacted && i.compactions.endInterval() {
			// Another leader may have compacted further. After any other error, the next compaction includes this one.
			if _, err := i.server.Compact(ctx, &pb.CompactionRequest{Revision: previous}); err == nil || errors.Is(err, mvcc.ErrCompacted) {
				compacted = previous
			}
		}
		// Release 0.2 stored an alarm when it reached its quota. That stops all writes until disarmed.
		for _, alarm := range i.server.Alarms() {
			_, _ = i.server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
		previous, _ = i.confirmQuorum(ctx)
	})
}
