// Package writelatency defines the latencies at which a server responds to a slow disk or link. The
// responses are in admission; each gives up more than those at a lower latency
// (docs/sizing.md, journal/overload.md).
package writelatency

import "time"

// A write lasts from the end of the upload to the durable copy on a second host.
const (
	// Queued is the first sign of a full link, but can also be normal for a disk or a distance. Only
	// publishers' hedges are refused.
	Queued = 100 * time.Millisecond
	// Congested makes the traffic yield that no promise depends on: viewers are paced. If it lasts, the server is saturated.
	Congested = 250 * time.Millisecond
	// Overloaded makes a saturated server give up the running jobs that its cut line has passed.
	Overloaded = 2 * Congested
	// Limit is the latency that counts as full use in admission.
	Limit = time.Second
)

// A response begins once the latency has lasted for one of these.
const (
	// CongestionDuration, for Queued and Congested, outlasts the failure of one holder.
	CongestionDuration = 750 * time.Millisecond
	// SaturationDuration of Congested makes a server saturated although its channels' segments are aligned. It
	// outlasts their burst, on a server that has room for them.
	SaturationDuration = 2 * time.Second
)
