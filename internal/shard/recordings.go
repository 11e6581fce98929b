package shard

import (
	"context"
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
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// minHistoryAge is how far a channel's history reaches with a shorter retention. Listing and RemovalGrace keep objects for longer.
	minHistoryAge = time.Minute
	// maxBanBytes bounds the evidence that one commit of a shard starts. Further bans wait for the next ListArchiveWork.
	maxBanBytes = 2 << 20
)

// ArchiveWork is the committed state of an owned channel that has unfinished recordings or evidence.
type ArchiveWork struct {
	Channel     channel.ID
	ChannelName string
	Epoch       int64
	Recordings  []recording.Recording
}

// EvidenceFinder says whether the archive's catalog has an item, and whether that is complete.
type EvidenceFinder func(recording.ID) (exists, isComplete bool)

// ListArchiveWork also submits the bans that the registry has, and removes from the histories what is older than retention.
func (m *Manager) ListArchiveWork(ctx context.Context, retention time.Duration, isExpired func(object.Key) bool, findEvidence EvidenceFinder) (works []ArchiveWork) {
	shards, version := m.listShards(), m.GetFormatVersion()
	m.confirmRegistry(ctx, shards)
	windowRevision, segmentRevision := m.getRevisionAt(retention), m.getRevisionAt(max(retention, minHistoryAge))
	for _, s := range shards {
		bannedWindows := map[channel.ID]timeline.WindowID{}
		s.mutex.Lock()
		channels := s.activeChannels
		if now := m.options.Now(); now >= s.nextHistoryCheckAt {
			channels, s.nextHistoryCheckAt = s.channels, now+sweepInterval
		}
		for id, state := range channels {
			if state.recordings.HasRecents(state.log) && s.hasCurrentRegistry.Load() {
				settings, _ := m.getBanSettings(state)
				cutoffs := recording.Cutoffs{IsExpired: func(revision int64) bool { return isExpired(object.Key{Channel: id, Revision: revision}) }}
				if window, isPending := state.recordings.FindPendingBanWindow(state.log, &settings); isPending && version >= recording.MinVersion {
					bannedWindows[id] = window
				} else {
					cutoffs.WindowRevision, cutoffs.SegmentRevision = windowRevision, segmentRevision
				}
				if change, hasChange := state.recordings.ForgetSegments(state.log, cutoffs); hasChange && version >= recording.HistoryVersion {
					s.submitRecordingChange(id, change)
				}
			}
			if recordings := state.recordings.ListRecordings(); len(recordings) > 0 {
				works = append(works, ArchiveWork{Channel: id, ChannelName: state.name, Epoch: s.epoch, Recordings: slices.Clone(recordings)})
			}
		}
		s.mutex.Unlock()
		for id, window := range bannedWindows {
			s.submitBan(id, window, findEvidence)
		}
	}
	return works
}

// forgetExpiredWindows follows the replay of entries. Those below HistoryVersion do not say which windows have left the
// history, so an old ban would be pending again for all of them. The oldest checkpoint is as old as the retention that its
// writer had. The store's floors cannot decide, since they are 0 until the checkpoints cover this process's longer one.
func (m *Manager) forgetExpiredWindows(ctx context.Context, s *shard, entries []kv.Entry) error {
	var lastRevision int64
	for _, entry := range entries {
		if entry.Value[0] < recording.HistoryVersion {
			lastRevision = entry.Revision
		}
	}
	if lastRevision == 0 {
		return nil
	}
	oldest, exists := m.history.findOldestCheckpoint()
	if !exists {
		if err := m.loadHistory(ctx); err != nil {
			return err
		}
		oldest, _ = m.history.findOldestCheckpoint()
	}
	if m.options.Now()-oldest.at < timeline.RemovalGrace { // The history has only just begun.
		return nil
	}
	cutoffs := recording.Cutoffs{WindowRevision: min(oldest.revision, lastRevision), IsExpired: func(int64) bool { return false }}
	for _, state := range s.channels {
		state.recordings.ForgetSegments(state.log, cutoffs) // Each successor repeats this, so the change needs no commit.
	}
	return nil
}

