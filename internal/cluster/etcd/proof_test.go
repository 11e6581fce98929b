package etcd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// Each case is a row of the table in docs/metadata.md, "How a member starts". The workload fails the test if a commit is lost.
func TestDocumentedRecoveries(t *testing.T) {
	t.Parallel()
	const a, b, c = 0, 1, 2
	demoteC := func(p *processCluster) { p.kill(c); p.waitForDemotion(c) }
	killCDuringRestartOfA := func(p *processCluster) { p.terminate(a); p.waitForProgress(); p.kill(c) }
	for _, test := range []struct {
		name          string
		memberCount   int
		injectFaults  func(*processCluster)
		needsOperator bool
	}{
		{name: "one restart after the demotion", memberCount: 3, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a) }},
		{name: "two restarts after the demotion", memberCount: 3, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a, b) }},
		{name: "empty disk beside a running member", memberCount: 3, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a); p.wipeDisk(a) }},
		{name: "empty disk beside a restarted member", memberCount: 3, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a, b); p.wipeDisk(a) }, needsOperator: true},
		{name: "death during a planned restart", memberCount: 3, injectFaults: killCDuringRestartOfA, needsOperator: true},
		{name: "two crashes together", memberCount: 3, injectFaults: func(p *processCluster) { p.kill(a, c) }, needsOperator: true},
		{name: "power loss", memberCount: 3, injectFaults: func(p *processCluster) { p.kill(p.listAll()...) }, needsOperator: true},
		{name: "empty disk beside a running member", memberCount: 5, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a); p.wipeDisk(a); p.waitForProgress() }},
		{name: "two restarts after the demotion", memberCount: 5, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a, b) }},
		{name: "empty disk beside a restarted member", memberCount: 5, injectFaults: func(p *processCluster) { demoteC(p); p.kill(a, b); p.wipeDisk(a) }, needsOperator: true},
		{name: "death during a planned restart", memberCount: 5, injectFaults: func(p *processCluster) { killCDuringRestartOfA(p); p.waitForProgress() }},
		{name: "two crashes together", memberCount: 5, injectFaults: func(p *processCluster) { p.kill(a, c); p.waitForProgress() }},
		{name: "power loss", memberCount: 5, injectFaults: func(p *processCluster) { p.kill(p.listAll()...) }},
	} {
		t.Run(fmt.Sprintf("%d members/%s", test.memberCount, test.name), func(t *testing.T) {
			t.Parallel()
			p := startProcessCluster(t, test.memberCount)
			test.injectFaults(p)
			p.start(slices.Delete(p.listAll(), c, c+1)...)
			if test.needsOperator {
				p.waitForOperatorRequest()
				require.NoError(t, p.client.ForceRecovery(t.Context()))
			}
			p.waitForProgress()
		})
	}
}

// Member 2 cannot tell this run from one in which member 1 has died during member 0's planned restart.
// See journal/bugs/old-disk-defeats-proof.md.
func TestOldDiskBetweenTwoSeparatedVotersLosesNoCommit(t *testing.T) {
	t.Parallel()
	for name, keepsVote := range map[string]bool{"stopped member has no vote": false, "stopped member has kept its vote": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs, old := createSpecs(t, 3), t.TempDir()
			var links linkFilter
			var areRolesFixed atomic.Bool
			start := func(index int) *testServer {
				return startServer(t, specs[index], filterRequests(func(request *http.Request) error {
					if areRolesFixed.Load() && request.URL.Path == string(replaceMethod) {
						return context.DeadlineExceeded
					}
					return links.check(specs, index, request)
				}))
			}
			waitForDecision := func(server *testServer) {
				testenv.WaitUntil(t, testTimeout, "the members resume or ask for an operator", func() bool { return server.IsReady() || server.GetStatus().NeedsOperator })
			}
			servers := []*testServer{start(0), start(1), start(2)}
			waitUntilHealthy(t, servers[0].Store)
			areRolesFixed.Store(keepsVote)
			if !keepsVote {
				servers[0].stop()
				testenv.WaitUntil(t, testTimeout, "member 0 has no vote", func() bool { return servers[1].GetStatus().Members[0].IsLearner })
			}
			commitUntilApplied(t, servers[1], kvtest.NewPut("key/before", 0, "value"))

			// Member 2 is cut off. Member 0 resumes with member 1, if necessary at an operator's request.
			areRolesFixed.Store(true)
			servers[2].supervisor.instance.Load().cancel(errMustRestart)
			servers[0].stop()
			copyDirectory(t, old, specs[0].Directory)
			links.cut([2]int{0, 2}, [2]int{1, 2})
			areRolesFixed.Store(false)
			servers[0] = start(0)
			if waitForDecision(servers[0]); !servers[0].IsReady() {
				require.NoError(t, servers[0].ForceRecovery(t.Context()))
			}
			commitUntilApplied(t, servers[0], kvtest.NewPut("key/confirmed", 0, "value"))

			// Member 0 returns with its earlier disk, and reaches only member 2.
			servers[0].stop()
			servers[1].stop()
			copyDirectory(t, specs[0].Directory, old)
			links.cut()
			servers[0] = start(0)
			waitForDecision(servers[0])
			require.False(t, servers[0].IsReady(), "the recovery has dropped a confirmed commit")

			servers[1] = start(1)
			require.Len(t, listUntilAnswered(t, servers[0], "key/"), 2)
		})
	}
}

