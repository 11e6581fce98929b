package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

var errSplitFenced = errors.New("another server has claimed the shard")

// findShardToSplit returns the next shard of a round of splits if this server serves it, or nil.
func (m *Manager) findShardToSplit(view *cluster.View) *shard {
	p := m.getPartition()
	start := p.getRoundStart()
	needsRound := p.count < m.options.MinShardsPerServer*len(view.ListEligible(0)) && 2*p.count <= MaxCount
	if p.count == start && !needsRound || m.GetFormatVersion() < 4 || !view.GetSelf().IsEligible() || !view.HasQuorum {
		return nil
	}
	// A shard that has split more often than its round shows that the directory lags.
	if s := m.shards[p.count-start].Load(); s != nil && m.options.ShardCount<<s.splitCount == start {
		return s
	}
	return nil
}

// splitShard moves half of the channels of served to a new shard. Whatever the outcome, runPlacement
// afterward finds that this server owns shards that it has not loaded, and claims them.
//
// An epoch that is used for nothing else fences the shard's writes and those of earlier attempts. In it, the new
// shard's log is written, which no server reads yet. One transaction then ends that epoch, and creates the
// new shard's head and owner. The parent's log stays as it is, and readShard drops the channels that have left.
func (m *Manager) splitShard(ctx context.Context, view *cluster.View, served *shard) error {
	m.release(served, "shard splits")
	version, self := m.GetFormatVersion(), buildOwnerRecord(view)
	owner := wire.Append(nil, version, &self)
	parent, err := m.claimForSplit(ctx, served, owner)
	if err != nil {
		return err
	}
	childIndex := parent.index + m.options.ShardCount<<parent.splitCount
	conditions := []kv.Condition{
		{Key: formatKey(ownerPrefix, parent.index), Revision: parent.epoch}, {Key: formatKey(ownerPrefix, childIndex)},
	}
	parent.splitCount++
	parent.head.splitCount = parent.splitCount
	var moved []channel.ID
	for id := range parent.channels {
		if !m.holdsChannel(parent, id) {
			moved = append(moved, id)
		}
	}
	childHead := parent.head // The positions continue, because the IDs of a channel's events derive from them.
	for len(moved) > 0 {
		var part []*channelState
		part, moved = parent.takeSnapshotPart(moved)
		entry := kv.Entry{Key: formatLogKey(childIndex, childHead.nextPosition), Value: wire.Append(nil, version, &logBatch{channels: part})}
		results, _, err := m.options.Store.Commit(ctx, kv.Transaction{Conditions: conditions, Puts: []kv.Entry{entry}})
		if err != nil {
			return err
		}
		if !results[0].Succeeded {
			return errSplitFenced
		}
		childHead.nextPosition++
	}
	load := wire.Append(nil, version, &loadRecord{m.listLoads()[parent.index] / 2})
	// If this fails by its own duplicate, the split has succeeded, so the result is of no use.
	_, _, err = m.options.Store.Commit(ctx, kv.Transaction{
		Conditions: conditions,
		Deletes: []kv.Range{ // What an earlier attempt has left.
			{Start: formatLogPrefix(childIndex), End: formatLogKey(childIndex, parent.head.nextPosition)},
			{Start: formatLogKey(childIndex, childHead.nextPosition), End: formatLogPrefix(childIndex + 1)},
		},
		Puts: []kv.Entry{
			{Key: ownerVersionKey},
			{Key: formatKey(ownerPrefix, parent.index), Value: owner}, {Key: formatKey(ownerPrefix, childIndex), Value: owner},
			{Key: formatKey(loadPrefix, parent.index), Value: load}, {Key: formatKey(loadPrefix, childIndex), Value: load},
			{Key: formatKey(headPrefix, parent.index), Value: wire.Append(nil, version, &parent.head)},
			{Key: formatKey(headPrefix, childIndex), Value: wire.Append(nil, version, &childHead)},
		},
	})
	return err
}

// claimForSplit begins a new epoch of a released shard, and returns its committed state, which is never served.
func (m *Manager) claimForSplit(ctx context.Context, released *shard, owner []byte) (*shard, error) {
	ownerKey := formatKey(ownerPrefix, released.index)
	results, epoch, err := m.options.Store.Commit(ctx,
		kv.Transaction{
			Conditions: []kv.Condition{{Key: ownerKey, Revision: released.epoch}},
			Puts:       []kv.Entry{{Key: ownerKey, Value: owner}, {Key: ownerVersionKey}},
		},
		kv.Transaction{Conditions: []kv.Condition{{Key: formatKey(headPrefix, released.index), Revision: impossibleRevision}}},
	)
	if err != nil {
		return nil, err
	}
	if !results[0].Succeeded { // Possibly by its own duplicate; see claimShards.
		actual := results[0].Actual[0]
		if epoch = actual.Revision; !bytes.Equal(actual.Value, owner) || epoch <= m.loadedEpochs[released.index] {
			return nil, errSplitFenced
		}
	}
	m.loadedEpochs[released.index] = epoch
	parent, err := m.readShard(ctx, released.index, epoch, results[1].Actual[0], nil)
	switch {
	case err != nil:
		return nil, err
	case parent == nil:
		return nil, errSplitFenced
	case parent.splitCount != released.splitCount:
		return nil, fmt.Errorf("shard has split %d times, expected %d", parent.splitCount, released.splitCount)
	}
	return parent, nil
}
