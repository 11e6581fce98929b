package testenv

import (
	"sync"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// StartRunningClock returns a function that reads a clock which follows real time, but advances by at most maxStep
// while the machine pauses this process. It is for timeouts between parties that are all paused together.
func StartRunningClock(t testing.TB, maxStep time.Duration) (getTime func() time.Duration) {
	var mutex sync.Mutex
	readTime, runningTime := time.Now(), monotonic.Now()
	getTime = func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		readTime, runningTime = now, runningTime+min(now.Sub(readTime), maxStep)
		return runningTime
	}
	go monotonic.Repeat(t.Context(), pollInterval, func() { getTime() })
	return getTime
}
