package shard

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	floorInterval = media.TargetDuration
	// maxUploadAge is how long after its first byte an object can still be committed.
	maxUploadAge = 3 * timing.Session
)

// proposal is one shard's part of a commit. Until its outcome is known, the shard proposes nothing else.
type proposal struct {
	shard       *shard
	transaction kv.Transaction
	records     []timeline.Record
	// requests are answered after the commit even if they are refused, because a refusal by a
	// deposed owner may be wrong.
	requests      []*request
	evictionCount int
}

// propose returns what the shard has to commit now, or nil.
func (m *Manager) propose(s *shard, now time.Duration, allowsSnapshot bool) (p *proposal, isSnapshot bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReleased {
		return nil, false
	}
	p = &proposal{shard: s}
	hasNewFloor := m.raiseFloor(s, now)
	created := m.proposeRequests(p, now)
	for _, state := range s.activeChannels {
		if state.log.IsSealing() {
			settings, _ := m.options.Registry.GetChannel(state.id) // Without it, the channel is about to be deleted.
			settings.ID = state.id
			p.records = append(p.records, state.log.ProposeSeal(now, m.newJobSelector(settings, state.log.GetLadder(), state.log.GetNewestInfo())))
		}
		p.records = state.log.Propose(p.records, now)
	}
	p.records = slices.DeleteFunc(p.records, func(r timeline.Record) bool { return s.channels[r.Channel].isDeleted })
	m.proposeRecordings(p)
	for _, state := range s.activeChannels {
		if state.isDeleted {
			p.records = append(p.records, timeline.Record{Kind: timeline.KindDelete, Channel: state.id})
		} else if state.log.IsIdle() && len(state.recordings.ListRecordings()) == 0 {
			delete(s.activeChannels, state.id)
		}
	}
	m.proposeEvictions(p, now)
	if len(p.records) == 0 && len(p.requests) == 0 && !hasNewFloor {
		return nil, false
	}

	p.transaction.Conditions = []kv.Condition{
		{Key: formatKey(ownerPrefix, s.index), Revision: s.epoch},
		{Key: formatKey(headPrefix, s.index), Revision: s.headRevision},
	}
	p.transaction.Deletes = s.proposeTruncation()
	if len(p.records) > 0 {
		logged := logBatch{channels: created, records: p.records}
		position := s.head.nextPosition
		if isSnapshot = allowsSnapshot && s.needsSnapshotPart(); isSnapshot {
			logged.channels = append(logged.channels, s.proposeSnapshotPart()...)
		}
		value := wire.Append(make([]byte, 0, 128*len(p.records)), m.GetFormatVersion(), &logged)
		p.transaction.Puts = append(p.transaction.Puts, kv.Entry{Key: formatLogKey(s.index, position), Value: value})
		m.proposeEvents(p)
		s.head.nextPosition++
	}
	p.transaction.Puts = append(p.transaction.Puts, kv.Entry{Key: formatKey(headPrefix, s.index), Value: wire.Append(nil, m.GetFormatVersion(), &s.head)})
	return p, isSnapshot
}

// raiseFloor moves the floor up to the oldest object that is listed or may still be uploading. The
// shard refuses older objects from now on, that is, before anyone can see the new floor.
func (m *Manager) raiseFloor(s *shard, now time.Duration) bool {
	if now < s.nextFloorAt {
		return false
	}
	s.nextFloorAt = now + floorInterval
	floor := m.getRevisionAt(maxUploadAge)
	for _, state := range s.activeChannels {
		floor = state.log.FindOldestRevision(floor)
	}
	isHigher := floor > s.head.floor
	s.head.floor = max(s.head.floor, floor)
	return isHigher
}

