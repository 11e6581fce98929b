package nettest

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// stallTimeout is real time.
const stallTimeout = time.Minute

// watchProgress panics if tickCount stays the same for stallTimeout. Call it outside the bubble.
// Virtual time stops while any goroutine waits for a mutex, so none may be held across a sleep, a
// read from a connection or a disk operation.
func watchProgress(testName string, tickCount *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var previousCount int64
	go monotonic.Repeat(ctx, stallTimeout, func() {
		if count := tickCount.Load(); count != previousCount {
			previousCount = count
			return
		}
		stacks := make([]byte, 64<<20)
		var blocking []string
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			if state, _, _ := strings.Cut(stack, "\n"); strings.Contains(state, "bubble") && !strings.Contains(state, "durable") {
				blocking = append(blocking, stack)
			}
		}
		panic(fmt.Sprintf("virtual time of %s has not advanced for %v; these goroutines are not durably blocked:\n\n%s",
			testName, stallTimeout, strings.Join(blocking, "\n\n")))
	})
	return cancel
}
