package controller

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// maxReportGap is the time without any report after which the state is discarded. The server has
// then been paused or without a quorum, and another may have moved the line meanwhile.
const maxReportGap = 8 * shedding.ReportInterval

// statusCacheTime is short because a quarantine spreads with the status.
const statusCacheTime = shedding.ReportInterval / 4

var errNotController = errors.New("server is not the controller, or has no metadata quorum")

// aggregator is the receiving side, which has state only while this server is the controller.
type aggregator struct {
	membership cluster.Membership
	ladder     media.Ladder
	// getLastStatus returns the last status that this server has received.
	getLastStatus func() Status
	// isClusterSaturated is from the last directive that this server has received.
	isClusterSaturated atomic.Bool

	mutex          sync.Mutex // Guards the fields below.
	shedder        *shedding.Controller
	lastReportTime time.Duration
	servers        map[cluster.ServerID]dispatch.Status
	// status is rebuilt at most once per statusCacheTime, so that its cost does not grow with the square of the server count.
	status          *statusMessage
	statusExpiresAt time.Duration
}

func (a *aggregator) handleReport(_ context.Context, request reportRequest) (response reportResponse, err error) {
	view, _ := a.membership.GetView()
	elected, _ := view.FindController()
	if elected.ID != view.Self || !view.HasQuorum {
		return response, errNotController
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := monotonic.Now()
	if a.shedder == nil || now-a.lastReportTime > maxReportGap {
		if a.shedder, err = shedding.NewController(shedding.Options{IsSaturated: a.isClusterSaturated.Load(), Bottleneck: a.getLastStatus().Bottleneck}); err != nil {
			return response, err
		}
		a.servers = make(map[cluster.ServerID]dispatch.Status)
	}
	a.lastReportTime = now
	response.Directive = encodeDirective(a.shedder.HandleReport(now, request.Report.decode(a.ladder)), a.ladder)
	if request.Status != nil {
		a.servers[request.Report.Server] = *request.Status
		response.Status = a.getStatus(now, view)
	}
	return response, nil
}

// getStatus requires the mutex.
func (a *aggregator) getStatus(now time.Duration, view *cluster.View) *statusMessage {
	if now >= a.statusExpiresAt {
		maps.DeleteFunc(a.servers, func(id cluster.ServerID, _ dispatch.Status) bool {
			server, _ := view.FindServer(id)
			return !server.IsLive() || !a.shedder.HasServer(id)
		})
		a.status, a.statusExpiresAt = encodeStatus(buildStatus(view, a.shedder.GetStatus(), a.servers), a.ladder), now+statusCacheTime
	}
	return a.status
}

// resign discards the state, so that a later term starts from the lines that the servers report.
func (a *aggregator) resign() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.shedder, a.servers = nil, nil
}
