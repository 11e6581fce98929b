package nettest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// Run calls test in virtual time, with an empty network. After the test's own cleanup, it kills all
// processes and lets the remaining timeouts expire.
func Run(t *testing.T, seed uint64, test func(*testing.T, *Network)) {
	var tickCount atomic.Int64
	defer watchProgress(t.Name(), &tickCount)()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - monotonic.Now()) // A bubble's clock begins long before this process did.
		go monotonic.Repeat(t.Context(), time.Second, func() { tickCount.Add(1) })
		n := newNetwork(seed)
		t.Cleanup(func() {
			for _, p := range n.processes {
				p.Kill()
			}
			time.Sleep(time.Hour)
		})
		test(t, n)
	})
}
