package etcd

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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

// startSecondGroup replaces the first of three members by one with an empty disk and an outdated list, which the others do not reach.
func startSecondGroup(t *testing.T, specs []serverSpec, links *linkFilter) (outdated *testServer) {
	var servers []*testServer
	for index, spec := range specs {
		servers = append(servers, startServer(t, spec, links.apply(specs, index)))
	}
	waitUntilHealthy(t, servers[0].Store)
	commitUntilApplied(t, servers[0], kvtest.NewPut("key/saved", 0, "value"))
	servers[0].stop()
	links.cut([2]int{0, 1}, [2]int{0, 2})
	specs[0].Directory = t.TempDir()
	outdated = startServer(t, specs[0], func(o *Options) { o.Members = o.Members[:1] })
	testenv.WaitUntil(t, testTimeout, "the member has founded a second group", outdated.IsReady)
	return outdated
}

func TestSecondGroupStopsOnceTheFirstReachesIt(t *testing.T) {
	t.Parallel()
	specs, links := createSpecs(t, 3), new(linkFilter)
	outdated := startSecondGroup(t, specs, links)
	links.cut()
	testenv.WaitUntil(t, testTimeout, "the second group has stopped", func() bool { return outdated.supervisor.getReport().State == StateStopped })
	require.Never(t, outdated.IsReady, absenceTimeout, fastPollInterval, "the second group has resumed")
	outdated.stop()
	corrected := startServer(t, specs[0])
	waitUntilHealthy(t, corrected.Store)
	require.Len(t, listUntilAnswered(t, corrected, "key/"), 1)
}

// After "give up on a lost majority", the remaining member is the cluster, even if the others return.
func TestRemainingMemberContinuesBesideTheLostOnes(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	for _, server := range slices.Backward(startPartialGroup(t, specs, 3)) {
		server.stop()
	}
	remaining := startServer(t, specs[0], func(o *Options) { o.Members = o.Members[:1] })
	testenv.WaitUntil(t, testTimeout, "the member has resumed", func() bool {
		return remaining.IsReady() || remaining.GetStatus().NeedsOperator && remaining.ForceRecovery(t.Context()) == nil
	})
	remaining.poller.recordRequest(reportRequest{From: specs[1].Name, HasLog: true, IsReplicating: true})
	require.Never(t, func() bool { return remaining.supervisor.getReport().State != StateRunning }, 5*fastPollInterval, decisionInterval)
}

// See journal/bugs/outdated-members-split-cluster.md.
func TestCutOffMemberWithAnOutdatedListLosesNoCommit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the commit of the second group is lost", func(t *testing.T) {
		specs, links := createSpecs(t, 3), new(linkFilter)
		outdated := startSecondGroup(t, specs, links)
		commitUntilApplied(t, outdated, kvtest.NewPut("key/confirmed", 0, "value"))
		outdated.stop()
		links.cut()
		corrected := startServer(t, specs[0])
		waitUntilHealthy(t, corrected.Store)
		require.Len(t, listUntilAnswered(t, corrected, "key/"), 2, "the commit of the second group is lost")
	})
}
