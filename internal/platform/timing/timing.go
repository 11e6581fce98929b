// Package timing names the base intervals of a cluster. Every timeout and period that is not a property
// of the media, of a protocol or of the hardware derives from one of them, or from media.TargetDuration.
package timing

import "time"

const (
	// Tick is the resolution of failure detection: the period of probes and of Raft's clock, and the
	// shortest wait before a retry.
	Tick = 50 * time.Millisecond
	// Poll is the period of loops that look for work, and the wait after which a call is hedged.
	Poll = 2 * Tick
	// Heartbeat is the period at which a server announces its state.
	Heartbeat = 4 * Tick
	// Report is the period at which load is sampled and reported, by workers and by servers.
	Report = 5 * Tick
	// Failure is the silence after which another party counts as failed, and so the timeout of one attempt.
	Failure = 5 * Heartbeat
	// Failover covers the detection of a failure, an election and a takeover, with a wide margin. It is
	// the timeout of a request that must outlast them.
	Failover = 3 * Failure
	// Session is the silence after which the state or the connection of another party is dropped.
	Session = 10 * Failure
	// Housekeeping is the period of work on which no promise depends, and the lifetime of what is idle.
	Housekeeping = 6 * Session
)
