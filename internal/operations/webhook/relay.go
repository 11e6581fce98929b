package webhook

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

type relayedEvent struct {
	ID   string
	Body []byte
}

// relayEvent returns the receiver's status.
var relayEvent = peer.Method[relayedEvent, int]("/peer/v1/webhook/relay")

// RegisterPeerRoutes lets a controller that cannot reach the receiver post through this server.
func (s *Sender) RegisterPeerRoutes(router httpapi.Router) {
	relayEvent.Handle(router, func(ctx context.Context, event relayedEvent) (int, error) {
		return s.postEvent(ctx, event.ID, event.Body)
	})
}

// sendEvent posts over a route: from this server or a peer. An event's first attempt takes the route that
// succeeded last, and each further attempt the next one.
func (s *Sender) sendEvent(ctx context.Context, id string, body []byte, attemptIndex uint64) (err error) {
	view, _ := s.options.Membership.GetView()
	peers, routeNumber := view.ListEligible(view.Self), s.routeNumber.Load()+attemptIndex
	var status int
	if index := routeNumber % uint64(len(peers)+1); index == 0 {
		status, err = s.postEvent(ctx, id, body)
	} else {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout+timing.Failure)
		defer cancel()
		status, err = relayEvent.Call(callContext, s.options.PeerClient, peers[index-1].PeerURL, relayedEvent{id, body})
	}
	if err == nil && status/100 != 2 {
		err = fmt.Errorf("status is %d, expected 2xx", status)
	}
	if err == nil {
		s.routeNumber.Store(routeNumber)
	}
	return err
}
