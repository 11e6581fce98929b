package faults

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// fault is a failure of one machine.
type fault struct {
	name   string
	inject func(r *loadRun, server *localcluster.Server) (revert func() error)
	// minDuration is how long the fault needs to have its effect.
	minDuration time.Duration
	// makesSlow is set if the server keeps running, and so waits before it returns.
	makesSlow bool
}

var (
	blockedLink  = localcluster.Link{IsBlocked: true}
	droppingLink = localcluster.Link{LossShare: 1}
	lossyLink    = localcluster.Link{LossShare: 0.1}
	slowerLink   = localcluster.Link{Delay: 700 * time.Millisecond}
	slowLink     = localcluster.Link{Delay: 250 * time.Millisecond}

	crash = fault{name: "crash", inject: func(_ *loadRun, server *localcluster.Server) func() error {
		server.Kill()
		return server.Start
	}}
	restart = fault{name: "restart", inject: func(r *loadRun, server *localcluster.Server) func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), conditionTimeout)
		defer cancel()
		require.NoError(r.t, server.Stop(ctx))
		return server.Start
	}}
	pause = fault{name: "pause", makesSlow: true, inject: func(r *loadRun, server *localcluster.Server) func() error {
		require.NoError(r.t, server.Pause())
		return server.Resume
	}}
	emptyDisk = fault{name: "empty disk", inject: func(r *loadRun, server *localcluster.Server) func() error {
		require.NoError(r.t, server.Wipe())
		return server.Start
	}}
	oldDisk     = fault{name: "old disk", inject: injectOldDisk, minDuration: 4 * time.Second}
	failingDisk = fault{name: "failing disk", makesSlow: true, inject: injectFailingDisk, minDuration: 4 * time.Second}
	// Corruption is found only by a read, so it lasts until the objects have left the playlists.
	corruption        = fault{name: "corrupt objects", inject: injectCorruption, minDuration: 30 * time.Second}
	partition         = newLinkFault("partition", blockedLink, blockedLink)
	inboundPartition  = newLinkFault("inbound partition", blockedLink, localcluster.Link{})
	outboundPartition = newLinkFault("outbound partition", localcluster.Link{}, blockedLink)
	// TCP backs off, so a connection stays silent long after the link has healed.
	packetDrop = newLinkFault("all packets dropped", droppingLink, droppingLink)
	// The proxy keeps acknowledging what this server sends, so its member cannot see the stall, and lags longer.
	inboundPacketDrop = newLinkFault("inbound packets dropped", droppingLink, localcluster.Link{})
	lossyLinks        = newLinkFault("lossy links", lossyLink, lossyLink)
	slowLinks         = newLinkFault("slow links", slowLink, slowLink)
	slowerLinks       = newLinkFault("slower links", slowerLink, slowerLink)

	allFaults    = []fault{crash, restart, pause, emptyDisk, oldDisk, failingDisk, corruption, partition, inboundPartition, outboundPartition, slowLinks, slowerLinks}
	packetFaults = []fault{packetDrop, inboundPacketDrop, lossyLinks, crash, pause}
)

// newLinkFault returns a fault of the traffic between servers. Clients still reach all of them.
func newLinkFault(name string, inbound, outbound localcluster.Link) fault {
	return fault{name: name, makesSlow: true, inject: func(r *loadRun, server *localcluster.Server) func() error {
		require.NoError(r.t, r.SetServerLinks(server, inbound, outbound))
		return func() error { return r.Heal(server) }
	}}
}

// injectOldDisk copies the data directory. The server runs on, and then returns with that copy.
func injectOldDisk(r *loadRun, server *localcluster.Server) func() error {
	directory := server.Config.DataDirectory
	require.NoError(r.t, server.Pause())
	require.NoError(r.t, os.CopyFS(directory+".old", os.DirFS(directory)))
	require.NoError(r.t, server.Resume())
	return func() error {
		require.NoError(r.t, server.Wipe())
		require.NoError(r.t, os.Rename(directory+".old", directory))
		return server.Start()
	}
}

// injectFailingDisk makes every write to a file fail, through a file size limit of 0.
func injectFailingDisk(r *loadRun, server *localcluster.Server) func() error {
	var original unix.Rlimit
	require.NoError(r.t, unix.Prlimit(server.GetPID(), unix.RLIMIT_FSIZE, nil, &original))
	require.NoError(r.t, unix.Prlimit(server.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil))
	return func() error { return unix.Prlimit(server.GetPID(), unix.RLIMIT_FSIZE, &original, nil) }
}

// injectCorruption overwrites a byte in every 64 KiB of the object logs. The restart empties the cache.
func injectCorruption(r *loadRun, server *localcluster.Server) func() error {
	const stride = 64 << 10
	server.Kill()
	paths, err := filepath.Glob(filepath.Join(server.Config.DataDirectory, "objects", "*.log"))
	require.NoError(r.t, err)
	require.NotEmpty(r.t, paths)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(r.t, err)
		for offset := 0; offset+stride <= len(data); offset += stride {
			data[offset+random.IntN(stride)] ^= 0xff
		}
		require.NoError(r.t, os.WriteFile(path, data, 0o600))
	}
	require.NoError(r.t, server.Start())
	return func() error { return nil }
}

// runFault holds a fault for duration, and waits until the cluster has repaired its effects.
func (r *loadRun) runFault(f fault, server *localcluster.Server, duration time.Duration) {
	r.t.Helper()
	r.t.Logf("%s: %s for %v", server.Name, f.name, max(duration, f.minDuration))
	recordRecovery := r.recordFault(server.URL, f.name)
	revert := f.inject(r, server)
	time.Sleep(max(duration, f.minDuration))
	if f.name == oldDisk.name { // The crash comes only now.
		recordRecovery()
		recordRecovery = r.recordFault(server.URL, crash.name)
	}
	require.NoError(r.t, revert())
	recordRecovery()
	if f.makesSlow {
		r.addSlowFault(server)
	}
	revertTime := time.Now()
	r.waitUntilRepaired()
	r.t.Logf("%s: repaired after %v", server.Name, time.Since(revertTime).Round(time.Millisecond))
}

// Every server receives uploads, owns shards and holds copies. These functions select the other roles.

func (r *loadRun) findLeader() *localcluster.Server {
	return r.waitForServer("etcd has a leader", func(server admin.ServerStatus) bool { return server.EtcdRole == admin.EtcdLeader })
}

// waitForServer returns the first server whose status matches.
func (r *loadRun) waitForServer(description string, isMatch func(admin.ServerStatus) bool) (match *localcluster.Server) {
	r.waitUntil(description, func() bool {
		servers := r.getStatus().Servers
		index := slices.IndexFunc(servers, isMatch)
		if index >= 0 {
			match = r.findServer(servers[index].Name)
		}
		return index >= 0
	})
	return match
}

func (r *loadRun) findOther(server *localcluster.Server) *localcluster.Server {
	servers := r.GetServers()
	return servers[(server.Index+1)%len(servers)]
}

func (r *loadRun) findController() *localcluster.Server {
	var name string
	r.waitUntil("there is a controller", func() bool { name = r.getStatus().Controller; return name != "" })
	return r.findServer(name)
}

// combineRoles restarts the controller until the etcd leader has that role too, and returns it.
func (r *loadRun) combineRoles() *localcluster.Server {
	for {
		controller := r.findController()
		if controller == r.findLeader() {
			return controller
		}
		r.runFault(restart, controller, 0)
	}
}
