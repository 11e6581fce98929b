package routing

import (
	"context"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
)

type reportList []timeline.Report

func (l *reportList) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]timeline.Report)(l), (*timeline.Report).CodeFields)
	if len(*l) == 0 {
		c.Fail("list of reports is empty")
	}
}

type rulingList []timeline.Ruling

func (l *rulingList) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]timeline.Ruling)(l), (*timeline.Ruling).CodeFields)
}

var (
	openSession = procedure[shard.SessionRequest, int64]{
		"open-session", failoverTimeout,
		func(request shard.SessionRequest) channel.ID { return request.Channel },
		func(ctx context.Context, m *shard.Manager, request shard.SessionRequest) (int64, error) {
			return m.OpenSession(ctx, request)
		},
	}
	endDeletedBroadcast = procedure[channel.ID, empty]{
		"end-deleted-broadcast", failoverTimeout,
		func(id channel.ID) channel.ID { return id },
		func(ctx context.Context, m *shard.Manager, id channel.ID) (empty, error) {
			return empty{}, m.EndDeletedBroadcast(ctx, id)
		},
	}
	reportSessions = procedure[reportList, rulingList]{
		"report-sessions", failoverTimeout,
		func(reports reportList) channel.ID { return reports[0].Channel },
		func(ctx context.Context, m *shard.Manager, reports reportList) (rulingList, error) {
			if len(reports) > 1 {
				return m.ReportSessions(ctx, reports), nil
			}
			ruling, err := m.ReportSession(ctx, reports[0])
			return rulingList{ruling}, err
		},
	}
)

// OpenSession commits a stream's session, and returns its epoch. That is 0 while the cluster's format has no sessions.
func (r *Router) OpenSession(ctx context.Context, id channel.ID, broadcast, keyID string, isTakeover bool, mode channel.LatencyMode) (epoch int64, err error) {
	if r.manager.GetFormatVersion() < timeline.SessionVersion {
		return 0, nil
	}
	view, _ := r.membership.GetView()
	return openSession.call(ctx, r, shard.SessionRequest{
		Channel: id, Broadcast: broadcast, KeyID: keyID, IsTakeover: isTakeover, LatencyMode: mode, Server: view.Self,
	})
}

// EndDeletedBroadcast is Manager.EndDeletedBroadcast. Owners below format version 5 leave that to their sweep.
func (r *Router) EndDeletedBroadcast(ctx context.Context, id channel.ID) (err error) {
	if r.manager.GetFormatVersion() >= 5 {
		_, err = endDeletedBroadcast.call(ctx, r, id)
	}
	return err
}

// ReportSessions returns one ruling for each of the reports, which go to the owner of the first in one call.
// One for a channel that has another owner gets timeline.VerdictUnknown.
func (r *Router) ReportSessions(ctx context.Context, reports []timeline.Report) ([]timeline.Ruling, error) {
	if r.manager.GetFormatVersion() < timeline.SessionVersion {
		// The owner may run release 0.3, where every publisher has the turn.
		return slices.Repeat([]timeline.Ruling{{Verdict: timeline.VerdictPublish}}, len(reports)), nil
	}
	rulings, err := reportSessions.call(ctx, r, reports)
	if err == nil && len(rulings) != len(reports) {
		err = fmt.Errorf("%w: %d rulings answer %d reports", wire.ErrMalformed, len(rulings), len(reports))
	}
	return rulings, err
}