// deriveEvidenceID returns the ID that evidence has below HistoryVersion, so a successor completes the same item.
func deriveEvidenceID(id channel.ID, window timeline.WindowID) recording.ID {
	return recording.ID(max(1, object.ComputeChecksum(fmt.Appendf(nil, "evidence %s %d", id, window))))
}

// submitBan locks the shard only after findEvidence, which may wait. Below HistoryVersion the log has no ChangeBan, so only
// the catalog shows that an earlier owner has applied the ban.
func (s *shard) submitBan(id channel.ID, window timeline.WindowID, findEvidence EvidenceFinder) {
	ban, evidenceID := recordingChange{channel: id, Change: recording.Change{Kind: recording.ChangeBan}}, deriveEvidenceID(id, window)
	if exists, isComplete := findEvidence(evidenceID); exists {
		ban.evidenceID, ban.isEvidenceComplete = evidenceID, isComplete
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queueRecordingChange(ban)
}

// getBanSettings is Registry.GetChannel, except that a channel that was deleted during a ban stays until that has its evidence.
func (m *Manager) getBanSettings(state *channelState) (settings channel.Channel, isKnown bool) {
	if settings, isKnown = m.options.Registry.GetChannel(state.id); isKnown || m.options.IsDeletedDuringBan == nil {
		return settings, isKnown
	}
	settings = channel.Channel{ID: state.id, Name: state.name, Disabled: m.options.IsDeletedDuringBan(state.name, state.id)}
	return settings, m.GetFormatVersion() >= recording.MinVersion && state.recordings.HasPendingBan(state.log, &settings)
}

// confirmRegistry sets hasCurrentRegistry. An older mirror could show a ban whose end the previous owner has seen.
func (m *Manager) confirmRegistry(ctx context.Context, shards []*shard) {
	if !slices.ContainsFunc(shards, func(s *shard) bool { return !s.hasCurrentRegistry.Load() }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	if _, err := m.options.Registry.IsDeleted(ctx, 0); err == nil {
		for _, s := range shards {
			s.hasCurrentRegistry.Store(true)
		}
	}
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
		s.submitRecordingChange(id, change)
	}
}

type recordingChange struct {
	channel channel.ID
	recording.Change
	// evidenceID is that of the item that an earlier owner has created for a ChangeBan, or 0.
	evidenceID         recording.ID
	isEvidenceComplete bool
}

func (s *shard) submitRecordingChange(id channel.ID, change recording.Change) {
	s.queueRecordingChange(recordingChange{channel: id, Change: change})
}

func (s *shard) queueRecordingChange(change recordingChange) {
	s.recordingChanges = slices.DeleteFunc(s.recordingChanges, func(c recordingChange) bool {
		return c.channel == change.channel && c.Recording == change.Recording && c.Kind == change.Kind
	})
	s.recordingChanges = append(s.recordingChanges, change)
}

// CutRecording returns once the recording of query gets no segment that is saved later.
func (m *Manager) CutRecording(ctx context.Context, query recording.Query) error {
	for {
		confirmation, err := m.Confirm(ctx)
		if err != nil {
			return err
		}
		s, err := confirmation.lockShard(query.Channel)
		if err != nil {
			return err
		}
		var changed <-chan struct{}
		if state := s.channels[query.Channel]; state != nil {
			if open := state.recordings.FindRecording(0); open != nil && open.ID == query.Recording {
				s.submitRecordingChange(state.id, recording.Change{Kind: recording.ChangeCut, Recording: open.ID})
				changed = state.getChanged(anyPlaylist)
			}
		}
		s.mutex.Unlock()
		if changed == nil {
			return nil
		} else if err := s.wait(ctx, changed); err != nil {
			return err
		}
	}
}

func createRecordingID() recording.ID { return recording.ID(max(1, rand.Uint64())) }

// proposeRecordings starts and stops recordings in the commit of a source, so that no failure can separate the two.
// It then adds the submitted changes, with their events.
func (m *Manager) proposeRecordings(p *proposal) {
	s, version := p.shard, m.GetFormatVersion()
	for index := range p.records {
		if record := p.records[index]; record.Kind == timeline.KindSource && version >= recording.MinVersion {
			if settings, exists := m.options.Registry.GetChannel(record.Channel); exists {
				state := s.channels[record.Channel]
				changes := state.recordings.ProposeBoundaries(state.log, record.Sequence, settings.Record, version, createRecordingID)
				if len(changes) == 0 && version >= recording.HistoryVersion {
					changes = state.recordings.ProposePublicStart(state.log, &record, &settings, createRecordingID)
				}
				for _, change := range changes {
					p.records = append(p.records, change.NewRecord(record.Channel))
				}
			}
		}
	}
	if s.headRevision < s.recoveryRevision && version >= recording.HistoryVersion {
		p.records = append(s.proposeRecordingSplits(), p.records...)
	}
	banBytes := 0
	for _, change := range s.recordingChanges {
		switch state := s.channels[change.channel]; {
		case state == nil || state.isDeleted:
		case change.Kind == recording.ChangeBan:
			if banBytes < maxBanBytes {
				banBytes += m.proposeBan(p, state, &change)
			}
		case change.Recording == 0 || state.recordings.FindRecording(change.Recording) != nil:
			if p.records = append(p.records, change.NewRecord(state.id)); change.IsAnnounced && m.options.EmitsEvents != nil && m.options.EmitsEvents() {
				p.transaction.Puts = append(p.transaction.Puts, s.buildReadyEvent(state, state.recordings.FindRecording(change.Recording)))
			}
		}
	}
	s.recordingChanges = nil
}

func (s *shard) proposeRecordingSplits() (records []timeline.Record) {
	for id, state := range s.channels {
		for _, change := range state.recordings.ProposeSplits(createRecordingID) {
			records = append(records, change.NewRecord(id))
		}
	}
	return records
}

// proposeBan returns the size of the record that it adds, if any.
func (m *Manager) proposeBan(p *proposal, state *channelState, submitted *recordingChange) (size int) {
	settings, _ := m.getBanSettings(state)
	isLogged := m.GetFormatVersion() >= recording.HistoryVersion
	change, isDue := state.recordings.ProposeBan(state.log, &settings, func(window timeline.WindowID) recording.ID {
		if id := deriveEvidenceID(state.id, window); !isLogged || id == submitted.evidenceID {
			return id
		}
		return createRecordingID()
	})
	// The ban's items are marked and its files stored already, and a replayed history may have windows that it did not cover.
	if isDue && submitted.isEvidenceComplete && change.Recording == submitted.evidenceID {
		change.KeepLastSegment()
	}
	switch {
	case isDue && isLogged:
		record := change.NewRecord(state.id)
		p.records, size = append(p.records, record), len(record.Payload)
	case isDue:
		state.recordings.ApplyBan(change)
		p.shard.activateChannel(state.id)
	}
	return size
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

// ReadRecordings answers a query with a state that is no older than the call.
func (m *Manager) ReadRecordings(ctx context.Context, query recording.Query) (recording.Reply, error) {
	if query.NeedsBans {
		if _, err := m.options.Registry.IsDeleted(ctx, query.Channel); err != nil {
			return recording.Reply{}, err
		}
	}
	confirmation, err := m.Confirm(ctx)
	if err != nil {
		return recording.Reply{}, err
	}
	s, err := confirmation.lockShard(query.Channel)
	if err != nil {
		return recording.Reply{}, err
	}
	defer s.mutex.Unlock()
	if state := s.channels[query.Channel]; state != nil {
		settings, _ := m.options.Registry.GetChannel(query.Channel)
		return state.recordings.AnswerQuery(state.log, &settings, query), nil
	}
	return recording.Reply{IsOffline: true, HasBans: query.NeedsBans}, nil
}
