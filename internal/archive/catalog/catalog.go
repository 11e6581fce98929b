// Package catalog keeps the list of recordings, clips and evidence in the metadata store, and a copy in each server's memory.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	keyPrefix = "v1/archive/"
	// itemPrefix + ID holds an Item.
	itemPrefix = keyPrefix + "items/"
	// versionKey is rewritten with every item, so one read tells whether the mirror is current.
	versionKey = keyPrefix + "version"

	// minConfirmationInterval bounds the load that one server's viewers put on the store, whatever their number.
	minConfirmationInterval = timing.Tick / 5
	maxBatchSize            = 100
)

type listKey struct {
	channel channel.ID
	kind    Kind
	name    string // Replaces channel for evidence, which outlasts its channel.
}

func (i *Item) getListKey() listKey {
	if i.Kind == KindEvidence {
		return listKey{kind: i.Kind, name: i.ChannelName}
	}
	return listKey{channel: i.Channel, kind: i.Kind}
}

// Catalog is safe for concurrent use. The items that it returns are immutable.
type Catalog struct {
	store         kv.Store
	format        *wire.Format
	logger        *slog.Logger
	confirmations *batch.Group[struct{}, int64]

	mutex    sync.RWMutex
	items    map[recording.ID]*Item
	lists    map[listKey][]*Item // Oldest first.
	revision int64               // Of the mirror, or -1 before its first snapshot.
	advanced chan struct{}       // Closed when revision changes.

	purgeState PurgeState
}

// New returns a catalog that is empty until Run.
func New(store kv.Store, format *wire.Format, logger *slog.Logger) *Catalog {
	c := &Catalog{store: store, format: format, logger: logger, revision: -1, advanced: make(chan struct{})}
	c.confirmations = batch.NewGroup(minConfirmationInterval, timing.Poll, func([]struct{}) ([]int64, error) {
		ctx, cancel := context.WithTimeout(context.Background(), timing.Failover)
		defer cancel()
		version, _, err := store.Get(ctx, versionKey)
		return []int64{version.Revision}, err
	})
	return c
}

// Run follows the store until ctx ends.
func (c *Catalog) Run(ctx context.Context) { c.store.Watch(ctx, keyPrefix, c.applyChange) }

func (c *Catalog) applyChange(change kv.Change) {
	var items map[recording.ID]*Item
	var lists map[listKey][]*Item
	if change.IsSnapshot {
		items, lists = c.decodeSnapshot(change.Entries) // It takes seconds for millions of items, so readers keep the previous one.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if change.IsSnapshot {
		c.items, c.lists = items, lists
	}
	for _, entry := range change.Entries {
		if entry.Key == purgeStateKey {
			c.purgeState, _ = decodePurgeState(entry) // EditPurgeState reports the error.
		} else if change.IsSnapshot {
			continue
		} else if id, item := c.decodeEntry(entry); id != 0 {
			c.replaceItem(c.items[id], item)
		}
	}
	c.revision = change.Revision
	close(c.advanced)
	c.advanced = make(chan struct{})
}

// decodeEntry returns ID 0 for the key of no item, and nil for an absent or malformed item.
func (c *Catalog) decodeEntry(entry kv.Entry) (id recording.ID, _ *Item) {
	if id.UnmarshalText([]byte(strings.TrimPrefix(entry.Key, itemPrefix))) != nil {
		return 0, nil
	}
	item, err := decodeItem(entry)
	if err != nil {
		c.logger.Error("ignoring a malformed item of the archive's catalog", "key", entry.Key, "error", err)
	}
	return id, item
}

func (c *Catalog) decodeSnapshot(entries []kv.Entry) (map[recording.ID]*Item, map[listKey][]*Item) {
	items, lists := make(map[recording.ID]*Item, len(entries)), map[listKey][]*Item{}
	for _, entry := range entries {
		if id, item := c.decodeEntry(entry); item != nil {
			key := item.getListKey()
			items[id], lists[key] = item, append(lists[key], item)
		}
	}
	for _, list := range lists {
		slices.SortFunc(list, func(a, b *Item) int { return a.compareCursor(b.GetCursor()) })
	}
	return items, lists
}

// replaceItem accepts nil for either item.
func (c *Catalog) replaceItem(previous, next *Item) {
	if previous != nil {
		key := previous.getListKey()
		index, _ := slices.BinarySearchFunc(c.lists[key], previous.GetCursor(), (*Item).compareCursor)
		if c.lists[key] = slices.Delete(c.lists[key], index, index+1); len(c.lists[key]) == 0 {
			delete(c.lists, key)
		}
		delete(c.items, previous.ID)
	}
	if next != nil {
		key := next.getListKey()
		index, _ := slices.BinarySearchFunc(c.lists[key], next.GetCursor(), (*Item).compareCursor)
		c.items[next.ID], c.lists[key] = next, slices.Insert(c.lists[key], index, next)
	}
}

