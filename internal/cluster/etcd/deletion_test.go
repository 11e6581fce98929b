package etcd

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// waitForVerifiedInstance returns the member's instance once it is not previous, and has passed its first scrub.
func waitForVerifiedInstance(t *testing.T, server *testServer, previous *instance) (current *instance) {
	testenv.WaitUntil(t, testTimeout, "the member has a new, verified log", func() bool {
		current = server.supervisor.instance.Load()
		return current != nil && current != previous && current.isVerified.Load()
	})
	return current
}

func TestDeletedLogsOfRunningMembersAreReplacedWithoutAScrub(t *testing.T) {
	t.Parallel()
	for name, deletedCount := range map[string]int{"one": 1, "all": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs := createSpecs(t, 3)
			servers := startServers(t, specs, func(o *Options) { o.scrubInterval = time.Hour })
			commitUntilApplied(t, servers[0], kvtest.NewPut("key", 0, storedValue))
			var instances []*instance
			for _, server := range servers {
				instances = append(instances, waitForVerifiedInstance(t, server, nil))
			}
			for _, i := range instances[:deletedCount] {
				require.NoError(t, os.Rename(i.directory, t.TempDir()+"/deleted")) // Unlike a removal, it cannot race with the member.
			}
			for index, i := range instances[:deletedCount] {
				waitForVerifiedInstance(t, servers[index], i)
				require.Positive(t, servers[index].supervisor.damageCount.Load())
			}
			for _, server := range servers {
				server.stop()
			}
			requireValueOnEachMember(t, startServers(t, specs))
		})
	}
}
