package shard

import (
	"context"
	"fmt"
	"sync"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// SessionRequest asks for the publish session of a stream.
type SessionRequest struct {
	Channel   channel.ID
	Broadcast string
	KeyID     string // As in timeline.Source.
	// IsTakeover only admits the session beyond the limit of standbys.
	IsTakeover  bool                `json:",omitempty"`
	LatencyMode channel.LatencyMode `json:",omitempty"` // As in timeline.Session.
	Server      cluster.ServerID    `json:",omitempty"`
}

func (r *SessionRequest) toSession() timeline.Session {
	return timeline.Session{Broadcast: r.Broadcast, Server: uint32(r.Server), LatencyMode: r.LatencyMode}
}

// OpenSession commits a stream's session, and returns its epoch. A retry returns the same epoch.
func (m *Manager) OpenSession(ctx context.Context, session SessionRequest) (epoch int64, err error) {
	m.options.Settings.Format.Raise(timeline.SessionVersion) // The caller has seen the cluster reach it.
	if err := m.submit(ctx, session.Channel, &request{session: &session}); err != nil {
		return 0, err
	}
	s, state, err := m.lockChannel(ctx, session.Channel, m.lockShard)
	if err != nil {
		return 0, err
	}
	defer s.mutex.Unlock()
	if state != nil {
		epoch = state.log.GetEpoch(session.Broadcast)
	}
	if epoch == 0 {
		return 0, fmt.Errorf("broadcast %q: %w", session.Broadcast, timeline.ErrBroadcastClosed)
	}
	return epoch, nil
}

// AdvanceRevision returns a revision above all that were committed before the call. Concurrent calls share one write.
func (m *Manager) AdvanceRevision(ctx context.Context) (int64, error) {
	return m.revisionWrites.Do(ctx, struct{}{})
}

func (m *Manager) writeRevisionKey([]struct{}) ([]int64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Failover)
	defer cancel()
	_, revision, err := m.options.Store.Commit(ctx, kv.Transaction{Puts: []kv.Entry{{Key: revisionKey}}})
	return []int64{revision}, err
}

// ReportSession answers without a commit. That is safe on a deposed owner too: only a commit replaces a broadcast,
// and a session that the log has closed stays closed.
func (m *Manager) ReportSession(ctx context.Context, report timeline.Report) (timeline.Ruling, error) {
	m.options.Settings.Format.Raise(timeline.SessionVersion)
	s, state, err := m.lockChannel(ctx, report.Channel, m.lockShard)
	if err != nil {
		return timeline.Ruling{}, err
	}
	defer s.mutex.Unlock()
	switch {
	case report.HasSession && report.Epoch > s.headRevision:
		return timeline.Ruling{}, fmt.Errorf("%w: its log ends before epoch %d", ErrNotOwner, report.Epoch)
	case state != nil:
		return timeline.Ruling{Verdict: state.log.ReportSession(report, m.options.Now()), NewestEpoch: state.log.GetNewestEpoch()}, nil
	case report.HasSession:
		return timeline.Ruling{Verdict: timeline.VerdictClosed}, nil
	}
	return timeline.Ruling{Verdict: timeline.VerdictPublish}, nil
}

// ReportSessions returns timeline.VerdictUnknown for each report that fails. The evicted channels are read concurrently.
func (m *Manager) ReportSessions(ctx context.Context, reports []timeline.Report) []timeline.Ruling {
	rulings := make([]timeline.Ruling, len(reports))
	var reads sync.WaitGroup
	for index, report := range reports {
		s, err := m.lockShard(report.Channel)
		if err != nil {
			continue
		}
		needsRead := s.mayHaveEvicted(report.Channel)
		s.mutex.Unlock()
		if judge := func() { rulings[index], _ = m.ReportSession(ctx, report) }; needsRead {
			reads.Go(judge)
		} else {
			judge()
		}
	}
	reads.Wait()
	return rulings
}
