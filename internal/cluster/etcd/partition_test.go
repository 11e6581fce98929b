package etcd

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// gate stalls the connections through a member's proxies, without closing them, while it is locked.
type gate struct{ sync.RWMutex }

type gatedWriter struct {
	io.Writer
	gate *gate
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	w.gate.RUnlock() //nolint:staticcheck // The lock is only a barrier.
	return w.Writer.Write(data)
}

// insertProxy moves a listen address behind a proxy on the advertised one.
func (g *gate) insertProxy(t *testing.T, address *string) {
	listener, err := net.Listen("tcp", *address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	target := drawAddress()
	*address = target
	relay := func(from, to net.Conn) {
		_, _ = io.Copy(gatedWriter{to, g}, from)
		_, _ = from.Close(), to.Close()
	}
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			if upstream, err := net.Dial("tcp", target); err != nil {
				_ = downstream.Close()
			} else {
				go relay(downstream, upstream)
				go relay(upstream, downstream)
			}
		}
	}()
}

// Nobody can connect to the leader, which can still connect to everybody. Every server, including
// the former leader, must continue through the other members.
func TestAsymmetricPartitionOfLeader(t *testing.T) {
	t.Parallel()
	specs, gates := createSpecs(t, 3), make([]gate, 3)
	for index := range specs {
		gates[index].insertProxy(t, &specs[index].ListenAddress)
		gates[index].insertProxy(t, &specs[index].EtcdPeerListenAddress)
		gates[index].insertProxy(t, &specs[index].EtcdClientListenAddress)
	}
	servers := startServers(t, specs)
	var workloads []*workload
	for index, server := range servers {
		workloads = append(workloads, startWorkload(t, server, specs[index].Name))
	}
	waitForAll := func(phase string) {
		for index, w := range workloads {
			w.waitForProgress()
			t.Logf("phase=%s server=%d stall=%v", phase, index, w.takeLongestStall())
		}
	}
	leader := waitUntilHealthy(t, servers[0].Store)
	waitForAll("start")
	observer := servers[(leader+1)%3]
	gates[leader].Lock()
	heal := sync.OnceFunc(gates[leader].Unlock)
	defer heal()
	testenv.WaitUntil(t, testTimeout, "another member leads", func() bool {
		name := observer.GetStatus().Leader
		return name != "" && name != specs[leader].Name
	})
	waitForAll("partition")
	heal()
	waitUntilHealthy(t, observer.Store)
	waitForAll("heal")
}

// The member's peers answer its polls, but its Raft streams deliver nothing.
func TestMemberWithStalledRaftStreamsRestarts(t *testing.T) {
	t.Parallel()
	servers := startServers(t, createSpecs(t, 3))
	leader := waitUntilHealthy(t, servers[0].Store)
	w := startWorkload(t, servers[leader], "writer")
	follower := servers[(leader+1)%3]
	stalled := follower.supervisor.instance.Load()
	stalled.server.PauseSending()
	testenv.WaitUntil(t, testTimeout, "the member is reported as not replicating, before its restart", func() bool {
		member := servers[leader].GetStatus().Members[(leader+1)%3]
		return member.State == StateRunning && !member.IsReplicating && !follower.IsReady() && stalled.ctx.Err() == nil
	})
	testenv.WaitUntil(t, testTimeout, "the member has restarted", func() bool { return stalled.ctx.Err() != nil })
	waitUntilHealthy(t, servers[leader].Store)
	w.waitForProgress()
}

func TestMemberWithoutConfirmationsIsStalled(t *testing.T) {
	t.Parallel()
	servers := startServers(t, createSpecs(t, 3))
	waitUntilHealthy(t, servers[0].Store)
	require.False(t, servers[0].HasStalledMember())
	running := servers[0].supervisor.instance.Load()
	servers[1].stop()
	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "the member is stalled", servers[0].HasStalledMember)
	require.NoError(t, running.ctx.Err(), "it must be stalled while it runs")
}

// A leader at a new address cannot be polled either. The follower that it needs must not stop for a recovery.
func TestFollowerStaysWithALeaderThatItCannotPoll(t *testing.T) {
	t.Parallel()
	specs, gates := createSpecs(t, 3), make([]gate, 3)
	for index := range specs {
		gates[index].insertProxy(t, &specs[index].ListenAddress)
	}
	servers := startServers(t, specs)
	leader := waitUntilHealthy(t, servers[0].Store)
	follower, restarted := servers[(leader+1)%3], (leader+2)%3
	running := follower.supervisor.instance.Load()
	gates[leader].Lock()
	defer gates[leader].Unlock()
	servers[restarted].stop()
	startServer(t, specs[restarted])
	testenv.WaitUntil(t, testTimeout, "the follower sees only a stopped member", func() bool {
		r := follower.poller.getReports()[specs[restarted].Name]
		return follower.poller.areAbsent(specs[leader].Name) && r != nil && r.State == StateStopped
	})
	require.Never(t, func() bool { return running.ctx.Err() != nil }, 4*noQuorumTimeout, fastPollInterval)
}
