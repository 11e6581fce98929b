package server

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

func (s *server) buildHealth() error {
	s.health = health.New(health.Options{
		Self: cluster.ComputeServerID(s.config.Name), Client: peer.NewStreamClient(s.credentials.NewDataClient()), ListPeers: s.listProbedPeers,
		ListRelayablePeers: s.listRelayablePeers,
		IsSilent: func(id cluster.ServerID) bool {
			view, _ := s.membership.GetView()
			return view.IsDown(id) && view.HasQuorum && view.GetSelf().IsEligible()
		},
		IsDown: func(id cluster.ServerID) bool {
			view, _ := s.membership.GetView()
			return view.IsDown(id)
		},
		IsStarved: s.newStarvationCheck(),
		OnReport:  func(report health.Report) { s.membership.SetHealth(report) },
		Logger:    s.logger,
	})
	return nil
}

// newStarvationCheck returns health.Options.IsStarved. A server keeps its work if another has just given up its
// own, if too few remain, or if the cluster is saturated: the work would only circulate, at the cost of each takeover.
func (s *server) newStarvationCheck() func() bool {
	var suppressedUntil time.Duration
	return func() bool {
		view, _ := s.membership.GetView()
		if slices.ContainsFunc(view.Servers, func(other cluster.Server) bool { return other.ID != view.Self && other.IsSlow() }) {
			suppressedUntil = monotonic.Now() + timing.Session
		}
		return s.isStarted.Load() && s.admission.IsStarved() && monotonic.Now() >= suppressedUntil &&
			len(view.ListEligible(view.Self)) >= health.MinAccuserCount && !s.controller.IsClusterSaturated()
	}
}

// buildDialer follows the components that judge the direct links, which are the probes and etcd.
func (s *server) buildDialer() error {
	s.dialer = peer.NewDialer(peer.DialerOptions{
		Credentials: s.credentials, Membership: s.membership, IsLinkFailed: s.health.IsLinkFailed, OnUnreachable: s.health.ReconnectProbes, Logger: s.logger,
	})
	s.credentials = s.credentials.WithDialer(s.dialer.DialContext)
	s.peerClient = s.credentials.NewCallClient()
	return nil
}

// listProbedPeers adds the other etcd members to a member's neighbors, because only they can replace a slow leader.
func (s *server) listProbedPeers() map[cluster.ServerID]string {
	view, _ := s.membership.GetView()
	peerURLs := map[cluster.ServerID]string{}
	if _, isMember := s.config.FindMember(); isMember {
		for _, member := range s.config.Members {
			peerURLs[cluster.ComputeServerID(member.Name)] = member.PeerURL
		}
	}
	for _, neighbor := range view.ListNeighbors() {
		peerURLs[neighbor.ID] = neighbor.PeerURL
	}
	delete(peerURLs, view.Self)
	return peerURLs
}

// listRelayablePeers omits the links whose silence a fault of either server explains.
func (s *server) listRelayablePeers() map[cluster.ServerID]string {
	view, _ := s.membership.GetView()
	if !view.GetSelf().IsResponsive() {
		return nil
	}
	peerURLs := map[cluster.ServerID]string{}
	for _, other := range view.Servers {
		if other.ID != view.Self && other.IsResponsive() {
			peerURLs[other.ID] = other.PeerURL
		}
	}
	return peerURLs
}
