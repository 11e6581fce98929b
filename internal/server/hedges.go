package server

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// pendingQueryTimeout ends before a publisher that waits for 100 Continue sends its body, or another hedge.
const pendingQueryTimeout = timing.Failure / 2

var filterPendingSegments = peer.Method[[]ingest.SegmentID, []ingest.SegmentID]("/peer/v1/server/pending-segments")

func (s *server) filterPendingSegments(_ context.Context, ids []ingest.SegmentID) ([]ingest.SegmentID, error) {
	return s.ingest.FilterPending(ids), nil
}

// hedgeFilter decides on publishers' hedges.
type hedgeFilter struct {
	server  *server
	queries *batch.Group[ingest.SegmentID, bool]
}

func (s *server) newHedgeFilter() hedgeFilter {
	return hedgeFilter{s, batch.NewGroup(timing.Tick, timing.Poll, s.queryPendingSegments)}
}

// refusesHedges implements ingest.Options.RefusesHedges. A congested server still accepts the hedge of an orphaned
// upload, because that adds no load.
func (f hedgeFilter) refusesHedges(ctx context.Context, id ingest.SegmentID) bool {
	view, _ := f.server.membership.GetView()
	return f.server.admission.RefusesHedges(len(view.ListEligible(0)) == len(view.Servers)) && !f.isOrphaned(ctx, view, id)
}

// waitUntilOrphaned implements ingest.Options.WaitUntilOrphaned.
func (f hedgeFilter) waitUntilOrphaned(ctx context.Context, id ingest.SegmentID) bool {
	for {
		view, viewChanged := f.server.membership.GetView()
		if f.isOrphaned(ctx, view, id) {
			return true
		}
		select {
		case <-viewChanged:
		case <-ctx.Done():
			return false
		}
	}
}

// isOrphaned reports whether the first attempt is on a failed or slow server. A publisher behind a load balancer
// cannot name that server, so all the others must confirm that they do not have the segment.
func (f hedgeFilter) isOrphaned(ctx context.Context, view *cluster.View, id ingest.SegmentID) bool {
	hasFailedPeer := slices.ContainsFunc(view.Servers, func(server cluster.Server) bool { return !server.IsResponsive() })
	if !hasFailedPeer || !view.GetSelf().IsResponsive() {
		return false
	}
	isPending, err := f.queries.Do(ctx, id)
	return !isPending && err == nil
}

// updateCPUShortage sets lacksCPUTime once requests queue for the cores, or already when a survivor has no headroom. Workers' hedges,
// second attempts and short slices would each cost a transfer, often a TLS handshake, and be no faster (journal/survivor-retries.md).
func (s *server) updateCPUShortage(view *cluster.View) {
	isShared := s.controller.IsClusterSaturated() || len(view.ListEligible(0)) < len(view.Servers)
	s.lacksCPUTime.Store(view.GetSelf().IsResponsive() && (s.admission.HasCPUQueue() || isShared && s.admission.LacksCPUHeadroom()))
}

// hasLongQueues reports whether transfers are late because of this server's own links or cores.
func (s *server) hasLongQueues() bool {
	return s.lacksCPUTime.Load() || s.health.HasLongQueues()
}

// queryPendingSegments reports for each segment whether a responsive server has a request for it in progress.
func (s *server) queryPendingSegments(ids []ingest.SegmentID) ([]bool, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, pendingQueryTimeout)
	defer cancel()
	view, _ := s.membership.GetView()
	responses, errs := make([][]ingest.SegmentID, len(view.Servers)), make([]error, len(view.Servers))
	var calls sync.WaitGroup
	for index, server := range view.Servers {
		if server.ID == view.Self {
			responses[index] = s.ingest.FilterPending(ids)
		} else if server.IsResponsive() {
			calls.Go(func() {
				responses[index], errs[index] = filterPendingSegments.Call(ctx, s.peerClient, server.PeerURL, ids)
			})
		}
	}
	calls.Wait()
	isPending := map[ingest.SegmentID]bool{}
	for _, id := range slices.Concat(responses...) {
		isPending[id] = true
	}
	results := make([]bool, len(ids))
	for index, id := range ids {
		results[index] = isPending[id]
	}
	return results, errors.Join(errs...)
}
