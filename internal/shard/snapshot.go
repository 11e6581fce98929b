package shard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Bounds on one batch of a snapshot, so that a commit stays within the store's limit however large the shard is.
const (
	// maxSnapshotPart channels with full windows take about 7 MiB.
	maxSnapshotPart = 128
	// maxSnapshotRecordingBytes is for their recordings and histories. The channel that exceeds it is the part's last.
	maxSnapshotRecordingBytes = 2 << 20
)

// takeSnapshotPart returns the channels for one batch, and the IDs that remain. It skips deleted channels.
func (s *shard) takeSnapshotPart(ids []channel.ID) (part []*channelState, remaining []channel.ID) {
	for size := 0; len(ids) > 0 && len(part) < maxSnapshotPart && size < maxSnapshotRecordingBytes; ids = ids[1:] {
		if state := s.channels[ids[0]]; state != nil {
			part, size = append(part, state), size+state.recordings.EstimateSize()
		}
	}
	return part, ids
}

// snapshotProgress is a snapshot that has begun. Its parts go into consecutive batches, and a later
// batch deletes the log before the first. A successor simply begins again.
type snapshotProgress struct {
	startPosition int64
	remaining     []channel.ID
}

// needsSnapshotPart bounds both the time of a takeover and the share of the writes that are snapshots.
func (s *shard) needsSnapshotPart() bool {
	const minLogLength, batchesPerChannel, maxLogLength = 32, 80, 400
	if s.snapshot != nil {
		return len(s.snapshot.remaining) > 0
	}
	// Busy shards write one batch per commit. With one limit, all that started together would send their
	// snapshots in the same second for ever: at 30,000 channels, about 60 MB through etcd's leader.
	const staggerLength, staggerStep = maxLogLength / 4, 37
	limit := maxLogLength - s.index*staggerStep%staggerLength
	return int(s.head.nextPosition-s.firstPosition) >= min(minLogLength+batchesPerChannel*len(s.channels), limit)
}

func (s *shard) beginSnapshot() {
	s.snapshot = &snapshotProgress{startPosition: s.head.nextPosition, remaining: slices.Collect(maps.Keys(s.channels))}
}

// proposeSnapshotPart returns the channels for the next batch.
func (s *shard) proposeSnapshotPart() (part []*channelState) {
	if s.snapshot == nil {
		s.beginSnapshot()
	}
	part, s.snapshot.remaining = s.takeSnapshotPart(s.snapshot.remaining)
	return part
}

// proposeTruncation returns the positions that a complete snapshot has made obsolete.
func (s *shard) proposeTruncation() []kv.Range {
	if s.snapshot == nil || len(s.snapshot.remaining) > 0 {
		return nil
	}
	s.firstPosition, s.snapshot = s.snapshot.startPosition, nil
	return []kv.Range{{Start: formatLogKey(s.index, 0), End: formatLogKey(s.index, s.firstPosition)}}
}

// replayLog rebuilds the channels from a shard's log, which begins with the first part of a snapshot.
// The records that precede a channel's own part are skipped, because that part includes their effect.
// A later part of the same channel is skipped too: it has the same state.
func (s *shard) replayLog(entries []kv.Entry, settings *timeline.Settings) error {
	s.firstPosition = s.head.nextPosition - int64(len(entries))
	awaited := map[channel.ID]bool{}
	for index, entry := range entries {
		if expectedKey := formatLogKey(s.index, s.firstPosition+int64(index)); entry.Key != expectedKey {
			return fmt.Errorf("log has key %q, expected %q", entry.Key, expectedKey)
		}
		logged := logBatch{settings: settings}
		if err := wire.Decode(entry.Value, wire.LatestVersion, &logged); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		settings.Format.Raise(entry.Value[0]) // A snapshot in a lower version would drop fields that are listed.
		for _, state := range logged.channels {
			if s.channels[state.id] == nil {
				s.channels[state.id] = state
				delete(awaited, state.id)
			}
		}
		for _, record := range logged.records {
			if s.channels[record.Channel] == nil {
				awaited[record.Channel] = record.Kind != timeline.KindDelete
			} else if err := s.applyRecord(&record, timeline.Commit{Revision: entry.Revision}); err != nil {
				return fmt.Errorf("key %q: %w", entry.Key, err)
			}
		}
	}
	for id, isMissing := range awaited {
		if isMissing {
			return fmt.Errorf("log has records of channel %s, but no snapshot of it", id)
		}
	}
	return nil
}
