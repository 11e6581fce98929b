package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// startPartialGroup starts a group of only the first count servers, and commits one key.
func startPartialGroup(t *testing.T, specs []serverSpec, count int) []*testServer {
	servers := startServers(t, specs[:count], func(o *Options) { o.Members = o.Members[:count] })
	waitUntilHealthy(t, servers[0].Store)
	commitUntilApplied(t, servers[0], kvtest.NewPut("key/saved", 0, "value"))
	return servers
}

func TestMembersAreAddedToAHealthyGroup(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		oldCount, newCount int
		isAddedFirst       bool
	}{
		"ThirdStartsLast":  {2, 3, false},
		"ThirdStartsFirst": {2, 3, true},
		"OneGrowsToThree":  {1, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs := createSpecs(t, test.newCount)
			servers := startPartialGroup(t, specs, test.oldCount)
			if test.isAddedFirst {
				startServers(t, specs[test.oldCount:])
			}
			for index := range servers {
				servers[index].stop()
				servers[index] = startServer(t, specs[index])
				for _, server := range servers {
					testenv.WaitUntil(t, testTimeout, "the existing members are ready", server.IsReady)
				}
				commitUntilApplied(t, servers[index], kvtest.NewPut("key/"+specs[index].Name, 0, "value"))
			}
			if !test.isAddedFirst {
				startServers(t, specs[test.oldCount:])
			}
			waitUntilHealthy(t, servers[0].Store)
			require.Len(t, listUntilAnswered(t, servers[0], "key/"), 1+test.oldCount)
		})
	}
}

// Its disk could be a copy from before the group grew.
func TestOnlyMemberNamesTheAddedMembersThatItWaitsFor(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 2)
	startPartialGroup(t, specs, 1)[0].stop()
	server := startServer(t, specs[0])
	testenv.WaitUntil(t, testTimeout, "the member needs an operator", func() bool { return server.GetStatus().NeedsOperator })
	require.Contains(t, server.GetStatus().Problem, `start the added members ["server-1"]`)
	startServer(t, specs[1])
	waitUntilHealthy(t, server.Store)
	require.Len(t, listUntilAnswered(t, server, "key/"), 1)
}

func TestEmptyMemberWithAnOutdatedListFoundsNoSecondGroup(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	servers := startPartialGroup(t, specs, 3)
	servers[0].stop()
	specs[0].Directory = t.TempDir()
	outdated := startServer(t, specs[0], func(o *Options) { o.Members = o.Members[:1] })
	require.Never(t, outdated.IsReady, 2*absenceTimeout, fastPollInterval, "the member has founded a second group")
	servers[1].stop()
	servers[2].stop()
	require.Never(t, outdated.IsReady, 2*absenceTimeout, fastPollInterval, "the member has forgotten the others")
	outdated.stop()
	corrected := startServers(t, specs)[0]
	waitUntilHealthy(t, corrected.Store)
	require.Len(t, listUntilAnswered(t, corrected, "key/"), 1)
}
