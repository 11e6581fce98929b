package srt

import (
	"fmt"
	"sync"
	"sync/atomic"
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
// A caller that hears the listener answers each acknowledgement.
type answerTracker struct {
	hasNewAnswer atomic.Bool

	mutex                  sync.Mutex
	acknowledgementCount   uint64
	sampleTime, answerTime time.Time
}

// addSample must be called several times a second, with the number of acknowledgements sent so far.
func (a *answerTracker) addSample(acknowledgementCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	isAnswered := a.hasNewAnswer.Swap(false) || acknowledgementCount == a.acknowledgementCount
	// After a pause of this process, the answers are old ones.
	if a.sampleTime.IsZero() || isAnswered && now.Sub(a.sampleTime) < maxUnansweredDuration {
		a.answerTime = now
	}
	a.acknowledgementCount, a.sampleTime = acknowledgementCount, now
}

// recordAnswer takes a time at which the answered acknowledgement had not been sent yet. Unlike a sample, that
// proves at once that the caller has outlasted a pause of this process.
func (a *answerTracker) recordAnswer(earliestSendTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if earliestSendTime.After(a.answerTime) {
		a.answerTime = earliestSendTime
	}
}

func (a *answerTracker) hasCallerTimedOut() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.answerTime.IsZero() && time.Since(a.answerTime) > maxUnansweredDuration
}
