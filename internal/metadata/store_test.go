package metadata

import (
	"testing"

	"github.com/pocket-arena/sparecast/internal/kv/kvtest"
)

func TestSingleMemberConforms(t *testing.T) {
	t.Parallel()
	server := startServer(t, createSpecs(t, 1)[0])
	waitUntilHealthy(t, server.Store)
	kvtest.RunConformanceTests(t, server)
}

func TestClientOfThreeMembersConforms(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	servers := startServers(t, specs)
	client := startClient(t, specs[0].Members)
	leader := waitUntilHealthy(t, client)
	servers[leader].stop()
	startServer(t, specs[leader])
	waitUntilHealthy(t, client)
	kvtest.RunConformanceTests(t, client)
}
