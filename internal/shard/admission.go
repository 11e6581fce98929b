package shard

import (
	"context"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
)

// AdmitBroadcast decides whether a broadcast may start. A live channel is never refused: its
// publisher is reconnecting, and adds no load.
func (m *Manager) AdmitBroadcast(ctx context.Context, request admission.Request) error {
	if request.Index > 0 {
		return m.admitResumption(ctx, request)
	}
	s, err := m.lockShard(request.Channel)
	if err != nil {
		return err
	}
	state := s.channels[request.Channel]
	isLive := state != nil && state.log.IsLive()
	s.mutex.Unlock()
	if isLive || m.options.Admission == nil {
		return nil
	}
	return m.options.Admission.Admit(m.options.Now(), request)
}

// admitResumption lets a retry or a wrong index pass, since AppendSource has a final answer for them.
func (m *Manager) admitResumption(ctx context.Context, request admission.Request) error {
	s, state, err := m.lockChannel(ctx, request.Channel, m.lockShard)
	if err != nil {
		return err
	}
	isResumption := state != nil && state.log.IsResumedBy(request.Broadcast, request.Index)
	s.mutex.Unlock()
	if !isResumption || m.options.Admission == nil {
		return nil
	}
	return m.options.Admission.Admit(m.options.Now(), request)
}

// HasPendingTakeover reports whether ListLiveChannels may yet grow by the channels of a failed or draining server.
func (m *Manager) HasPendingTakeover() bool {
	view, _ := m.options.Membership.GetView()
	for index, ownership := range *m.directory.owners.Load() {
		owner, _ := view.FindServer(ownership.server)
		if !owner.IsEligible() || !ownership.isRunning(view) || owner.ID == view.Self && m.shards[index].Load() == nil {
			return true
		}
	}
	return false
}

// ListLiveChannels returns the live channels of the owned shards.
func (m *Manager) ListLiveChannels() (channels []admission.LiveChannel) {
	for _, s := range m.listShards() {
		s.mutex.Lock()
		channels = s.appendLiveChannels(channels)
		s.mutex.Unlock()
	}
	return channels
}

// appendLiveChannels requires the mutex.
func (s *shard) appendLiveChannels(channels []admission.LiveChannel) []admission.LiveChannel {
	for id, state := range s.activeChannels {
		if state.log.IsLive() {
			channels = append(channels, admission.LiveChannel{ID: id, SegmentSize: state.log.GetSegmentSize(), HasLowLatency: state.log.HasLowLatency()})
		}
	}
	return channels
}
