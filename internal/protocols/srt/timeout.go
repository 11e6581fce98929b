package srt

import (
	"fmt"
	"sync"
	"time"
)

// maxUnansweredDuration is somewhat less than the 5 s after which libsrt gives up on a silent listener.
const maxUnansweredDuration = 3 * time.Second

// maxSilentDuration is libsrt's timeout. A caller that is alive sends a packet at least every second.
const maxSilentDuration = 5 * time.Second

// ConnectionLostError ends a read if the caller and this server could not reach each other.
type ConnectionLostError string

func (e ConnectionLostError) Error() string { return string(e) }

var errCallerSilent = ConnectionLostError(fmt.Sprintf("SRT caller sent no packet for %v", maxSilentDuration))

var errCallerTimeout = ConnectionLostError("SRT caller gave up, because it received nothing from this server")

// answerTracker tells a caller's timeout from its clean end, which have the same shutdown message.
// A caller that hears the listener answers each acknowledgement. An answer is dated by that acknowledgement,
// because after a pause of this process the socket holds old ones.
type answerTracker struct {
	mutex                sync.Mutex
	acknowledgementCount uint64
	heardTime            time.Time // The caller has heard the listener since then. Zero before the first sample.
}

// addSample must be called several times a second, with the number of acknowledgements sent so far.
// A caller that has nothing to answer hears keepalives, unless it may have given up already.
func (a *answerTracker) addSample(acknowledgementCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.heardTime.IsZero() || acknowledgementCount == a.acknowledgementCount && time.Since(a.heardTime) <= maxUnansweredDuration {
		a.heardTime = time.Now()
	}
	a.acknowledgementCount = acknowledgementCount
}

// recordAnswer calls findSendTime, unless heardTime is recent, for a time that the answered acknowledgement does not precede.
func (a *answerTracker) recordAnswer(findSendTime func() time.Time) {
	const resolution = 250 * time.Millisecond
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.heardTime) > resolution {
		if sendTime := findSendTime(); sendTime.After(a.heardTime) {
			a.heardTime = sendTime
		}
	}
}

func (a *answerTracker) hasCallerTimedOut() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.heardTime.IsZero() && time.Since(a.heardTime) > maxUnansweredDuration
}
