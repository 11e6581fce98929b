package health

import (
	"cmp"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// tick counts the monitor's ticks. Time is measured in them, so a pause of this process is no one's silence.
type tick int64

const (
	// A link is bad once maxLateCount probes within windowTicks were late. Fewer can be one stall of a busy machine.
	maxLateCount      = 3
	windowTicks       = tick(2 * timing.Failure / timing.Tick)
	probeTimeoutTicks = tick(probeTimeout / timing.Tick)
	// A link is clean after cleanTicks without a late probe. In a busy cluster, bursts fill each link in turn.
	cleanTicks = tick(timing.Session / timing.Tick)
	// stallTicks equals the silence after which the membership gives up on a server in any case.
	stallTicks = tick(timing.Failure / timing.Tick)
	// silenceTicks exceeds the time between two probes of a peer, however slow its link is.
	silenceTicks = tick(timing.Failure / 2 / timing.Tick)
	// failureTicks is twice the longest pause of a healthy server, for a garbage collection or for other processes.
	failureTicks = silenceTicks + 2
	// minAccusationTicks outlasts the replacement of the connections that a fault has left in TCP's backoff.
	minAccusationTicks = tick(timing.Failover / timing.Tick)
	maxAccusationTicks = 32 * minAccusationTicks
	// relapseTicks covers the time in which a server that has returned gets its shards, workers and viewers back.
	relapseTicks = tick(timing.Housekeeping / timing.Tick)
	// Avoidance stays short, because some requests to a busy server are late by chance.
	minAvoidanceTicks = tick(timing.Failure / timing.Tick)
	maxAvoidanceTicks = 4 * minAvoidanceTicks
	// maxDialFailureCount lets all servers notice a first failure before any acts, if the cause is common to all.
	maxDialFailureCount = 3
)

var (
	accusationPolicy = holdPolicy{minAccusationTicks, maxAccusationTicks, relapseTicks}
	avoidancePolicy  = holdPolicy{minAvoidanceTicks, maxAvoidanceTicks, minAvoidanceTicks}
)

// dialFailures counts the consecutive new connections to a peer that failed while an established one worked.
type dialFailures int

func (d dialFailures) isBlocked() bool { return d >= maxDialFailureCount }

// link is the state of one peer.
type link struct {
	isProbing  bool
	lateTicks  [maxLateCount]tick // Of the latest late probes, newest first; 0 for none.
	lateSince  tick               // Of the first late probe after the latest timely one; 0 for none.
	missedAt   tick               // Of the latest probe without a timely response.
	dials      dialFailures       // While they are blocked, every probe counts as late.
	accusation hold
	queues     queueMeter
	// isFailed lasts from a stall to the end of its accusation, unless either end is at fault and the peer's probes still arrive.
	isFailed bool
	// isRefused is set if the latest probe's connection has failed within the probe's timeout, which no load explains.
	isRefused bool
	// isMisdirected is set if another server has answered the latest probe.
	isMisdirected bool
	// explainedAt is the latest tick at which either end was known to be at fault. The earlier late probes are no sign of load.
	explainedAt tick

	// From the peer's latest probe.
	heardAt   tick
	processID uint64
	accused   []cluster.ServerID
	traffic   traffic
}

func (l *link) addLateProbe(now tick) {
	copy(l.lateTicks[1:], l.lateTicks[:])
	l.lateTicks[0], l.lateSince = now, cmp.Or(l.lateSince, now)
}

func (l *link) addTimelyProbe() { l.lateSince = 0 }

// isStalled reports whether every probe for stallTicks was late, which no burst explains.
func (l *link) isStalled(now tick) bool { return l.lateSince > 0 && now-l.lateSince >= stallTicks }

// isUnanswered reports whether the peer has neither answered in time nor sent a probe for failureTicks.
func (l *link) isUnanswered(now tick) bool { return l.lateSince > 0 && now-l.heardAt >= failureTicks }

// hasCrashed reports whether the peer refuses probes, and has sent none for their timeout.
func (l *link) hasCrashed(now tick) bool { return l.isRefused && now-l.heardAt >= probeTimeoutTicks }

// hasFailedWith reports whether both links fell silent at the same time, and in the same way.
func (l *link) hasFailedWith(other *link) bool {
	return l.isRefused == other.isRefused && max(l.heardAt-other.heardAt, other.heardAt-l.heardAt) <= probeTimeoutTicks+1
}

func (l *link) isClean(now tick) bool {
	return l.dials == 0 && l.countLateProbes(now) == 0 && (l.lateTicks[0] <= l.explainedAt || now-l.lateTicks[0] >= cleanTicks)
}

func (l *link) countLateProbes(now tick) (count int) {
	for _, lateAt := range l.lateTicks {
		if lateAt > 0 && now-lateAt < windowTicks {
			count++
		}
	}
	return count
}

// hold keeps a state active for some time after its cause. A slow link or disk looks healthy as soon
// as it has no load, so that time doubles whenever the cause returns soon after a hold.
type hold struct{ end, duration tick }

// holdPolicy bounds a hold's duration. A cause is a relapse until that duration plus relapseWindow after its end.
type holdPolicy struct{ minDuration, maxDuration, relapseWindow tick }

func (h hold) isActive(now tick) bool { return now < h.end }

func (h hold) isRecent(now, relapseWindow tick) bool {
	return h.duration > 0 && now < h.end+h.duration+relapseWindow
}

func (h *hold) extend(now tick, policy holdPolicy) {
	switch {
	case h.isActive(now):
	case h.isRecent(now, policy.relapseWindow):
		h.duration = min(2*h.duration, policy.maxDuration)
	default:
		h.duration = policy.minDuration
	}
	h.end = now + h.duration
}
