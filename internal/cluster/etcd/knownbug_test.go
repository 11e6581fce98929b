package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// See journal/bugs/old-disk-defeats-proof.md.
func TestOldDiskBetweenTwoSeparatedVotersLosesNoCommit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the recovery has dropped a confirmed commit", func(t *testing.T) {
		specs, old := createSpecs(t, 3), t.TempDir()
		var links linkFilter
		start := func(index int) *testServer { return startServer(t, specs[index], links.apply(specs, index)) }
		servers := []*testServer{start(0), start(1), start(2)}
		waitUntilHealthy(t, servers[0].Store)
		servers[0].stop()
		testenv.WaitUntil(t, testTimeout, "member 0 has no vote", func() bool { return servers[1].GetStatus().Members[0].IsLearner })
		commitUntilApplied(t, servers[1], kvtest.NewPut("key/before", 0, "value"))
		copyDirectory(t, old, specs[0].Directory)

		// Member 2 is cut off, and member 0 resumes with member 1.
		links.cut([2]int{0, 2}, [2]int{1, 2})
		servers[2].supervisor.instance.Load().cancel(errMustRestart)
		servers[0] = start(0)
		commitUntilApplied(t, servers[0], kvtest.NewPut("key/confirmed", 0, "value"))

		// Member 0 returns with its earlier disk, and reaches only member 2.
		servers[0].stop()
		servers[1].stop()
		copyDirectory(t, specs[0].Directory, old)
		links.cut()
		servers[0] = start(0)
		testenv.WaitUntil(t, testTimeout, "the members resume or ask for an operator", func() bool {
			return servers[0].IsReady() || servers[0].GetStatus().NeedsOperator
		})
		if servers[0].IsReady() {
			require.Len(t, listUntilAnswered(t, servers[0], "key/"), 2, "the recovery has dropped a confirmed commit")
		}
	})
}
