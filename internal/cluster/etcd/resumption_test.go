package etcd

import (
	"context"
	"errors"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// requestFilter is a transport that fails the requests for which its function returns an error.
type requestFilter struct {
	transport http.Transport
	check     func(*http.Request) error
}

func (f *requestFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := f.check(request); err != nil {
		return nil, err
	}
	return f.transport.RoundTrip(request)
}

func filterRequests(check func(*http.Request) error) func(*Options) {
	return func(o *Options) { o.PeerClient = &http.Client{Transport: &requestFilter{check: check}} }
}

// linkFilter fails the calls between pairs of members. It does not affect Raft's traffic.
type linkFilter struct{ pairs atomic.Pointer[[][2]int] }

// cut replaces the pairs.
func (f *linkFilter) cut(pairs ...[2]int) { f.pairs.Store(&pairs) }

func (f *linkFilter) apply(specs []serverSpec, from int) func(*Options) {
	return filterRequests(func(request *http.Request) error { return f.check(specs, from, request) })
}

func (f *linkFilter) check(specs []serverSpec, from int, request *http.Request) error {
	to := slices.IndexFunc(specs, func(spec serverSpec) bool { return spec.ListenAddress == request.URL.Host })
	if pairs := f.pairs.Load(); pairs != nil && (slices.Contains(*pairs, [2]int{from, to}) || slices.Contains(*pairs, [2]int{to, from})) {
		return context.DeadlineExceeded
	}
	return nil
}

func TestSuccessorOfADeadMemberIsAdded(t *testing.T) {
	t.Parallel()
	for name, startOrder := range map[string][]int{"SuccessorStartsLast": {0, 1, 3}, "SuccessorStartsFirst": {3, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProcessCluster(t, 3)
			c.kill(2)
			c.waitForDemotion(2)
			successor := createSpecs(t, 4)[3]
			members := append(slices.Clone(c.specs[0].Members), successor.Members[3])
			c.specs, c.processes = append(c.specs, successor), append(c.processes, nil)
			for _, index := range startOrder {
				c.specs[index].Members = members
				c.kill(index)
				c.start(index)
				c.waitForProgress()
				c.waitForDemotion(2)
			}
			client := startClient(t, members)
			testenv.WaitUntil(t, testTimeout, "the successor replicates", func() bool { return client.GetStatus().Members[3].IsReplicating })
		})
	}
}

func TestMemberDiesBeforeAStoppingOneHasGivenUpItsVote(t *testing.T) {
	t.Parallel()
	c := &processCluster{t: t, specs: createSpecs(t, 3), processes: make([]*exec.Cmd, 3)}
	t.Cleanup(func() { c.kill(c.listAll()...) })
	c.start(1, 2)
	var isStopping atomic.Bool
	var stopping atomic.Pointer[testServer]
	crash := sync.OnceFunc(func() { c.kill(2) })
	stopping.Store(startServer(t, c.specs[0], filterRequests(func(*http.Request) error {
		if isStopping.Load() && stopping.Load().supervisor.instance.Load() == nil {
			crash()
		}
		return nil
	})))
	c.client = startClient(t, c.specs[0].Members)
	c.workload = startWorkload(t, c.client, "counter")
	c.waitUntilRecovered()

	isStopping.Store(true)
	stopping.Load().stop()
	require.Nil(t, c.processes[2])
	c.start(0)
	c.waitForOperatorRequest()
	c.start(2)
	c.waitUntilRecovered()
}

// A crash just after a recovery leaves the log in this state.
func TestRecoveryGivesADeadMemberNoVote(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	servers := startServers(t, specs)
	waitUntilHealthy(t, servers[0].Store)
	for _, index := range []int{2, 1, 0} {
		servers[index].stop()
	}
	servers = startServers(t, specs[:2])
	commitUntilApplied(t, servers[0], kvtest.NewPut("key", 0, "value"))
	for _, server := range servers {
		testenv.WaitUntil(t, testTimeout, "the member is ready", server.IsReady)
	}
	directory := servers[0].supervisor.instance.Load().directory
	for _, server := range servers {
		server.stop()
	}
	roles := configuration{}
	_, _, err := scanLog(directory, math.MaxUint32, func(entry *raftpb.Entry) bool {
		var change raftpb.ConfChange
		isChange := entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil
		if isChange && change.GetId() == 0 && memberID(change.GetNodeId()).belongsTo(specs[2].Name) { // A recovery has written it.
			clear(roles)
			roles.apply(&change)
		}
		return true
	})
	require.NoError(t, err)
	require.Len(t, roles, 1)
	require.Zero(t, roles.countVoters())
}

func TestMemberWithAHungDiskDoesNotBlockARecovery(t *testing.T) {
	t.Parallel()
	const hung = 1
	c := startProcessCluster(t, 3)
	c.kill(hung)
	c.waitForDemotion(hung)
	c.wipeDisk(hung)
	directory := filepath.Join(c.specs[hung].Directory, currentDirectoryPrefix+"hung")
	require.NoError(t, errors.Join(os.MkdirAll(getLogDirectory(directory), 0o700), os.MkdirAll(datadir.ToSnapDir(directory), 0o700)))
	for _, path := range []string{datadir.ToBackendFileName(directory), filepath.Join(c.specs[hung].Directory, "probe")} {
		require.NoError(t, syscall.Mkfifo(path, 0o600)) // Opening it blocks.
	}
	c.start(hung)
	testenv.WaitUntil(t, testTimeout, "the member's process answers", func() bool {
		_, err := getReportMethod.Call(t.Context(), http.DefaultClient, c.specs[0].Members[hung].PeerURL, reportRequest{})
		return err == nil
	})
	c.kill(0)
	c.start(0)
	c.waitForProgress()
	require.Contains(t, c.client.GetStatus().Members[hung].Error, "disk does not respond")
}

func TestLeaderLeavesTheVoteOfAMemberThatAnotherReaches(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	var links linkFilter
	var servers []*testServer
	for index, spec := range specs {
		servers = append(servers, startServer(t, spec, links.apply(specs, index)))
	}
	leader := waitUntilHealthy(t, servers[0].Store)
	follower := (leader + 1) % 3
	running := servers[follower].supervisor.instance.Load()
	links.cut([2]int{leader, follower})
	polls, name := servers[leader].poller, specs[follower].Name
	testenv.WaitUntil(t, testTimeout, "the follower is absent for the leader", func() bool { return polls.areAbsent(name) && !polls.hasRecentRequest(name) })
	leading := servers[leader].supervisor.instance.Load()
	servers[leader].supervisor.demoteAbsentMembers(leading)
	require.True(t, leading.getConfiguration()[running.id])
}
