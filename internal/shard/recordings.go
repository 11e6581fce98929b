package shard

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// ArchiveWork is the committed state of an owned channel that has unfinished recordings, or recent segments that precede a ban.
type ArchiveWork struct {
	Channel     channel.ID
	ChannelName string
	Epoch       int64
	Recordings  []recording.Recording
	// IsBanned and BannedWindow are the results of recording.Log.FindBannedWindow.
	IsBanned     bool
	BannedWindow timeline.WindowID
}

// ListArchiveWork also frees the recent segments that have expired.
func (m *Manager) ListArchiveWork(isExpired func(object.Key) bool) (works []ArchiveWork) {
	for _, s := range m.listShards() {
		s.mutex.Lock()
		for id, state := range s.channels {
			state.recordings.ForgetExpired(func(revision int64) bool { return isExpired(object.Key{Channel: id, Revision: revision}) })
			work := ArchiveWork{Channel: id, ChannelName: state.name, Epoch: s.epoch, Recordings: slices.Clone(state.recordings.ListRecordings())}
			if state.recordings.HasRecents(state.log) && m.GetFormatVersion() >= recording.MinVersion {
				settings, _ := m.options.Registry.GetChannel(id)
				work.BannedWindow, work.IsBanned = state.recordings.FindBannedWindow(state.log, &settings)
			}
			if work.IsBanned || len(work.Recordings) > 0 {
				works = append(works, work)
			}
		}
		s.mutex.Unlock()
	}
	return works
}

// SubmitRecordingChange adds a change to the next commit, if this server still owns the shard in epoch. It
// replaces an earlier one of its kind for the same recording. ListArchiveWork shows the outcome.
func (m *Manager) SubmitRecordingChange(id channel.ID, epoch int64, change recording.Change) {
	s, err := m.lockShard(id)
	if err != nil {
		return
	}
	defer s.mutex.Unlock()
	if s.epoch == epoch {
		s.recordingChanges = slices.DeleteFunc(s.recordingChanges, func(c recordingChange) bool { return c.Recording == change.Recording && c.Kind == change.Kind })
		s.recordingChanges = append(s.recordingChanges, recordingChange{id, change})
	}
}

type recordingChange struct {
	channel channel.ID
	recording.Change
}

// proposeRecordings starts and stops recordings in the commit of a source, so that no failure can separate the two.
// It then adds the submitted changes, with their events.
func (m *Manager) proposeRecordings(p *proposal) {
	s, createID := p.shard, func() recording.ID { return recording.ID(max(1, rand.Uint64())) }
	for index := range p.records {
		if record := p.records[index]; record.Kind == timeline.KindSource && m.GetFormatVersion() >= recording.MinVersion {
			if settings, exists := m.options.Registry.GetChannel(record.Channel); exists {
				state := s.channels[record.Channel]
				for _, change := range state.recordings.ProposeBoundaries(state.log, record.Sequence, settings.Record, createID) {
					p.records = append(p.records, change.NewRecord(record.Channel))
				}
			}
		}
	}
	for _, change := range s.recordingChanges {
		state := s.channels[change.channel]
		if state == nil || state.isDeleted || state.recordings.FindRecording(change.Recording) == nil {
			continue
		}
		if p.records = append(p.records, change.NewRecord(state.id)); change.IsAnnounced && m.options.EmitsEvents != nil && m.options.EmitsEvents() {
			p.transaction.Puts = append(p.transaction.Puts, s.buildReadyEvent(state, state.recordings.FindRecording(change.Recording)))
		}
	}
	s.recordingChanges = nil
}

func (s *shard) buildReadyEvent(state *channelState, r *recording.Recording) kv.Entry {
	event := channel.Event{
		Version: channel.EventVersion, ID: fmt.Sprintf("%s-%012x-%s", state.id, s.head.nextPosition, r.ID), Type: channel.EventRecordingReady,
		Channel: state.name, Broadcast: r.Broadcast, Time: time.Now().UTC(), Recording: &channel.ReadyRecording{
			ID: r.ID.String(), DurationSeconds: r.GetDuration().Seconds(), PlaylistURL: hls.FormatRecordingURL(state.name, r.ID.String(), hls.MultivariantFileName),
		},
	}
	value, _ := json.Marshal(event) // An Event has no field that can fail.
	return kv.Entry{Key: channel.EventKeyPrefix + event.ID, Value: value}
}

// ReadRecordings answers a query with the committed state.
func (c Confirmation) ReadRecordings(query recording.Query) (recording.Reply, error) {
	s, err := c.lockShard(query.Channel)
	if err != nil {
		return recording.Reply{}, err
	}
	defer s.mutex.Unlock()
	if state := s.channels[query.Channel]; state != nil {
		return state.recordings.AnswerQuery(state.log, query), nil
	}
	return recording.Reply{IsOffline: true}, nil
}
