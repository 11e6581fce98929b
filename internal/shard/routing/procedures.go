package routing

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/shard"
)

type empty = struct{}

// errPartsNeedFormat keeps parts from an owner of release 0.3, which would take them for a whole segment. Another server may accept them.
var errPartsNeedFormat = fmt.Errorf("parts need format version %d, which this server does not write yet", timeline.SessionVersion)

type endRequest struct {
	Channel   channel.ID
	Broadcast string
}

type sourceRequest struct {
	Channel   channel.ID
	Broadcast string
	Index     int64
}

func getJobChannel(id job.ID) channel.ID { return id.Channel }

var (
	appendSource = procedure[timeline.Source, timeline.Receipt]{
		"append-source", failoverTimeout,
		func(source timeline.Source) channel.ID { return source.Object.Channel },
		func(ctx context.Context, m *shard.Manager, source timeline.Source) (timeline.Receipt, error) {
			return m.AppendSource(ctx, source)
		},
	}
	admitBroadcast = procedure[admission.Request, empty]{
		"admit-broadcast", failoverTimeout,
		func(request admission.Request) channel.ID { return request.Channel },
		func(ctx context.Context, m *shard.Manager, request admission.Request) (empty, error) {
			return empty{}, m.AdmitBroadcast(ctx, request)
		},
	}
	endBroadcast = procedure[endRequest, empty]{
		"end-broadcast", failoverTimeout,
		func(request endRequest) channel.ID { return request.Channel },
		func(ctx context.Context, m *shard.Manager, request endRequest) (empty, error) {
			return empty{}, m.EndBroadcast(ctx, request.Channel, request.Broadcast)
		},
	}
	checkJob = procedure[job.ID, empty]{
		"check-job", failoverTimeout, getJobChannel,
		func(_ context.Context, m *shard.Manager, id job.ID) (empty, error) { return empty{}, m.CheckJob(id) },
	}
	rejectInput = procedure[job.ID, empty]{
		"reject-input", failoverTimeout, getJobChannel,
		func(_ context.Context, m *shard.Manager, id job.ID) (empty, error) { return empty{}, m.RejectInput(id) },
	}
	// A result may wait for the entry before it until it is due, which is less than a segment duration.
	acceptResult = procedure[job.Result, empty]{
		"accept-result", failoverTimeout + media.MaxSegmentDuration,
		func(result job.Result) channel.ID { return result.ID.Channel },
		func(ctx context.Context, m *shard.Manager, result job.Result) (empty, error) {
			return empty{}, m.AcceptResult(ctx, result)
		},
	}
	findSource = procedure[sourceRequest, timeline.SavedSource]{
		"find-source", failoverTimeout,
		func(request sourceRequest) channel.ID { return request.Channel },
		func(ctx context.Context, m *shard.Manager, request sourceRequest) (timeline.SavedSource, error) {
			confirmation, err := m.Confirm(ctx)
			if err != nil {
				return timeline.SavedSource{}, err
			}
			return confirmation.FindSource(ctx, request.Channel, request.Broadcast, request.Index)
		},
	}
	acceptPartResults = procedure[[]job.PartResult, job.PartReceipt]{
		"accept-part-results", failoverTimeout,
		func(results []job.PartResult) channel.ID { return results[0].ID.Channel },
		func(_ context.Context, m *shard.Manager, results []job.PartResult) (job.PartReceipt, error) {
			return m.AcceptPartResults(results)
		},
	}
	describeChannel = procedure[channel.ID, timeline.Description]{
		"describe-channel", failoverTimeout,
		func(id channel.ID) channel.ID { return id },
		func(ctx context.Context, m *shard.Manager, id channel.ID) (timeline.Description, error) {
			confirmation, err := m.Confirm(ctx)
			if err != nil {
				return timeline.Description{}, err
			}
			return confirmation.DescribeChannel(ctx, id)
		},
	}
)

