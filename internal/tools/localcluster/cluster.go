// Package localcluster runs a cluster on loopback, each server and worker as its own process, and
// injects faults into it. It needs Linux.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/privatedir"
)

// Options configures a Cluster.
type Options struct {
	Binary string // Path of the sparecast executable.
	// Directory receives configurations, secrets, logs and data. With the same BasePort and
	// MemberCount, a cluster starts again from an earlier one's directory.
	Directory   string
	ServerCount int    // 1 to MaxServerCount; default 3.
	MemberCount int    // The first servers run etcd; default 3, or 1 with fewer servers.
	Encoder     string // Default encoder.KindSynthetic.
	BasePort    int    // First of 100 ports; 0 selects free ones.
	TLS         bool
	// Partitionable passes peer and etcd traffic through proxies, which SetLink controls.
	Partitionable bool
	// ConfigureServer may change a server's configuration before it is written.
	ConfigureServer func(index int, configuration *config.Config)
	// OmitsDefaults writes configurations that an earlier release can read too, since they lack the newer keys.
	OmitsDefaults bool
	// GetServerCPUs returns the CPUs on which a server may run; nil means all.
	GetServerCPUs func(index int) []int
	// Environment holds additional NAME=value entries for every process.
	Environment []string
}

// Cluster is a set of local processes. They are killed when this process exits. Its methods are safe
// for concurrent use.
type Cluster struct {
	AdminToken, JoinToken string
	JoinTokenFile         string
	ClientFile            string       // For the --client flag of the operator commands.
	CAFile                string       // Empty without Options.TLS.
	TLSConfig             *tls.Config  // Trusts the cluster's CA.
	HTTPClient            *http.Client // Uses TLSConfig.
	Admin                 *admin.Client

	options  Options
	template config.Config
	ports    *portBlock
	network  *network // nil unless Options.Partitionable.

	mutex   sync.Mutex
	servers []*Server
	workers []*Process
}

// Start starts the servers and returns once all are ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := c.startServers(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func newCluster(options Options) (c *Cluster, err error) {
	options.ServerCount = cmp.Or(options.ServerCount, 3)
	options.MemberCount = cmp.Or(options.MemberCount, config.GetDefaultMemberCount(options.ServerCount))
	options.Encoder = cmp.Or(options.Encoder, encoder.KindSynthetic)
	switch {
	case options.Binary == "" || options.Directory == "":
		return nil, errors.New("local cluster options Binary and Directory are required")
	case options.ServerCount < 1 || options.ServerCount > MaxServerCount:
		return nil, fmt.Errorf("server count is %d, expected 1 to %d", options.ServerCount, MaxServerCount)
	case options.MemberCount < 1 || options.MemberCount > options.ServerCount:
		return nil, fmt.Errorf("member count is %d, expected 1 to the server count %d", options.MemberCount, options.ServerCount)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := privatedir.Create(options.Directory); err != nil {
		return nil, err
	}
	c = &Cluster{options: options}
	if options.Partitionable {
		c.network = newNetwork(c.findServerIndex)
	}
	c.ports, err = reservePorts(options.BasePort, options.ServerCount)
	return c, err
}

func (c *Cluster) startServers(ctx context.Context) error {
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	if err := os.RemoveAll(c.getPath(manifestName)); err != nil {
		return err
	}
	for range c.options.ServerCount {
		if _, err := c.AddServer(); err != nil {
			return err
		}
	}
	if err := c.prepareClient(); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// GetServers returns all servers, running or not, by index.
func (c *Cluster) GetServers() []*Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

// GetURLs returns the URL of every server.
func (c *Cluster) GetURLs() (urls []string) {
	for _, server := range c.GetServers() {
		urls = append(urls, server.URL)
	}
	return urls
}

// GetWorkers returns all workers, running or not.
func (c *Cluster) GetWorkers() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.workers)
}

// AddWorker starts a worker of the default pool, with additional command-line arguments. It is
// dedicated, or it would yield to the cluster's other processes.
func (c *Cluster) AddWorker(arguments ...string) (*Process, error) {
	command := []string{c.options.Binary, "worker", "--server", strings.Join(c.GetURLs(), ","), "--join-token-file", c.JoinTokenFile, "--dedicated"}
	if c.CAFile != "" {
		command = append(command, "--ca-file", c.CAFile)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := fmt.Sprintf("worker-%d", len(c.workers)+1)
	worker := c.newProcess(name, slices.Concat(command, []string{"--name", name}, arguments))
	c.workers = append(c.workers, worker)
	return worker, worker.Start()
}

func (c *Cluster) newProcess(name string, command []string) *Process {
	// The caller's own SPARECAST_* settings would override the children's configurations.
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "SPARECAST_") })
	return &Process{Name: name, Command: command, LogPath: c.getPath(name + ".log"), environment: append(environment, c.options.Environment...)}
}

// WaitUntilReady waits until every server answers /readyz with 200. It fails if one is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return waitUntilReady(ctx, c.GetServers())
}

func waitUntilReady(ctx context.Context, servers []*Server) error {
	for ; ; time.Sleep(50 * time.Millisecond) {
		// An exit is reported first, because it is the likely reason why the others are not ready.
		if index := slices.IndexFunc(servers, func(server *Server) bool { return !server.IsRunning() }); index >= 0 {
			return fmt.Errorf("%s is not running; %s", servers[index].Name, servers[index].DescribeLog())
		}
		index := slices.IndexFunc(servers, func(server *Server) bool { return !server.IsReady(ctx) })
		if index < 0 {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s is not ready: %w; %s", servers[index].Name, ctx.Err(), servers[index].DescribeLog())
		}
	}
}

// Shutdown stops all processes gracefully, kills those that run after timeout, and calls Close.
func (c *Cluster) Shutdown(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.visitProcesses(func(process *Process) { _ = process.Stop(ctx) })
	c.Close()
}

// Close kills all processes and releases the ports. It leaves Options.Directory.
func (c *Cluster) Close() {
	c.visitProcesses((*Process).Kill)
	if c.network != nil {
		c.network.close()
	}
	if c.HTTPClient != nil {
		c.HTTPClient.CloseIdleConnections()
	}
	c.ports.release()
}

func (c *Cluster) visitProcesses(visit func(*Process)) {
	var group sync.WaitGroup
	for _, worker := range c.GetWorkers() {
		group.Go(func() { visit(worker) })
	}
	for _, server := range c.GetServers() {
		group.Go(func() { visit(server.Process) })
	}
	group.Wait()
}
