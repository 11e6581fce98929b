package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/localcluster"
)

const (
	smallPoolSize     = 6
	smallPoolScenario = `
duration: %v
seed: %d
load: 0.6
channels: [{name: streams, count: 60}]
workers: [{name: runners, count: %d, slots: 16}]
viewers: {count: 60, link_mbps: [2, 30]}
`
)

// findDelegate returns the server to which the whole of a small pool is attached.
func (r *loadRun) findDelegate() *localcluster.Server {
	return r.waitForServer("one server has every worker", func(server admin.ServerStatus) bool { return server.WorkerCount == smallPoolSize })
}

// The delegate runs the jobs of all servers, so its failure also reaches the channels of the others.
// Both cases with slow links fail; see "Measurements" in docs/guarantees.md.
func TestFailuresOfTheDelegate(t *testing.T) {
	requireFaultSet(t, "long")
	const duration = 3 * time.Minute
	for _, f := range []fault{crash, pause, partition, slowLinks, slowerLinks} {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			r := startScenario(t, localcluster.Options{}, duration, fmt.Appendf(nil, smallPoolScenario, duration, *faultSeed, smallPoolSize))
			for time.Until(r.endTime) > 45*time.Second {
				r.runFault(f, r.findDelegate(), 10*time.Second)
				time.Sleep(10 * time.Second)
			}
			require.Zero(t, r.requirePromises().LowestGapCount)
		})
	}
}
