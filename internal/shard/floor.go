package shard

import (
	"context"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	floorPublicationInterval = 2 * timing.Failure
	// floorSummaryKey holds a floorSummary, from format version 4.
	floorSummaryKey = "v1/shards/floors"
	// maxSummaryAge is the age at which a server stops relying on the controller, and reads the heads itself.
	maxSummaryAge = timing.Session
)

// floorSummary holds each shard's floor as the controller last read it. Floors never decrease, so an old one is safe.
type floorSummary []int64

func (s *floorSummary) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]int64)(s), func(floor *int64, c *wire.Codec) { wire.Int(c, floor) })
}

// PublishFloors tells the local store, until ctx ends, below which Key.Revision it may delete
// each shard's objects. A published floor never exceeds the shard's committed floor, which is what keeps
// listed objects. The local clock only delays it: by the time that HLS grants a segment after it
// has left the playlist, and until objects have reached the age retention.
func (m *Manager) PublishFloors(ctx context.Context, getRetention func() time.Duration, publish func(floors []int64)) {
	type observation struct {
		at     time.Duration
		floors []int64
	}
	var observations []observation
	for m.loadHistory(ctx) != nil {
		if !monotonic.Sleep(ctx, timing.Poll) {
			return
		}
	}
	var limit int64 // It never falls, since a longer retention restores no object.
	update := func() {
		retention := getRetention()
		view, _ := m.options.Membership.GetView()
		controller, _ := view.FindController()
		readFloors := m.readFloorSummary
		if controller.ID == view.Self {
			readFloors = m.readFloors
		}
		if floors, revision, err := readFloors(ctx); err == nil {
			now := m.options.Now()
			observations = append(observations, observation{now, floors})
			m.history.addCheckpoint(checkpoint{now, revision, slices.Min(floors)}, retention)
			if controller.ID == view.Self {
				m.saveFloors(ctx, floors)
			}
		} else if ctx.Err() == nil {
			m.options.Logger.Warn("reading the shards' floors failed", "error", err)
		}
		graceStart := m.options.Now() - timeline.RemovalGrace
		for len(observations) > 1 && observations[1].at <= graceStart {
			observations = observations[1:]
		}
		// The history stands in until this process has observed the floors for long enough.
		deletionFloors := slices.Repeat([]int64{m.history.findCheckpoint(graceStart).minFloor}, m.options.ShardCount)
		if len(observations) > 0 && observations[0].at <= graceStart {
			deletionFloors = expandShards(m.options.ShardCount, observations[0].floors)
		}
		limit = max(limit, m.getRevisionAt(retention))
		for index := range deletionFloors {
			deletionFloors[index] = min(deletionFloors[index], limit)
		}
		publish(deletionFloors)
	}
	update()
	monotonic.Repeat(ctx, floorPublicationInterval, update)
}

// getRevisionAt returns a revision that was committed at least age ago, or 0.
func (m *Manager) getRevisionAt(age time.Duration) int64 {
	return max(m.options.Membership.GetRevisionAt(age), m.history.findCheckpoint(m.options.Now()-age).revision)
}

// GetOldestCheckpoint returns a revision that is about as old as the retention with which it was stored, or as the cluster.
func (m *Manager) GetOldestCheckpoint() (revision int64, exists bool) {
	oldest, exists := m.history.findOldestCheckpoint()
	return oldest.revision, exists
}

// loadHistory changes only an empty history, and fails only if the store does.
func (m *Manager) loadHistory(ctx context.Context) error {
	entry, _, err := m.options.Store.Get(ctx, historyKey)
	if err != nil || entry.Revision == 0 {
		return err
	}
	var stored history
	if err := wire.Decode(entry.Value, wire.LatestVersion, datedHistory{&stored, m.options.Now()}); err != nil {
		m.options.Logger.Error("ignoring the stored history of the floors", "key", historyKey, "error", err)
		return nil
	}
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	if len(m.history.checkpoints) == 0 {
		m.history.checkpoints = stored.checkpoints
	}
	return nil
}

// saveFloors needs no condition: however late a write is applied, its floors and ages are lower bounds.
func (m *Manager) saveFloors(ctx context.Context, floors floorSummary) {
	version := m.GetFormatVersion()
	puts := []kv.Entry{{Key: historyKey, Value: wire.Append(nil, version, datedHistory{&m.history, m.options.Now()})}}
	if version >= 4 {
		puts = append(puts, kv.Entry{Key: floorSummaryKey, Value: wire.Append(nil, version, &floors)})
	}
	if _, _, err := m.options.Store.Commit(ctx, kv.Transaction{Puts: puts}); err != nil && ctx.Err() == nil {
		m.options.Logger.Warn("saving the floors failed", "error", err)
	}
}

// readFloorSummary is readFloors with one key instead of one per shard.
func (m *Manager) readFloorSummary(ctx context.Context) (floors []int64, revision int64, err error) {
	entry, revision, err := m.options.Store.Get(ctx, floorSummaryKey)
	if err != nil {
		return nil, 0, err
	}
	var summary floorSummary
	if entry.Revision <= m.options.Membership.GetRevisionAt(maxSummaryAge) ||
		wire.Decode(entry.Value, wire.LatestVersion, &summary) != nil || len(summary) < m.options.ShardCount {
		return m.readFloors(ctx)
	}
	return summary, revision, nil
}

func (m *Manager) readFloors(ctx context.Context) (floors []int64, revision int64, err error) {
	entries, revision, err := m.options.Store.List(ctx, headPrefix)
	if err != nil {
		return nil, 0, err
	}
	floors = make([]int64, m.options.ShardCount)
	for _, entry := range entries {
		var head headRecord
		index, err := decodeEntry(entry, headPrefix, &head)
		if err != nil {
			return nil, 0, err
		}
		floors = append(floors, make([]int64, max(0, index+1-len(floors)))...)
		floors[index] = head.floor
	}
	return floors, revision, nil
}