// RegisterPeerRoutes serves the requests that other servers route to this one.
func (r *Router) RegisterPeerRoutes(router httpapi.Router) {
	procedures := peer.Procedures{}
	appendSource.register(procedures, r.manager)
	admitBroadcast.register(procedures, r.manager)
	openSession.register(procedures, r.manager)
	reportSessions.register(procedures, r.manager)
	endDeletedBroadcast.register(procedures, r.manager)
	endBroadcast.register(procedures, r.manager)
	checkJob.register(procedures, r.manager)
	rejectInput.register(procedures, r.manager)
	acceptResult.register(procedures, r.manager)
	describeChannel.register(procedures, r.manager)
	waitForPlaylist.register(procedures, r.manager)
	acceptPartResults.register(procedures, r.manager)
	findPart.register(procedures, r.manager)
	findSource.register(procedures, r.manager)
	readRecordings.register(procedures, r.manager)
	cutRecording.register(procedures, r.manager)
	router.HandleFunc("GET "+callsPath, procedures.ServeHTTP)
	router.HandleFunc("POST "+readPlaylistsPath, r.serveReadBatch)
}

// AppendSource saves a stored segment. Errors other than those of package playlist and
// channel.ErrGone leave the outcome unknown; a retry is safe.
func (r *Router) AppendSource(ctx context.Context, source timeline.Source) (timeline.Receipt, error) {
	if source.Object.IsChained() && r.manager.GetFormatVersion() < timeline.SessionVersion {
		return timeline.Receipt{}, errPartsNeedFormat
	}
	return appendSource.call(ctx, r, source)
}

// AdmitBroadcast returns an error that wraps channel.ErrOverloaded if a broadcast may not start.
func (r *Router) AdmitBroadcast(ctx context.Context, request admission.Request) error {
	_, err := admitBroadcast.call(ctx, r, request)
	return err
}

// EndBroadcast ends a channel's current broadcast.
func (r *Router) EndBroadcast(ctx context.Context, id channel.ID, broadcast string) error {
	_, err := endBroadcast.call(ctx, r, endRequest{id, broadcast})
	return err
}

// CheckJob returns an error that wraps job.ErrClosed if a result would be refused.
func (r *Router) CheckJob(ctx context.Context, id job.ID) error {
	// Nearly all calls are local, and take less time than the contexts of a routed one.
	if view, _ := r.membership.GetView(); view.HasQuorum && r.GetOwner(id.Channel) == view.Self {
		if err := r.manager.CheckJob(id); !isRetryable(err) {
			return err
		}
	}
	_, err := checkJob.call(ctx, r, id)
	return err
}

// RejectInput turns a job that no encoder can process into a gap.
func (r *Router) RejectInput(ctx context.Context, id job.ID) error {
	_, err := rejectInput.call(ctx, r, id)
	return err
}

// AcceptResult returns nil once the result is committed, or an error that wraps job.ErrClosed if it never will be.
func (r *Router) AcceptResult(ctx context.Context, result job.Result) error {
	_, err := acceptResult.call(ctx, r, result)
	return err
}

// AcceptPartResults is shard.Manager.AcceptPartResults on the owner. results is not empty.
func (r *Router) AcceptPartResults(ctx context.Context, results []job.PartResult) (job.PartReceipt, error) {
	return acceptPartResults.call(ctx, r, results)
}

// FindSource returns what is saved of one index of a broadcast. Below format version 4 it has no parts, and the owner may lack the call.
func (r *Router) FindSource(ctx context.Context, id channel.ID, broadcast string, index int64) (timeline.SavedSource, error) {
	if r.manager.GetFormatVersion() < timeline.SessionVersion {
		return timeline.SavedSource{}, errPartsNeedFormat
	}
	return findSource.call(ctx, r, sourceRequest{id, broadcast, index})
}

// DescribeChannel returns a channel's recent segments.
func (r *Router) DescribeChannel(ctx context.Context, id channel.ID) (timeline.Description, error) {
	return describeChannel.call(ctx, r, id)
}