// proposeRequests decides on the first waiting request of each channel, and returns the channels that enter the log.
func (m *Manager) proposeRequests(p *proposal, now time.Duration) (created []*channelState) {
	s := p.shard
	hasRecord := map[channel.ID]bool{}
	s.requests = slices.DeleteFunc(s.requests, func(r *request) bool {
		if hasRecord[r.channel.ID] {
			return false
		}
		state, isKnown := s.channels[r.channel.ID]
		if state = cmp.Or(state, r.state); state == nil {
			state = newChannelState(&m.options.Settings, r.channel.ID, r.channel.Name)
		}
		if settings, exists := m.options.Registry.GetChannel(r.channel.ID); exists {
			r.channel = settings
		}
		var records []timeline.Record
		switch {
		case state.isDeleted:
			r.err = channel.ErrGone
		case r.checkAccess() != nil: // The router's retry gets the final answer.
			r.err = fmt.Errorf("%w: the channel's ban or stream key changed while the request waited", ErrNotOwner)
		case r.session != nil:
			records, r.err = state.log.ProposeSession(r.session.toSession(), r.session.IsTakeover, now)
		case state.log.PrepareWithdrawal(r.channel.BanEndRevision), r.source == nil && !state.log.PrepareClose(r.closedBroadcast):
			hasRecord[state.id] = true // The channel's later requests stay behind this one.
			return false
		case r.source == nil && (r.channel.Disabled || r.isDeletion):
			records, r.err = state.log.ProposeClose(r.closedBroadcast)
		case r.source == nil:
			records, r.err = state.log.ProposeHandover(r.closedBroadcast, now)
		case r.source.Object.Revision < max(s.head.floor, r.channel.BanEndRevision):
			r.err = timeline.ErrStaleObject
		default:
			if r.source.NextLadder = nil; r.channel.Ladder != "" && !state.log.IsLive() {
				r.source.NextLadder = m.options.GetLadder(r.channel.Ladder)
			}
			r.receipt, records, r.err = state.log.ProposeSource(*r.source, now, m.newJobSelector(r.channel, state.log.SelectLadder(r.source).Video, r.source.Info))
			if hasRecord[state.id] = errors.Is(r.err, timeline.ErrSealing); hasRecord[state.id] {
				return false
			}
		}
		if hasRecord[state.id] = len(records) > 0; len(records) > 0 && !isKnown {
			s.channels[state.id], created = state, append(created, state)
		}
		s.activateChannel(state.id)
		p.records, p.requests = append(p.records, records...), append(p.requests, r)
		return true
	})
	return created
}

func (m *Manager) newJobSelector(settings channel.Channel, ladder media.Ladder, info media.SegmentInfo) timeline.SelectFunc {
	return func(outputs []media.Output, isStreamed bool) job.Selection {
		return m.options.Dispatcher.SelectJobs(settings, ladder, info, outputs, isStreamed)
	}
}

// proposeEvents writes the live index and the outbox in the transaction that changes them, so an
// event exists exactly if its change was committed.
func (m *Manager) proposeEvents(p *proposal) {
	for index := range p.records {
		record := &p.records[index]
		state := p.shard.channels[record.Channel]
		event := channel.Event{Version: channel.EventVersion, Channel: state.name, Broadcast: state.log.GetBroadcast()}
		switch {
		case record.Kind == timeline.KindAnnounce:
			event.Type = channel.EventStarted
			value, _ := json.Marshal(state.log.GetLiveState()) // Its time is within JSON's range of years.
			p.transaction.Puts = append(p.transaction.Puts, kv.Entry{Key: channel.LiveKeyPrefix + state.id.String(), Value: value})
		case state.log.IsAnnounced() && (record.Kind == timeline.KindTimeout || record.Kind == timeline.KindClose || record.Kind == timeline.KindDelete):
			event.Type, event.Broadcast = channel.EventEnded, state.log.GetAnnouncedBroadcast()
			p.transaction.Deletes = append(p.transaction.Deletes, kv.Range{Start: channel.LiveKeyPrefix + state.id.String()})
		default:
			continue
		}
		if m.options.EmitsEvents != nil && m.options.EmitsEvents() {
			event.ID, event.Time = fmt.Sprintf("%s-%012x", state.id, p.shard.head.nextPosition), time.Now().UTC()
			value, _ := json.Marshal(event) // An Event has no field that can fail.
			p.transaction.Puts = append(p.transaction.Puts, kv.Entry{Key: channel.EventKeyPrefix + event.ID, Value: value})
		}
	}
}
