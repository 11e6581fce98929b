package server

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

var listClockSamples = peer.Method[struct{}, []membership.SampleAge]("/peer/v1/server/clock-samples")

func (s *server) listClockSamples(context.Context, struct{}) ([]membership.SampleAge, error) {
	return s.membership.ListSamples(), nil
}

// copyClockHistory learns the age of past revisions from the server that has been stable longest.
// Without them, the open jobs of a shard that this server takes early would count as overdue, and
// no object would expire for the length of the retention.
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
		s.logger.Info("starting without the history of the revision clock", "source", source.Name, "error", err)
		return
	}
	s.membership.PrependSamples(samples, requestedAt)
}
