package shard

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// Ownership is one epoch of one shard, as this server last heard of it.
type Ownership struct {
	ownerRecord
	epoch int64
	// Context ends with cause ErrNotOwner when a later epoch is known, or this server loses its quorum or becomes slow.
	Context context.Context
	cancel  context.CancelCauseFunc
}

func newOwnership(owner ownerRecord, epoch int64) *Ownership {
	o := &Ownership{ownerRecord: owner, epoch: epoch}
	o.Context, o.cancel = context.WithCancelCause(context.Background())
	return o
}

// GetServer returns the owner, or 0 if the shard has never had one.
func (o *Ownership) GetServer() cluster.ServerID { return o.server }

// directory mirrors the owner keys. It may lag, so it is only a hint for routing and placement.
type directory struct {
	mutex   sync.Mutex // Serializes the replacement of owners.
	owners  atomic.Pointer[[]*Ownership]
	changed chan struct{} // Holds one pending notification.
}

func newDirectory(shardCount int) *directory {
	owners := make([]*Ownership, shardCount)
	for index := range owners {
		owners[index] = newOwnership(ownerRecord{}, 0)
	}
	d := &directory{changed: make(chan struct{}, 1)}
	d.owners.Store(&owners)
	return d
}

func (d *directory) watch(ctx context.Context, store kv.Store, logger *slog.Logger) {
	store.Watch(ctx, ownerPrefix, func(change kv.Change) {
		d.update(func(owners []*Ownership) []*Ownership {
			for _, entry := range change.Entries {
				var owner ownerRecord
				index, err := decodeEntry(entry, ownerPrefix, &owner)
				if err != nil {
					logger.Error("owner record is invalid", "error", err)
					continue
				}
				for len(owners) <= index { // A shard has split.
					owners = append(owners, newOwnership(ownerRecord{}, 0))
				}
				if entry.Revision > owners[index].epoch {
					owners[index] = newOwnership(owner, entry.Revision)
				}
			}
			return owners
		})
	})
}

// interruptRequests makes the requests that wait for any owner check whether this server may still serve them.
func (d *directory) interruptRequests() {
	d.update(func(owners []*Ownership) []*Ownership {
		for index, previous := range owners {
			owners[index] = newOwnership(previous.ownerRecord, previous.epoch)
		}
		return owners
	})
}

// update ends the context of each element that modify replaces.
func (d *directory) update(modify func(owners []*Ownership) []*Ownership) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := *d.owners.Load()
	owners := modify(slices.Clone(previous))
	d.owners.Store(&owners)
	for index, ownership := range previous {
		if ownership != owners[index] {
			ownership.cancel(ErrNotOwner)
		}
	}
	notify.Send(d.changed)
}

// GetOwnership returns the newest known epoch of the channel's shard.
func (m *Manager) GetOwnership(id channel.ID) *Ownership {
	owners := *m.directory.owners.Load()
	return owners[partition{m.options.ShardCount, len(owners)}.findShard(id)]
}

// ListShardsByServer returns the indexes of the shards that each server owns. Key 0 has those whose
// owner has failed, restarted or never existed. See CountShards.
func (m *Manager) ListShardsByServer() map[cluster.ServerID][]int {
	view, _ := m.options.Membership.GetView()
	indexes := map[cluster.ServerID][]int{}
	for index, ownership := range expandShards(m.options.ShardCount, *m.directory.owners.Load()) {
		var id cluster.ServerID
		if ownership.isRunning(view) {
			id = ownership.server
		}
		indexes[id] = append(indexes[id], index)
	}
	return indexes
}

// CountShardsByServer returns the lengths of the lists of ListShardsByServer.
func (m *Manager) CountShardsByServer() map[cluster.ServerID]int {
	counts := map[cluster.ServerID]int{}
	for server, indexes := range m.ListShardsByServer() {
		counts[server] = len(indexes)
	}
	return counts
}
