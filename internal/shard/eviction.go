package shard

// A channel that has nothing left to list, archive or ban leaves its shard, so no commit, snapshot or takeover visits it.
// The commit that removes it from the log stores its state under its own key. Its next record brings that state back
// into the log. The key is then outdated, and is read only after the next eviction has replaced it.
// See journal/bugs/ended-channels-load-servers.md.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	evictionVersion = 5
	// maxEvictionCount bounds what one shard adds to a commit in each sweepInterval.
	maxEvictionCount = 32
)

// proposeEvictions must follow all other records of p.
func (m *Manager) proposeEvictions(p *proposal, now time.Duration) {
	s, version := p.shard, m.GetFormatVersion()
	if now < s.nextEvictionAt || version < evictionVersion {
		return
	}
	s.nextEvictionAt = now + sweepInterval
	for id, state := range s.channels {
		if !state.log.IsIdle() || !state.recordings.IsEmpty() ||
			slices.ContainsFunc(p.records, func(r timeline.Record) bool { return r.Channel == id }) ||
			slices.ContainsFunc(s.requests, func(r *request) bool { return r.channel.ID == id }) {
			continue
		}
		if _, exists := m.options.Registry.GetChannel(id); !exists { // Its deletion has removed the key already.
			continue
		}
		value := wire.Append(nil, version, &logBatch{channels: []*channelState{state}})
		p.transaction.Puts = append(p.transaction.Puts, kv.Entry{Key: channel.FormatOfflineKey(id), Value: value})
		p.records, s.head.hasEvicted = append(p.records, timeline.Record{Kind: timeline.KindDelete, Channel: id}), true
		if p.evictionCount++; p.evictionCount == maxEvictionCount {
			return
		}
	}
}

// mayHaveEvicted requires the mutex.
func (s *shard) mayHaveEvicted(id channel.ID) bool { return s.head.hasEvicted && s.channels[id] == nil }

// lockChannel returns the result of lockShard with the channel's state, which is nil if it has never had a record.
// The state of an evicted channel is a copy that the shard does not hold.
func (m *Manager) lockChannel(ctx context.Context, id channel.ID, lockShard func(channel.ID) (*shard, error)) (*shard, *channelState, error) {
	var stored *channelState
	var readRevision int64
	for {
		s, err := lockShard(id)
		switch {
		case err != nil:
			return nil, nil, err
		case !s.mayHaveEvicted(id):
			return s, s.channels[id], nil
		case readRevision >= max(s.epoch, s.evictionRevision):
			return s, stored, nil
		}
		s.mutex.Unlock()
		if stored, readRevision, err = m.readEvictedChannel(ctx, id); err != nil {
			return nil, nil, err
		}
	}
}

func (m *Manager) readEvictedChannel(ctx context.Context, id channel.ID) (state *channelState, revision int64, err error) {
	entry, revision, err := m.options.Store.Get(ctx, channel.FormatOfflineKey(id))
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrNotOwner, err)
	} else if entry.Revision == 0 {
		return nil, revision, nil
	}
	stored := logBatch{settings: &m.options.Settings}
	if err := wire.Decode(entry.Value, wire.LatestVersion, &stored); err != nil {
		return nil, 0, fmt.Errorf("key %q: %w", entry.Key, err)
	} else if len(stored.channels) != 1 {
		return nil, 0, fmt.Errorf("key %q holds %d channels, expected 1", entry.Key, len(stored.channels))
	}
	return stored.channels[0], revision, nil
}