// decodeItem returns nil for an absent key.
func decodeItem(entry kv.Entry) (*Item, error) {
	if entry.Revision == 0 {
		return nil, nil
	}
	item := &Item{Revision: entry.Revision}
	if err := wire.Decode(entry.Value, wire.LatestVersion, item); err != nil {
		return nil, fmt.Errorf("key %q: %w", entry.Key, err)
	}
	return item, nil
}

// Confirm returns once the mirror has every write that preceded the call. Concurrent calls share one read.
func (c *Catalog) Confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	version, err := c.confirmations.Do(ctx, struct{}{})
	for err == nil {
		c.mutex.RLock()
		revision, advanced := c.revision, c.advanced
		c.mutex.RUnlock()
		if revision >= version {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return fmt.Errorf("read the catalog of recordings: %w", err)
}

// FindItem returns an item of the mirror, or nil.
func (c *Catalog) FindItem(id recording.ID) *Item {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.items[id]
}

// CountItems returns the number of items in the mirror.
func (c *Catalog) CountItems() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.items)
}

// ListAll returns the items of the mirror, in no order.
func (c *Catalog) ListAll() []*Item {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.AppendSeq(make([]*Item, 0, len(c.items)), maps.Values(c.items))
}

// ListItems returns up to limit of a channel's recordings or clips that isSelected accepts, newest first. after may be nil.
func (c *Catalog) ListItems(id channel.ID, kind Kind, after *Cursor, limit int, isSelected func(*Item) bool) []*Item {
	return c.listItems(listKey{channel: id, kind: kind}, after, limit, isSelected)
}

// ListEvidence is ListItems for the evidence of all channels that have had channelName.
func (c *Catalog) ListEvidence(channelName string, after *Cursor, limit int, isSelected func(*Item) bool) []*Item {
	return c.listItems(listKey{kind: KindEvidence, name: channelName}, after, limit, isSelected)
}

func (c *Catalog) listItems(key listKey, after *Cursor, limit int, isSelected func(*Item) bool) (items []*Item) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	list := c.lists[key]
	if after != nil {
		end, _ := slices.BinarySearchFunc(list, *after, (*Item).compareCursor)
		list = list[:end]
	}
	for index := len(list) - 1; index >= 0 && len(items) < limit; index-- {
		if isSelected(list[index]) {
			items = append(items, list[index])
		}
	}
	return items
}

// Edit returns what replaces an item, which is nil if it is absent. It returns its argument to change nothing, and nil
// to delete it. It may be called again with a newer item, also with its own result.
type Edit func(id recording.ID, current *Item) *Item

// NewItemEdit returns an Edit that calls change with a copy of an existing item. change reports whether it has changed that.
func NewItemEdit(change func(*Item) bool) Edit {
	return func(_ recording.ID, current *Item) *Item {
		if current != nil {
			if modified := *current; change(&modified) {
				return &modified
			}
		}
		return current
	}
}

// EditItems applies edit to the current version of each item. Each is changed atomically, but not all together.
func (c *Catalog) EditItems(ctx context.Context, edit Edit, ids ...recording.ID) error {
	for chunk := range slices.Chunk(ids, maxBatchSize) {
		// The first transaction fails, and so reads the items.
		conditions := make([]kv.Condition, len(chunk))
		for index, id := range chunk {
			conditions[index] = kv.Condition{Key: itemPrefix + id.String(), Revision: -1}
		}
		for transaction := (kv.Transaction{Conditions: conditions}); len(transaction.Conditions) > 0; {
			results, _, err := c.store.Commit(ctx, transaction)
			if err == nil && results[0].Succeeded {
				break
			} else if err == nil {
				transaction, err = c.planEdit(chunk, results[0].Actual, edit)
			}
			if err != nil {
				return fmt.Errorf("write the catalog of recordings: %w", err)
			}
		}
	}
	return nil
}

// planEdit returns an empty transaction if edit changes nothing.
func (c *Catalog) planEdit(ids []recording.ID, entries []kv.Entry, edit Edit) (transaction kv.Transaction, errs error) {
	for index, id := range ids {
		key := itemPrefix + id.String()
		current, err := decodeItem(entries[index])
		errs, transaction.Conditions = errors.Join(errs, err), append(transaction.Conditions, kv.Condition{Key: key, Revision: entries[index].Revision})
		if next := edit(id, current); next != current && next == nil {
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: key})
		} else if next != current {
			transaction.Puts = append(transaction.Puts, kv.Entry{Key: key, Value: wire.Append(nil, max(recording.MinVersion, c.format.GetVersion()), next)})
		}
	}
	if len(transaction.Puts)+len(transaction.Deletes) == 0 {
		return kv.Transaction{}, errs
	}
	transaction.Puts = append(transaction.Puts, kv.Entry{Key: versionKey})
	return transaction, errs
}

// CreateItem stores item unless its ID exists.
func (c *Catalog) CreateItem(ctx context.Context, item Item) error {
	return c.EditItems(ctx, func(_ recording.ID, current *Item) *Item {
		if current == nil {
			return &item
		}
		return current
	}, item.ID)
}
