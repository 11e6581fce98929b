package registry

import (
	"cmp"
	"context"
	"maps"
	"slices"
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
	ChannelPosition // Viewers is current only in channelSet.watched.
	record          *channelRecord
}

func compareByViewers(a, b indexEntry) int {
	if a.Viewers != b.Viewers {
		return cmp.Compare(b.Viewers, a.Viewers)
	}
	return channel.CompareNames(a.Name, b.Name)
}

// channelSet has no tree by viewers, because a site may change the counts of all channels every few seconds.
type channelSet struct {
	byName, natural *btree.BTreeG[indexEntry]
	watched         map[channel.ID]indexEntry // Those with viewers.
}

func newChannelSet() channelSet {
	return channelSet{
		byName:  btree.NewBTreeG(func(a, b indexEntry) bool { return a.Name < b.Name }),
		natural: btree.NewBTreeG(func(a, b indexEntry) bool { return channel.CompareNames(a.Name, b.Name) < 0 }),
		watched: map[channel.ID]indexEntry{},
	}
}

// replaceEntry takes an entry without a record for an absent one. A channel never changes its name.
func (s channelSet) replaceEntry(id channel.ID, previous, next indexEntry) {
	if next.Viewers > 0 {
		s.watched[id] = next
	} else {
		delete(s.watched, id)
	}
	for _, tree := range []*btree.BTreeG[indexEntry]{s.byName, s.natural} {
		switch {
		case previous.record == next.record:
		case next.record == nil:
			tree.Delete(previous)
		default:
			tree.Set(next)
		}
	}
}

// channelView is a copy of a channelSet for one order.
type channelView struct {
	tree    *btree.BTreeG[indexEntry]
	watched map[channel.ID]indexEntry // Only for OrderByViewers, in which they precede the others of tree.
}

func (s channelSet) copyView(order ChannelOrder) channelView {
	switch order {
	case OrderByViewers:
		return channelView{s.natural.Copy(), maps.Clone(s.watched)}
	case OrderNatural:
		return channelView{tree: s.natural.Copy()}
	}
	return channelView{tree: s.byName.Copy()}
}

// listWatched returns, sorted, the first limit entries of watched that isSelected accepts.
func (v channelView) listWatched(limit int, isSelected func(indexEntry) bool) (entries []indexEntry) {
	var isCut bool // Then no entry beyond entries[limit-1] can be among them.
	cutEntries := func() {
		slices.SortFunc(entries, compareByViewers)
		entries = entries[:min(len(entries), limit)]
	}
	for _, entry := range v.watched {
		if isCut && compareByViewers(entry, entries[limit-1]) > 0 || !isSelected(entry) {
			continue
		}
		if entries = append(entries, entry); len(entries)/2 >= limit {
			isCut = true
			cutEntries()
		}
	}
	cutEntries()
	return entries
}

// channelIndex makes the cost of a list follow its length and the channels with viewers, and that of the counts constant.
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
	x.all.replaceEntry(id, previous, next)
	x.updateLiveLocked(id)
}

// setPagedViewers applies the count in the channel's record unless isPaged is set.
func (x *channelIndex) setPagedViewers(id channel.ID, count int, isPaged bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	entry, exists := x.entries[id]
	if !exists {
		return
	}
	if entry.Viewers = count; !isPaged {
		entry.Viewers = entry.record.Viewers
	}
	x.entries[id] = entry
	x.all.replaceEntry(id, entry, entry)
	if _, isLive := x.liveEntries[id]; isLive {
		x.liveEntries[id] = entry
		x.live.replaceEntry(id, entry, entry)
	}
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
	x.live.replaceEntry(id, previous, next)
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

// copyViews returns the channels of one revision, if the caller holds the mirror's mutex.
func (x *channelIndex) copyViews(order ChannelOrder, isLiveOnly bool) (selected, live channelView) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if live = x.live.copyView(order); isLiveOnly {
		return live, live
	}
	return x.all.copyView(order), live
}

// SelectChannels delays no write.
func (d Directory) SelectChannels(selection ChannelSelection) (page SelectedChannels) {
	d.mirror.mutex.RLock()
	view, live := d.mirror.index.copyViews(selection.Order, selection.Live != nil && *selection.Live)
	d.mirror.mutex.RUnlock()
	excludesLive := selection.Live != nil && !*selection.Live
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
	if page.Total = countMatches(view.tree); excludesLive {
		page.Total -= countMatches(live.tree)
	}
	var after indexEntry
	isByViewers, isLess := selection.Order == OrderByViewers, view.tree.Less
	if selection.After != nil {
		after.ChannelPosition = *selection.After
	}
	if isByViewers {
		isLess = func(a, b indexEntry) bool { return compareByViewers(a, b) < 0 }
	}
	isSelected := func(entry indexEntry) bool {
		if !isMatch(entry) || selection.After != nil && !isLess(after, entry) {
			return false
		} else if !excludesLive {
			return true
		}
		_, isLive := live.tree.Get(entry)
		return !isLive
	}
	maxCount := min(page.Total-1, selection.Limit) + 1 // One beyond the page shows that another follows.
	entries, start := view.listWatched(max(1, maxCount), isSelected), after
	if isByViewers && after.Viewers > 0 {
		start = indexEntry{} // The empty name precedes all others.
	}
	view.tree.Ascend(start, func(entry indexEntry) bool {
		if len(entries) >= maxCount {
			return false
		}
		if entry.Viewers = 0; isSelected(entry) && view.watched[entry.record.ID].record == nil {
			entries = append(entries, entry)
		}
		return true
	})
	page.HasMore, page.Channels = len(entries) > selection.Limit, make([]channel.Channel, min(len(entries), selection.Limit))
	for index := range page.Channels {
		if page.Channels[index] = d.mirror.toChannel(entries[index].record); isByViewers {
			page.Channels[index].Viewers = entries[index].Viewers // The next page's position.
		}
	}
	return page
}
