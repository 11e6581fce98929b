package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The pool has 96 slots in all.
const smallPoolScenario = `
duration: %v
seed: %d
load: 0.6
channels: [{name: streams, count: 60}]
workers: [{name: runners, count: %d, slots: %d}]
viewers: {count: 60, link_mbps: [2, 30]}
`

// findDelegate returns the server to which the whole of a small pool is attached.
func (r *loadRun) findDelegate(workerCount int) *localcluster.Server {
	return r.waitForServer("one server has every worker", func(server admin.ServerStatus) bool { return server.WorkerCount == workerCount })
}

// The delegate runs the jobs of all servers, so its failure also reaches the channels of the others.
// A single worker leaves one of those servers without any.
func TestFailuresOfTheDelegate(t *testing.T) {
	requireFaultSet(t, "long")
	const duration = 3 * time.Minute
	for _, workerCount := range []int{1, 6} {
		for _, f := range []fault{crash, pause, partition, slowLinks, slowerLinks} {
			t.Run(fmt.Sprintf("%s, pool of %d", f.name, workerCount), func(t *testing.T) {
				t.Parallel()
				r := startScenario(t, localcluster.Options{Partitionable: true}, duration, fmt.Appendf(nil, smallPoolScenario, duration, *faultSeed, workerCount, 96/workerCount))
				for time.Until(r.endTime) > 45*time.Second {
					r.runFault(f, r.findDelegate(workerCount), 10*time.Second)
					time.Sleep(10 * time.Second)
				}
				r.requirePromises()
			})
		}
	}
}
