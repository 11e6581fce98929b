package server

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/dashboard"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// recorderCount is the number of servers that sample the status. Each sample calls every server.
const recorderCount = 3

var getTimeline = peer.Method[struct{}, dashboard.Timeline]("/peer/v1/server/timeline")

// listRecorders returns the first live servers by name.
func listRecorders(view *cluster.View) []cluster.Server {
	live := slices.DeleteFunc(slices.Clone(view.Servers), func(server cluster.Server) bool { return !server.IsLive() })
	return live[:min(len(live), recorderCount)]
}

// sampleStatus returns nil unless this server is a recorder, or cannot tell.
func (s *server) sampleStatus(ctx context.Context) *admin.Status {
	view, _ := s.membership.GetView()
	recorders := listRecorders(view)
	if len(recorders) == recorderCount && !slices.ContainsFunc(recorders, func(server cluster.Server) bool { return server.ID == view.Self }) {
		s.recordSettingConflicts(nil)
		return nil
	}
	return new(s.collectStatus(ctx))
}

func (s *server) getTimeline(context.Context, struct{}) (dashboard.Timeline, error) {
	return s.history.GetTimeline(), nil
}

// serveHistory returns the longest timeline of this server and the recorders.
func (s *server) serveHistory(w http.ResponseWriter, r *http.Request) {
	timelines := []dashboard.Timeline{s.history.GetTimeline()}
	if !timelines[0].IsComplete() {
		timelines = append(timelines, s.collectTimelines(r.Context())...)
	}
	httpapi.WriteJSON(w, http.StatusOK, slices.MaxFunc(timelines, func(a, b dashboard.Timeline) int { return len(a.Samples) - len(b.Samples) }))
}

// collectTimelines has an empty element for each recorder that does not answer.
func (s *server) collectTimelines(ctx context.Context) []dashboard.Timeline {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	view, _ := s.membership.GetView()
	recorders := listRecorders(view)
	timelines := make([]dashboard.Timeline, len(recorders))
	var group sync.WaitGroup
	for index, recorder := range recorders {
		group.Go(func() { timelines[index], _ = getTimeline.Call(ctx, s.peerClient, recorder.PeerURL, struct{}{}) })
	}
	group.Wait()
	return timelines
}