// Member 1 is counted for a recovery, but never learns of it. It would later vouch for member 0's old disk.
func TestRecoveryThatAVoterHasMissedLosesNoCommit(t *testing.T) {
	t.Parallel()
	specs, old := createSpecs(t, 3), t.TempDir()
	servers := startServers(t, specs)
	waitUntilHealthy(t, servers[0].Store)
	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "member 2 has no vote", func() bool { return servers[0].GetStatus().Members[2].IsLearner })
	commitUntilApplied(t, servers[0], kvtest.NewPut("key/before", 0, "value"))
	servers[1].stop()
	servers[0].stop()
	copyDirectory(t, old, specs[0].Directory)

	isolated := startServer(t, specs[1], filterRequests(func(*http.Request) error { return context.DeadlineExceeded }))
	servers = []*testServer{startServer(t, specs[0]), isolated, startServer(t, specs[2])}
	expectedCount := 1
	// That no commit succeeds can only be observed for a limited time.
	for deadline := time.Now().Add(3 * absenceTimeout); expectedCount == 1 && time.Now().Before(deadline); time.Sleep(decisionInterval) {
		if servers[0].IsReady() {
			commitUntilApplied(t, servers[0], kvtest.NewPut("key/confirmed", 0, "value"))
			expectedCount++
		}
	}
	for _, server := range servers {
		server.stop()
	}

	copyDirectory(t, specs[0].Directory, old)
	servers = startServers(t, specs[:2])
	require.Len(t, listUntilAnswered(t, servers[0], "key/"), expectedCount)
}

// Member 1 has failed, so a recovery needs the vote of member 2. Member 1 misses it, and then meets member 0's old disk.
func TestVoterThatHasMissedAReturnedVoteVouchesForNoOldDisk(t *testing.T) {
	t.Parallel()
	specs, servers := commitWithAReturnedVoteAndRevertDisk(t)
	startServer(t, specs[2])
	require.Len(t, listUntilAnswered(t, servers[0], "key/"), 2)
	waitUntilHealthy(t, servers[0].Store)
	testenv.WaitUntil(t, testTimeout, "member 1 has removed its marker", func() bool { return len(servers[1].supervisor.disk.listMarkers()) == 0 })
}

// The only log with the commit is readable, but its member fails to start.
func TestFailedStartOfTheMemberWithTheNewestLogLosesNoCommit(t *testing.T) {
	t.Parallel()
	specs, servers := commitWithAReturnedVoteAndRevertDisk(t)
	var isConnected atomic.Bool
	newest := startServer(t, specs[2], filterRequests(func(*http.Request) error {
		if !isConnected.Load() {
			return context.DeadlineExceeded
		}
		return nil
	}))
	occupied, err := listenTCP(specs[2].EtcdClientListenAddress)
	require.NoError(t, err)
	isConnected.Store(true)
	testenv.WaitUntil(t, testTimeout, "the status names member 2, or the others resume", func() bool {
		return strings.Contains(newest.GetStatus().Problem, `"server-2" has the newest log, but cannot run`) || servers[0].IsReady()
	})
	testenv.WaitUntil(t, testTimeout, "the status asks for an operator, and a recovery names the cause", func() bool {
		return servers[0].IsReady() || servers[0].GetStatus().NeedsOperator && strings.Contains(fmt.Sprint(servers[0].ForceRecovery(t.Context())), "cannot run")
	})
	require.NoError(t, occupied.Close())
	require.Len(t, listUntilAnswered(t, servers[0], "key/"), 2)
}

// commitWithAReturnedVoteAndRevertDisk returns members 0 and 1, which both lack the second of two commits, and wait for member 2.
func commitWithAReturnedVoteAndRevertDisk(t *testing.T) ([]serverSpec, []*testServer) {
	specs, old := createSpecs(t, 3), t.TempDir()
	var isCutOff atomic.Bool
	servers := []*testServer{startServer(t, specs[0]), startServer(t, specs[1], filterRequests(func(request *http.Request) error {
		if isCutOff.Load() && (request.URL.Host == specs[0].ListenAddress || request.URL.Path == string(replaceMethod)) {
			return context.DeadlineExceeded
		}
		return nil
	})), startServer(t, specs[2])}
	waitUntilHealthy(t, servers[0].Store)
	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "member 2 has no vote", func() bool { return servers[0].GetStatus().Members[2].IsLearner })
	commitUntilApplied(t, servers[0], kvtest.NewPut("key/before", 0, "value"))
	isCutOff.Store(true)
	servers[1].supervisor.instance.Load().cancel(errors.New("the disk has failed"))
	testenv.WaitUntil(t, testTimeout, "member 1 has failed", func() bool { return servers[1].supervisor.getReport().HasFailed })
	servers[0].stop()
	copyDirectory(t, old, specs[0].Directory)

	servers[0], servers[2] = startServer(t, specs[0]), startServer(t, specs[2])
	testenv.WaitUntil(t, testTimeout, "members 0 and 2 have resumed", servers[0].IsReady)
	commitUntilApplied(t, servers[0], kvtest.NewPut("key/confirmed", 0, "value"))
	for _, index := range []int{1, 0, 2} {
		servers[index].stop()
	}

	copyDirectory(t, specs[0].Directory, old)
	servers = startServers(t, specs[:2])
	testenv.WaitUntil(t, testTimeout, "the members resume or ask for an operator", func() bool { return servers[0].IsReady() || servers[0].GetStatus().NeedsOperator })
	require.False(t, servers[0].IsReady(), "the recovery has dropped a confirmed commit")
	return specs, servers
}
