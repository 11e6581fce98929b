package monotonic

import "time"

const (
	throttleSlice = 2 * time.Millisecond
	// maxThrottleSlice bounds the work after a sleep that other goroutines have prolonged.
	maxThrottleSlice = 20 * time.Millisecond
	// stepsPerClockRead keeps a step cheaper than a read of the clock.
	stepsPerClockRead = 128
)

// Throttle limits a long loop to half a core. The Go scheduler has no priorities, and polls the network only every 10 ms
// while a goroutine stays runnable, so such a loop would delay each step of a commit. The zero value is ready.
type Throttle struct {
	stepCount int
	sliceEnd  time.Time
}

// CountStep sleeps once the steps have taken as long as the previous sleep.
func (t *Throttle) CountStep() { t.CountStepWith(func(sleep func()) { sleep() }) }

// CountStepWith is CountStep for a loop that must release a lock around sleep.
func (t *Throttle) CountStepWith(wrap func(sleep func())) {
	if t.stepCount++; t.stepCount%stepsPerClockRead != 0 {
		return
	}
	if now := time.Now(); t.sliceEnd.IsZero() {
		t.sliceEnd = now.Add(throttleSlice)
	} else if !now.Before(t.sliceEnd) {
		wrap(func() { time.Sleep(throttleSlice) })
		t.sliceEnd = time.Now().Add(min(time.Since(now), maxThrottleSlice))
	}
}
