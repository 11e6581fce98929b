package registry

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/tidwall/btree"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// ChannelOrder is the order of a channel list.
type ChannelOrder string

// Channel orders.
const (
	OrderByName  ChannelOrder = "name"    // Bytewise.
	OrderNatural ChannelOrder = "natural" // By channel.CompareNames.
	// OrderByViewers lists the most watched channels first, and equal ones in OrderNatural. Counts that
	// change between two pages may make a channel appear twice or not at all.
	OrderByViewers ChannelOrder = "viewers"
)

// ChannelPosition is a channel's sort key in every order.
type ChannelPosition struct {
	Name    string
	Viewers int
}

type indexEntry struct {
	ChannelPosition
	record *channelRecord
}

// channelSet has the same channels in each order.
type channelSet map[ChannelOrder]*btree.BTreeG[indexEntry]

func newChannelSet() channelSet {
	return channelSet{
		OrderByName:  btree.NewBTreeG(func(a, b indexEntry) bool { return a.Name < b.Name }),
		OrderNatural: btree.NewBTreeG(func(a, b indexEntry) bool { return channel.CompareNames(a.Name, b.Name) < 0 }),
		OrderByViewers: btree.NewBTreeG(func(a, b indexEntry) bool {
			return a.Viewers > b.Viewers || a.Viewers == b.Viewers && channel.CompareNames(a.Name, b.Name) < 0
		}),
	}
}

// replaceEntry takes an entry without a record for an absent one. Only OrderByViewers has current viewer counts.
func (s channelSet) replaceEntry(previous, next indexEntry) {
	for order, tree := range s {
		if previous.record == next.record && (order != OrderByViewers || previous.Viewers == next.Viewers) {
			continue
		}
		if previous.record != nil {
			tree.Delete(previous)
		}
		if next.record != nil {
			tree.Set(next)
		}
	}
}

// channelIndex makes the cost of a list follow its length, and that of the counts constant.
type channelIndex struct {
	isLive func(channel.ID) bool

	mutex         sync.Mutex
	entries       map[channel.ID]indexEntry
	liveEntries   map[channel.ID]indexEntry // Without disabled channels.
	all, live     channelSet
	disabledCount int
}

func newChannelIndex(isLive func(channel.ID) bool) *channelIndex {
	return &channelIndex{isLive: isLive, entries: map[channel.ID]indexEntry{}, liveEntries: map[channel.ID]indexEntry{}, all: newChannelSet(), live: newChannelSet()}
}

// setChannel takes a nil record for a deletion, which must precede the next channel of that name.
func (x *channelIndex) setChannel(id channel.ID, record *channelRecord, viewers int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous, next := x.entries[id], indexEntry{}
	if previous.record != nil && previous.record.Disabled {
		x.disabledCount--
	}
	if delete(x.entries, id); record != nil {
		next = indexEntry{ChannelPosition{record.Name, viewers}, record}
		if x.entries[id] = next; record.Disabled {
			x.disabledCount++
		}
	}
	x.all.replaceEntry(previous, next)
	x.updateLiveLocked(id)
}

// updateLive follows each change of isLive(id).
func (x *channelIndex) updateLive(id channel.ID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.updateLiveLocked(id)
}

func (x *channelIndex) updateLiveLocked(id channel.ID) {
	previous, next := x.liveEntries[id], x.entries[id]
	if next.record == nil || next.record.Disabled || !x.isLive(id) {
		next = indexEntry{}
		delete(x.liveEntries, id)
	} else {
		x.liveEntries[id] = next
	}
	x.live.replaceEntry(previous, next)
}

// ChannelCounts summarizes the channels.
type ChannelCounts struct {
	Total    int `json:"total"`
	Live     int `json:"live"`
	Disabled int `json:"disabled"`
}

// CountChannels counts the channels in memory. It works without a quorum.
func (r *Registry) CountChannels() ChannelCounts {
	x := r.mirror.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return ChannelCounts{Total: len(x.entries), Live: len(x.liveEntries), Disabled: x.disabledCount}
}

// ChannelSelection selects a page of channels.
type ChannelSelection struct {
	Search string // A part of the name, in any case. Only a search visits the channels of other pages.
	Live   *bool
	Order  ChannelOrder     // OrderByName if it is empty.
	After  *ChannelPosition // Nil for the first page.
	Limit  int
}

// SelectedChannels is a page of channels.
type SelectedChannels struct {
	Channels []channel.Channel
	Total    int // Matches on all pages.
	HasMore  bool
}

// Directory lists channels and tokens from a state that includes every write that preceded ReadDirectory.
type Directory struct{ mirror *mirror }

// ReadDirectory only waits for the store, so that the caller can decide when to spend the CPU time of a selection.
func (r *Registry) ReadDirectory(ctx context.Context) (Directory, error) {
	return readCurrent(ctx, r, func() (Directory, error) { return Directory{r.mirror}, nil })
}

// copyTrees returns the channels of one revision in constant time.
func (d Directory) copyTrees(order ChannelOrder) (all, live *btree.BTreeG[indexEntry]) {
	d.mirror.mutex.RLock()
	defer d.mirror.mutex.RUnlock()
	x := d.mirror.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.all[order].Copy(), x.live[order].Copy()
}

// SelectChannels delays no write.
func (d Directory) SelectChannels(selection ChannelSelection) (page SelectedChannels) {
	tree, live := d.copyTrees(cmp.Or(selection.Order, OrderByName))
	excludesLive := selection.Live != nil && !*selection.Live
	if selection.Live != nil && *selection.Live {
		tree = live
	}
	search := strings.ToLower(selection.Search)
	isMatch := func(entry indexEntry) bool {
		return search == "" || strings.Contains(strings.ToLower(entry.Name), search)
	}
	countMatches := func(tree *btree.BTreeG[indexEntry]) (count int) {
		if search == "" {
			return tree.Len()
		}
		tree.Scan(func(entry indexEntry) bool {
			if isMatch(entry) {
				count++
			}
			return true
		})
		return count
	}
	if page.Total = countMatches(tree); excludesLive {
		page.Total -= countMatches(live)
	}
	addEntry := func(entry indexEntry) bool {
		if !isMatch(entry) || selection.After != nil && !tree.Less(indexEntry{ChannelPosition: *selection.After}, entry) {
			return true
		} else if excludesLive {
			if _, isLive := live.Get(entry); isLive {
				return true
			}
		}
		if page.HasMore = len(page.Channels) == selection.Limit; page.HasMore {
			return false
		}
		match := d.mirror.toChannel(entry.record)
		if selection.Order == OrderByViewers {
			match.Viewers = entry.Viewers
		}
		page.Channels = append(page.Channels, match)
		return len(page.Channels) < page.Total
	}
	if selection.After != nil {
		tree.Ascend(indexEntry{ChannelPosition: *selection.After}, addEntry)
	} else if page.Total > 0 {
		tree.Scan(addEntry)
	}
	return page
}
