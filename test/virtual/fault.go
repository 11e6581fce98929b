package virtual

import (
	"fmt"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// Fault is a failure of one machine.
type Fault struct {
	Name   string
	Inject func(c *Cluster, s *Server) (revert func())
}

// Faults of a process.
var (
	Crash     = Fault{"crash", func(_ *Cluster, s *Server) func() { s.Kill(); return s.Start }}
	PowerLoss = Fault{"power loss", func(_ *Cluster, s *Server) func() { s.LosePower(); return s.Start }}
	Restart   = Fault{"restart", func(_ *Cluster, s *Server) func() { s.Stop(); return s.Start }}
	// Pause holds the process's input and output. Its timers still fire, which a real pause only postpones.
	Pause = Fault{"pause", func(_ *Cluster, s *Server) func() {
		s.Process.SetPaused(true)
		return func() { s.Process.SetPaused(false) }
	}}
	Drain = Fault{"drain", func(c *Cluster, s *Server) func() {
		require.NoError(c.t, c.Admin.DrainServer(c.t.Context(), s.Name))
		return func() { require.NoError(c.t, c.Admin.ResumeServer(c.t.Context(), s.Name)) }
	}}
)

// Faults of a disk.
var (
	EmptyDisk = Fault{"empty disk", func(c *Cluster, s *Server) func() {
		s.LosePower()
		s.Disk, s.SpoolDisk = vfstest.NewDisk(c.Random.Uint64()), vfstest.NewDisk(c.seed)
		return s.Start
	}}
	// OldDisk lets the server run on, and then restarts it with the disk of the fault's beginning.
	OldDisk = Fault{"old disk", func(_ *Cluster, s *Server) func() {
		old := s.Disk.Clone()
		return func() {
			s.Kill()
			s.Disk = old
			s.Start()
		}
	}}
	FullDisk    = newDiskErrorFault("full disk", syscall.ENOSPC)
	FailingDisk = newDiskErrorFault("failing disk", syscall.EIO)
	SlowDisk    = NewSlowDisk(300 * time.Millisecond)
	StalledDisk = NewSlowDisk(10 * time.Second)
	// DamagedDisk flips a bit in about every 64 KiB. The restart empties the cache.
	DamagedDisk = Fault{"damaged disk", func(c *Cluster, s *Server) func() {
		s.Kill()
		s.Disk.Corrupt([]byte{byte(1 + c.Random.IntN(255)), byte(1 + c.Random.IntN(255))})
		return s.Start
	}}
)

// Faults of a link. Those named for peers spare the server's clients.
var (
	Partition         = newLinkFault("partition", false, blocked, blocked)
	InboundPartition  = newLinkFault("inbound partition", false, blocked, nettest.Rule{})
	OutboundPartition = newLinkFault("outbound partition", false, nettest.Rule{}, blocked)
	PeerPartition     = newLinkFault("partition from peers", true, blocked, blocked)
	OneWayToPeers     = newLinkFault("one-way partition from peers", true, nettest.Rule{}, blocked)
	Delay             = newLinkFault("300 ms of delay", false, nettest.Rule{}, nettest.Rule{Delay: 300 * time.Millisecond})
	PeerDelay         = newLinkFault("700 ms of delay to and from peers", true, distant, distant)
	PacketLoss        = newLinkFault("15% loss", false, nettest.Rule{}, nettest.Rule{LossShare: 0.15})
	// ClientPartition separates a server from workers, publishers and viewers, but not from its peers.
	ClientPartition = Fault{"partition from clients", func(c *Cluster, s *Server) func() {
		return c.Network.AddRules(nettest.Rule{From: s.Host, To: c.clientHost, LossShare: 1}, nettest.Rule{From: c.clientHost, To: s.Host, LossShare: 1})
	}}

	blocked = nettest.Rule{LossShare: 1}
	distant = nettest.Rule{Delay: 700 * time.Millisecond}
)

// Faults of a server's access to etcd, which its probes do not show.
var (
	MetadataPartition = Fault{"partition from etcd", func(_ *Cluster, s *Server) func() {
		s.Metadata.SetPartitioned(true)
		return func() { s.Metadata.SetPartitioned(false) }
	}}
	SlowMetadata = newMetadataFault("slow etcd calls", kvtest.Fault{RequestDelay: 1300 * time.Millisecond})
	// DuplicateCommits makes a hedged duplicate answer each commit, and another arrive long afterwards.
	DuplicateCommits = newMetadataFault("duplicate commits", kvtest.Fault{ApplyTwice: true, ApplyAfter: 2 * time.Second})
)

func newMetadataFault(name string, fault kvtest.Fault) Fault {
	return Fault{name, func(_ *Cluster, s *Server) func() {
		s.Metadata.SetFaultHook(func(kvtest.Call) kvtest.Fault { return fault })
		return func() { s.Metadata.SetFaultHook(nil) }
	}}
}

// NewSlowLink limits a server's link to rate bits per second in each direction.
func NewSlowLink(rate float64) Fault {
	return Fault{fmt.Sprintf("link of %.3g Mbit/s", rate/1e6), func(_ *Cluster, s *Server) func() {
		s.Host.SetRate(rate)
		return func() { s.Host.SetRate(0) }
	}}
}

// NewSlowDisk makes each sync take latency.
func NewSlowDisk(latency time.Duration) Fault {
	return Fault{fmt.Sprintf("syncs of %v", latency), func(_ *Cluster, s *Server) func() {
		s.SetSyncLatency(latency)
		return func() { s.SetSyncLatency(0) }
	}}
}

func newDiskErrorFault(name string, err error) Fault {
	return Fault{name, func(_ *Cluster, s *Server) func() {
		s.SetDiskError(err)
		return func() { s.SetDiskError(nil) }
	}}
}

func newLinkFault(name string, sparesClients bool, inbound, outbound nettest.Rule) Fault {
	return Fault{name, func(c *Cluster, s *Server) func() {
		others := []*nettest.Host{nil}
		if sparesClients {
			others = nil
			for _, other := range c.Servers {
				others = append(others, other.Host)
			}
		}
		var rules []nettest.Rule
		for _, other := range others {
			in, out := inbound, outbound
			in.From, in.To, out.From, out.To = other, s.Host, s.Host, other
			rules = append(rules, in, out)
		}
		return c.Network.AddRules(rules...)
	}}
}
