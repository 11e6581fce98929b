// Package replicatest runs replicas in one process, on in-memory disks, and on loopback sockets or in virtual time.
package replicatest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// Options configures a Cluster.
type Options struct {
	NodeCount int
	TLS       bool
	// DisablePause leaves the accepted sockets unwrapped, as they are in production.
	DisablePause bool
	// Configure, if set, adjusts a node's options before each start.
	Configure func(index int, options *replica.Options)

	network *nettest.Network // Set by Run.
}

// Cluster is a set of servers with a common view. They stop with the test.
type Cluster struct {
	Nodes []*Node
	// Revision goes into the keys of new objects. It starts at 1.
	Revision atomic.Int64

	t       testing.TB
	options Options

	mutex   sync.Mutex
	servers []cluster.Server
	changed chan struct{}
}

// Node is one server. Stop and Start must not run concurrently with other uses of the node.
type Node struct {
	*replica.Replica
	ID   cluster.ServerID
	Disk *vfstest.Disk
	// NanosecondsPerByte slows each connection that the node has accepted, as a full link does.
	NanosecondsPerByte atomic.Int64
	// RequestNanosecondsPerByte slows the node's writes to each connection that it has dialed, in virtual time.
	RequestNanosecondsPerByte atomic.Int64

	cluster *Cluster
	index   int
	view    *cluster.View // Guarded by cluster.mutex.
	server  *httptest.Server
	host    *nettest.Host                 // Nil on real sockets.
	resumed atomic.Pointer[chan struct{}] // Set while paused.
}

// Run calls test with a cluster in virtual time.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		options.network = network
		test(t, StartWithOptions(t, options))
	})
}

// Start starts nodeCount servers. Writes need at least two.
func Start(t testing.TB, nodeCount int) *Cluster {
	return StartWithOptions(t, Options{NodeCount: nodeCount})
}

// StartWithOptions starts a cluster.
func StartWithOptions(t testing.TB, options Options) *Cluster {
	c := &Cluster{t: t, options: options, changed: make(chan struct{})}
	c.Revision.Store(1)
	for index := range options.NodeCount {
		name := fmt.Sprintf("server-%02d", index)
		node := &Node{ID: cluster.ComputeServerID(name), Disk: vfstest.NewDisk(uint64(index)), cluster: c, index: index}
		if options.network != nil {
			node.host = options.network.AddHost(name)
		}
		c.Nodes, c.servers = append(c.Nodes, node), append(c.servers, cluster.Server{ID: node.ID, Name: name})
	}
	for _, node := range c.Nodes {
		node.UpdateServer(func(*cluster.Server) {})
		node.Start()
		t.Cleanup(node.Stop)
	}
	return c
}

// GetView implements cluster.Membership.
func (n *Node) GetView() (*cluster.View, <-chan struct{}) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	return n.view, n.cluster.changed
}

// UpdateServer changes the node's entry in every view.
func (n *Node) UpdateServer(update func(*cluster.Server)) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers = slices.Clone(c.servers)
	update(&c.servers[n.index])
	for _, node := range c.Nodes {
		node.view = &cluster.View{Self: node.ID, Servers: c.servers, HasQuorum: true}
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// DelayPackets adds delay to the packets from n to other, in virtual time.
func (n *Node) DelayPackets(other *Node, delay time.Duration) {
	n.cluster.options.network.AddRules(nettest.Rule{From: n.host, To: other.host, Delay: delay})
}

// Start opens the node's Disk with an empty cache, and registers the node as live.
func (n *Node) Start() {
	c, router := n.cluster, http.NewServeMux()
	var dial func(ctx context.Context, network, address string) (net.Conn, error)
	if n.host == nil {
		n.server = httptest.NewUnstartedServer(router)
	} else {
		process := n.host.StartProcess()
		n.server, dial = process.NewServer(c.t, router), process.DialContext
	}
	n.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	if !c.options.DisablePause {
		n.server.Listener = pausableListener{n.server.Listener, n}
	}
	if c.options.TLS {
		n.server.StartTLS()
		n.server.Client().Transport.(*http.Transport).TLSClientConfig.ServerName = n.server.Certificate().DNSNames[0]
	} else {
		n.server.Start()
	}
	if dial != nil {
		n.server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &throttledConn{Conn: conn, nanosecondsPerByte: &n.RequestNanosecondsPerByte}, nil
		}
	}
	// Without peers to probe, the monitor knows only what the replica reports.
	monitor := health.New(health.Options{
		ListPeers: func() map[cluster.ServerID]string { return nil }, OnReport: func(health.Report) {},
	})
	go monitor.Run(c.t.Context())
	options := replica.Options{
		Disk: n.Disk.Mount(), MaxMemoryBytes: 2 * replica.MinMemoryBytes, Membership: n, Health: monitor,
		Client: n.server.Client(), GetRevision: c.Revision.Load, Logger: slog.New(slog.DiscardHandler),
	}
	if c.options.Configure != nil {
		c.options.Configure(n.index, &options)
	}
	var err error
	n.Replica, err = replica.Open(options)
	require.NoError(c.t, err)
	n.RegisterPeerRoutes(router)
	n.UpdateServer(func(server *cluster.Server) {
		server.PeerURL, server.State = n.server.URL, cluster.StateServing
		server.StartRevision++
	})
}

// Stop cuts the node's power. The view does not change.
func (n *Node) Stop() {
	n.Disk.LosePower()
	n.Resume()
	require.NoError(n.cluster.t, n.Close())
	n.server.Close()
}

// Pause makes the node stop processing what its peers send. The view does not change.
func (n *Node) Pause() {
	resumed := make(chan struct{})
	n.resumed.CompareAndSwap(nil, &resumed)
}

// Resume ends a Pause.
func (n *Node) Resume() {
	if resumed := n.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

type pausableListener struct {
	net.Listener
	node *Node
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pausableConn{&throttledConn{Conn: conn, nanosecondsPerByte: &l.node.NanosecondsPerByte}, l.node}, nil
}

type pausableConn struct {
	*throttledConn
	node *Node
}

func (c pausableConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.waitForLink(count)
	if resumed := c.node.resumed.Load(); resumed != nil {
		<-*resumed
	}
	return count, err
}
