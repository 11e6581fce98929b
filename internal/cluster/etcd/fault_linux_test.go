package etcd

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// setDiskFailing makes every file write of the given members fail, through their file size limit.
func (c *processCluster) setDiskFailing(isFailing bool, indexes ...int) {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	if isFailing {
		limit.Cur = 0
	}
	for _, index := range indexes {
		require.NoError(c.t, unix.Prlimit(c.processes[index].Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
	}
	for _, index := range indexes {
		testenv.WaitUntil(c.t, testTimeout, "the member reports its failure", func() bool {
			r := c.client.poller.getReports()[c.specs[index].Name]
			return !isFailing || (r != nil && r.HasFailed)
		})
	}
}

func TestProcessSurvivesFailingDisk(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	leader := c.waitUntilRecovered()
	c.setDiskFailing(true, leader)
	c.waitForProgress()
	c.setDiskFailing(false, leader)
	c.waitUntilRecovered()

	c.setDiskFailing(true, c.listAll()...)
	c.setDiskFailing(false, c.listAll()...)
	c.waitUntilRecovered()
}

// The healthy member leads one recovery after another, because each invites the others and they fail again.
func TestRecoveriesWithTwoFailingDisksLoseNoCommit(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	leader := c.waitUntilRecovered()
	followers := []int{(leader + 1) % 3, (leader + 2) % 3}
	c.setDiskFailing(true, followers...)
	identities := map[memberID]bool{}
	testenv.WaitUntil(t, testTimeout, "two recoveries have failed", func() bool {
		if r := c.client.poller.getReports()[c.specs[leader].Name]; r != nil && r.ID != 0 {
			identities[r.ID] = true
		}
		return len(identities) > 2
	})
	c.setDiskFailing(false, followers...)
	c.waitUntilRecovered()
}

// Only the log fails. A file size limit would also apply to the database in memory, unlike a failure of the disk.
func TestFailedInstanceReleasesItsDatabase(t *testing.T) {
	t.Parallel()
	if runInOwnProcess(t) {
		return
	}
	specs := createSpecs(t, 3)
	servers := startServers(t, specs)
	startWorkload(t, startClient(t, specs[0].Members), "counter")
	waitUntilHealthy(t, servers[0].Store)
	for range 2 {
		failing := servers[0].supervisor.instance.Load()
		failLogWrites(t, failing)
		testenv.WaitUntil(t, testTimeout, "the member has failed", func() bool { return failing.ctx.Err() != nil })
		require.ErrorContains(t, context.Cause(failing.ctx), saveFailureMessage)
		testenv.WaitUntil(t, testTimeout, "the instance has stopped", func() bool { return servers[0].supervisor.instance.Load() != failing })
		waitUntilHealthy(t, servers[0].Store)
	}
	testenv.WaitUntil(t, testTimeout, "only the running instances have a database", func() bool {
		return len(listDescriptors(t, os.Getpid(), "memfd:sparecast-metadata")) == len(specs)
	})
}

// runInOwnProcess runs the test in a child, so that it counts no database of another test. In that child it returns false.
func runInOwnProcess(t *testing.T) bool {
	if os.Getenv("TEST_HAS_OWN_PROCESS") != "" {
		return false
	}
	command := testenv.NewTestCommand(t)
	command.Env = append(command.Env, "TEST_HAS_OWN_PROCESS=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return true
}

func TestFailedJoinReleasesItsDatabase(t *testing.T) {
	t.Parallel()
	runFailedJoin(t, saveFailureMessage, func(failing *instance, _ []*testServer) { failLogWrites(t, failing) })
}

func TestFailedSnapshotReleasesItsDatabase(t *testing.T) {
	t.Parallel()
	runFailedJoin(t, snapshotFailureMessage, func(failing *instance, others []*testServer) {
		for index := range 250 { // etcd shortens its log in memory every 100 entries.
			commitUntilApplied(t, others[0], kvtest.NewPut(fmt.Sprint("key/", index), 0, "value"))
		}
		// Directories take the names that the snapshot's file can have.
		source := others[0].supervisor.instance.Load().server
		for term := range source.Term() + 4 {
			for index := range source.AppliedIndex() + 200 {
				name := fmt.Sprintf("%016x-%016x.snap", term, index)
				require.NoError(t, os.Mkdir(filepath.Join(datadir.ToSnapDir(getRuntimeDirectory(failing.directory)), name), 0o700))
			}
		}
	}, func(o *Options) { o.retainedEntryCount = 1 })
}

// runFailedJoin calls injectFailure before a joining member has received a message.
func runFailedJoin(t *testing.T, expectedCause string, injectFailure func(failing *instance, others []*testServer), modifiers ...func(*Options)) {
	if runInOwnProcess(t) {
		return
	}
	specs := createSpecs(t, 3)
	var raftTraffic gate
	raftTraffic.insertProxy(t, &specs[2].EtcdPeerListenAddress)
	servers := startServers(t, specs, modifiers...)
	waitUntilHealthy(t, servers[0].Store)
	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "the member has no vote", func() bool { return servers[0].GetStatus().Members[2].IsLearner })

	raftTraffic.Lock()
	joining := startServer(t, specs[2]).supervisor
	var failing *instance
	testenv.WaitUntil(t, testTimeout, "the member runs", func() bool { failing = joining.instance.Load(); return failing != nil })
	injectFailure(failing, servers[:2])
	raftTraffic.Unlock()
	waitUntilHealthy(t, servers[0].Store)
	require.ErrorContains(t, context.Cause(failing.ctx), expectedCause)

	testenv.WaitUntil(t, closeTimeout, "only the running instances have a database", func() bool {
		return len(listDescriptors(t, os.Getpid(), "memfd:sparecast-metadata")) == len(specs)
	})
}

// failLogWrites makes the next write of i's log fail.
func failLogWrites(t *testing.T, i *instance) {
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fullDevice.Close()
	paths, err := listLogFiles(i.directory)
	require.NoError(t, err)
	for _, descriptor := range listDescriptors(t, os.Getpid(), paths[0]) {
		require.NoError(t, unix.Dup3(int(fullDevice.Fd()), descriptor, unix.O_CLOEXEC))
	}
}

// listDescriptors returns the file descriptors of a process whose path contains substring.
func listDescriptors(t *testing.T, pid int, substring string) (descriptors []int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	require.NoError(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, substring) {
			descriptor, err := strconv.Atoi(filepath.Base(path))
			require.NoError(t, err)
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}
