// Package monotonic is the clock that adapters pass to the state machines. An instant is the
// time.Duration since process start, so it is unaffected by the wall clock and meaningless in any
// other process.
package monotonic

import "time"

var origin = time.Now()

// Now returns the current instant.
func Now() time.Duration { return time.Since(origin) }
