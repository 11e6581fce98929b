package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/platform/wakeup"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

func (s *server) buildHealth() error {
	var members []cluster.ServerID
	for _, member := range s.config.Members {
		members = append(members, cluster.ComputeServerID(member.Name))
	}
	s.health = health.New(health.Options{
		Self: cluster.ComputeServerID(s.config.Name), Client: peer.NewStreamClient(s.credentials.NewDataClient()), ListPeers: s.newPeerLister(),
		Members: members, FindDistantPeer: s.findDistantPeer, CanConnect: s.credentials.CanConnect,
		IsSilent: func(id cluster.ServerID) bool {
			view, _ := s.membership.GetView()
			return view.IsDown(id) && view.HasQuorum && view.GetSelf().IsEligible()
		},
		IsDown: func(id cluster.ServerID) bool {
			view, _ := s.membership.GetView()
			return view.IsDown(id)
		},
		CountSentBytes: s.environment.CountSentBytes, Format: &s.format,
		IsStarved: s.newStarvationCheck(), LacksCPUTime: s.lacksCPUTime.Load,
		OnReport: s.applyHealthReport,
		Logger:   s.logger,
	})
	return nil
}

// applyHealthReport implements health.Options.OnReport. A long run queue silences the probes of all peers together, so a server
// without CPU headroom does not give up its quorum early, which would cost all its workers and shards (journal/survivors.md).
func (s *server) applyHealthReport(report health.Report) {
	if view, _ := s.membership.GetView(); view.HasQuorum && s.isStarted.Load() {
		report.IsIsolated = report.IsIsolated && !s.admission.LacksCPUHeadroom()
	}
	s.membership.SetHealth(report)
}

// prepareForTakeovers gives this process all its processors whenever a server stops being eligible, until ctx ends.
func (s *server) prepareForTakeovers(ctx context.Context) {
	for previousCount := 0; ctx.Err() == nil; {
		view, viewChanged := s.membership.GetView()
		count := len(view.ListEligible(0))
		if count < previousCount {
			wakeup.PrepareForBurst()
		}
		previousCount = count
		select {
		case <-viewChanged:
		case <-ctx.Done():
		}
	}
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

// buildDialer follows the components that observe their links themselves, which are the probes and etcd.
func (s *server) buildDialer() error {
	s.dialer = peer.NewDialer(peer.DialerOptions{
		Credentials: s.credentials, Membership: s.membership, IsLinkFailed: s.health.IsLinkFailed, OnOverdue: s.health.VerifyLink, Logger: s.logger,
	})
	s.credentials = s.credentials.WithDialer(s.dialer.DialContext)
	s.peerClient = s.credentials.NewCallClient()
	return nil
}

// newPeerLister returns health.Options.ListPeers, which reads all servers only when the view has changed.
func (s *server) newPeerLister() func() map[cluster.ServerID]string {
	var knownView *cluster.View
	var peerURLs map[cluster.ServerID]string
	return func() map[cluster.ServerID]string {
		if view, _ := s.membership.GetView(); view != knownView {
			knownView, peerURLs = view, s.listProbedPeers(view)
		}
		return peerURLs
	}
}

// listProbedPeers adds the other etcd members to a member's neighbors, because only they can replace a slow leader.
func (s *server) listProbedPeers(view *cluster.View) map[cluster.ServerID]string {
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

// findDistantPeer implements health.Options.FindDistantPeer.
func (s *server) findDistantPeer(id cluster.ServerID) string {
	view, _ := s.membership.GetView()
	if other, _ := view.FindServer(id); other.IsResponsive() && view.GetSelf().IsResponsive() {
		return other.PeerURL
	}
	return ""
}

// isCutOff reports whether this server cannot reach the owners of some shards.
func (s *server) isCutOff() bool {
	view, _ := s.membership.GetView()
	return !view.GetSelf().CanSaveSegments()
}

// refusesPublishers is false without a quorum, because no other server may be able to take them.
func (s *server) refusesPublishers() bool {
	view, _ := s.membership.GetView()
	return view.HasQuorum && s.isCutOff()
}

// cutOffRouter refuses the requests of its routes at once, instead of after a timeout, if an owner may be unreachable.
type cutOffRouter struct {
	httpapi.Router
	server *server
}

func (c cutOffRouter) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	c.Router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if c.server.refusesPublishers() {
			refuseWhileCutOff(w, r)
		} else {
			handler(w, r)
		}
	})
}

func refuseWhileCutOff(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 && r.ContentLength < 0 { // net/http would first read 256 KB of the stream.
		w.Header().Set("Connection", "close")
	}
	httpapi.WriteError(w, http.StatusServiceUnavailable, cluster.ErrCutOff)
}

// isMemberSlow implements etcd.Options.IsSlow. After a partition between two zones, each hears only its own
// accusations. The cluster's verdict then keeps one of them from taking the leadership back.
func (s *server) isMemberSlow(id cluster.ServerID) bool {
	view, _ := s.membership.GetView()
	return s.health.IsSlow(id) || id == view.Self && view.HasQuorum && view.GetSelf().IsSlow()
}
