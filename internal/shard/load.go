package shard

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// loadPrefix + index holds a loadRecord, from format version 4. The head cannot hold it: every commit
	// rewrites that, so no server could afford to watch it.
	loadPrefix = "v1/shards/load/"
	// channelLoad is the load of a live channel without its bytes: the number of source bytes that cost as much
	// CPU time as the requests and commits of one segment.
	channelLoad = 600_000
	// partsLoad is what low latency adds to that.
	partsLoad               = 4 * channelLoad
	loadPublicationInterval = 2 * timing.Failure
)

// loadRecord holds a shard's load: for each live channel, channelLoad, any partsLoad and the bytes of a source segment.
type loadRecord struct{ load int64 }

func (r *loadRecord) CodeFields(c *wire.Codec) { wire.Int(c, &r.load) }

// loadMirror follows the load keys, so every server knows the loads of a failed owner's shards.
type loadMirror struct{ loads atomic.Pointer[[]int64] }

func (m *Manager) watchLoads(ctx context.Context) {
	m.options.Store.Watch(ctx, loadPrefix, func(change kv.Change) {
		loads := slices.Clone(m.listLoads())
		for _, entry := range change.Entries {
			var record loadRecord
			if index, err := decodeEntry(entry, loadPrefix, &record); err != nil {
				m.options.Logger.Error("load record is invalid", "error", err)
			} else {
				loads[index] = record.load
			}
		}
		m.loadMirror.loads.Store(&loads)
	})
}

// listLoads returns the published loads by index, up to MaxCount. The caller must not modify it.
func (m *Manager) listLoads() []int64 {
	if loads := m.loadMirror.loads.Load(); loads != nil {
		return *loads
	}
	return make([]int64, MaxCount)
}

// publishLoads commits the loads of the owned shards that have changed by more than half of the
// standard deviation with which channels start and end.
func (m *Manager) publishLoads(ctx context.Context) {
	monotonic.Repeat(ctx, loadPublicationInterval, func() {
		version, published := m.GetFormatVersion(), m.listLoads()
		if version < 4 { // Servers of release 0.3 place by count, and all must agree on the successors.
			return
		}
		var transactions []kv.Transaction
		for _, s := range m.listShards() {
			load, channelCount := s.measureLoad()
			if math.Abs(float64(load-published[s.index])) > float64(load)/(2*math.Sqrt(float64(max(1, channelCount)))) {
				transactions = append(transactions, kv.Transaction{
					Conditions: []kv.Condition{{Key: formatKey(ownerPrefix, s.index), Revision: s.epoch}},
					Puts:       []kv.Entry{{Key: formatKey(loadPrefix, s.index), Value: wire.Append(nil, version, &loadRecord{load})}},
				})
			}
		}
		if len(transactions) == 0 {
			return
		}
		if _, _, err := m.options.Store.Commit(ctx, transactions...); err != nil && ctx.Err() == nil {
			m.options.Logger.Warn("publishing the shards' loads failed", "error", err)
		}
	})
}

func (s *shard) measureLoad() (load int64, channelCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channels := s.appendLiveChannels(nil)
	for _, live := range channels {
		load += channelLoad + int64(live.SegmentSize)
		if live.HasLowLatency {
			load += partsLoad
		}
	}
	return load, len(channels)
}
