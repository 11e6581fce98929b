package server

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

var listClockSamples = peer.Method[struct{}, []membership.SampleAge]("/peer/v1/server/clock-samples")

func (s *server) listClockSamples(context.Context, struct{}) ([]membership.SampleAge, error) {
	return s.membership.ListSamples(), nil
}

// repairClockHistory copies the history again after each period in which this server's heartbeats were
// missing or slow. It would otherwise date the saves of that period at its start, and end their jobs early.
func (s *server) repairClockHistory(ctx context.Context) {
	cluster.WatchCondition(ctx, s.membership, func(view *cluster.View) bool { return view.CheckViewerAccess() == nil }, func() { s.copyClockHistory(ctx) })
}

// copyClockHistory learns the age of past revisions from the server that has been stable longest.
// Without them, the open jobs of a shard that this server takes early would count as overdue.
func (s *server) copyClockHistory(ctx context.Context) {
	view, _ := s.membership.GetView()
	source, found := view.FindController()
	if !found || source.ID == view.Self {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	requestedAt := monotonic.Now()
	samples, err := listClockSamples.Call(ctx, s.peerClient, source.PeerURL, struct{}{})
	if err != nil {
		s.logger.Info("copying the history of the revision clock failed", "source", source.Name, "error", err)
		return
	}
	s.membership.MergeSamples(samples, requestedAt)
}
