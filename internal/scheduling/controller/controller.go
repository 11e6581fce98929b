// Package controller connects the servers' dispatchers to the cluster-wide shedding controller.
//
// Every server reports to the one that cluster.View.FindController names, and applies the answer.
// All state is soft: a new controller knows everything after one report interval, and until then
// each server keeps its last cut line.
package controller

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

const (
	// reportTimeout also bounds the age of a directive that a server applies.
	reportTimeout = 2 * shedding.ReportInterval
	// statusInterval separates exchanges of the cluster status.
	statusInterval = 4*shedding.ReportInterval - shedding.ReportInterval/2
)

var errNoController = errors.New("no server is eligible as controller")

const reportMethod = peer.Method[reportRequest, reportResponse]("/peer/v1/controller/report")

type reportRequest struct {
	Report reportMessage `json:"report"`
	// Status is set if the sender expects reportResponse.Status in return.
	Status *dispatch.Status `json:"status,omitempty"`
}

type reportResponse struct {
	Directive directiveMessage `json:"directive"`
	Status    *statusMessage   `json:"status,omitempty"`
}

// Dispatcher is this server's source of reports and target of directives.
type Dispatcher interface {
	BuildReport() shedding.Report
	ApplyDirective(directive shedding.Directive)
	GetStatus() dispatch.Status
	SetRemoteQuarantine(names []dispatch.WorkerName)
	AdoptQuarantines(quarantines []dispatch.Quarantine)
}

// Options configure a Controller. Logger and Registerer are optional.
type Options struct {
	Membership cluster.Membership
	Client     *http.Client // For peer calls.
	Dispatcher Dispatcher
	Ladder     media.Ladder // The configured one.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Controller reports for this server, and answers all servers' reports while it is elected.
type Controller struct {
	options    Options
	aggregator aggregator
	status     atomic.Pointer[receivedStatus]
}

type receivedStatus struct {
	Status
	receiveTime time.Duration
}

// New validates the options and returns a controller.
func New(options Options) (*Controller, error) {
	if options.Membership == nil || options.Client == nil || options.Dispatcher == nil || len(options.Ladder) == 0 {
		return nil, errors.New("options Membership, Client, Dispatcher and Ladder are required")
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Controller{options: options, aggregator: aggregator{membership: options.Membership, ladder: options.Ladder}}
	c.status.Store(&receivedStatus{receiveTime: monotonic.Now()})
	c.aggregator.getLastStatus = c.GetStatus
	c.registerMetrics()
	return c, nil
}

// RegisterPeerRoutes registers the route to which other servers report.
func (c *Controller) RegisterPeerRoutes(router httpapi.Router) {
	reportMethod.Handle(router, c.aggregator.handleReport)
}

// GetStatus returns the latest cluster status that this server has received. It makes no call.
// The caller must not modify its slices.
func (c *Controller) GetStatus() Status {
	received := c.status.Load()
	status := received.Status
	status.AgeSeconds = (monotonic.Now() - received.receiveTime).Seconds()
	return status
}

// HasStatus reports whether a cluster status has arrived since this server's start, or is overdue.
func (c *Controller) HasStatus() bool {
	received := c.status.Load()
	return received.Controller != "" || monotonic.Now()-received.receiveTime > timing.Session
}

// IsClusterSaturated reports whether, by the latest directive, the servers cannot carry all renditions.
func (c *Controller) IsClusterSaturated() bool { return c.aggregator.isClusterSaturated.Load() }

// Run reports until ctx is cancelled.
func (c *Controller) Run(ctx context.Context) {
	ticker := time.NewTicker(shedding.ReportInterval)
	defer ticker.Stop()
	for isReachable := true; ; {
		err := c.sendReport(ctx)
		if err != nil && isReachable && ctx.Err() == nil {
			c.options.Logger.Warn("controller is unreachable; keeping the cut line", "error", err)
		} else if err == nil && !isReachable {
			c.options.Logger.Info("controller is reachable")
		}
		isReachable = err == nil
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Controller) sendReport(ctx context.Context) error {
	dispatcher, ladder := c.options.Dispatcher, c.options.Ladder
	request := reportRequest{Report: encodeReport(dispatcher.BuildReport(), ladder)}
	if previous := c.status.Load(); previous.Controller == "" || monotonic.Now()-previous.receiveTime >= statusInterval {
		request.Status = new(dispatcher.GetStatus())
	}
	response, err := c.callController(ctx, request)
	if err != nil {
		return err
	}
	dispatcher.ApplyDirective(response.Directive.decode(ladder))
	c.aggregator.isClusterSaturated.Store(response.Directive.IsSaturated)
	if response.Status != nil {
		dispatcher.SetRemoteQuarantine(response.Status.Quarantined)
		dispatcher.AdoptQuarantines(response.Status.Quarantines)
		c.status.Store(&receivedStatus{Status: response.Status.decode(ladder), receiveTime: monotonic.Now()})
	}
	return nil
}

func (c *Controller) callController(ctx context.Context, request reportRequest) (reportResponse, error) {
	view, _ := c.options.Membership.GetView()
	elected, found := view.FindController()
	switch {
	case !found:
		return reportResponse{}, errNoController
	case elected.ID == view.Self:
		return c.aggregator.handleReport(ctx, request)
	}
	c.aggregator.resign()
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return reportMethod.Call(ctx, c.options.Client, elected.PeerURL, request)
}
