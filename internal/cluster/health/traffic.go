package health

// Where all links are nearly full, each in turn has a long queue. A server that gave up its work for that would
// fill the next one's link, and the takeover costs bytes too. So a server that sends as much as its neighbors, while
// those see queues as well, is busy and not faulty (journal/full-links.md). So is one that lacks CPU time like half of its
// neighbors (journal/survivor-retries.md).

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// A timely probe has waited in a queue if it took minQueueDelay more than the link's usual minimum.
	minQueueDelay = timing.Tick / 2
	// A link has queues while minQueuedShare of about the latest queueWindow timely probes have waited.
	minQueuedShare, queueWindow = 0.1, 64
	// From minLongQueuedShare, the links are so full that extra traffic would make transfers late, and so cause more of itself.
	minLongQueuedShare = 0.25
	// minimumWindow is the number of probes over which the minimum follows a longer path.
	minimumWindow = 1024
	// minSentShare of its neighbors' mean rate is what a server must send to count as busy.
	minSentShare = 0.75
)

// traffic is what a server tells its neighbors about its load.
type traffic struct {
	sentByteCount int64 // In windowTicks.
	seesQueues    bool  // On most of its links.
	isBusy        bool  // See Monitor.IsBusy.
	lacksCPUTime  bool  // See Options.LacksCPUTime.
}

// queueMeter finds queues on one link. It takes only timely probes, because a fault explains late ones too.
type queueMeter struct {
	minRoundTrip time.Duration
	queuedShare  float64
}

func (q *queueMeter) addRoundTrip(roundTrip time.Duration) {
	if q.minRoundTrip == 0 || roundTrip < q.minRoundTrip {
		q.minRoundTrip = roundTrip
	}
	q.queuedShare -= q.queuedShare / queueWindow
	if roundTrip-q.minRoundTrip > minQueueDelay {
		q.queuedShare += 1.0 / queueWindow
	}
	q.minRoundTrip += (roundTrip - q.minRoundTrip) / minimumWindow
}

// updateTraffic takes the bytes that this server has sent since its start. It requires the mutex.
func (m *Monitor) updateTraffic(totalByteCount int64) {
	oldest := &m.totalByteCounts[m.now%windowTicks]
	if m.options.LacksCPUTime != nil && m.options.LacksCPUTime() {
		m.cpuShortageEnd = m.now + windowTicks // Late probes count for as long.
	}
	own := traffic{sentByteCount: totalByteCount - *oldest, lacksCPUTime: m.now < m.cpuShortageEnd}
	*oldest = totalByteCount
	var queuedCount, longQueuedCount, heardCount, confirmingCount, lackingCount int
	var peerByteCount int64
	for _, l := range m.links {
		if l.queues.queuedShare >= minQueuedShare {
			queuedCount++
		}
		if l.queues.queuedShare >= minLongQueuedShare {
			longQueuedCount++
		}
		if m.now-l.heardAt < windowTicks {
			heardCount, peerByteCount = heardCount+1, peerByteCount+l.traffic.sentByteCount
			if l.traffic.seesQueues {
				confirmingCount++
			}
			if l.traffic.lacksCPUTime {
				lackingCount++
			}
		}
	}
	own.seesQueues = 2*queuedCount > len(m.links)
	areLinksBusy := !m.isStarved && 2*confirmingCount > len(m.links) && float64(own.sentByteCount*int64(heardCount)) >= minSentShare*float64(peerByteCount)
	m.areCoresBusy = own.lacksCPUTime && lackingCount > 0 && 2*lackingCount >= heardCount
	own.isBusy = areLinksBusy || m.areCoresBusy
	m.traffic = own
	m.areLinksBusy.Store(areLinksBusy)
	m.hasLongQueues.Store(own.isBusy && 2*longQueuedCount > len(m.links))
}

// IsBusy reports whether this server carries its share in a cluster whose links all have queues, or whose cores do.
func (m *Monitor) IsBusy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.traffic.isBusy
}

// AreLinksBusy is IsBusy for the links alone.
func (m *Monitor) AreLinksBusy() bool { return m.areLinksBusy.Load() }

// HasLongQueues reports whether this server is busy, and minLongQueuedShare of the probes wait on most of its links. A late transfer is then no sign of a
// fault, and a hedge, a relay or a picture check would delay the others.
func (m *Monitor) HasLongQueues() bool { return m.hasLongQueues.Load() }

// isExcused reports whether the peer's late probes come from a load that all servers have.
func (l *link) isExcused(now tick) bool {
	return l.traffic.isBusy && now-l.heardAt < failureTicks && l.dials == 0 && !l.isMisdirected
}
