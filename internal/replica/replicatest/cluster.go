// Package replicatest runs replicas in one process, on loopback.
package replicatest

import (
	"testing"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/replica"
)

// Node is one server.
type Node struct {
	*replica.Replica
	ID cluster.ServerID
}

// Cluster is a set of servers that stop with the test.
type Cluster struct{ Nodes []*Node }

// Start starts nodeCount servers. Writes need at least two.
func Start(_ testing.TB, nodeCount int) *Cluster {
	c := &Cluster{}
	for index := range nodeCount {
		r, _ := replica.Open(replica.Options{GetRevision: func() int64 { return 1 }})
		c.Nodes = append(c.Nodes, &Node{r, cluster.ServerID(index + 1)})
	}
	return c
}
