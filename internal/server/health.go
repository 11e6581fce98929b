package server

import (
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
)

func (s *server) buildHealth() error {
	s.health = health.New(health.Options{
		Self: cluster.ComputeServerID(s.config.Name), Client: peer.NewStreamClient(s.credentials.NewDataClient()), ListPeers: s.listProbedPeers,
		IsSilent: func(id cluster.ServerID) bool {
			view, _ := s.membership.GetView()
			other, isKnown := view.FindServer(id)
			return isKnown && !other.Live && view.HasQuorum && view.GetSelf().IsEligible()
		},
		OnReport: func(report health.Report) { s.membership.SetHealth(report) },
		Logger:   s.logger,
	})
	return nil
}

// buildDialer follows the components that judge the direct links, which are the probes and etcd.
func (s *server) buildDialer() error {
	s.dialer = peer.NewDialer(peer.DialerOptions{Credentials: s.credentials, Membership: s.membership, IsLinkFailed: s.health.IsLinkFailed, Logger: s.logger})
	s.credentials = s.credentials.WithDialer(s.dialer.DialContext)
	s.peerClient = s.credentials.NewCallClient()
	return nil
}

// listProbedPeers adds the other etcd members to a member's neighbors, because only they can replace a slow leader.
func (s *server) listProbedPeers() map[cluster.ServerID]string {
	if s.format.GetVersion() < 2 {
		return nil // An older release would not answer.
	}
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
