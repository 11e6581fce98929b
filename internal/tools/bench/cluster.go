package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// faultTimeout bounds a graceful stop and a fault command.
const faultTimeout = time.Minute

// Server is the name and public base URL of a server.
type Server struct{ Name, URL string }

// Cluster is the system under test. Its methods are called concurrently, but never for two faults
// of one server. An index refers to the result of ListServers.
type Cluster interface {
	ListServers() []Server
	InjectFault(ctx context.Context, index int, action scenario.Action) error
	RevertFault(ctx context.Context, index int, action scenario.Action) error
	// GetProcessID returns 0 unless the server is running on this machine.
	GetProcessID(index int) int
	// CheckServers fails if a server has exited without a fault.
	CheckServers() error
}

// LocalCluster injects faults into server processes on this machine.
type LocalCluster struct {
	cluster *localcluster.Cluster
	servers []*localcluster.Server

	mutex     sync.Mutex
	isStopped []bool // By a fault.
}

// NewLocalCluster wraps a started cluster. It must be partitionable if NeedsPartitions holds.
func NewLocalCluster(cluster *localcluster.Cluster) *LocalCluster {
	servers := cluster.GetServers()
	return &LocalCluster{cluster: cluster, servers: servers, isStopped: make([]bool, len(servers))}
}

// NeedsPartitions reports whether a plan partitions a server.
func NeedsPartitions(plan *scenario.Plan) bool {
	return slices.ContainsFunc(plan.ServerEvents, func(e scenario.ServerEvent) bool { return e.Action == scenario.ActionPartition })
}

// ListServers implements Cluster.
func (c *LocalCluster) ListServers() (servers []Server) {
	for _, server := range c.servers {
		servers = append(servers, Server{Name: server.Name, URL: server.URL})
	}
	return servers
}

// InjectFault implements Cluster.
func (c *LocalCluster) InjectFault(ctx context.Context, index int, action scenario.Action) error {
	server := c.servers[index]
	switch action {
	case scenario.ActionPause:
		return server.Pause()
	case scenario.ActionPartition:
		return c.cluster.Partition(server)
	}
	c.setStopped(index, true)
	switch action {
	case scenario.ActionWipe:
		return server.Wipe()
	case scenario.ActionRestart:
		ctx, cancel := context.WithTimeout(ctx, faultTimeout)
		defer cancel()
		return server.Stop(ctx)
	}
	server.Kill()
	return nil
}

// RevertFault implements Cluster.
func (c *LocalCluster) RevertFault(_ context.Context, index int, action scenario.Action) error {
	server := c.servers[index]
	switch action {
	case scenario.ActionPause:
		return server.Resume()
	case scenario.ActionPartition:
		return c.cluster.Heal(server)
	}
	defer c.setStopped(index, false)
	return server.Start()
}

func (c *LocalCluster) setStopped(index int, isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped[index] = isStopped
}

// GetProcessID implements Cluster.
func (c *LocalCluster) GetProcessID(index int) int { return c.servers[index].GetPID() }

// CheckServers implements Cluster.
func (c *LocalCluster) CheckServers() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, server := range c.servers {
		if !c.isStopped[index] && !server.IsRunning() {
			err = errors.Join(err, fmt.Errorf("%s exited by itself (%v); %s", server.Name, server.GetExitState(), server.DescribeLog()))
		}
	}
	return err
}

// RemoteCluster is a running cluster whose faults an operator's command injects.
type RemoteCluster struct {
	Servers []Server
	// FaultCommand is run by sh. It receives its parameters in SPARECAST_FAULT_* variables.
	FaultCommand string
}

// ListServers implements Cluster.
func (c *RemoteCluster) ListServers() []Server { return c.Servers }

// InjectFault implements Cluster.
func (c *RemoteCluster) InjectFault(ctx context.Context, index int, action scenario.Action) error {
	return c.runFaultCommand(ctx, c.Servers[index], action, "inject")
}

// RevertFault implements Cluster.
func (c *RemoteCluster) RevertFault(ctx context.Context, index int, action scenario.Action) error {
	return c.runFaultCommand(ctx, c.Servers[index], action, "revert")
}

func (c *RemoteCluster) runFaultCommand(ctx context.Context, server Server, action scenario.Action, phase string) error {
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", c.FaultCommand)
	command.Env = append(os.Environ(), "SPARECAST_FAULT_ACTION="+string(action), "SPARECAST_FAULT_PHASE="+phase,
		"SPARECAST_FAULT_SERVER="+server.Name, "SPARECAST_FAULT_URL="+server.URL)
	// A file, unlike a pipe, lets the command leave a restarted server running in the background.
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("fault command (%s, %s): %w", phase, server.Name, err)
	}
	return nil
}

// GetProcessID implements Cluster.
func (*RemoteCluster) GetProcessID(int) int { return 0 }

// CheckServers implements Cluster. The processes of remote servers cannot be inspected.
func (*RemoteCluster) CheckServers() error { return nil }
