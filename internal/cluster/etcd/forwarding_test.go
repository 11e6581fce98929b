package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// All three members keep their votes and crash. The two with the newest logs reach only the third.
func TestRecoveryProceedsBesideAFailedLink(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	c.kill(2)
	commitUntilApplied(t, c.client, kvtest.NewPut("key/before", 0, "value"))
	c.kill(0, 1)

	var links linkFilter
	links.cut([2]int{0, 1})
	var servers []*testServer
	for index, spec := range c.specs {
		servers = append(servers, startServer(t, spec, links.apply(c.specs, index)))
	}
	testenv.WaitUntil(t, testTimeout, "the third member is ready", servers[2].IsReady)
	require.Len(t, listUntilAnswered(t, servers[2], "key/"), 1)
	c.waitForProgress()
	links.cut()
	c.waitUntilRecovered()
}
