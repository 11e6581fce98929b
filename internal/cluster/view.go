// Package cluster describes the servers of a cluster as one server sees them.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// ErrNoQuorum refuses a request while View.HasQuorum is false.
var ErrNoQuorum = errors.New("this server cannot reach a quorum of the metadata store; retry on another server")

// ErrSlow refuses a request while this server is slow.
var ErrSlow = errors.New("this server's links to the other servers or to etcd are slow or lossy; retry on another server")

// ErrCutOff refuses a publisher while Server.CanSaveSegments is false.
var ErrCutOff = errors.New("this server is cut off from another server; retry on another server")

// ServerID is the compact form of a server's name. It is never 0.
type ServerID uint32

// ComputeServerID derives the ID from a server's name. Registration refuses colliding names.
func ComputeServerID(name string) ServerID {
	return max(1, ServerID(crc32.ChecksumIEEE([]byte(name))))
}

func (id ServerID) String() string { return fmt.Sprintf("%08x", uint32(id)) }

// Server is one registered server.
type Server struct {
	ID        ServerID `json:"id"`
	Name      string   `json:"name"`
	Zone      string   `json:"zone,omitempty"`
	PeerURL   string   `json:"peer_url"`   // Base URL for other servers.
	PublicURL string   `json:"public_url"` // Base URL for workers, publishers and operators.
	// BootID is equal for servers that run on one kernel, such as containers on one host. It is 0 if unknown,
	// as for a server that died while the cluster had one kernel, which may have been rebooted since.
	BootID uint64 `json:"-"`
	// StartRevision is the metadata revision at which this process registered. It changes with every start.
	StartRevision int64 `json:"start_revision"`
	// RecoveryRevision is the last revision that this process knew at the end of its latest outage or slowness, or 0.
	RecoveryRevision int64 `json:"recovery_revision,omitempty"`
	// Derating is 0 unless the server has found that it cannot carry a full share; see GetWeight.
	Derating Derating `json:"derating,omitempty"`
	State    State    `json:"state"`
	Reason   Reason   `json:"reason,omitempty"` // Empty in StateServing.
	// IsProvisional is set in StateSlow until the accusations are committed. Until then, opposite ones may take precedence.
	IsProvisional bool `json:"-"`
}

func (s Server) getStableSinceRevision() int64 { return max(s.StartRevision, s.RecoveryRevision) }

// View is an immutable snapshot of the membership. It is a hint: no promise depends on its accuracy.
type View struct {
	Self    ServerID
	Servers []Server // Sorted by name; includes Self once registered.
	// HasQuorum is false if this server has not reached the metadata store for longer than an election.
	HasQuorum bool
}

// FindServer returns the server with the given ID.
func (v *View) FindServer(id ServerID) (Server, bool) {
	for _, server := range v.Servers {
		if server.ID == id {
			return server, true
		}
	}
	return Server{}, false
}

// IsDown reports whether the server is registered, but not live.
func (v *View) IsDown(id ServerID) bool {
	server, isKnown := v.FindServer(id)
	return isKnown && !server.IsLive()
}

// GetSelf returns this server, or the zero Server, which is not live, before it has registered.
func (v *View) GetSelf() Server {
	self, _ := v.FindServer(v.Self)
	return self
}

// CheckViewerAccess returns why this server refuses viewers, or nil. A slow one refuses them because a cache
// sends no probes, and its requests would keep the link full.
func (v *View) CheckViewerAccess() error {
	switch {
	case !v.HasQuorum:
		return ErrNoQuorum
	case v.GetSelf().IsSlow():
		return ErrSlow
	}
	return nil
}

// ListEligible returns the eligible servers other than excluded, which may be 0.
func (v *View) ListEligible(excluded ServerID) (servers []Server) {
	for _, server := range v.Servers {
		if server.IsEligible() && server.ID != excluded {
			servers = append(servers, server)
		}
	}
	return servers
}

// MaxNeighborCount is the number of live servers in ListNeighbors in a large cluster.
const MaxNeighborCount = 4

// ListNeighbors returns the servers up to the second live one before this one and after it, in the ring of
// all servers by name. The relation is symmetric, and its size does not grow with the cluster's.
func (v *View) ListNeighbors() (neighbors []Server) {
	selfIndex := slices.IndexFunc(v.Servers, func(server Server) bool { return server.ID == v.Self })
	if selfIndex < 0 {
		return nil
	}
	others := slices.Concat(v.Servers[selfIndex+1:], v.Servers[:selfIndex])
	for range 2 {
		for liveCount := 0; liveCount < MaxNeighborCount/2 && len(others) > 0; others = others[1:] {
			if neighbors = append(neighbors, others[0]); others[0].IsLive() {
				liveCount++
			}
		}
		slices.Reverse(others)
	}
	return neighbors
}

// FindController returns the eligible server that has been stable longest. It does the cluster-wide
// work that needs only soft state, so two servers may briefly both consider themselves the controller.
func (v *View) FindController() (controller Server, found bool) {
	for _, server := range v.Servers {
		if server.IsEligible() && (!found || server.getStableSinceRevision() < controller.getStableSinceRevision()) {
			controller, found = server, true
		}
	}
	return controller, found
}

// Membership provides the current view.
type Membership interface {
	// GetView returns the current view, and a channel that is closed when it has been replaced.
	GetView() (*View, <-chan struct{})
}

// WatchCondition calls onMet each time that isMet changes from false to true, until ctx ends.
func WatchCondition(ctx context.Context, membership Membership, isMet func(*View) bool, onMet func()) {
	for wasMet := true; ctx.Err() == nil; {
		view, viewChanged := membership.GetView()
		if isMet(view) && !wasMet {
			onMet()
		}
		wasMet = isMet(view)
		select {
		case <-viewChanged:
		case <-ctx.Done():
		}
	}
}

// Health is this server's own, immediate opinion of the others, for choosing among eligible servers.
type Health interface {
	// IsSuspect reports whether the server has recently been late, for a probe or according to ReportLate.
	IsSuspect(id ServerID) bool
	// HasLateProbes is IsSuspect without ReportLate.
	HasLateProbes(id ServerID) bool
	// ReportLate records that a request to the server, which may be this one, has failed or needed a hedge.
	ReportLate(id ServerID)
}
