package membership

import (
	"slices"
	"time"
)

const (
	// A server is slow if the median of its last latencySampleCount heartbeats takes longer than
	// slowLatency, and more than slownessFactor times as long as the latest ones on most others.
	latencySampleCount = 5
	slowLatency        = 250 * time.Millisecond
	slownessFactor     = 4
	// slownessHold keeps a server whose link is only intermittently bad from returning at once.
	slownessHold = 10 * time.Second
)

// slowness detects a server that is not silent, but delays every request that involves it.
type slowness struct {
	latencies []time.Duration
	endsAt    time.Time
	// isSuspect is set while every heartbeat since an outage has been slow. A single slow heartbeat
	// without an outage proves nothing: an election delays one on every server.
	isSuspect bool
}

// IsSlow reports whether this server should get no new clients. The view learns of a drain only
// through the slow links, and requests that arrive meanwhile would wait for their timeouts.
func (t *Tracker) IsSlow() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isSlow || t.slowness.isSuspect
}

// recordLatencyLocked notes the duration of a heartbeat, and drains this server while it is slow.
// A majority, and at least two holders for each object, must stay eligible, so an overloaded cluster
// does not drain one server after another.
func (t *Tracker) recordLatencyLocked(latency time.Duration, endsOutage bool) {
	s := &t.slowness
	s.latencies = append(s.latencies[max(0, len(s.latencies)+1-latencySampleCount):], latency)
	// The others learn the slower of the last two. When all become slow at once, that reaches them before
	// any median rises, and it falls before the median when a slow leader has been replaced.
	t.self.latency = slices.Max(s.latencies[max(0, len(s.latencies)-2):])
	median := slices.Sorted(slices.Values(s.latencies))[(len(s.latencies)-1)/2]

	var others []time.Duration
	for key, stored := range t.records {
		if key != t.key && t.describeLocked(stored).IsEligible() {
			others = append(others, stored.latency)
		}
	}
	slices.Sort(others)
	now, wasSlow := time.Now(), t.isSlow
	mayBeSuspect := s.isSuspect || endsOutage
	s.isSuspect = false
	switch {
	case len(others) < max(2, len(t.records)/2+1):
		s.endsAt = now
	case t.isClusterSaturated != nil && t.isClusterSaturated(): // Its queue is the longest by chance.
	case t.hasSlowLinks != nil && t.hasSlowLinks():
		// A slow etcd leader delays all heartbeats, so they single it out only seconds after the election.
		s.endsAt = now.Add(slownessHold)
	default:
		limit := max(slowLatency, slownessFactor*others[len(others)/2])
		s.isSuspect = mayBeSuspect && latency > limit
		if len(s.latencies) == latencySampleCount && median > limit {
			s.endsAt = now.Add(slownessHold)
		}
	}
	if t.isSlow = now.Before(s.endsAt); t.isSlow != wasSlow {
		t.logger.Warn("slowness changed; a slow server drains itself", "slow", t.isSlow, "heartbeat_latency", median)
	}
}
